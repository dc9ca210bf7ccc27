package io.lockstep.shard.execution;

import io.lockstep.storage.ByteKey;
import io.lockstep.storage.StateReader.EntryVisitor;
import org.jspecify.annotations.Nullable;

/** The rows and index entries that a statement reads, by storage key. */
public interface RowReader {
    /** Returns a table row. Index entries are only scanned. */
    byte @Nullable [] get(ByteKey key);

    default boolean contains(ByteKey key) {
        return get(key) != null;
    }

    /** Visits {@code [from, to)} until the visitor returns false. The visitor must not write. */
    void scan(byte[] from, byte[] to, boolean reverse, EntryVisitor visitor);
}
