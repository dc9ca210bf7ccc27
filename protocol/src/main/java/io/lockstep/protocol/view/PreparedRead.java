package io.lockstep.protocol.view;

import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A compiled {@link ReadShape}. It belongs to the event loop of its {@link ViewClient} and needs no clean-up. */
public interface PreparedRead {
    /**
     * Answers on this thread if that needs no waiting, disk or network, and appends the rows to {@code output}.
     *
     * @return null, with {@code output} unchanged, if the caller must use {@link #read}
     * @throws SqlException if a row in the range has an expression error, or if forwarding is overloaded;
     *     {@code output} is unchanged
     */
    @Nullable
    Page tryRead(ReadRequest request, CutPreference preference, ByteWriter output);

    /**
     * Waits until the local replica may be able to answer {@code request}. The result is false if that has taken longer than
     * {@code timeoutNanos}, or so long that another replica should be asked. It may be cancelled.
     *
     * @return null unless a local replica is slightly behind the cut of {@code request}
     */
    @Nullable
    LoopFuture<Boolean> awaitLocalCut(ReadRequest request, long timeoutNanos);

    /**
     * Reads from any replica, and waits for the requested cut for at most {@code timeoutNanos}. The result never completes
     * within the call, and may be cancelled. It fails with 55P03 (the view lags), 57P03 (no replica answers), 53000 (too many
     * waiting reads), 72000 (the exact cut has expired), the error of a row in the range, or a stale plan if the dataflow is
     * not readable at the cut.
     */
    LoopFuture<Page> read(ReadRequest request, CutPreference preference, long timeoutNanos, LagPolicy lagPolicy);

    /** Like {@link ViewClient#pinCut}, but involves only the replicas of the partition of {@code request}. */
    Cancellable pinCut(ReadRequest request);
}
