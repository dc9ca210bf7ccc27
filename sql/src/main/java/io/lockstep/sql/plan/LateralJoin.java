package io.lockstep.sql.plan;

import com.google.common.math.LongMath;
import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.expression.RowCountClause;
import io.lockstep.sql.function.AggregateFunction;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a subquery that reads an outer row into a join. The subquery may use that row in its select list, and in
 * equalities of its conditions, which become the join keys. Below those, its limits and aggregates apply to each key.
 */
public final class LateralJoin {
    /** The rows of a subquery for all outer rows. Its last columns must equal {@code outerKeys}. */
    private record KeyedRows(Plan plan, List<Expression> outerKeys) {
        List<Expression> listKeyColumns() {
            List<Expression> columns = Plans.getColumnReferences(plan);
            return List.copyOf(columns.subList(columns.size() - outerKeys.size(), columns.size()));
        }
    }

    private final KeyedRows rows;

    /** The columns of the subquery, over {@link #rows} and outer references. */
    private final List<Expression> outputs;

    private final List<Expression> arguments;

    /** Whether the subquery is an aggregate without groups, which has a row even for a key that {@link #rows} lacks. */
    private final boolean hasDefaultRow;

    private LateralJoin(KeyedRows rows, List<Expression> outputs, List<Expression> arguments, boolean hasDefaultRow) {
        this.rows = rows;
        this.outputs = outputs;
        this.arguments = arguments;
        this.hasDefaultRow = hasDefaultRow;
    }

    /** Returns null if {@code subquery}, which is not optimized yet, reads its {@code arguments} in another way. */
    public static @Nullable LateralJoin tryCreate(Plan subquery, List<Expression> arguments) {
        if (Expressions.callsVolatileFunction(subquery)) {
            return null;
        }
        List<Expression> outputs = Plans.getColumnReferences(subquery);
        Plan body = liftProjection(subquery);
        for (; body instanceof Plan.Project project; body = liftProjection(project.input())) {
            outputs = Plans.mapAll(outputs, output -> Expressions.substituteColumns(output, project.expressions()));
        }
        if (!(body instanceof Plan.Aggregate aggregate && aggregate.groupKeys().isEmpty())) {
            KeyedRows rows = extractKeys(body, arguments);
            return rows == null ? null : new LateralJoin(rows, outputs, arguments, false);
        }
        KeyedRows rows = groupByKeys(aggregate, arguments);
        if (rows == null) {
            return null;
        }
        List<Expression> results = new ArrayList<>(Plans.getColumnReferences(aggregate));
        for (int i = 0; i < results.size(); i++) {
            if (aggregate.aggregates().get(i).function() == AggregateFunction.COUNT) {
                results.set(
                        i,
                        new Expression.Coalesce(
                                List.of(results.get(i), new Expression.Literal(0L, SqlType.BIGINT)), SqlType.BIGINT));
            }
        }
        return new LateralJoin(
                rows, Plans.mapAll(outputs, output -> Expressions.substituteColumns(output, results)), arguments, true);
    }

    /** Like {@link #tryCreate}, for a subquery whose only column is true if {@code subquery} has a row, and otherwise null. */
    static @Nullable LateralJoin tryCreateExistence(Plan subquery, List<Expression> arguments) {
        LateralJoin join = tryCreate(subquery, arguments);
        if (join == null) {
            return null;
        }
        List<Expression> keys = join.rows.listKeyColumns();
        // Without keys, a constant one keeps the aggregate empty if the subquery is.
        Plan distinctKeys =
                new Plan.Aggregate(join.rows.plan, keys.isEmpty() ? List.of(Expressions.TRUE) : keys, List.of());
        return new LateralJoin(
                new KeyedRows(distinctKeys, join.rows.outerKeys),
                List.of(Expressions.TRUE),
                arguments,
                join.hasDefaultRow);
    }

    /** Returns whether no outer row can have several matches. */
    boolean hasOneRowAtMost() {
        return new UniqueKeys().isUnique(rows.plan, rows.listKeyColumns())
                || (rows.plan instanceof Plan.Limit(Plan _, Expression.Literal(Long count, SqlType _), Expression _)
                        && count <= 1);
    }

    /**
     * Returns each row of {@code outer}, followed by the columns of each row of the subquery.
     *
     * @param keepsUnmatchedRows whether it is a left join
     * @param condition over the columns of the result
     */
    public Plan join(Plan outer, boolean keepsUnmatchedRows, Expression condition) {
        List<Expression> outerColumns = Plans.getColumnReferences(outer);
        int width = outerColumns.size();
        List<Expression> values = Plans.mapAll(
                outputs,
                output -> Expressions.rewrite(
                        Expressions.remapColumns(output, column -> column + width),
                        node -> node instanceof Expression.OuterReference reference
                                ? arguments.get(reference.index())
                                : node));
        Expression resolved = Expressions.substituteColumns(condition, concat(outerColumns, values));
        Plan marked =
                new Plan.Project(rows.plan, concat(Plans.getColumnReferences(rows.plan), List.of(Expressions.TRUE)));
        Plan joined = new Plan.Join(
                keepsUnmatchedRows || hasDefaultRow ? Plan.JoinKind.LEFT : Plan.JoinKind.INNER,
                outer,
                marked,
                List.of(),
                List.of(),
                Expressions.combineConjuncts(
                        concat(compareKeys(width), hasDefaultRow ? List.of() : Expressions.splitConjuncts(resolved))));
        if (!keepsUnmatchedRows) {
            return new Plan.Project(
                    hasDefaultRow ? new Plan.Filter(joined, resolved) : joined, concat(outerColumns, values));
        }
        Expression isMatched =
                hasDefaultRow ? resolved : Plans.getColumnReferences(joined).getLast();
        return new Plan.Project(
                joined,
                concat(
                        outerColumns,
                        Plans.mapAll(
                                values,
                                value -> isMatched.equals(Expressions.TRUE)
                                                || (!hasDefaultRow
                                                        && value instanceof Expression.Column column
                                                        && column.index() >= width)
                                        ? value
                                        : new Expression.Case(
                                                List.of(isMatched),
                                                List.of(value),
                                                new Expression.Literal(null, value.type()),
                                                value.type()))));
    }

    private List<Expression> compareKeys(int outerWidth) {
        List<Expression> keys = rows.listKeyColumns();
        return IntStream.range(0, keys.size())
                .<Expression>mapToObj(i -> new Expression.Comparison(
                        ComparisonOperator.EQUAL,
                        rows.outerKeys.get(i),
                        Expressions.remapColumns(keys.get(i), column -> column + outerWidth)))
                .toList();
    }

    /** The result has the columns of {@code plan}, and then the keys. */
    private static @Nullable KeyedRows extractKeys(Plan original, List<Expression> arguments) {
        Plan plan = liftProjection(original);
        if (!Plans.isCorrelated(plan)) {
            return new KeyedRows(plan, List.of());
        }
        return switch (plan) {
            case Plan.Filter filter -> extractEqualities(filter, arguments);
            case Plan.Aggregate aggregate -> aggregate.groupKeys().isEmpty() ? null : groupByKeys(aggregate, arguments);
            case Plan.Limit limit -> limitEachKey(limit, arguments);
            case Plan.Join join
            when join.kind() == Plan.JoinKind.INNER && Expressions.isCorrelated(join.residual()) ->
                extractEqualities(new Plan.Filter(join.withResidual(Expressions.TRUE), join.residual()), arguments);
            case Plan.Project project -> {
                KeyedRows input = extractInputKeys(plan, arguments);
                yield input == null
                        ? null
                        : new KeyedRows(
                                new Plan.Project(input.plan, concat(project.expressions(), input.listKeyColumns())),
                                input.outerKeys);
            }
            case Plan.Sort _, Plan.Distinct _, Plan.Materialize _ -> {
                KeyedRows input = extractInputKeys(plan, arguments);
                yield input == null || (plan instanceof Plan.Materialize node && node.isShared())
                        ? null
                        : new KeyedRows(Plans.mapInputs(plan, _ -> input.plan), input.outerKeys);
            }
            default -> null;
        };
    }

    private static @Nullable KeyedRows extractInputKeys(Plan plan, List<Expression> arguments) {
        return Plans.getExpressions(plan).stream().anyMatch(Expressions::isCorrelated)
                ? null
                : extractKeys(Plans.getInputs(plan).getFirst(), arguments);
    }

    private static @Nullable KeyedRows extractEqualities(Plan.Filter filter, List<Expression> arguments) {
        KeyedRows input = extractKeys(filter.input(), arguments);
        if (input == null) {
            return null;
        }
        List<Expression> columns = new ArrayList<>(Plans.getColumnReferences(input.plan));
        List<Expression> outerKeys = new ArrayList<>(input.outerKeys);
        List<Expression> conjuncts = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(filter.predicate())) {
            CorrelationKey key = CorrelationKey.match(conjunct, arguments);
            if (key != null && key.inner().type().hasCanonicalValues()) {
                columns.add(key.inner());
                outerKeys.add(key.outer());
            } else if (Expressions.isCorrelated(conjunct)) {
                return null;
            } else {
                conjuncts.add(conjunct);
            }
        }
        return new KeyedRows(new Plan.Project(Plans.addFilter(input.plan, conjuncts), columns), outerKeys);
    }

    private static @Nullable KeyedRows groupByKeys(Plan.Aggregate aggregate, List<Expression> arguments) {
        KeyedRows input = extractInputKeys(aggregate, arguments);
        if (input == null) {
            return null;
        }
        Plan grouped = new Plan.Aggregate(
                input.plan, concat(input.listKeyColumns(), aggregate.groupKeys()), aggregate.aggregates());
        List<Expression> columns = new ArrayList<>(Plans.getColumnReferences(grouped));
        Collections.rotate(columns, -input.outerKeys.size());
        return new KeyedRows(new Plan.Project(grouped, columns), input.outerKeys);
    }

    private static @Nullable KeyedRows limitEachKey(Plan.Limit limit, List<Expression> arguments) {
        Plan unsorted = limit.input() instanceof Plan.Sort sort ? sort.input() : limit.input();
        List<SortKey> order = limit.input() instanceof Plan.Sort sort ? sort.keys() : List.of();
        boolean isConstant = Plans.getExpressions(limit).stream().allMatch(Expression.Literal.class::isInstance);
        KeyedRows input = isConstant && (!order.isEmpty() || !TieBreaker.isSorted(unsorted))
                ? extractKeys(unsorted, arguments)
                : null;
        if (input == null) {
            return null;
        }
        long offset = RowCountClause.OFFSET.evaluate(limit.offset(), EvaluationContext.EMPTY);
        long end = LongMath.saturatedAdd(offset, RowCountClause.LIMIT.evaluate(limit.count(), EvaluationContext.EMPTY));
        int width = input.plan.types().size();
        Plan numbered = new Plan.Window(
                input.plan,
                Plan.RankFunction.ROW_NUMBER,
                IntStream.range(width - input.outerKeys.size(), width).boxed().toList(),
                order);
        Expression number = Plans.getColumnReferences(numbered).getLast();
        Plan selected = Plans.addFilter(
                numbered,
                List.of(
                        new Expression.Comparison(
                                ComparisonOperator.GREATER, number, new Expression.Literal(offset, SqlType.BIGINT)),
                        new Expression.Comparison(
                                ComparisonOperator.LESS_OR_EQUAL,
                                number,
                                new Expression.Literal(end, SqlType.BIGINT))));
        return new KeyedRows(new Plan.Project(selected, Plans.getColumnReferences(input.plan)), input.outerKeys);
    }

    /** Moves a projection above the limit that follows it, and one that reads the outer row also above a sort. */
    private static Plan liftProjection(Plan plan) {
        if (plan instanceof Plan.Limit limit && liftProjection(limit.input()) instanceof Plan.Project project) {
            return new Plan.Project(
                    new Plan.Limit(project.input(), limit.count(), limit.offset()), project.expressions());
        }
        if (!(plan instanceof Plan.Sort(Plan.Project project, List<SortKey> keys))
                || project.expressions().stream().noneMatch(Expressions::isCorrelated)) {
            return plan;
        }
        List<Expression> columns = new ArrayList<>(Plans.getColumnReferences(project.input()));
        List<SortKey> movedKeys = new ArrayList<>();
        for (SortKey key : keys) {
            movedKeys.add(key.withColumn(columns.size()));
            columns.add(project.expressions().get(key.column()));
        }
        return columns.stream().anyMatch(Expressions::isCorrelated)
                ? plan
                : new Plan.Project(
                        new Plan.Sort(new Plan.Project(project.input(), columns), movedKeys), project.expressions());
    }

    private static List<Expression> concat(List<Expression> first, List<Expression> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
