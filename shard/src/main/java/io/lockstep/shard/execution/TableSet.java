package io.lockstep.shard.execution;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An immutable set of table ids. */
public final class TableSet {
    public static final TableSet EMPTY = new TableSet();

    private final int[] ids;

    /** {@code ids} are distinct and ascending. */
    public TableSet(int... ids) {
        this.ids = ids;
    }

    public int[] copyIds() {
        return ids.clone();
    }

    public boolean isEmpty() {
        return ids.length == 0;
    }

    public boolean intersects(TableSet other) {
        return countCommonIds(other) > 0;
    }

    /** Allocates nothing if one of the sets contains the other. */
    public TableSet union(TableSet other) {
        int commonCount = countCommonIds(other);
        if (commonCount == other.ids.length) {
            return this;
        }
        return commonCount == ids.length
                ? other
                : new TableSet(Arrays.stream(Ints.concat(ids, other.ids))
                        .sorted()
                        .distinct()
                        .toArray());
    }

    private int countCommonIds(TableSet other) {
        int commonCount = 0;
        for (int id : ids) {
            commonCount += Arrays.binarySearch(other.ids, id) >= 0 ? 1 : 0;
        }
        return commonCount;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TableSet tables && Arrays.equals(ids, tables.ids);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(ids);
    }
}
