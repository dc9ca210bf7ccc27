package io.lockstep.sql.analyzer;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Enums;
import com.google.common.collect.Iterables;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionFactory;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.AggregateCall;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.plan.WindowCall;
import io.lockstep.sql.syntax.WindowSyntax;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values of one SELECT that need a plan node of their own: aggregates, window functions and the rows of set-returning
 * functions. While the SELECT is bound, each is a placeholder column numbered after the input's columns; {@link
 * #project} then builds the nodes and replaces the placeholders.
 */
final class DerivedColumns {
    /** The definition of a placeholder. */
    sealed interface Definition {}

    /** {@code occurrence} distinguishes equal volatile calls. */
    record Aggregation(AggregateCall call, Ordering order, int occurrence) implements Definition {}

    /** The columns of {@code call} refer to {@code operands}. */
    record Windowed(WindowCall call, List<Expression> operands, Partitioning partitioning) implements Definition {}

    /** The PARTITION BY and ORDER BY clauses of a window. */
    record Partitioning(List<Expression> keys, Ordering order) {}

    /** An element of {@code array}, or its position. */
    record Element(Expression array, boolean isPosition) implements Definition {}

    /** An order by expressions: {@code keys} refer to {@code values}. */
    record Ordering(List<Expression> values, List<SortKey> keys) {}

    private final ExpressionFactory factory;
    private final int inputWidth;
    private final Map<String, WindowSyntax> namedWindows;
    private final List<Definition> definitions = new ArrayList<>();
    private final Map<Definition, Integer> plannedIndexes = new HashMap<>();
    private Plan plan;
    private @Nullable List<Expression> groupKeys;
    private boolean sharesVolatileAggregates;

    DerivedColumns(ExpressionFactory factory, Plan input, Map<String, WindowSyntax> namedWindows) {
        this.factory = factory;
        this.namedWindows = namedWindows;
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
                    case Windowed windowed -> windowed.call().type();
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

    boolean usesWindow(Expression expression) {
        return Expressions.getReferencedColumns(expression).stream()
                .anyMatch(column -> column >= inputWidth && definitions.get(column - inputWidth) instanceof Windowed);
    }

    Map<String, WindowSyntax> getNamedWindows() {
        return namedWindows;
    }

    boolean isDerived(Expression expression) {
        return Expressions.getReferencedColumns(expression).length() > inputWidth;
    }

    boolean hasAggregates() {
        return definitions.stream().anyMatch(Aggregation.class::isInstance);
    }

    /** Returns the operands of window and set-returning functions, which are evaluated after grouping. */
    List<Expression> getOperandsAfterGrouping() {
        return definitions.stream()
                .flatMap(definition -> switch (definition) {
                    case Aggregation _ -> Stream.<Expression>empty();
                    case Windowed(WindowCall _, List<Expression> operands, Partitioning window) ->
                        Stream.of(operands, window.keys(), window.order().values())
                                .flatMap(List::stream);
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
        Map<Partitioning, List<Windowed>> callsByWindow = new LinkedHashMap<>();
        for (Windowed call : Iterables.filter(definitions, Windowed.class)) {
            callsByWindow
                    .computeIfAbsent(call.partitioning(), _ -> new ArrayList<>())
                    .add(call);
        }
        callsByWindow.forEach(this::addWindow);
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

    /** Calls over one window share a node, so that they order ties alike. Ranks alone need no buffer, and views can maintain them. */
    private void addWindow(Partitioning window, List<Windowed> calls) {
        if (calls.stream().allMatch(call -> findRankFunction(call) != null)) {
            for (Windowed call : calls) {
                List<Integer> partitionColumns = appendColumns(window.keys());
                List<SortKey> order = appendOrdering(window.order());
                plannedIndexes.put(call, plan.types().size());
                plan = new Plan.Window(plan, requireNonNull(findRankFunction(call)), partitionColumns, order);
            }
            return;
        }
        List<Integer> partitionColumns = appendColumns(window.keys());
        List<SortKey> order = appendOrdering(window.order());
        List<WindowCall> plannedCalls = calls.stream()
                .map(call -> call.call().remapColumns(appendColumns(call.operands())::get))
                .toList();
        for (int i = 0; i < calls.size(); i++) {
            plannedIndexes.put(calls.get(i), plan.types().size() + i);
        }
        plan = new Plan.WindowCalls(plan, partitionColumns, order, plannedCalls);
    }

    private static Plan.@Nullable RankFunction findRankFunction(Windowed call) {
        return Enums.getIfPresent(
                        Plan.RankFunction.class, call.call().function().name())
                .orNull();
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
