package io.lockstep.view.table;

import io.lockstep.view.memory.EpochReclaimer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** The writer's side of a table: it applies changes to blocks and vacuums them.  */
public abstract sealed class VersionedTable permits EntryTable, OverflowTable {

    /** The disk id and the file index. */
    private static final int HEAP_BYTES_PER_BLOCK = 22;

    final BlockTable blocks;
    final WriteQuota quota;
    Retention retention = Retention.from(0);
    long entryCount;

    /** Blocks to vacuum when the horizon passes their last change. */
    private final VacuumQueue recentBlocks = new VacuumQueue();

    /** Blocks whose old versions only a pin retains. */
    private final VacuumQueue pinnedBlocks = new VacuumQueue();

    private long newestCut;

    VersionedTable(EpochReclaimer reclaimer, BlockKind kind, WriteQuota quota, TableManifest manifest) {
        this.blocks = new BlockTable(reclaimer, kind, quota.getSource(), manifest.diskIds().length);
        this.quota = quota;
        this.entryCount = manifest.entryCount();
    }

    /**
     * Captures the structure, together with {@link BlockTable#captureCheckpoint}. The function builds the manifest from
     * the disk ids by block id, on any thread, and is valid until {@link BlockTable#finishCheckpoint}.
     */
    public abstract Function<long[], TableManifest> captureManifest();

    /** Changes to different blocks commute, so those of evicted blocks stay pending. Returns whether none does. */
    abstract boolean applyPendingChanges();

    /** Drops what has expired from a block, or returns false if it is evicted or the quota is exhausted. */
    abstract boolean vacuumBlock(int id);

    /** Follows a pass over changes or due blocks. */
    void finishPass() {}

    void releaseLargeBuffers() {}

    /** Resizes the caches and buffers. */
    void onTick(Executor background) {}

    public BlockTable getBlocks() {
        return blocks;
    }

    /** Returns the number of keys. A sorted table counts deleted rows too, until it stores no version at all. */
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

            if (!vacuumBlock(ids.getInt(i))) {
                queue.addFirst(ids.getInt(i), cut);
            }
        }
        finishPass();
        return queue.isDue(cut);
    }
}
