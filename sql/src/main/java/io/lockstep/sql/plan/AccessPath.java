package io.lockstep.sql.plan;

import io.lockstep.sql.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to read the rows that match a filter from storage sorted by {@code keys}. The expressions in {@code prefix} and in
 * the bounds have no columns; {@link KeyRangeEvaluator} turns them into byte ranges.
 *
 * @param prefix the values of the leading key columns
 * @param start the bound on the following key columns that comes first in storage order
 * @param end the bound that comes last in storage order
 * @param isBackward whether to read against the storage order
 * @param residual what remains of the filter for the rows in range, or TRUE
 * @param needsSort whether the rows must still be sorted after reading the ranges one after another
 */
public record AccessPath(
        List<SortKey> keys,
        List<KeyValue> prefix,
        @Nullable Bound start,
        @Nullable Bound end,
        boolean isBackward,
        Expression residual,
        boolean needsSort) {
    /** The value of one key column or, if {@code isList}, an array of alternatives. */
    public record KeyValue(Expression value, boolean isList) {}

    /** A lexicographic bound on the key columns after the prefix. */
    public record Bound(List<Expression> values, boolean isInclusive) {}

    /** Derives the path for {@code filter} and the required {@code order}, which may be empty. */
    public static AccessPath analyze(List<SortKey> keys, Expression filter, List<SortKey> order) {
        return new AccessPathAnalyzer(keys, filter).analyze(order);
    }

    /** Returns the single value of the first key column, which selects the shard or partition, or null. */
    public @Nullable Expression getPartitionKey() {
        return prefix.isEmpty() || prefix.getFirst().isList()
                ? null
                : prefix.getFirst().value();
    }

    /** Returns whether every key column has a single value. */
    public boolean isPointLookup() {
        return prefix.size() == keys.size() && prefix.stream().noneMatch(KeyValue::isList);
    }

    /** Returns whether each range is exactly one key. */
    public boolean hasWholeKeys() {
        return !keys.isEmpty() && prefix.size() == keys.size();
    }

    /** Ranks the paths of one query over different indexes; the highest score is expected to read the fewest rows. */
    public int getScore() {
        return 4 * prefix.size() + (start != null || end != null ? 2 : 0) + (needsSort ? 0 : 1);
    }
}
