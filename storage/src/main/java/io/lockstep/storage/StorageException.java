package io.lockstep.storage;

import org.jspecify.annotations.Nullable;

/** Reports an IO failure in a state store, or its corruption: a file that is missing, unreadable or damaged. */
public final class StorageException extends RuntimeException {
    private final boolean corruption;

    public StorageException(String message, boolean corruption, @Nullable Throwable cause) {
        super(message, cause);
        this.corruption = corruption;
    }

    public boolean isCorruption() {
        return corruption;
    }
}
