package io.lockstep.protocol.view;

import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The synchronous path from a {@link ViewClient} to the replicas in its own process. */
@FunctionalInterface
public interface LocalViews {
    /** For a node without the view role. */
    LocalViews NONE = (_, _) -> (_, _, _, _) -> null;

    /** Compiles {@code shape} for the event loop of {@code lane}, on which it is called. */
    LocalRead prepare(int lane, ReadShape shape);

    /** The local half of a {@link PreparedRead}. */
    @FunctionalInterface
    interface LocalRead {
        /** See {@link PreparedRead#tryRead} and {@link ViewMessage.Read}. */
        @Nullable
        Page tryRead(ReadRequest request, CutPreference preference, boolean acceptsLag, ByteWriter output);

        /** See {@link PreparedRead#awaitLocalCut}. */
        default @Nullable LoopFuture<Boolean> awaitCut(ReadRequest request, boolean acceptsLag, long timeoutNanos) {
            return null;
        }
    }
}
