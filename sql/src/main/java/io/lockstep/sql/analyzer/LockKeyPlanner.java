package io.lockstep.sql.analyzer;

import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Command.LockKeys;
import io.lockstep.sql.plan.Optimizer;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ShardKeyFilter;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Plans how to find the shard key values of a write, so that they can be locked before it reads tables. */
final class LockKeyPlanner {
    private LockKeyPlanner() {}

    /** Returns the values that {@code filter} names, or null if they depend on stored rows. */
    static @Nullable LockKeys planNamedKeys(ShardKeyFilter filter) {
        Expression array = filter.valueArray();
        return array != null && isConstant(array)
                ? new LockKeys(selectElements(array), true)
                : planNamedKey(filter.value());
    }

    /** Returns null unless {@code key} is constant during a statement. */
    static @Nullable LockKeys planNamedKey(@Nullable Expression key) {
        return key != null && isConstant(key)
                ? new LockKeys(new Plan.Project(Plans.SINGLE_ROW, List.of(key)), true)
                : null;
    }

    /** Plans the search for the values of {@code key} in {@code rows}. Returns null if a volatile call decides them. */
    static @Nullable LockKeys planKeySearch(Command.Write write, Plan rows, Expression key) {
        return planSearch(write, rows, key, Set.of());
    }

    /** Like {@link #planKeySearch}, for a stored {@code key}. The clock only selects among such values, so the search converges. */
    static @Nullable LockKeys planStoredKeySearch(Command.Write write, Plan rows, Expression key) {
        return planSearch(write, rows, key, Set.of("clock_timestamp()"));
    }

    private static @Nullable LockKeys planSearch(
            Command.Write write, Plan rows, Expression key, Set<String> repeatableFunctions) {
        if (rows instanceof Plan.Project project) {
            return planSearch(
                    write,
                    project.input(),
                    Expressions.substituteColumns(key, project.expressions()),
                    repeatableFunctions);
        }
        Plan keys = new Plan.Distinct(new Plan.Project(rows, List.of(key)));
        if (Expressions.callsVolatileFunction(keys, repeatableFunctions)) {
            return null;
        }
        boolean hasSideEffects = Plans.containsExpression(write.combineReads(), Expressions::isSideEffectCall);
        return new LockKeys(hasSideEffects ? Optimizer.optimizeQuery(keys) : null, false);
    }

    static long countTableScans(Plan plan) {
        return Plans.getScans(plan).stream()
                .filter(Plan.TableScan.class::isInstance)
                .count();
    }

    /** Returns a query for the elements of {@code array} that are not null. */
    static Plan selectElements(Expression array) {
        Plan elements = new Plan.Unnest(Plans.SINGLE_ROW, array);
        Expression element = Plans.getColumnReferences(elements).getFirst();
        return new Plan.Project(
                new Plan.Filter(elements, new Expression.Not(new Expression.IsNull(element))), List.of(element));
    }

    /** Returns the constant that {@code column} equals in every row of {@code plan} where it is not null, if known. */
    static @Nullable Expression findConstant(Plan plan, int column) {
        return switch (plan) {
            case Plan.Project node -> resolveConstant(node.expressions().get(column), node.input());
            case Plan.Aggregate node
            when column < node.groupKeys().size() ->
                resolveConstant(node.groupKeys().get(column), node.input());
            case Plan.Filter node -> findEqualConstant(node, column);
            case Plan.Sort node -> findConstant(node.input(), column);
            case Plan.Limit node -> findConstant(node.input(), column);
            case Plan.Materialize node -> findConstant(node.input(), column);
            case Plan.Distinct node -> findConstant(node.input(), column);
            case Plan.Join node when column < node.left().types().size() -> findConstant(node.left(), column);
            case Plan.Join node ->
                findConstant(node.right(), column - node.left().types().size());
            case Plan.Values node -> {
                List<Expression> values = node.rows().stream()
                        .map(row -> row.get(column))
                        .distinct()
                        .toList();
                yield values.size() == 1 && isConstant(values.getFirst()) ? values.getFirst() : null;
            }
            default -> null;
        };
    }

    private static @Nullable Expression resolveConstant(Expression expression, Plan input) {
        return switch (expression) {
            case Expression.Column column -> findConstant(input, column.index());
            // Integers of all widths have one key encoding.
            case Expression.Cast cast
            when cast.type().isInteger() && cast.operand().type().isInteger() -> resolveConstant(cast.operand(), input);
            default -> isConstant(expression) ? expression : null;
        };
    }

    private static @Nullable Expression findEqualConstant(Plan.Filter filter, int column) {
        Expression reference = Plans.getColumnReferences(filter).get(column);
        for (Expression conjunct : Expressions.splitConjuncts(filter.predicate())) {
            if (conjunct instanceof Expression.Comparison(var operator, var left, var right)
                    && operator == ComparisonOperator.EQUAL
                    && (left.equals(reference) || right.equals(reference))) {
                Expression value = left.equals(reference) ? right : left;
                if (isConstant(value)) {
                    return value;
                }
            }
        }
        return findConstant(filter.input(), column);
    }

    private static boolean isConstant(Expression expression) {
        return Expressions.getReferencedColumns(expression).isEmpty()
                && !Expressions.containsSubquery(expression)
                && !Expressions.isVolatile(expression);
    }
}
