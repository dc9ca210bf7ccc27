package io.lockstep.protocol.layout;

import static com.google.common.base.Preconditions.checkArgument;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How one index of a view is stored: a sorted spine, and a lookup table for each join to a unique key. A read extends a
 * spine row to the <em>combined row</em>: the spine columns, then the value columns of each lookup in order.
 *
 * @param keys the index keys as spine columns; the first one selects the view partition
 * @param outputs the columns of the view, as expressions over the combined row
 * @param filter selects the combined rows that belong to the view
 * @param referencingRows has the leading columns of {@code spine} and at least its references to lookups, and may be
 *     cheaper to compute
 * @param grouping set if the index is sorted or filtered by columns of lookups
 * @param aggregation set if reads compute aggregates
 */
public record IndexLayout(
        Plan.Project spine,
        List<SortKey> keys,
        List<Lookup> lookups,
        List<Expression> outputs,
        Expression filter,
        Plan.@Nullable Project referencingRows,
        @Nullable Grouping grouping,
        @Nullable Aggregation aggregation) {
    public IndexLayout(Plan.Project spine, List<SortKey> keys, List<Lookup> lookups, List<Expression> outputs) {
        this(spine, keys, lookups, outputs, Expressions.TRUE, null, null, null);
    }

    /** Which rows of a lookup each view partition holds. */
    public enum Distribution {
        /** All rows. */
        REPLICATED,
        /** The rows whose key has one of the partition's values of the partition column. */
        CO_PARTITIONED,
        /** The rows that the partition references. */
        REFERENCED
    }

    /**
     * A join that reads resolve in the view partition.
     *
     * @param plan outputs the unique key columns, then the value columns
     * @param referenceColumns the columns of the combined row that must equal the key, all from the spine or all from
     *     one earlier lookup; a null matches nothing
     * @param isInner whether a spine row without a match is skipped; otherwise its value columns are null
     * @param source set if another dataflow computes and stores the rows, for this and other indexes
     */
    public record Lookup(
            Plan.Project plan,
            List<Integer> referenceColumns,
            boolean isInner,
            Distribution distribution,
            @Nullable SharedSource source) {
        public Lookup(Plan.Project plan, List<Integer> referenceColumns, boolean isInner, Distribution distribution) {
            this(plan, referenceColumns, isInner, distribution, null);
        }

        Lookup remapReferences(IntUnaryOperator mapper) {
            return new Lookup(
                    plan, referenceColumns.stream().map(mapper::applyAsInt).toList(), isInner, distribution);
        }

        public int valueColumnCount() {
            return plan.expressions().size() - referenceColumns.size();
        }
    }

    /** The lookup {@code member} of the dataflow {@code dataflowId}, and the index of each value column among its values. */
    public record SharedSource(long dataflowId, int member, List<Integer> valueColumns) {}

    /**
     * Returns the layout for a new index on the output columns {@code keys} of {@code query}, which its dataflow stores.
     *
     * @param minLargeRowCount the rows that count as many, from which the planners derive their thresholds
     */
    public static IndexLayout choose(
            Plan query, List<SortKey> keys, boolean isFlat, int viewPartitionCount, long minLargeRowCount) {
        IndexLayout plain = LayoutPlanner.planLayout(
                query, keys, isFlat, viewPartitionCount, LayoutPlanner.FallibleExpressions.STORE_WHOLE);
        if (isFlat || !plain.hasFlatJoin()) {
            return plain;
        }
        IndexLayout chosen = GroupingPlanner.planLayout(query, keys, viewPartitionCount, minLargeRowCount);
        chosen = chosen != null
                ? chosen
                : AggregationPlanner.planLayout(query, keys, viewPartitionCount, minLargeRowCount);
        return chosen != null ? chosen : plain;
    }

    /**
     * Returns the layout without {@link #filter}, {@link #grouping} and {@link #aggregation}. Dataflows that earlier releases started store
     * no layout and have this one, so its result must not change.
     */
    public static IndexLayout plan(Plan query, List<SortKey> keys, boolean isFlat, int viewPartitionCount) {
        return LayoutPlanner.planLayout(
                query, keys, isFlat, viewPartitionCount, LayoutPlanner.FallibleExpressions.STORE_WHOLE_AS_RELEASED);
    }

    /** Like {@link #plan} under feature version 1, whose spine also stores those operands of an output that can fail. */
    public static IndexLayout planEagerly(Plan query, List<SortKey> keys, boolean isFlat, int viewPartitionCount) {
        return LayoutPlanner.planLayout(
                query, keys, isFlat, viewPartitionCount, LayoutPlanner.FallibleExpressions.STORE_OPERANDS);
    }

    /** Returns whether {@link #choose} finds the lookups of an index in bounded time. Any other new index must be flat. */
    public static boolean canPlanLookups(Plan query, List<SortKey> keys) {
        return Factoriser.isTractable(query, LayoutPlanner.listKeyColumns(query, keys));
    }

    /** Returns whether projectors compute a join, so that one changed row can rewrite any number of others. */
    public boolean hasFlatJoin() {
        return containsJoin(spine) || lookups.stream().anyMatch(lookup -> containsJoin(lookup.plan()));
    }

    private static boolean containsJoin(Plan plan) {
        return plan instanceof Plan.Join || Plans.getInputs(plan).stream().anyMatch(IndexLayout::containsJoin);
    }

    /** Returns whether the stored keys of the spine's rows are the keys of the view's rows. */
    public boolean storesViewRows() {
        return grouping == null && aggregation == null;
    }

    /** Returns the lookups of each table: those with the same reference columns. A table follows those that it depends on. */
    public List<List<Integer>> groupLookups() {
        return List.copyOf(IntStream.range(0, lookups.size())
                .boxed()
                .collect(Collectors.groupingBy(
                        index -> lookups.get(index).referenceColumns(), LinkedHashMap::new, Collectors.toList()))
                .values());
    }

    /** Returns this layout with one of {@code sources} for each of {@code lookupIndexes}, which are a whole table. */
    public IndexLayout withSharedSources(List<Integer> lookupIndexes, List<SharedSource> sources) {
        List<Lookup> updated = new ArrayList<>(lookups);
        for (int i = 0; i < sources.size(); i++) {
            Lookup lookup = lookups.get(lookupIndexes.get(i));
            updated.set(
                    lookupIndexes.get(i),
                    new Lookup(
                            lookup.plan, lookup.referenceColumns, lookup.isInner, lookup.distribution, sources.get(i)));
        }
        return new IndexLayout(
                spine, keys, List.copyOf(updated), outputs, filter, referencingRows, grouping, aggregation);
    }

    public Plan.Project getReferencingRows() {
        return referencingRows == null ? spine : referencingRows;
    }

    public int spineColumnCount() {
        return spine.expressions().size();
    }

    /** Returns the first value column of a lookup in the combined row; for {@code lookups().size()}, the row's width. */
    public int getLookupOffset(int lookupIndex) {
        return spineColumnCount()
                + lookups.stream()
                        .limit(lookupIndex)
                        .mapToInt(Lookup::valueColumnCount)
                        .sum();
    }

    /** Returns the index of the lookup that holds a column of the combined row, or -1 for a spine column. */
    public int findLookupOf(int combinedColumn) {
        int lookupIndex = -1;
        while (combinedColumn >= getLookupOffset(lookupIndex + 1)) {
            lookupIndex++;
            checkArgument(lookupIndex < lookups.size(), "combinedColumn %s is out of range", combinedColumn);
        }
        return lookupIndex;
    }
}
