package io.lockstep.view.replica;

import io.lockstep.protocol.view.ViewMessage;
import io.lockstep.protocol.view.ViewMessage.StorageVerified;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.view.durability.ReplicaStore;
import io.lockstep.view.read.CacheVerifier;
import io.lockstep.view.table.BlockTable;
import io.lockstep.view.table.CachedKeys;
import io.lockstep.view.table.ChangedBlocks;
import io.lockstep.view.table.DiskBlock;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.LoadedBlock;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Answers one {@link ViewMessage.VerifyStorage} with one slice of the checks of what a scan does not read. A position is
 * four bytes for a table or cache, and four for an index in that.
 */
final class StorageVerification {
    private static final int SLICE_BLOCKS = 256;

    /** Most buckets are resident, and skipping one costs almost nothing. */
    private static final int EVICTED_SLICE_BLOCKS = 2048;

    private final ReplicaContext context;
    private final ReplicaStore store;
    private final ReplicaTasks tasks;
    private final IndexTables tables;
    private final MemoryReservation memory;
    private final Consumer<Message> responder;
    private final Consumer<Exception> onFailure;

    StorageVerification(
            ReplicaContext context,
            ReplicaStore store,
            ReplicaWriter writer,
            Consumer<Message> responder,
            Consumer<Exception> onFailure) {
        this.context = context;
        this.store = store;
        this.responder = responder;
        this.onFailure = onFailure;
        tasks = writer.getTasks();
        tables = writer.getTables();
        memory = context.heap().tasks.createReservation();
    }

    /** Must run as the writer of the tables. */
    void verifySlice(ViewMessage.VerifyStorage.Phase phase, long position) {
        int tableIndex = (int) (position >>> Integer.SIZE);
        switch (phase) {
            case CLEAN_BLOCKS -> verifyCleanBlocks(new BlockSweep(position));
            case CHANGED_BLOCKS -> verifyChangedBlocks(tableIndex, Integer.MAX_VALUE - (int) position);
            case DIRECTORY -> responder.accept(verifyDirectory((int) position));
            case CACHED_VALUES -> verifyCachedValues(tableIndex, (int) position);
            // A scan reads every chunk of the spine, but only the referenced buckets.
            case EVICTED_BLOCKS ->
                verifyEvictedBlocks(position == 0 ? BlockSweep.startAfterSpine() : new BlockSweep(position));
        }
    }

    private void verifyCleanBlocks(BlockSweep sweep) {
        List<LoadedBlock> blocks =
                sweep.collect(tables, SLICE_BLOCKS, BlockTable::findClean, block -> block.bytes().length);
        boolean isLast = sweep.isFinished(tables);
        long nextPosition = isLast ? 0 : sweep.getPosition();
        // A checkpoint may have replaced a block in the meantime.
        runBlocking(
                () -> store.findDifferingBlocks(blocks, isLast),
                differing -> createResult(
                        differing.stream().noneMatch(DiskBlock::isCurrent),
                        nextPosition,
                        StorageVerified.DISK_DIFFERS));
    }

    /** Reading a block verifies its checksum. */
    private void verifyEvictedBlocks(BlockSweep sweep) {
        List<DiskBlock> blocks = sweep.collect(
                tables, EVICTED_SLICE_BLOCKS, BlockTable::findEvicted, block -> store.getBlockLength(block.diskId()));
        var result = new StorageVerified(true, sweep.isFinished(tables) ? 0 : sweep.getPosition(), null);
        if (blocks.isEmpty()) {
            responder.accept(result);
        } else {
            runBlocking(() -> store.loadBlocks(blocks), _ -> result);
        }
    }

    /** Verifies the last copies below {@code endIndex}, of the first table from {@code firstTable} that has any. */
    private void verifyChangedBlocks(int firstTable, int endIndex) {
        for (int table = firstTable; table < tables.listTables().size(); table++) {
            ChangedBlocks changed = tables.listTables().get(table).getBlocks().getChangedBlocks();
            int end = table == firstTable ? Math.min(endIndex, changed.size()) : changed.size();
            if (end > 0) {
                int start = Math.max(0, end - SLICE_BLOCKS);
                List<ChangedBlocks.StoredCopy> copies = changed.listCopies(start, end);
                long nextPosition = encodePosition(table, Integer.MAX_VALUE - start);
                runBlocking(
                        () -> store.hasCorrectCopies(copies),
                        isEqual -> createResult(isEqual, nextPosition, StorageVerified.DISK_DIFFERS));
                return;
            }
        }
        responder.accept(new StorageVerified(true, 0, null));
    }

    private StorageVerified verifyDirectory(int firstId) {
        int idLimit = tables.getSpine().getBlocks().getIdLimit();
        int endId = Math.min(idLimit, firstId + SLICE_BLOCKS);
        boolean isCorrect = true;
        for (int id = firstId; id < endId; id++) {
            isCorrect &= tables.getSpine().isChunkReachable(id);
        }
        return createResult(isCorrect, endId == idLimit ? 0 : endId, "the directory does not lead to some rows");
    }

    private void verifyCachedValues(int cacheIndex, int firstSlot) {
        List<CachedKeys> caches = CachedKeys.listCaches(tables);
        if (cacheIndex >= caches.size()) {
            // Verifying a value counts as a use, and would otherwise keep an abandoned cache allocated.
            tables.discardCachedValues();
            responder.accept(new StorageVerified(true, 0, null));
            return;
        }
        CachedKeys cache = caches.get(cacheIndex);
        runBlocking(
                () -> {
                    try (var verifier =
                            new CacheVerifier(context.memory().getReclaimer(), tables, BlockSweep.SLICE_BYTES)) {
                        return verifier.verifySlots(cache, firstSlot);
                    }
                },
                nextSlot -> createResult(
                        nextSlot != CacheVerifier.DIFFERENT,
                        nextSlot < cache.getSlotCount()
                                ? encodePosition(cacheIndex, nextSlot)
                                : encodePosition(cacheIndex + 1, 0),
                        "a cached value differs from its rows"));
    }

    /** {@code createResponse} runs as the writer of the tables. */
    private <T> void runBlocking(Callable<T> work, Function<T, StorageVerified> createResponse) {
        if (!memory.tryGrow(BlockSweep.SLICE_BYTES)) {
            responder.accept(new ViewMessage.Declined(ViewMessage.Reason.OVERLOADED));
            return;
        }
        context.loop()
                .runBlocking(
                        work,
                        result -> {
                            memory.release();
                            tasks.runWithTables(() -> responder.accept(createResponse.apply(result)));
                        },
                        cause -> {
                            memory.release();
                            onFailure.accept(cause);
                        });
    }

    private static StorageVerified createResult(boolean isEqual, long nextPosition, String difference) {
        return isEqual ? new StorageVerified(true, nextPosition, null) : new StorageVerified(false, 0, difference);
    }

    private static long encodePosition(int tableIndex, int index) {
        return ((long) tableIndex << Integer.SIZE) + index;
    }
}
