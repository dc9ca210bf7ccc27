package io.lockstep.shard.leader;

import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.shard.change.ChangeBuffer;
import io.lockstep.shard.change.ChangeView;
import io.lockstep.shard.change.OverlayScan;
import io.lockstep.shard.change.RowKey;
import io.lockstep.shard.execution.RowReader;
import io.lockstep.shard.execution.WouldBlockException;
import io.lockstep.shard.state.AppliedState;
import io.lockstep.shard.state.UnwrittenChanges;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.ScannedEntry;
import io.lockstep.storage.StateStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A leader's rows as of the end of its log: a row cache over the unwritten changes over the store. Use it on the loop.
 *
 * <p>Many changes at once are indexed in slices, between which the lane serves its other shards. A read that does not wait for
 * {@link #isIndexed} first runs the remaining slices itself. See journal/design/busy-loops.md.
 */
final class LeaderRows implements RowReader {
    /** The store passes this many deleted rows in about 0.1 ms. A scan that meets more is repeated on another thread. */
    private static final int MAX_SKIPPED_ROWS = 512;

    private final int shardId;
    private final StateStore store;
    private final ReadBudget budget;
    private final LongSupplier maxParentKeyCacheBytes;
    private final TableKeyFilters keyFilters;
    private final UnwrittenChanges unwrittenChanges;

    /** The rows that were read from the store or updated, which predicts that they are read again. */
    private final ByteCache cache;

    /** Is added to the hashes in the lane's cache, so that the rows of an earlier leader of this shard never match. */
    private final int cacheEpoch;

    private final RowChangeCursor change;
    private final RowKey changedKey;
    private final ByteSlice row;
    private @Nullable ParentKeyCache parentKeyCache;

    /** The changes of the last proposal that the caches and the key filters do not reflect yet. */
    private @Nullable RowChangeCursor remainingChanges;

    /** Temporaries that the leaders of a lane share, so that they stay in the CPU cache. */
    record Scratch(RowChangeCursor change, RowKey key, ByteSlice row, IntArrayList keyHashes) {
        Scratch() {
            this(new RowChangeCursor(), new RowKey(), new ByteSlice(), new IntArrayList());
        }

        /** Drops the references to rows, which may be wide. */
        void clear() {
            change.clear();
            row.clear();
        }
    }

    LeaderRows(LeaderServices services, AppliedState state) {
        this.shardId = state.shardId();
        this.store = services.store.data();
        this.budget = services.readBudget;
        this.maxParentKeyCacheBytes = services::getParentKeyCacheBytesPerLeader;
        this.keyFilters = new TableKeyFilters(state.shardId(), services, this::createSnapshot);
        this.unwrittenChanges = state.unwrittenChanges();
        this.cache = services.rowCache;
        this.cacheEpoch = services.startedLeaderCount++;
        this.change = services.rowScratch.change();
        this.changedKey = services.rowScratch.key();
        this.row = services.rowScratch.row();
        unwrittenChanges.startLeading();
    }

    @Override
    public @Nullable ByteSlice get(RowKey key) {
        finishIndexing();
        ByteSlice cached = cache.get(key.getHash() + cacheEpoch, key.getBytes());
        return cached != null ? cached : findUncachedRow(key);
    }

    @Override
    public boolean isAbsent(RowKey key) {
        finishIndexing();
        return findUncachedRow(key) == null;
    }

    private @Nullable ByteSlice findUncachedRow(RowKey key) {
        if (keyFilters.coverage().provesAbsent(key)) {
            return null;
        }
        return unwrittenChanges.find(key, change) ? change.getAfter(row) : readFromStore(key);
    }

    private @Nullable ByteSlice readFromStore(RowKey key) {
        budget.startRead();
        byte[] stored = store.get(key.toByteArray());
        budget.finishRead();
        if (stored == null) {
            return null;
        }
        cache.put(key.getHash() + cacheEpoch, key.getBytes(), row.wrap(stored));
        return row;
    }

    @Override
    public void scan(byte[] from, byte[] to, boolean reverse, Predicate<ScannedEntry> visitor) {
        budget.startRead();
        OverlayScan.run(this::scanStore, listUnwrittenChanges(), from, to, reverse, entry -> {
            budget.continueRead();
            return visitor.test(entry);
        });
        budget.finishRead();
    }

    private void scanStore(byte[] from, byte[] to, boolean reverse, Predicate<ScannedEntry> visitor) {
        if (!store.tryScanInPlace(from, to, reverse, MAX_SKIPPED_ROWS, visitor)) {
            throw new WouldBlockException();
        }
    }

    RowSnapshot freeze() {
        finishIndexing();
        return createSnapshot();
    }

    /** Unless {@link #isIndexed}, the result supports only scans. */
    private RowSnapshot createSnapshot() {
        if (parentKeyCache == null) {
            parentKeyCache = new ParentKeyCache(maxParentKeyCacheBytes.getAsLong());
        }
        return new RowSnapshot(listUnwrittenChanges(), keyFilters.coverage(), parentKeyCache, store.openSnapshot());
    }

    private List<ChangeView> listUnwrittenChanges() {
        return unwrittenChanges.listViewsThrough(unwrittenChanges.getLastIndex());
    }

    void onCatalogChanged() {
        keyFilters.onCatalogChanged();
    }

    void onTick() {
        keyFilters.onTick();
    }

    /** Adds the transaction that has been proposed as entry {@code index}. */
    void addProposal(long index, ByteWriter payload) {
        finishIndexing();
        unwrittenChanges.addEntry(index, payload.array(), 0, payload.size());
        // Only a large payload keeps its content after this call.
        if (payload.size() >= LargeArrays.MIN_BYTES) {
            remainingChanges = new RowChangeCursor();
            remainingChanges.wrapEntry(payload.array(), 0, payload.size());
            indexSlice();
        } else {
            change.wrapEntry(payload.array(), 0, payload.size());
            var _ = updateCaches(change, Integer.MAX_VALUE);
        }
    }

    boolean isIndexed() {
        return remainingChanges == null && unwrittenChanges.isIndexed();
    }

    void indexSlice() {
        unwrittenChanges.indexSlice();
        if (remainingChanges != null && updateCaches(remainingChanges, ChangeBuffer.SLICE_CHANGE_COUNT)) {
            remainingChanges = null;
        }
    }

    private void finishIndexing() {
        while (!isIndexed()) {
            indexSlice();
        }
    }

    /** Takes up to {@code maxCount} of {@code changes}, and returns whether it has reached their end. */
    private boolean updateCaches(RowChangeCursor changes, int maxCount) {
        int count = 0;
        for (; count < maxCount && changes.next(); count++) {
            changedKey.setToChange(shardId, changes);
            if (changes.hasBefore()) {
                cache.put(changedKey.getHash() + cacheEpoch, changedKey.getBytes(), changes.getAfter(row));
            } else {
                keyFilters.onInserted(changedKey);
            }
            if (!changes.hasAfter()) {
                parentKeyCache = null;
            }
        }
        keyFilters.flushInsertions();
        change.clear();
        row.clear();
        return count < maxCount;
    }
}
