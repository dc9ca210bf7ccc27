package io.lockstep.protocol.view;

import io.lockstep.runtime.Cancellable;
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
    Page tryRead(ReadRequest request, ByteWriter output);

    /** Reads from any replica, and waits for the requested cut for at most {@code timeoutNanos}. */
    Cancellable read(ReadRequest request, long timeoutNanos, ReadCallback callback);

    /** Like {@link ViewClient#pinCut}, but involves only the replicas of the partition of {@code request}. */
    Cancellable pinCut(ReadRequest request);
}
