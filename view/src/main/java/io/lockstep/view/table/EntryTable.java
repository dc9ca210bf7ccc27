package io.lockstep.view.table;

import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.memory.CacheAllowance;
import io.lockstep.view.memory.EpochReclaimer;
import io.lockstep.view.memory.Prefetcher;
import java.util.concurrent.Executor;

/** A table whose blocks have the {@link BlockFormat}. It applies its changes in batches, and subclasses route them to blocks. */
public abstract sealed class EntryTable extends VersionedTable permits SortedTable, LookupTable {

    /** Holds the changes of a frame. */
    private static final int MAX_PASS_BUFFER_BYTES = 160 << 10;

    /** A node may have thousands of tables, so each keeps only small buffers for long, and none while it is idle. */
    private static final int MAX_KEPT_BUFFER_BYTES = 16 << 10;

    private static final int TICKS_PER_TRIM = 20;

    /** So much of a block may be undo records and gap, besides three quarters of its entries' size, before a vacuum is worth its cost. */
    private static final int TOLERATED_OVERHEAD_BYTES = 512;

    /** A header with typical fences. */
    private static final int PREFETCHED_HEADER_BYTES = 40;

    private static final int MAX_LOOKUP_SLOT_BYTES = 512;

    final ChangeQueue changes = new ChangeQueue();
    final Prefetcher prefetcher = new Prefetcher();
    final Encodings encodings;
    final BlockEditor editor;
    final BlockRewriter rewriter;

    /** Holds the entry that a change produces. */
    final ByteWriter newEntry = new ByteWriter();

    /** The block of each change of the batch. */
    final int[] batchIds = new int[ChangeQueue.BATCH_SIZE];

    final long[] batchSlots = new long[ChangeQueue.BATCH_SIZE];

    /** The {@link Keys#hashForCache} of each change's join key or leading key value. */
    final long[] batchHashes = new long[ChangeQueue.BATCH_SIZE];

    @SuppressWarnings("UnusedVariable") // See Arena.prefetch.
    private int prefetchSink;

    private boolean isIdle;
    private int tickCount;

    EntryTable(EpochReclaimer reclaimer, BlockKind kind, WriteQuota quota, TableManifest manifest) {
        super(reclaimer, kind, quota, manifest);
        editor = new BlockEditor(blocks, quota);
        rewriter = new BlockRewriter(blocks);
        encodings = kind.memberCount() > 0
                ? new Encodings(blocks, CacheAllowance.Priority.GUARANTEED, MAX_LOOKUP_SLOT_BYTES)
                : new Encodings(blocks, CacheAllowance.Priority.SPARE_MEMORY_ONLY, EncodedHead.MAX_SLOT_BYTES);
        changes.addAll(manifest.pendingChanges());
    }

    /** Sets {@link #batchIds} and {@link #batchSlots} for the {@code count} changes of the batch, and fetches the blocks' headers. */
    abstract void locateBatch(int count);

    /** Applies the change {@code index} of {@code count}, and possibly some that follow. Returns how many, or 0 if {@link #findWritableBlock} fails. */
    abstract int applyChanges(int index, int count);

    abstract void invalidateEncodings(int index);

    /** Stores the block in {@link #rewriter} as block {@code id}. */
    abstract void storeVacuumedBlock(int id);

    /** Precedes the first batch of a pass and follows each. */
    void rebalanceBlocks() {}

    @Override
    boolean applyPendingChanges() {
        if (changes.isEmpty()) {
            return true;
        }
        blocks.recycleIds();
        rebalanceBlocks();
        for (int count; !quota.isExhausted() && (count = changes.nextBatch()) > 0; ) {
            locateBatch(count);
            prefetchEditedLines(count);
            applyBatch(count);
            rebalanceBlocks();
        }
        changes.finishPass();
        finishPass();
        return changes.isEmpty();
    }

    @Override
    final boolean vacuumBlock(int id) {
        long block = findWritableBlock(id);
        if (block == 0) {
            return false;
        }
        if (BlockFormat.getLastCut(block) > retention.horizon()) {
            // Its edits drop what expires meanwhile.
            scheduleVacuum(id);
            return true;
        }
        quota.consume(Arena.getLength(block));
        rewriter.loadBlock(block, retention);
        int pinnedBytes = rewriter.getRetainedUndoBytes();
        if (pinnedBytes > 0) {
            scheduleVacuumAfterPins(id);
        }
        if (pinnedBytes == 0 || Arena.getLength(block) > 2 * (BlockFormat.getEntryBytes(block) + pinnedBytes)) {
            storeVacuumedBlock(id);
        }
        return true;
    }

    @Override
    final void finishPass() {
        isIdle = false;
        trimBuffers(MAX_PASS_BUFFER_BYTES);
    }

    @Override
    final void releaseLargeBuffers() {
        trimBuffers(MAX_KEPT_BUFFER_BYTES);
    }

    @Override
    public void close() {
        encodings.close();
        super.close();
    }

    @Override
    void onTick(Executor background) {
        if (isIdle) {
            trimBuffers(0);
        } else if (++tickCount % TICKS_PER_TRIM == 0) {
            releaseLargeBuffers();
        }
        isIdle = true;
    }

    void trimBuffers(int maxBytes) {
        changes.trimIfEmpty(maxBytes);
        editor.trimBuffers(maxBytes);
        rewriter.trimBuffers(maxBytes);
        newEntry.resetAndTrim(maxBytes);
    }

    /** A change that every retained cut includes needs no cut. */
    final void queueChange(ChangeReader change, long cut, int member) {
        recordCut(cut);
        changes.add(change, cut > retention.getOldestCut() ? cut : 0, member);
    }

    /** Returns the handle of a block, or 0 if the quota is exhausted or the block is evicted, in which case it requests the block. */
    final long findWritableBlock(int id) {
        if (quota.isExhausted()) {
            return 0;
        }
        long slot = blocks.getSlot(id);
        if (slot < 0) {
            quota.requestBlock(new DiskBlock(blocks, id, -slot));
        }
        return Math.max(slot, 0);
    }

    /** Schedules a vacuum if the edit of block {@code id} that has just ended has left it with enough to remove. */
    final void trackOverhead(int id) {
        int entryBytes = editor.getEntryBytes();
        if (entryBytes == 0
                || (editor.getOverheadBytes() > TOLERATED_OVERHEAD_BYTES + entryBytes - entryBytes / 4
                        && (editor.wasCopied() || !isVacuumScheduled(id)))) {
            scheduleVacuum(id);
        }
    }

    /** Loads the {@link #batchSlots} of the {@link #batchIds}, where a negative or removed id gives 0, and fetches the headers. */
    final void loadBatchSlots(int count) {
        blocks.prefetchSlots(batchIds, count, prefetcher);
        int sum = 0;
        for (int i = 0; i < count; i++) {
            batchSlots[i] = batchIds[i] < 0 ? 0 : blocks.findSlot(batchIds[i]);
        }
        for (int i = 0; i < count; i++) {
            if (batchSlots[i] > 0) {
                prefetcher.addAddress(Arena.getAddress(batchSlots[i]));
                prefetcher.addLines(batchSlots[i], PREFETCHED_HEADER_BYTES, 1);
                sum += blocks.prefetchState(batchIds[i]);
            }
        }
        prefetcher.loadAll();
        prefetchSink += sum;
    }

    private void applyBatch(int count) {
        long deferredChanges = 0;
        for (int i = 0; i < count; ) {
            int appliedCount = applyChanges(i, count);
            deferredChanges |= appliedCount == 0 ? 1L << i : 0;
            i += Math.max(appliedCount, 1);
        }
        // An atomic update waits for all earlier stores, so these follow all edits.
        for (int i = 0; i < count; i++) {
            if ((deferredChanges & (1L << i)) != 0) {
                changes.defer(i);
            } else if (!encodings.isEmpty()) {
                invalidateEncodings(i);
            }
        }
    }

    private void prefetchEditedLines(int count) {
        for (int i = 0; i < count; i++) {
            if (batchSlots[i] > 0 && (i == 0 || batchSlots[i] != batchSlots[i - 1])) {
                BlockEditor.addEditedLines(
                        batchSlots[i], this instanceof LookupTable || changes.isRemoval(i), prefetcher);
            }
        }
        encodings.addSlotAddresses(batchHashes, count, prefetcher);
        prefetcher.loadAll();
    }
}
