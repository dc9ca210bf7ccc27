package io.lockstep.storage;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The content of a state store at one instant. */
public interface StateSnapshot extends StateReader, AutoCloseable {
    /** Receives values in a buffer that is valid only during the call. */
    @FunctionalInterface
    interface ValueVisitor {
        /** Returns false to refuse the value and end the scan. */
        boolean visit(byte[] buffer, int length);

        /** Returns false if {@link #visit} would refuse a value of {@code length} bytes, which then need not be copied. */
        default boolean acceptsLength(int length) {
            return true;
        }
    }

    /**
     * Like {@link #scan}, at a lower cost per entry.
     *
     * @param fillsCache false for a long scan, which would evict the blocks that other reads need
     * @return the key of the value that {@code visitor} refused, or null if it accepted all
     */
    default byte @Nullable [] scanValues(
            byte[] from, byte[] to, boolean reverse, boolean fillsCache, ValueVisitor visitor) {
        List<byte[]> refusedKeys = new ArrayList<>(1);
        scan(from, to, reverse, (key, value) -> visitor.visit(value, value.length) || !refusedKeys.add(key));
        return refusedKeys.isEmpty() ? null : refusedKeys.getFirst();
    }

    @Override
    void close();
}
