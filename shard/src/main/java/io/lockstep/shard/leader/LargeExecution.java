package io.lockstep.shard.leader;

import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.shard.execution.Execution;
import io.lockstep.shard.execution.WriteSet;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.function.BooleanSupplier;

/**
 * Finishes an {@link Execution} that needs more memory than its request suggested. Its size is not known in advance, so
 * it runs again from the start, first with a moderate reservation and then with one for the largest transaction.
 */
final class LargeExecution {
    private static final long MIN_ALLOWANCE_BYTES = 256 << 10;
    private static final long MODERATE_BYTES = 4 << 20;

    /** For rows of a few bytes, which a bulk write sends. */
    private static final int MAX_HEAP_BYTES_PER_REQUEST_BYTE = 32;

    private final LeaderServices services;
    private final LeaderLog log;
    private final ActiveRequest request;
    private final WriteSet writeSet;
    private final Execution execution;
    private final boolean commits;
    private final BooleanSupplier isAborted;
    private final Runnable onFinished;

    LargeExecution(
            LeaderServices services,
            LeaderLog log,
            ActiveRequest request,
            WriteSet writeSet,
            Execution execution,
            boolean commits,
            BooleanSupplier isAborted,
            Runnable onFinished) {
        this.services = services;
        this.log = log;
        this.request = request;
        this.writeSet = writeSet;
        this.execution = execution;
        this.commits = commits;
        this.isAborted = isAborted;
        this.onFinished = onFinished;
    }

    /** Returns what an execution may allocate without a reservation, because the admission of its request bounds it. */
    static long computeUnreservedBytes(ActiveRequest request) {
        return MIN_ALLOWANCE_BYTES + Math.min(MAX_HEAP_BYTES_PER_REQUEST_BYTE * request.sizeBytes, MODERATE_BYTES);
    }

    /** Returns whether {@code execution}, after its first run, must continue through this class. */
    static boolean isRequired(Execution execution, WriteSet writeSet) {
        return !execution.isFinished() || writeSet.sizeBytes() > MODERATE_BYTES;
    }

    void start() {
        // The rest of the pool is for moderate write sets, which would otherwise starve a large one.
        long largestBytes = services.writeSets.getCapacityBytes() * 2 / 3;
        if (execution.isFinished()) {
            var _ = services.writeSets.reserveWhenAvailable(
                    Math.min(writeSet.estimateHeapBytes(), largestBytes), services.loop, this::reserveEntry);
            return;
        }

        runAgain(
                2 * MODERATE_BYTES,
                writeSet.estimateHeapBytes() + 2 * MODERATE_BYTES,
                () -> runAgain(largestBytes, Long.MAX_VALUE, this::failStatement));
    }

    private void runAgain(long reservedBytes, long allowanceBytes, Runnable onExceeded) {
        var _ = services.writeSets.reserveWhenAvailable(reservedBytes, services.loop, memory -> {
            if (isAborted.getAsBoolean()) {
                memory.release();
                return;
            }
            execution.setMemoryAllowance(Math.min(allowanceBytes, services.getMaxWriteSetHeapBytes()));
            log.readOffLoop(request, execution, () -> {
                if (execution.isFinished()) {
                    reserveEntry(memory);
                } else {
                    memory.release();
                    onExceeded.run();
                }
            });
        });
    }

    /** Waits until the node can hold the log entry too. The log then counts both for itself. */
    private void reserveEntry(MemoryReservation writeSetMemory) {
        writeSetMemory.forceResize(writeSet.estimateHeapBytes());
        if (!commits) {
            finish();
            writeSetMemory.release();
            return;
        }
        var _ = services.store
                .largeArrays()
                .getPool()
                .reserveWhenAvailable(writeSet.sizeBytes(), services.loop, entryMemory -> {
                    finish();
                    entryMemory.release();
                    writeSetMemory.release();
                });
    }

    private void finish() {
        if (!isAborted.getAsBoolean()) {
            onFinished.run();
        }
    }

    private void failStatement() {
        execution.failAt(
                0,
                new SqlError(
                                SqlState.OUT_OF_MEMORY,
                                "the transaction needs more than " + services.getMaxWriteSetHeapBytes()
                                        + " bytes of its shard leader's memory")
                        .withHint("Write fewer rows under one shard key value in each transaction."));
        finish();
    }
}
