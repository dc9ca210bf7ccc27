package io.lockstep.shard.leader;

import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.replication.LogEntry;
import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.shard.change.RowKey;
import io.lockstep.shard.state.AppliedState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells the stored rows that the latest cut has from those that were inserted after it. The store does not record when a
 * row was written, so while it is ahead of the cut, as without a controller majority, this reads the log between the two.
 */
final class UncoveredInsertions {
    /** About one old row in 10,000 passes for a new one after 100,000 insertions, and one in 40 after a million. */
    private static final int FILTER_BYTES = 1 << 20;

    private static final int LOG_READ_BYTES = 1 << 20;

    private final LeaderServices services;
    private final ReplicatedGroup group;
    private final AppliedState state;
    private final LeaderLog log;

    /** Not empty while the log is being read. */
    private final List<Runnable> waiters = new ArrayList<>(0);

    /** The keys that the entries after {@link #baseIndex} and up to {@link #loadedIndex} have inserted. */
    private @Nullable KeyFilter insertedKeys;

    private long baseIndex;
    private long loadedIndex;

    UncoveredInsertions(LeaderServices services, ReplicatedGroup group, AppliedState state, LeaderLog log) {
        this.services = services;
        this.group = group;
        this.state = state;
        this.log = log;
    }

    /** Runs {@code callback}, usually at once, when {@link #getInsertionIndex} is current, unless the leadership ends. */
    void awaitLoaded(Runnable callback) {
        discardIfOutdated();
        if (waiters.isEmpty() && isLoaded()) {
            callback.run();
            return;
        }
        waiters.add(callback);
        if (waiters.size() == 1) {
            if (insertedKeys == null) {
                insertedKeys = new KeyFilter(FILTER_BYTES);
                baseIndex = getCutIndex();
                loadedIndex = baseIndex;
            }
            loadEntries(insertedKeys);
        }
    }

    /** Returns an index at or after the entry that inserted the existing row {@code key}. */
    long getInsertionIndex(RowKey key) {
        long writeIndex = state.unwrittenChanges().getWriteIndex(key);
        return insertedKeys != null && writeIndex <= loadedIndex && !insertedKeys.mightContain(key.getHash())
                ? Math.min(writeIndex, baseIndex)
                : writeIndex;
    }

    void discardIfOutdated() {
        if (insertedKeys != null && waiters.isEmpty() && getCutIndex() > baseIndex) {
            insertedKeys = null;
        }
    }

    private boolean isLoaded() {
        return state.writtenIndex() <= (insertedKeys == null ? getCutIndex() : loadedIndex);
    }

    private long getCutIndex() {
        return services.cluster.latestCut().index(state.shardId());
    }

    private void loadEntries(KeyFilter filter) {
        if (log.isClosed()) {
            return;
        }
        if (isLoaded()) {
            runWaiters();
            return;
        }
        group.readEntries(loadedIndex + 1, state.writtenIndex(), LOG_READ_BYTES, entries -> {
            if (entries.isEmpty()) {
                runWaiters();
                return;
            }
            int shardId = state.shardId();
            services.loop.runBlocking(
                    () -> addInsertions(filter, shardId, entries),
                    lastIndex -> {
                        loadedIndex = lastIndex;
                        loadEntries(filter);
                    },
                    services.store::haltOnFailure);
        });
    }

    /** Returns the index of the last of {@code entries}. */
    private static long addInsertions(KeyFilter filter, int shardId, List<LogEntry> entries) {
        RowKey key = new RowKey();
        for (LogEntry entry : entries) {
            RowChangeCursor change = new RowChangeCursor(entry.payload());
            while (change.next()) {
                if (!change.hasBefore()) {
                    key.setToChange(shardId, change);
                    filter.add(key.getHash());
                }
            }
        }
        return entries.getLast().index();
    }

    private void runWaiters() {
        List<Runnable> callbacks = List.copyOf(waiters);
        waiters.clear();
        if (!log.isClosed()) {
            callbacks.forEach(Runnable::run);
        }
    }
}
