package io.lockstep.storage;

import org.jspecify.annotations.Nullable;

/** Reads a map that is sorted by unsigned bytes. Thread-safe. A read may block on the disk. */
public interface StateReader {
    byte @Nullable [] get(byte[] key);

    /** Visits the keys in {@code [from, to)}, descending if {@code reverse}, until the visitor returns false. */
    void scan(byte[] from, byte[] to, boolean reverse, EntryVisitor visitor);

    /** Receives entries, and may keep but not modify their arrays. */
    @FunctionalInterface
    interface EntryVisitor {
        boolean visit(byte[] key, byte[] value);
    }
}
