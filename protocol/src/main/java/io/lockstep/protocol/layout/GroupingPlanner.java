package io.lockstep.protocol.layout;

import com.google.common.collect.Lists;
import io.lockstep.protocol.layout.Grouping.RowKind;
import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans an index that is sorted or filtered by columns of lookups, so that a change of a lookup rewrites few rows and a read
 * visits few. Up to three tests divide the rows, each among those that the previous one has left:
 *
 * <ol>
 *   <li>If a {@link Grouping group} has many rows, the projector joins one entry for it.
 *   <li>If few rows reference the same lookup row, the projector joins them.
 *   <li>If an index key has few rows, the read joins, filters and sorts them. The projector joins the rows of the others.
 * </ol>
 *
 * A read that only filters needs no sort, so such an index starts with the last test, and applies the first to the rows of large keys.
 * The tags of the rows are the codes of {@link RowKind}. See journal/design/read-time-joins.md.
 */
final class GroupingPlanner {
    private static final int SORTED_KEY_FACTOR = 2;

    /** Filtering a row costs a read much less than sorting it, and stops at the page's limit. */
    private static final int FILTERED_KEY_FACTOR = 16;

    /** The first two tests share a threshold, so that the rows of a lookup row which has only one group are never sorted by reads. */
    private static final int GROUP_THRESHOLD_DIVISOR = 16;

    private static final int JOINED_TAG = RowKind.FLAT_ROW.getCode();
    private static final int UNJOINED_TAG = RowKind.UNSORTED_ROW.getCode();

    /** The layout without the joined keys. */
    private final IndexLayout base;

    private final int prefixLength;
    private final List<SortKey> joinedKeys;
    private final List<Expression> joinedValues;
    private final List<Integer> neededLookups;
    private final List<Integer> prefixColumns;
    private final List<Integer> groupColumns;

    /** The prefix columns, and then the group columns. */
    private final List<Integer> identityColumns;

    private GroupingPlanner(IndexLayout base, int prefixLength, List<SortKey> joinedKeys) {
        this.base = base;
        this.prefixLength = prefixLength;
        this.joinedKeys = joinedKeys;
        joinedValues =
                joinedKeys.stream().map(key -> base.outputs().get(key.column())).toList();
        List<Expression> joined =
                Stream.concat(joinedValues.stream(), Stream.of(base.filter())).toList();
        neededLookups = LookupJoins.listNeededLookups(base, joined);
        prefixColumns = base.keys().stream()
                .limit(prefixLength)
                .map(SortKey::column)
                .distinct()
                .toList();
        BitSet usedColumns = Expressions.addReferencedColumns(new BitSet(), joined);
        neededLookups.forEach(
                index -> base.lookups().get(index).referenceColumns().forEach(usedColumns::set));
        prefixColumns.forEach(usedColumns::clear);
        groupColumns =
                usedColumns.get(0, base.spineColumnCount()).stream().boxed().toList();
        identityColumns =
                Stream.concat(prefixColumns.stream(), groupColumns.stream()).toList();
    }

    /** Returns null if neither a filter nor a key after the first uses a lookup that can fan out. */
    static @Nullable IndexLayout planLayout(
            Plan query, List<SortKey> keys, int viewPartitionCount, long minLargeRowCount) {
        IndexLayout unsorted =
                keys.isEmpty() ? null : FilterLifter.planLayout(query, keys.subList(0, 1), viewPartitionCount);
        if (unsorted == null) {
            return null;
        }
        List<Integer> joinedPositions = IntStream.range(1, keys.size())
                .filter(position -> LookupJoins.usesLookup(
                        unsorted, unsorted.outputs().get(keys.get(position).column())))
                .boxed()
                .toList();
        int start = joinedPositions.isEmpty() ? 1 : joinedPositions.getFirst();
        int end = joinedPositions.isEmpty() ? 1 : joinedPositions.getLast() + 1;
        List<SortKey> baseKeys = new ArrayList<>(keys);
        baseKeys.subList(start, end).clear();
        IndexLayout base = FilterLifter.planLayout(query, baseKeys, viewPartitionCount);
        if (base == null) {
            return null;
        }
        var planner = new GroupingPlanner(base, start, List.copyOf(keys.subList(start, end)));
        return planner.isApplicable() ? planner.buildLayout(minLargeRowCount) : null;
    }

    private boolean isApplicable() {
        List<Integer> keyColumns = Lists.transform(base.keys(), SortKey::column);
        // The error of a stored column needs the row's index key, which rows lack until they are joined.
        boolean storesFallibleColumn = IntStream.range(0, base.spineColumnCount())
                .anyMatch(column -> !keyColumns.contains(column)
                        && !identityColumns.contains(column)
                        && Fallibility.CURRENT.canFail(
                                base.spine().expressions().get(column)));
        boolean usesLookup = hasFilter() || joinedValues.stream().anyMatch(key -> LookupJoins.usesLookup(base, key));
        return usesLookup
                && !storesFallibleColumn
                && neededLookups.stream().anyMatch(index -> LookupJoins.canFanOut(base, index));
    }

    private boolean hasFilter() {
        return !base.filter().equals(Expressions.TRUE);
    }

    private boolean canHaveGroups() {
        return identityColumns.stream().map(base.spine().types()::get).allMatch(LookupJoins::canGroupBy)
                && !LookupJoins.isUnique(base, identityColumns);
    }

    private IndexLayout buildLayout(long minLargeRowCount) {
        int baseWidth = base.spineColumnCount();
        IntUnaryOperator shift = column -> column < baseWidth ? column : column + joinedKeys.size() + 1;
        UnaryOperator<Expression> shiftColumns = expression -> Expressions.remapColumns(expression, shift);
        List<SortKey> keys = new ArrayList<>(base.keys());
        for (int i = 0; i < joinedKeys.size(); i++) {
            keys.add(prefixLength + i, joinedKeys.get(i).withColumn(baseWidth + i));
        }
        Plan spine = joinLookups(tagRows(minLargeRowCount));
        return new IndexLayout(
                new Plan.Project(spine, Plans.getColumnReferences(spine)),
                List.copyOf(keys),
                Plans.mapAll(base.lookups(), lookup -> lookup.remapReferences(shift)),
                Plans.mapAll(base.outputs(), shiftColumns),
                shiftColumns.apply(base.filter()),
                base.spine(),
                joinedKeys.isEmpty() && !canHaveGroups()
                        ? null
                        : new Grouping(prefixLength, Plans.mapAll(joinedValues, shiftColumns), groupColumns),
                /* aggregation= */ null);
    }

    private Plan tagRows(long minLargeRowCount) {
        long minKeyRowCount = (joinedKeys.isEmpty() ? FILTERED_KEY_FACTOR : SORTED_KEY_FACTOR) * minLargeRowCount;
        long minGroupRowCount = Math.max(2, minLargeRowCount / GROUP_THRESHOLD_DIVISOR);
        Plan unjoinedRows = LookupJoins.appendColumn(base.spine(), LookupJoins.createTag(UNJOINED_TAG));
        if (joinedKeys.isEmpty()) {
            return tagLargeGroups(tagLargeKeys(unjoinedRows, minKeyRowCount), JOINED_TAG, minGroupRowCount);
        }
        // The spine cannot count the references to a lookup that has no key or follows another.
        if (!neededLookups.stream().allMatch(index -> LookupJoins.isReferencedBySpine(base, index))) {
            return tagLargeKeys(tagLargeGroups(unjoinedRows, UNJOINED_TAG, minGroupRowCount), minKeyRowCount);
        }
        Plan rows = tagLargeGroups(
                LookupJoins.appendColumn(base.spine(), LookupJoins.createTag(JOINED_TAG)),
                JOINED_TAG,
                minGroupRowCount);
        for (List<Integer> references : neededLookups.stream()
                .filter(index -> LookupJoins.canFanOut(base, index))
                .map(index -> base.lookups().get(index).referenceColumns())
                .distinct()
                .toList()) {
            rows = new Plan.TagLargeGroups(
                    rows, references, minGroupRowCount, JOINED_TAG, UNJOINED_TAG, /* addsSummary= */ false);
        }
        return tagLargeKeys(rows, minKeyRowCount);
    }

    private Plan tagLargeKeys(Plan rows, long minRowCount) {
        // A read of one first key must skip few rows, whatever its later keys are.
        List<Integer> keyColumns = hasFilter() ? List.of(prefixColumns.getFirst()) : prefixColumns;
        return LookupJoins.isUnique(base, keyColumns)
                ? rows
                : new Plan.TagLargeGroups(
                        rows, keyColumns, minRowCount, UNJOINED_TAG, JOINED_TAG, /* addsSummary= */ false);
    }

    private Plan tagLargeGroups(Plan rows, int countedTag, long minRowCount) {
        return canHaveGroups()
                ? new Plan.TagLargeGroups(
                        rows,
                        identityColumns,
                        minRowCount,
                        countedTag,
                        RowKind.GROUP_ROW.getCode(),
                        /* addsSummary= */ true)
                : rows;
    }

    /** Returns the spine. The rows that the projector does not join pass the filter, and have null for their joined keys. */
    private Plan joinLookups(Plan rows) {
        Expression isJoined = new Expression.Or(List.of(
                LookupJoins.compareTag(rows, ComparisonOperator.EQUAL, JOINED_TAG),
                LookupJoins.compareTag(rows, ComparisonOperator.EQUAL, RowKind.GROUP_ENTRY.getCode())));
        var joins = new LookupJoins(base, rows);
        neededLookups.forEach(index -> joins.joinLookupIf(index, isJoined));
        Expression isAccepted =
                LookupJoins.combineInOrder(List.of(joins.getMatchCondition(), joins.resolve(base.filter())));
        List<Expression> columns = new ArrayList<>(Plans.getColumnReferences(rows));
        Expression tag = columns.removeLast();
        for (Expression key : Lists.transform(joinedValues, joins::resolve)) {
            columns.add(LookupJoins.createCase(isJoined, key, LookupJoins.createNull(key)));
        }
        // Without joined keys, an unjoined row has its index key.
        columns.add(
                joinedKeys.isEmpty()
                        ? LookupJoins.createCase(
                                LookupJoins.compareTag(rows, ComparisonOperator.EQUAL, UNJOINED_TAG),
                                LookupJoins.createTag(RowKind.FLAT_ROW.getCode()),
                                tag)
                        : tag);
        return new Plan.Project(
                new Plan.Filter(joins.getPlan(), LookupJoins.createCase(isJoined, isAccepted, Expressions.TRUE)),
                columns);
    }
}
