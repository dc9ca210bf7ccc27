package io.lockstep.shard.leader;

import io.lockstep.protocol.shard.TransactionLimits;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.shard.execution.Execution;
import io.lockstep.shard.execution.WriteSet;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;

/**
 * Finishes an {@link Execution} that needs more memory than its request suggested. Its size is not known in advance, so
 * it runs again from the start, with growing reservations and finally with one for the largest transaction.
 */
final class LargeExecution {
    private static final long MIN_ALLOWANCE_BYTES = 256 << 10;
    private static final long MODERATE_BYTES = 4 << 20;
    private static final int RESERVATION_GROWTH_FACTOR = 4;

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
        if (execution.isFinished()) {
            var _ = services.writeSets.reserveWhenAvailable(
                    Math.min(writeSet.estimateHeapBytes(), getMaxReservedBytes()), services.loop, this::reserveOutput);
        } else {
            runWithAtLeast(2 * MODERATE_BYTES);
        }
    }

    /** The rest of the pool is for moderate write sets, which would otherwise starve a large one. */
    private long getMaxReservedBytes() {
        return services.writeSets.getCapacityBytes() * 2 / 3;
    }

    private void runWithAtLeast(long reservedBytes) {
        long allowanceBytes = writeSet.estimateHeapBytes() + reservedBytes;
        Runnable runWithMore = () -> runWithAtLeast(RESERVATION_GROWTH_FACTOR * reservedBytes);
        if (reservedBytes >= getMaxReservedBytes() || allowanceBytes >= services.getMaxWriteSetHeapBytes()) {
            // Only one such run fits in the pool, and the size limits bound its buffers.
            execution.setMemoryAllowance(services.getMaxWriteSetHeapBytes(), /* includesBuffers= */ false);
            runAgain(getMaxReservedBytes(), this::failStatement);
        } else if (allowanceBytes < execution.getRequiredBytes()) {
            runWithMore.run();
        } else {
            execution.setMemoryAllowance(allowanceBytes, /* includesBuffers= */ true);
            runAgain(reservedBytes, runWithMore);
        }
    }

    private void runAgain(long reservedBytes, Runnable onExceeded) {
        var _ = services.writeSets.reserveWhenAvailable(reservedBytes, services.loop, memory -> {
            if (isAborted.getAsBoolean()) {
                memory.release();
                return;
            }
            log.readOffLoop(request, execution, () -> {
                if (execution.isFinished()) {
                    reserveOutput(memory);
                } else {
                    memory.release();
                    onExceeded.run();
                }
            });
        });
    }

    /** Waits until the node can hold the results and the log entry too. The log then counts everything for itself. */
    private void reserveOutput(MemoryReservation executionMemory) {
        long resultBytes = execution.getResultBytes();
        long outputBytes = resultBytes + (commits ? writeSet.sizeBytes() : 0);
        executionMemory.forceResize(writeSet.estimateHeapBytes() + resultBytes);
        if (outputBytes < LargeArrays.MIN_BYTES) {
            finish();
            executionMemory.release();
            return;
        }
        var _ = services.store
                .largeArrays()
                .getPool()
                .reserveWhenAvailable(
                        outputBytes,
                        services.loop,
                        outputMemory -> encodeChanges(() -> {
                            finish();
                            outputMemory.release();
                            // A commit may need the pool for large arrays, so results must not await it there.
                            executionMemory.forceResize(resultBytes);
                            log.holdUntilAnswered(request, executionMemory);
                        }));
    }

    private void encodeChanges(Runnable onEncoded) {
        if (commits && !isAborted.getAsBoolean() && writeSet.needsEncodingOffLoop()) {
            services.store
                    .statementReads()
                    .submit(Executors.callable(writeSet::encodeChanges, true), _ -> onEncoded.run());
        } else {
            onEncoded.run();
        }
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
                                TransactionLimits.MEMORY_PREFIX + services.getMaxWriteSetHeapBytes()
                                        + " bytes of its shard leader's memory")
                        .withHint("Write fewer rows under one shard key value in each transaction."));
        finish();
    }
}
