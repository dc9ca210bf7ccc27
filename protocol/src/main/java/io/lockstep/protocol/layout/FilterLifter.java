package io.lockstep.protocol.layout;

import com.google.common.collect.Sets;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.plan.UniqueKeys;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the layout from which {@link GroupingPlanner} and {@link AggregationPlanner} start. Its spine stores no output that can
 * fail, and it lifts the conditions that would make a join flat into {@link IndexLayout#filter}.
 */
final class FilterLifter {
    /** A plan without some conditions. {@code conditions} are over its columns, and each applies only if the earlier ones hold. */
    private record Relaxed(Plan plan, List<Expression> conditions) {}

    private final UniqueKeys uniqueKeys = new UniqueKeys();

    /** Whether it also lifts the conditions that use only a joined table. */
    private final boolean liftsLookupFilters;

    /** Whether it also lifts a filter that a lower view's projection separates from the join. */
    private final boolean liftsAboveProjections;

    private FilterLifter(boolean liftsLookupFilters, boolean liftsAboveProjections) {
        this.liftsAboveProjections = liftsAboveProjections;
        this.liftsLookupFilters = liftsLookupFilters;
    }

    /** Returns null if the search for the lookups of {@code query} takes too long. */
    static @Nullable IndexLayout planLayout(Plan query, List<SortKey> keys, int viewPartitionCount) {
        // Of equally good layouts, the first stores the fewest rows that the view discards.
        IndexLayout joinFiltered = new FilterLifter(false, false).planRelaxed(query, keys, viewPartitionCount);
        return Stream.of(
                        joinFiltered != null ? joinFiltered : planLookups(query, keys, viewPartitionCount),
                        new FilterLifter(true, false).planRelaxed(query, keys, viewPartitionCount),
                        new FilterLifter(true, true).planRelaxed(query, keys, viewPartitionCount))
                .filter(Objects::nonNull)
                .min(Comparator.comparingLong(layout -> countJoins(layout.spine())))
                .orElse(null);
    }

    private static @Nullable IndexLayout planLookups(Plan query, List<SortKey> keys, int viewPartitionCount) {
        return IndexLayout.canPlanLookups(query, keys)
                ? LayoutPlanner.planLayout(
                        query, keys, false, viewPartitionCount, LayoutPlanner.FallibleExpressions.STORE_NONE)
                : null;
    }

    private static long countJoins(Plan plan) {
        return (plan instanceof Plan.Join ? 1 : 0)
                + Plans.getInputs(plan).stream()
                        .mapToLong(FilterLifter::countJoins)
                        .sum();
    }

    /** Returns null if {@code query} has no condition to lift, or if a row that one discards could cause an error. */
    private @Nullable IndexLayout planRelaxed(Plan query, List<SortKey> keys, int viewPartitionCount) {
        Relaxed relaxed = removeConditions(query);
        int width = query.types().size();
        Plan extended = new Plan.Project(
                relaxed.plan,
                Stream.concat(
                                Plans.getColumnReferences(relaxed.plan).stream().limit(width),
                                relaxed.conditions.stream())
                        .toList());
        IndexLayout base = relaxed.conditions.isEmpty() ? null : planLookups(extended, keys, viewPartitionCount);
        Set<Plan> originalNodes = Sets.newIdentityHashSet();
        Plans.forEachNode(query, originalNodes::add);
        if (base == null || canFailOutside(base.spine(), originalNodes)) {
            return null;
        }
        List<Expression> conditions =
                base.outputs().subList(width, base.outputs().size());
        return conditions.stream().allMatch(condition -> LookupJoins.usesLookup(base, condition))
                ? new IndexLayout(
                        base.spine(),
                        base.keys(),
                        base.lookups(),
                        List.copyOf(base.outputs().subList(0, width)),
                        LookupJoins.combineInOrder(conditions),
                        /* referencingRows= */ null,
                        /* grouping= */ null,
                        /* aggregation= */ null)
                : null;
    }

    /** The {@code originalNodes} have the same input as in the query, so the query has their errors too. */
    private static boolean canFailOutside(Plan plan, Set<Plan> originalNodes) {
        return !originalNodes.contains(plan)
                && (Plans.getExpressions(plan).stream().anyMatch(Fallibility.CURRENT::canFail)
                        || Plans.getInputs(plan).stream().anyMatch(input -> canFailOutside(input, originalNodes)));
    }

    /** The result has the columns of {@code plan}, and may have further ones for its conditions. Without any, it is {@code plan} itself. */
    private Relaxed removeConditions(Plan plan) {
        Relaxed relaxed = relaxNode(plan);
        return relaxed.conditions.isEmpty() ? new Relaxed(plan, List.of()) : relaxed;
    }

    private Relaxed relaxNode(Plan plan) {
        return switch (plan) {
            case Plan.Project project -> {
                Relaxed input = removeConditions(project.input());
                int width = project.expressions().size();
                yield new Relaxed(
                        new Plan.Project(
                                input.plan,
                                Stream.concat(project.expressions().stream(), input.conditions.stream())
                                        .toList()),
                        IntStream.range(width, width + input.conditions.size())
                                .<Expression>mapToObj(column -> new Expression.Column(column, SqlType.BOOLEAN))
                                .toList());
            }
            case Plan.Filter filter
            when isJoin(filter.input()) -> {
                Relaxed input = removeConditions(filter.input());
                yield new Relaxed(input.plan, append(input.conditions, filter.predicate()));
            }
            case Plan.Join join
            when Factoriser.shouldSwap(join, uniqueKeys) -> removeConditions(Factoriser.swapInputs(join));
            case Plan.Join join when join.kind() != Plan.JoinKind.FULL -> removeJoinConditions(join);
            default -> new Relaxed(plan, List.of());
        };
    }

    private boolean isJoin(Plan plan) {
        return plan instanceof Plan.Join
                || (liftsAboveProjections
                        && (plan instanceof Plan.Project || plan instanceof Plan.Filter)
                        && isJoin(Plans.getInputs(plan).getFirst()));
    }

    /** The right input keeps its conditions, since no read could guard its expressions. An outer join to it lifts them. */
    private Relaxed removeJoinConditions(Plan.Join join) {
        Relaxed left = removeConditions(join.left());
        int leftWidth = join.left().types().size();
        int addedCount = left.plan.types().size() - leftWidth;
        int width = join.types().size();
        boolean isManyToOne = join.kind() == Plan.JoinKind.INNER
                && uniqueKeys.isUnique(join.right(), join.rightKeys())
                && !uniqueKeys.isUnique(join.left(), join.leftKeys());
        boolean becomesOuter = isManyToOne && liftsLookupFilters && Factoriser.isSelective(join.right());
        Expression residual =
                Expressions.remapColumns(join.residual(), column -> column < leftWidth ? column : column + addedCount);
        Plan relaxed = new Plan.Join(
                becomesOuter ? Plan.JoinKind.LEFT : join.kind(),
                left.plan,
                becomesOuter ? LookupJoins.appendColumn(join.right(), Expressions.TRUE) : join.right(),
                join.leftKeys(),
                join.rightKeys(),
                isManyToOne ? Expressions.TRUE : residual);
        List<Expression> columns = new ArrayList<>(Plans.getColumnReferences(relaxed));
        Collections.rotate(columns.subList(leftWidth, width + addedCount), -addedCount);
        List<Expression> conditions = left.conditions.stream()
                .map(condition -> Expressions.remapColumns(
                        condition, column -> column < leftWidth ? column : column - leftWidth + width))
                .toList();
        if (becomesOuter) {
            conditions = append(conditions, columns.getLast());
        }
        if (isManyToOne && !join.residual().equals(Expressions.TRUE)) {
            conditions = append(conditions, join.residual());
        }
        return new Relaxed(addedCount == 0 ? relaxed : new Plan.Project(relaxed, columns), conditions);
    }

    private static List<Expression> append(List<Expression> conditions, Expression last) {
        return Stream.concat(conditions.stream(), Stream.of(last)).toList();
    }
}
