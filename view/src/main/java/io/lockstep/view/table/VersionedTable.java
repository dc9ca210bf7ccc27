package io.lockstep.view.table;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.memory.EpochReclaimer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.function.Function;

/** The writer's side of a table: it applies changes to blocks and vacuums them. Subclasses route keys to blocks. */
public abstract sealed class VersionedTable permits SortedTable, LookupTable, OverflowTable {
    /** How many blocks are located and fetched together, so that the cache misses overlap. */
    static final int PREFETCH_BATCH_SIZE = 32;

    private static final int MAX_PREFETCH_BYTES = 2048;
    /** The disk id and the file index. */
    private static final int HEAP_BYTES_PER_BLOCK = 22;

    final BlockTable blocks;
    final StagedBlocks stagedBlocks;
    final WriteQuota quota;
    Retention retention = Retention.from(0);
    long entryCount;

    /** Blocks to vacuum when the horizon passes their last change. */
    private final VacuumQueue recentBlocks = new VacuumQueue();

    /** Blocks whose old versions only a pin retains. */
    private final VacuumQueue pinnedBlocks = new VacuumQueue();

    private final long[] prefetchedSlots = new long[PREFETCH_BATCH_SIZE];
    private long newestCut;

    @SuppressWarnings("UnusedVariable") // See Arena.prefetch.
    private int prefetchSink;

    VersionedTable(EpochReclaimer reclaimer, Arena.Pool pool, WriteQuota quota, TableManifest manifest) {
        this.blocks = new BlockTable(reclaimer, pool, manifest.diskIds().length);
        this.stagedBlocks = new StagedBlocks(blocks);
        this.quota = quota;
        this.entryCount = manifest.entryCount();
    }

    /**
     * Captures the structure, together with {@link BlockTable#captureCheckpoint}. The function builds the manifest from
     * the disk ids by block id, on any thread, and is valid until {@link BlockTable#finishCheckpoint}.
     */
    public abstract Function<long[], TableManifest> captureManifest();

    /** Changes to different blocks commute, so those for which {@link #copyBlock} fails stay pending. Returns whether none does. */
    abstract boolean applyPendingChanges();

    /** Drops what has expired from a block, or returns false if it is evicted or the quota is exhausted. */
    abstract boolean vacuumBlock(int id);

    abstract void releaseBuffers();

    public BlockTable getBlocks() {
        return blocks;
    }

    /** Returns the number of keys. A sorted table also counts the dead ones that it still stores. */
    public long getEntryCount() {
        return entryCount;
    }

    /** Returns the heap that the table needs even if all its blocks are evicted. */
    public long getMetadataBytes() {
        return (long) HEAP_BYTES_PER_BLOCK * blocks.getIdLimit()
                + recentBlocks.getHeapBytes()
                + pinnedBlocks.getHeapBytes();
    }

    /** Removes expired versions from at most {@code maxBlockCount} blocks. Returns whether more is due. */
    final boolean vacuum(int maxBlockCount) {
        boolean hasMore = vacuumDueBlocks(recentBlocks, retention.horizon(), maxBlockCount);
        return vacuumDueBlocks(pinnedBlocks, retention.getOldestCut(), maxBlockCount) || hasMore;
    }

    /** Releases all memory. No new reader may start, and no checkpoint may be in progress. */
    public void close() {
        blocks.close();
    }

    /** Precedes each change at {@code cut}. */
    final void recordCut(long cut) {
        newestCut = Math.max(newestCut, cut);
    }

    final void prefetchBlocks(int[] ids, int from, int to) {
        int sum = 0;
        for (int i = from; i < to; i++) {
            prefetchedSlots[i - from] = blocks.getSlot(ids[i]);
            sum += blocks.prefetchState(ids[i]);
        }
        for (int i = 0; i < to - from; i++) {
            sum += prefetchedSlots[i] > 0 ? Arena.prefetch(prefetchedSlots[i], MAX_PREFETCH_BYTES) : 0;
        }
        prefetchSink += sum;
    }

    /**
     * Replaces the content of {@code target} by a block. Returns false if the quota is exhausted, or if the block is
     * evicted, in which case it requests the block.
     */
    final boolean copyBlock(int id, ByteWriter target) {
        if (quota.isExhausted()) {
            return false;
        }
        stagedBlocks.publishIfStaged(id);
        target.reset();
        DiskBlock evicted = blocks.copyResident(id, target);
        if (evicted != null) {
            quota.requestBlock(evicted);
            return false;
        }
        quota.consume(target.size());
        return true;
    }

    final void finishBatch() {
        stagedBlocks.publish();
        releaseBuffers();
    }

    final boolean isVacuumScheduled(int id) {
        return recentBlocks.contains(id) || pinnedBlocks.contains(id);
    }

    /** Returns a copy of the ids for which {@link #isVacuumScheduled} holds. */
    final BitSet copyVacuumIds() {
        BitSet ids = new BitSet();
        recentBlocks.addIdsTo(ids);
        pinnedBlocks.addIdsTo(ids);
        return ids;
    }

    /** Vacuums a block once the changes so far have expired. */
    final void scheduleVacuum(int id) {
        recentBlocks.add(id, Math.max(newestCut, retention.horizon() + 1));
    }

    /** Vacuums a block once the current pins are released. */
    final void scheduleVacuumAfterPins(int id) {
        pinnedBlocks.add(id, retention.horizon());
    }

    /** Returns whether more is due. The blocks that must wait stay at the head of the queue. */
    private boolean vacuumDueBlocks(VacuumQueue queue, long cut, int maxBlockCount) {
        if (!queue.isDue(cut)) {
            return false;
        }
        IntArrayList ids = queue.takeDueIds(cut, maxBlockCount);
        ids.removeIf(id -> !blocks.contains(id));

        for (int i = 0; i < ids.size(); i++) {
            if (i % PREFETCH_BATCH_SIZE == 0) {
                prefetchBlocks(ids.elements(), i, Math.min(ids.size(), i + PREFETCH_BATCH_SIZE));
            }
            if (!vacuumBlock(ids.getInt(i))) {
                queue.addFirst(ids.getInt(i), cut);
            }
        }
        finishBatch();
        return queue.isDue(cut);
    }
}
