package io.lockstep.protocol.layout;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.AggregateCall;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites plans over one table into a form that does not depend on which columns they select, or in which order. The forms
 * from one normalizer can be compared: equal expressions have equal values for the same row of the same source.
 */
final class PlanNormalizer {
    /** Substituting projections into each other can grow an expression exponentially. */
    private static final int MAX_EXPRESSION_NODES = 64;

    /**
     * The rows of {@code source} for which all {@code conjuncts} are true.
     *
     * @param source a table's storage id, or the {@link Groups} of an aggregate
     */
    record Form(Object source, List<Expression> conjuncts, List<Expression> columns) {}

    private record Groups(Object source, List<Expression> conjuncts, List<Expression> keys) {}

    /** {@code definition} is the ordinal of a table column or group key, or an {@link AggregateCall}. */
    private record SourceColumn(Object source, Object definition) {}

    private final Map<SourceColumn, Integer> ordinals = new HashMap<>();
    private final BitSet fallibleOrdinals = new BitSet();

    /** Returns null unless {@code plan} consists of a table scan, filters, projections and aggregates, with small expressions. */
    @Nullable
    Form normalize(Plan plan) {
        if (plan instanceof Plan.TableScan scan) {
            Object source = scan.table().storageId();
            return new Form(
                    source,
                    List.of(),
                    scan.columns().stream()
                            .map(column -> findColumn(
                                    new SourceColumn(source, column),
                                    scan.table().columns().get(column).type(),
                                    /* canFail= */ false))
                            .toList());
        }
        boolean isSupported =
                plan instanceof Plan.Filter || plan instanceof Plan.Project || plan instanceof Plan.Aggregate;
        Form input = isSupported ? normalize(Plans.getInputs(plan).getFirst()) : null;
        if (input == null) {
            return null;
        }
        Plan substituted =
                Plans.mapExpressions(plan, expression -> Expressions.substituteColumns(expression, input.columns()));
        if (Plans.getExpressions(substituted).stream()
                .anyMatch(expression -> Plans.countNodes(expression, MAX_EXPRESSION_NODES) > MAX_EXPRESSION_NODES)) {
            return null;
        }
        return switch (substituted) {
            case Plan.Filter filter ->
                new Form(
                        input.source(),
                        Stream.concat(
                                        input.conjuncts().stream(),
                                        Expressions.splitConjuncts(filter.predicate()).stream())
                                .toList(),
                        input.columns());
            case Plan.Project project -> new Form(input.source(), input.conjuncts(), project.expressions());
            case Plan.Aggregate aggregate -> normalizeAggregate(aggregate, input);
            default -> null;
        };
    }

    /** Returns whether computing {@code expression}, which belongs to a {@link Form}, can raise an error. */
    boolean canFail(Expression expression) {
        return Expressions.canFail(expression)
                || Expressions.getReferencedColumns(expression).intersects(fallibleOrdinals);
    }

    /** The expressions of {@code aggregate} are already over the source of {@code input}. */
    private @Nullable Form normalizeAggregate(Plan.Aggregate aggregate, Form input) {
        var source = new Groups(input.source(), input.conjuncts(), aggregate.groupKeys());
        List<Expression> columns = new ArrayList<>();
        for (Expression key : aggregate.groupKeys()) {
            columns.add(findColumn(new SourceColumn(source, columns.size()), key.type(), /* canFail= */ false));
        }
        for (AggregateCall call : aggregate.aggregates()) {
            // The sort keys are ordinals of the input, which differ between plans.
            if (!call.order().isEmpty() || call.dependsOnOrder()) {
                return null;
            }
            boolean canFail = canFail(call.filter())
                    || call.arguments().stream()
                            .anyMatch(argument ->
                                    canFail(argument) || !argument.type().isInteger());
            columns.add(findColumn(new SourceColumn(source, call), call.type(), canFail));
        }
        return new Form(source, List.of(), columns);
    }

    private Expression findColumn(SourceColumn column, SqlType type, boolean canFail) {
        int ordinal = ordinals.computeIfAbsent(column, _ -> ordinals.size());
        fallibleOrdinals.set(ordinal, canFail);
        return new Expression.Column(ordinal, type);
    }
}
