package io.lockstep.shard.execution;

import io.lockstep.shard.change.OverlayScan;
import io.lockstep.shard.change.RowKey;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.ScannedEntry;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The rows and index entries that a statement reads, by storage key. One thread uses it at a time. */
public interface RowReader extends OverlayScan.Base {
    /**
     * Returns a table row; index entries are only scanned. The slice is valid until the next call, and its bytes for the
     * rest of the {@link RowTask}'s run.
     */
    @Nullable
    ByteSlice get(RowKey key);

    /** Tests a key that probably exists. */
    default boolean contains(RowKey key) {
        return get(key) != null;
    }

    /** Tests a key that probably does not exist. */
    default boolean isAbsent(RowKey key) {
        return get(key) == null;
    }

    /** Visits {@code [from, to)} of one key space until the visitor returns false. The visitor must not write. */
    @Override
    void scan(byte[] from, byte[] to, boolean reverse, Predicate<ScannedEntry> visitor);
}
