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
 * Answers one {@link ViewMessage.VerifyStorage} with one slice of the checks of what a scan does not read. A position is a
 * byte for the phase, three for a table or cache, and four for an index in that.
 */
final class StorageVerification {
    private static final int SLICE_BLOCKS = 256;
    private static final int PHASE_SHIFT = 56;
    private static final int TABLE_MASK = 0xFF_FFFF;

    // The phases, in order.
    private static final int CLEAN_BLOCKS = 0;
    private static final int CHANGED_BLOCKS = 1;
    private static final int DIRECTORY = 2;
    private static final int CACHED_VALUES = 3;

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
    void verifySlice(long position) {
        int tableIndex = (int) (position >>> Integer.SIZE) & TABLE_MASK;
        switch ((int) (position >>> PHASE_SHIFT)) {
            case CLEAN_BLOCKS -> verifyCleanBlocks(new BlockSweep(position));
            case CHANGED_BLOCKS -> verifyChangedBlocks(tableIndex, (int) position);
            case DIRECTORY -> responder.accept(verifyDirectory((int) position));
            case CACHED_VALUES -> verifyCachedValues(tableIndex, (int) position);
            default -> responder.accept(new ViewMessage.Declined(ViewMessage.Reason.UNAVAILABLE));
        }
    }

    private void verifyCleanBlocks(BlockSweep sweep) {
        List<LoadedBlock> blocks =
                sweep.collect(tables, SLICE_BLOCKS, BlockTable::findClean, block -> block.bytes().length);
        boolean isLast = sweep.isFinished(tables);
        long nextPosition = isLast ? encodePosition(CHANGED_BLOCKS, 0, Integer.MAX_VALUE) : sweep.getPosition();
        // A checkpoint may have replaced a block in the meantime.
        runBlocking(
                () -> store.findDifferingBlocks(blocks, isLast),
                differing -> createResult(
                        differing.stream().noneMatch(DiskBlock::isCurrent),
                        nextPosition,
                        StorageVerified.DISK_DIFFERS));
    }

    /** Verifies the last copies below {@code endIndex}, of the first table from {@code firstTable} that has any. */
    private void verifyChangedBlocks(int firstTable, int endIndex) {
        for (int table = firstTable; table < tables.listTables().size(); table++) {
            ChangedBlocks changed = tables.listTables().get(table).getBlocks().getChangedBlocks();
            int end = table == firstTable ? Math.min(endIndex, changed.size()) : changed.size();
            if (end > 0) {
                int start = Math.max(0, end - SLICE_BLOCKS);
                List<ChangedBlocks.StoredCopy> copies = changed.listCopies(start, end);
                long nextPosition = encodePosition(CHANGED_BLOCKS, table, start);
                runBlocking(
                        () -> store.hasCorrectCopies(copies),
                        isEqual -> createResult(isEqual, nextPosition, StorageVerified.DISK_DIFFERS));
                return;
            }
        }
        responder.accept(verifyDirectory(0));
    }

    private StorageVerified verifyDirectory(int firstId) {
        int idLimit = tables.getSpine().getBlocks().getIdLimit();
        int endId = Math.min(idLimit, firstId + SLICE_BLOCKS);
        boolean isCorrect = true;
        for (int id = firstId; id < endId; id++) {
            isCorrect &= tables.getSpine().isChunkReachable(id);
        }
        return createResult(
                isCorrect,
                endId == idLimit ? encodePosition(CACHED_VALUES, 0, 0) : encodePosition(DIRECTORY, 0, endId),
                "the directory does not lead to some rows");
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
                                ? encodePosition(CACHED_VALUES, cacheIndex, nextSlot)
                                : encodePosition(CACHED_VALUES, cacheIndex + 1, 0),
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

    private static long encodePosition(int phase, int tableIndex, int index) {
        return ((long) phase << PHASE_SHIFT) + ((long) tableIndex << Integer.SIZE) + index;
    }
}
