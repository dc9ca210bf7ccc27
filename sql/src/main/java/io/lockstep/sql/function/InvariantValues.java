package io.lockstep.sql.function;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The large values that one execution has computed from its parameters alone, and so needs not compute for each row. Thread-safe. */
public final class InvariantValues {
    private static final int MAX_VALUE_COUNT = 16;
    private static final long MAX_TOTAL_BYTES = 16 << 20;

    private record Entry(Object key, int parameterCount, long sizeBytes, Object value) {}

    private final List<Entry> entries = new ArrayList<>(0);

    /** Compares keys by identity. */
    @SuppressWarnings("ReferenceEquality")
    public synchronized @Nullable Object findValue(Object key) {
        for (Entry entry : entries) {
            if (entry.key == key) {
                return entry.value;
            }
        }
        return null;
    }

    /** Keeps {@code value}, which depends on the first {@code parameterCount} parameters, if there is room for it. */
    public synchronized void offerValue(Object key, int parameterCount, long sizeBytes, Object value) {
        if (entries.size() < MAX_VALUE_COUNT
                && entries.stream().mapToLong(Entry::sizeBytes).sum() + sizeBytes <= MAX_TOTAL_BYTES) {
            entries.add(new Entry(key, parameterCount, sizeBytes, value));
        }
    }

    /** Removes the values that depend on a parameter after the first {@code unchangedCount}. */
    public synchronized void retainValues(int unchangedCount) {
        entries.removeIf(entry -> entry.parameterCount > unchangedCount);
    }
}
