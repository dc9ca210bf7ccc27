package io.lockstep.runtime.memory;

/** A {@link MemoryPool} cannot grant a request. Only the operation that made the request fails. */
@SuppressWarnings("serial") // Never serialized.
public final class MemoryLimitException extends RuntimeException {
    public MemoryLimitException(MemoryPool pool, long byteCount, String purpose) {
        super("out of memory for " + purpose + ": " + byteCount + " bytes do not fit in " + pool, null, false, false);
    }
}
