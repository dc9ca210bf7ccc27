package io.lockstep.storage;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads a map that is sorted by unsigned bytes. Thread-safe. A read may block on the disk. */
public interface StateReader {
    byte @Nullable [] get(byte[] key);

    /** Visits the keys in {@code [from, to)}, descending if {@code reverse}, until the visitor returns false. */
    void scan(byte[] from, byte[] to, boolean reverse, EntryVisitor visitor);

    /**
     * Like {@link #scan}, at a lower cost per entry.
     *
     * @param fillsCache false for a long scan, which would evict the blocks that other reads need
     */
    default void scanInPlace(
            byte[] from, byte[] to, boolean reverse, boolean fillsCache, Predicate<ScannedEntry> visitor) {
        scan(from, to, reverse, (key, value) -> visitor.test(ScannedEntry.of(key, value)));
    }

    /**
     * Like {@link #scanInPlace}, but gives up if the next entry lies behind more than {@code maxSkippedCount} deleted or
     * overwritten ones, which the store may keep until a compaction. Returns whether the scan has ended normally.
     */
    default boolean tryScanInPlace(
            byte[] from, byte[] to, boolean reverse, int maxSkippedCount, Predicate<ScannedEntry> visitor) {
        scanInPlace(from, to, reverse, true, visitor);
        return true;
    }

    /** Receives entries, and may keep but not modify their arrays. */
    @FunctionalInterface
    interface EntryVisitor {
        boolean visit(byte[] key, byte[] value);
    }
}
