package io.lockstep.shard.execution;

/** Thrown by a {@link RowReader} on the event loop when the statement would occupy the loop for too long. */
@SuppressWarnings("serial") // Never serialized.
public final class WouldBlockException extends RuntimeException {
    public WouldBlockException() {
        super(null, null, false, false);
    }
}
