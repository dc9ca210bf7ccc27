package io.lockstep.shard.leader;

import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.replication.LogEntry;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.shard.execution.RowReader;
import io.lockstep.shard.execution.WriteSet;
import io.lockstep.shard.leader.RecentWrites.Version;
import io.lockstep.shard.state.AppliedState;
import io.lockstep.shard.state.StorageKeys;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.StateReader.EntryVisitor;
import io.lockstep.storage.StateSnapshot;
import io.lockstep.storage.StateStore;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A leader's rows as of the end of its log: recent writes over a row cache over the store. Use it on the loop. */
final class LeaderRows implements RowReader {
    private static final int CACHE_ENTRY_OVERHEAD_BYTES = 128;
    private static final int MOVED_ROWS_PER_CHANGE = 4;
    private static final int MOVED_ROWS_PER_TASK = 512;

    /** Larger than the batches of a bulk write, whose look-ups are faster in a map. */
    private static final int MIN_INDEXED_ENTRY_BYTES = 2 << 20;

    private final int shardId;
    private final StateStore store;
    private final ReadBudget budget;
    private final LongSupplier maxCacheBytes;
    private final TableKeyFilters keyFilters;
    private final RecentWrites recentWrites = new RecentWrites();
    /** Least recently used first. It holds no key of {@link #recentWrites}. */
    private final Object2ObjectLinkedOpenHashMap<ByteKey, byte[]> cache = new Object2ObjectLinkedOpenHashMap<>();

    private long cacheBytes;
    private long writtenIndex;
    private boolean proposedSinceTick;
    private @Nullable KnownRows knownRows;

    /** The rows at one instant, for use by one other thread. */
    record Frozen(
            RecentWrites recentWrites, TableKeyFilters.Complete keyFilters, KnownRows knownRows, StateSnapshot snapshot)
            implements RowReader, AutoCloseable {
        @Override
        public byte @Nullable [] get(ByteKey key) {
            if (keyFilters.provesAbsent(key)) {
                return null;
            }
            Version version = recentWrites.get(key);
            return version != null ? version.value() : snapshot.get(key.bytes());
        }

        @Override
        public boolean contains(ByteKey key) {
            if (knownRows.contains(key)) {
                return true;
            }
            boolean exists = get(key) != null;
            if (exists) {
                knownRows.add(key);
            }
            return exists;
        }

        @Override
        public void scan(byte[] from, byte[] to, boolean reverse, EntryVisitor visitor) {
            recentWrites.scan(snapshot, from, to, reverse, visitor);
        }

        @Override
        public void close() {
            snapshot.close();
        }
    }

    LeaderRows(LeaderServices services, AppliedState state) {
        this.shardId = state.shardId();
        this.store = services.store.data();
        this.budget = services.readBudget;
        this.maxCacheBytes = services::getCacheBytesPerLeader;
        this.keyFilters = new TableKeyFilters(state.shardId(), services, this::freeze);
        for (LogEntry entry : state.listUnwrittenEntries()) {
            if (entry.payload().length >= MIN_INDEXED_ENTRY_BYTES) {
                recentWrites.addLargeEntry(new IndexedEntry(shardId, entry.index(), entry.payload()));
                continue;
            }
            RowChangeCursor change = new RowChangeCursor(entry.payload());
            while (change.nextIncludingIndexEntries()) {
                recentWrites.put(
                        new ByteKey(StorageKeys.forChange(state.shardId(), change)),
                        Version.ofChange(entry.index(), change));
            }
        }
    }

    @Override
    public byte @Nullable [] get(ByteKey key) {
        if (keyFilters.getComplete().provesAbsent(key)) {
            return null;
        }
        Version version = recentWrites.get(key);
        if (version != null) {
            return version.value();
        }
        byte[] value = cache.getAndMoveToLast(key);
        if (value == null) {
            budget.startRead();
            value = store.get(key.bytes());
            budget.finishRead();
            addToCache(key, value);
        }
        return value;
    }

    @Override
    public void scan(byte[] from, byte[] to, boolean reverse, EntryVisitor visitor) {
        budget.startRead();
        recentWrites.scan(store, from, to, reverse, (key, value) -> {
            budget.finishRead();
            budget.startRead();
            return visitor.visit(key, value);
        });
        budget.finishRead();
    }

    Frozen freeze() {
        if (knownRows == null) {
            knownRows = new KnownRows(maxCacheBytes.getAsLong() / 2);
        }
        return new Frozen(recentWrites.copy(), keyFilters.getComplete(), knownRows, store.openSnapshot());
    }

    /** Returns the index of the last write of {@code key} if it is recent, and otherwise {@code defaultIndex}. */
    long getWriteIndex(ByteKey key, long defaultIndex) {
        Version version = recentWrites.get(key);
        return version == null ? defaultIndex : version.index();
    }

    /** Adds the changes of {@code writeSet}, whose log entry is {@code payload}. */
    void addProposal(long index, WriteSet writeSet, byte[] payload) {
        boolean isIndexed = payload.length >= MIN_INDEXED_ENTRY_BYTES;
        if (isIndexed) {
            recentWrites.addLargeEntry(new IndexedEntry(shardId, index, payload));
        }
        for (WriteSet.Change change : writeSet.listChanges()) {
            if (!isIndexed) {
                recentWrites.put(change.key(), new Version(index, change.after(), change.before() != null));
            }
            if (change.before() == null
                    && !StorageKeys.isIndexEntry(change.key().bytes())) {
                keyFilters.onInserted(change.key());
            }
            if (change.after() == null) {
                knownRows = null;
            }
            byte[] cached = change.before() == null ? null : cache.remove(change.key());
            if (cached != null) {
                cacheBytes -= computeWeight(change.key(), cached);
            }
        }
        if (!isIndexed && payload.length >= LargeArrays.MIN_BYTES) {
            shareWideRows(index, payload);
        }
        // Moving the rows of all shards when the store has written them would stall the loop for tens of milliseconds.
        moveWrittenRowsToCache(MOVED_ROWS_PER_CHANGE * writeSet.listChanges().size());
        proposedSinceTick = true;
    }

    /** Frees the wide rows of the last proposal, which its {@code payload} holds too. */
    private void shareWideRows(long index, byte[] payload) {
        for (RowChangeCursor change = new RowChangeCursor(payload); change.next(); ) {
            if (change.afterLength() >= LargeArrays.MIN_BYTES) {
                recentWrites.put(new ByteKey(StorageKeys.forChange(shardId, change)), Version.ofChange(index, change));
            }
        }
    }

    void onCatalogChanged() {
        keyFilters.clear();
    }

    void onWritten(long index) {
        writtenIndex = index;
        recentWrites.discardKeyOrder();
    }

    void onTick() {
        if (!proposedSinceTick) {
            moveWrittenRowsToCache(Integer.MAX_VALUE);
        }
        proposedSinceTick = false;
    }

    /** Does a bounded part of what {@link #onTick} would do later, and returns whether nothing remains. */
    boolean moveSomeWrittenRowsToCache() {
        return moveWrittenRowsToCache(MOVED_ROWS_PER_TASK);
    }

    private boolean moveWrittenRowsToCache(int maxRowCount) {
        return recentWrites.removeThrough(
                writtenIndex,
                maxRowCount,
                (key, version) -> addToCache(key, version.isUpdate() ? version.value() : null));
    }

    private void addToCache(ByteKey key, byte @Nullable [] value) {
        if (value == null || value.length > maxCacheBytes.getAsLong()) {
            return;
        }
        cache.put(key, value);
        cacheBytes += computeWeight(key, value);
        while (cacheBytes > maxCacheBytes.getAsLong()) {
            cacheBytes -= computeWeight(cache.firstKey(), cache.removeFirst());
        }
    }

    private static int computeWeight(ByteKey key, byte[] value) {
        return CACHE_ENTRY_OVERHEAD_BYTES + key.bytes().length + value.length;
    }
}
