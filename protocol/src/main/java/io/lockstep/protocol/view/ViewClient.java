package io.lockstep.protocol.view;

import io.lockstep.runtime.Cancellable;

/** Reads view indexes from local or remote replicas. Each event loop has its own client. */
public interface ViewClient {
    PreparedRead prepare(EncodedShape shape);

    /** Returns the stable cut that other nodes have just reported with their rows, or else the latest cut. */
    long getPreferredCut();

    /**
     * Keeps {@code cut} readable in every dataflow and partition until the pin is cancelled. The cut is recent (replicas
     * keep about a second of history) or in the future. A replica that has discarded it refuses reads with 72000. A
     * short-lived pin sends no message; a longer one is a lease that the client renews.
     */
    Cancellable pinCut(long cut);
}
