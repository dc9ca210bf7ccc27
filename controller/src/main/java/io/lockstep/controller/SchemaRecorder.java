package io.lockstep.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.controller.feed.ClusterMember;
import io.lockstep.controller.state.SchemaStore;
import io.lockstep.controller.state.SequenceCheckpoint;
import io.lockstep.controller.state.StoredSchema;
import io.lockstep.runtime.Disk;
import io.lockstep.runtime.EventLoop;
import io.lockstep.sql.catalog.Catalog;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the {@link StoredSchema} of a shard node current. The response to DDL waits for it. */
final class SchemaRecorder {
    private static final Logger LOG = LoggerFactory.getLogger(SchemaRecorder.class);
    private static final long TICK_NANOS = MILLISECONDS.toNanos(500);

    /** A stalled or full disk delays DDL by at most this. */
    private static final long WRITE_TIMEOUT_NANOS = SECONDS.toNanos(2);

    private final EventLoop loop;
    private final SchemaStore store;
    private @Nullable ClusterMember member;
    private @Nullable StoredSchema stored;
    private Map<Integer, Long> callCountsBySequenceId;
    private long storedCutNumber;
    private long writeStartNanos;
    private boolean isWriting;
    private boolean hasFailed;

    SchemaRecorder(EventLoop loop, Disk disk) throws IOException {
        this.loop = loop;
        this.store = new SchemaStore(disk);
        this.stored = store.load();
        this.callCountsBySequenceId = stored == null ? Map.of() : stored.callCountsBySequenceId();
    }

    @Nullable
    StoredSchema findSchema() {
        return stored;
    }

    void start(ClusterMember joinedMember) {
        member = joinedMember;
        joinedMember.setUnstoredCutCounter(() -> countUnstoredCuts(joinedMember));
        joinedMember.clusterView().addMetadataListener(loop, this::saveSchema);
        tick();
    }

    void recordCheckpoint(SequenceCheckpoint checkpoint) {
        callCountsBySequenceId = checkpoint.callCountsBySequenceId();
        saveSchema();
    }

    private long countUnstoredCuts(ClusterMember node) {
        boolean hasTimedOut = isWriting && loop.nowNanos() - writeStartNanos > WRITE_TIMEOUT_NANOS;
        return hasFailed
                        || hasTimedOut
                        || isStored(node.clusterView().metadata().catalog())
                ? 0
                : node.clusterView().latestCut().number() - storedCutNumber;
    }

    private boolean isStored(Catalog catalog) {
        return stored != null && stored.catalog().version() == catalog.version();
    }

    private void tick() {
        saveSchema();
        loop.schedule(TICK_NANOS, this::tick);
    }

    private void saveSchema() {
        if (member == null || isWriting) {
            return;
        }
        // The feed publishes a catalog before the first cut that has it.
        long cutNumber = member.clusterView().latestCut().number();
        Catalog catalog = member.clusterView().metadata().catalog();
        Map<Integer, Long> callCounts = callCountsBySequenceId;
        boolean isCaughtUp = member.isCaughtUp();
        StoredSchema previous = stored;
        if (previous != null
                && isStored(catalog)
                && previous.callCountsBySequenceId().equals(callCounts)
                && (previous.checkedTablesById().isEmpty()
                        || previous.advanceTo(previous.catalog(), callCounts, isCaughtUp)
                                .equals(previous))) {
            return;
        }
        isWriting = true;
        writeStartNanos = loop.nowNanos();
        loop.runBlocking(
                () -> {
                    StoredSchema next = previous == null
                            ? new StoredSchema(catalog, Map.of(), callCounts)
                            : previous.advanceTo(catalog, callCounts, isCaughtUp);
                    store.save(next);
                    return next;
                },
                saved -> {
                    stored = saved;
                    storedCutNumber = cutNumber;
                    isWriting = false;
                    hasFailed = false;
                    saveSchema();
                },
                failure -> {
                    if (!hasFailed) {
                        LOG.warn(
                                "Cannot store catalog version {}; retrying: {}", catalog.version(), failure.toString());
                    }
                    isWriting = false;
                    hasFailed = true;
                });
    }
}
