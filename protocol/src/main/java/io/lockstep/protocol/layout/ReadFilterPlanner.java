package io.lockstep.protocol.layout;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.plan.UniqueKeys;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans a layout whose reads apply the conditions between the spine and a lookup. So that a read skips few rows, the
 * projector still filters the rows of each value of the first index key that has many.
 */
final class ReadFilterPlanner {
    /** A plan without some conditions. {@code conditions} are over its columns, and each applies only if the earlier ones hold. */
    private record Relaxed(Plan plan, List<Expression> conditions) {}

    private final UniqueKeys uniqueKeys = new UniqueKeys();

    private ReadFilterPlanner() {}

    /** Returns null if {@code query} has no such condition, or if a row that it discards could cause an error. */
    static @Nullable IndexLayout planLayout(
            Plan query, List<SortKey> keys, int viewPartitionCount, long minLargeRowCount) {
        Relaxed relaxed = new ReadFilterPlanner().removeConditions(query);
        int width = query.types().size();
        Plan extended = new Plan.Project(
                relaxed.plan,
                Stream.concat(
                                Plans.getColumnReferences(relaxed.plan).stream().limit(width),
                                relaxed.conditions.stream())
                        .toList());
        if (relaxed.conditions.isEmpty() || keys.isEmpty() || !IndexLayout.canPlanLookups(extended, keys)) {
            return null;
        }
        IndexLayout base = LayoutPlanner.planLayout(
                extended, keys, false, viewPartitionCount, LayoutPlanner.FallibleExpressions.STORE_NONE);
        List<Expression> conditions =
                base.outputs().subList(width, base.outputs().size());
        Expression filter = conditions.reversed().stream()
                .reduce((later, earlier) -> LookupJoins.createCase(earlier, later, Expressions.FALSE))
                .orElseThrow();
        List<Integer> neededLookups = LookupJoins.listNeededLookups(base, List.of(filter));
        Expression firstKey = Plans.getColumnReferences(base.spine())
                .get(base.keys().getFirst().column());
        boolean isApplicable = conditions.stream().allMatch(condition -> LookupJoins.usesLookup(base, condition))
                && !Plans.containsExpression(base.spine(), Expressions::canFail)
                && neededLookups.stream()
                        .noneMatch(index ->
                                base.lookups().get(index).referenceColumns().isEmpty())
                && LookupJoins.canGroupBy(firstKey.type());
        if (!isApplicable) {
            return null;
        }
        boolean isKeyUnique = new UniqueKeys().isUnique(base.spine(), List.of(firstKey));
        return new IndexLayout(
                isKeyUnique ? base.spine() : filterLargeKeys(base, firstKey, filter, neededLookups, minLargeRowCount),
                base.keys(),
                base.lookups(),
                List.copyOf(base.outputs().subList(0, width)),
                filter,
                base.spine(),
                null);
    }

    private static Plan.Project filterLargeKeys(
            IndexLayout base,
            Expression firstKey,
            Expression filter,
            List<Integer> neededLookups,
            long minLargeRowCount) {
        Plan keyCounts = LookupJoins.classifyGroups(base.spine(), List.of(firstKey), minLargeRowCount);
        Plan classified = new Plan.Join(
                Plan.JoinKind.INNER,
                base.spine(),
                keyCounts,
                List.of(LookupJoins.createNullSafeKey(firstKey)),
                List.of(LookupJoins.createNullSafeKey(
                        Plans.getColumnReferences(keyCounts).getFirst())),
                Expressions.TRUE);
        Expression isLarge = Plans.getColumnReferences(classified).getLast();
        var joins = new LookupJoins(base, classified, Plans.getOrdinals(base.spineColumnCount()));
        neededLookups.forEach(index -> joins.joinLookupIf(index, isLarge));
        Expression isAccepted =
                LookupJoins.createCase(joins.getMatchCondition(), joins.resolve(filter), Expressions.FALSE);
        return new Plan.Project(
                new Plan.Filter(joins.getPlan(), LookupJoins.createCase(isLarge, isAccepted, Expressions.TRUE)),
                Plans.getColumnReferences(base.spine()));
    }

    /** The result has the columns of {@code plan}, and may have further ones for its conditions. */
    private Relaxed removeConditions(Plan plan) {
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
            when filter.input() instanceof Plan.Join -> {
                Relaxed input = removeConditions(filter.input());
                yield new Relaxed(input.plan, append(input.conditions, filter.predicate()));
            }
            case Plan.Join join when join.kind() != Plan.JoinKind.FULL -> removeJoinConditions(join);
            default -> new Relaxed(plan, List.of());
        };
    }

    private Relaxed removeJoinConditions(Plan.Join join) {
        // A left input that becomes a lookup keeps its conditions, since no read could guard its expressions.
        boolean isLeftLookup = Factoriser.shouldSwap(join, uniqueKeys);
        Relaxed left = isLeftLookup ? new Relaxed(join.left(), List.of()) : removeConditions(join.left());
        int leftWidth = join.left().types().size();
        int addedCount = left.plan.types().size() - leftWidth;
        int width = join.types().size();
        boolean removesResidual = join.kind() == Plan.JoinKind.INNER
                && !join.residual().equals(Expressions.TRUE)
                && (isLeftLookup || uniqueKeys.isUnique(join.right(), join.rightKeys()));
        Expression residual =
                Expressions.remapColumns(join.residual(), column -> column < leftWidth ? column : column + addedCount);
        Plan relaxed = new Plan.Join(
                join.kind(),
                left.plan,
                join.right(),
                join.leftKeys(),
                join.rightKeys(),
                removesResidual ? Expressions.TRUE : residual);
        List<Expression> columns = new ArrayList<>(Plans.getColumnReferences(relaxed));
        Collections.rotate(columns.subList(leftWidth, columns.size()), -addedCount);
        List<Expression> conditions = left.conditions.stream()
                .map(condition -> Expressions.remapColumns(
                        condition, column -> column < leftWidth ? column : column - leftWidth + width))
                .toList();
        return new Relaxed(
                addedCount == 0 ? relaxed : new Plan.Project(relaxed, columns),
                removesResidual ? append(conditions, join.residual()) : conditions);
    }

    private static List<Expression> append(List<Expression> conditions, Expression last) {
        return Stream.concat(conditions.stream(), Stream.of(last)).toList();
    }
}
