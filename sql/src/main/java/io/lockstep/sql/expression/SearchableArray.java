package io.lockstep.sql.expression;

import com.google.common.base.Suppliers;
import io.lockstep.sql.type.Values;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An array value that many rows are compared with, so {@code IN} searches a sorted copy instead of scanning it. */
public final class SearchableArray extends AbstractList<@Nullable Object> {
    private final Object[] elements;
    private final Supplier<Object[]> sortedElements;

    public SearchableArray(Object[] elements) {
        this.elements = elements;
        sortedElements = Suppliers.memoize(
                () -> Arrays.stream(elements).sorted(Values::compare).toArray());
    }

    boolean containsValue(@Nullable Object value) {
        return Arrays.binarySearch(sortedElements.get(), value, Values::compare) >= 0;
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
