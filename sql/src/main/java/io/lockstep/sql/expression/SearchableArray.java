package io.lockstep.sql.expression;

import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.type.ValueCosts;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An array value that many rows are compared with, so {@code IN} searches a sorted copy instead of scanning it. */
public final class SearchableArray extends AbstractList<@Nullable Object> {
    private static final int UNITS_PER_SORTED_ELEMENT = 100;

    private final Object[] elements;

    /** Threads may each sort once: with a lock, an event loop could wait for a computation. */
    private volatile @Nullable List<@Nullable Object> sortedElements;

    public SearchableArray(Object[] elements) {
        this.elements = elements;
    }

    boolean containsValue(@Nullable Object value) {
        List<@Nullable Object> sorted = sortedElements;
        if (sorted == null) {
            WorkMeter.chargeWork((long) UNITS_PER_SORTED_ELEMENT * elements.length);
            sorted = Arrays.asList(elements.clone());
            sorted.sort(ValueCosts::compareMetered);
            sortedElements = sorted;
        }
        return Collections.binarySearch(sorted, value, ValueCosts::compareMetered) >= 0;
    }

    @Override
    public @Nullable Object get(int index) {
        return elements[index];
    }

    @Override
    public int size() {
        return elements.length;
    }
}
