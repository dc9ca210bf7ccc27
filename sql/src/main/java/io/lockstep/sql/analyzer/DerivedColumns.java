package io.lockstep.sql.analyzer;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionFactory;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.AggregateCall;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values of one SELECT that need a plan node of their own: aggregates, ranks and the rows of set-returning
 * functions. While the SELECT is bound, each is a placeholder column numbered after the input's columns; {@link
 * #project} then builds the nodes and replaces the placeholders.
 */
final class DerivedColumns {
    /** The definition of a placeholder. */
    sealed interface Definition {}

    /** {@code occurrence} distinguishes equal volatile calls. */
    record Aggregation(AggregateCall call, Ordering order, int occurrence) implements Definition {}

    record Rank(Plan.RankFunction function, List<Expression> partition, Ordering order) implements Definition {}

    /** An element of {@code array}, or its position. */
    record Element(Expression array, boolean isPosition) implements Definition {}

    /** An order by expressions: {@code keys} refer to {@code values}. */
    record Ordering(List<Expression> values, List<SortKey> keys) {}

    private final ExpressionFactory factory;
    private final int inputWidth;
    private final List<Definition> definitions = new ArrayList<>();
    private final Map<Definition, Integer> plannedIndexes = new HashMap<>();
    private Plan plan;
    private @Nullable List<Expression> groupKeys;
    private boolean sharesVolatileAggregates;

    DerivedColumns(ExpressionFactory factory, Plan input) {
        this.factory = factory;
        plan = input;
        inputWidth = input.types().size();
    }

    /** Returns the placeholder of {@code definition}. Equal definitions share one. */
    Expression add(Definition definition) {
        if (!definitions.contains(definition)) {
            definitions.add(definition);
        }
        return new Expression.Column(
                inputWidth + definitions.indexOf(definition),
                switch (definition) {
                    case Aggregation aggregation -> aggregation.call().type();
                    case Element element
                    when !element.isPosition() -> element.array().type().elementType();
                    default -> SqlType.BIGINT;
                });
    }

    Expression addAggregation(AggregateCall call, Ordering order) {
        int occurrence =
                sharesVolatileAggregates || !call.isVolatile() || !definitions.contains(new Aggregation(call, order, 0))
                        ? 0
                        : definitions.size();
        return add(new Aggregation(call, order, occurrence));
    }

    /** Binds a sort or group key, in which a volatile aggregate has the value of an equal select item. */
    Expression bindKey(Supplier<Expression> binder) {
        sharesVolatileAggregates = true;
        Expression key = binder.get();
        sharesVolatileAggregates = false;
        return key;
    }

    boolean returnsSet(Expression expression) {
        return Expressions.getReferencedColumns(expression).stream()
                .anyMatch(column -> column >= inputWidth && definitions.get(column - inputWidth) instanceof Element);
    }

    boolean isDerived(Expression expression) {
        return Expressions.getReferencedColumns(expression).length() > inputWidth;
    }

    boolean hasAggregates() {
        return definitions.stream().anyMatch(Aggregation.class::isInstance);
    }

    /** Returns the operands of ranks and set-returning functions, which are evaluated after grouping. */
    List<Expression> getOperandsAfterGrouping() {
        return definitions.stream()
                .flatMap(definition -> switch (definition) {
                    case Aggregation _ -> Stream.<Expression>empty();
                    case Rank rank -> Stream.concat(rank.partition().stream(), rank.order().values().stream());
                    case Element element -> Stream.of(element.array());
                })
                .toList();
    }

    /** Groups the input. Outside aggregates, later expressions may read it only through {@code keys}. */
    void group(List<Expression> keys, Expression having) {
        List<AggregateCall> calls = new ArrayList<>();
        for (Definition definition : definitions) {
            if (definition instanceof Aggregation(AggregateCall call, Ordering order, int _)) {
                plannedIndexes.put(definition, keys.size() + calls.size());
                calls.add(new AggregateCall(
                        call.function(),
                        call.arguments(),
                        call.isDistinct(),
                        call.filter(),
                        appendOrdering(order),
                        call.type()));
            }
        }
        groupKeys = keys;
        plan = Plans.addFilter(KeyTypes.groupRows(plan, keys, calls), Expressions.splitConjuncts(resolve(having)));
    }

    /** Returns the plan that computes {@code outputs}. */
    Plan.Project project(List<Expression> outputs) {
        for (Definition definition : definitions) {
            if (definition instanceof Rank rank) {
                List<Integer> partitionColumns = appendColumns(rank.partition());
                List<SortKey> order = appendOrdering(rank.order());
                plannedIndexes.put(rank, plan.types().size());
                plan = new Plan.Window(plan, rank.function(), partitionColumns, order);
            }
        }
        List<Expression> arrays = definitions.stream()
                .filter(Element.class::isInstance)
                .map(definition -> ((Element) definition).array())
                .distinct()
                .toList();
        List<Expression> resolvedArrays = Plans.mapAll(arrays, this::resolve);
        for (int i = 0; i < arrays.size(); i++) {
            plannedIndexes.put(new Element(arrays.get(i), false), plan.types().size() + i);
            plannedIndexes.put(new Element(arrays.get(i), true), plan.types().size() + arrays.size());
        }
        if (!arrays.isEmpty()) {
            plan = arrays.size() == 1
                    ? new Plan.Unnest(plan, resolvedArrays.getFirst())
                    : SetReturningFunctions.unnestSideBySide(factory, plan, resolvedArrays)
                            .plan();
        }
        return new Plan.Project(plan, outputs.stream().map(this::resolve).toList());
    }

    private List<SortKey> appendOrdering(Ordering order) {
        List<Integer> columns = appendColumns(order.values());
        return order.keys().stream()
                .map(key -> key.withColumn(columns.get(key.column())))
                .toList();
    }

    private List<Integer> appendColumns(List<Expression> values) {
        if (values.isEmpty()) {
            return List.of();
        }
        List<Expression> columns = new ArrayList<>(Plans.getColumnReferences(plan));
        values.forEach(value -> columns.add(resolve(value)));
        plan = new Plan.Project(plan, columns);
        return IntStream.range(columns.size() - values.size(), columns.size())
                .boxed()
                .toList();
    }

    /** Rewrites an expression over the input and the placeholders to one over the plan built so far. */
    private Expression resolve(Expression expression) {
        if (groupKeys != null && groupKeys.contains(expression)) {
            return new Expression.Column(groupKeys.indexOf(expression), expression.type());
        }
        if (!(expression instanceof Expression.Column column) || column.index() < inputWidth) {
            return Expressions.mapChildren(expression, this::resolve);
        }
        Integer index = plannedIndexes.get(definitions.get(column.index() - inputWidth));
        if (index == null) {
            throw new SqlException(
                    SqlState.WINDOWING_ERROR,
                    "window and set-returning functions are not allowed in HAVING or in a window definition");
        }
        return new Expression.Column(index, column.type());
    }
}
