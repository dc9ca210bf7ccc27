package io.lockstep.sql.plan;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** Moves each conjunct of each filter as close to the scans as its meaning allows. */
public final class FilterPushdown {
    /** Substituting through many projections could otherwise grow a conjunct exponentially. */
    private static final int MAX_SUBSTITUTED_NODE_COUNT = 200;

    private FilterPushdown() {}

    /** Returns a plan equivalent to {@code plan} filtered by {@code conjuncts}. */
    public static Plan push(Plan plan, List<Expression> conjuncts) {
        return switch (plan) {
            case Plan.Filter filter -> {
                List<Expression> all = new ArrayList<>(Expressions.splitConjuncts(filter.predicate()));
                all.addAll(conjuncts);
                yield pushSome(
                        all, conjunct -> !Expressions.isVolatile(conjunct), stable -> push(filter.input(), stable));
            }
            case Plan.Scan _ -> pushSome(conjuncts, ScanQuery::isPortable, portable -> Plans.addFilter(plan, portable));
            case Plan.Project project -> pushThrough(plan, project.expressions(), conjuncts);
            case Plan.Aggregate aggregate
            when !aggregate.groupKeys().isEmpty() -> pushThrough(plan, aggregate.groupKeys(), conjuncts);
            case Plan.Unnest unnest -> pushThrough(plan, Plans.getColumnReferences(unnest.input()), conjuncts);
            case Plan.Window window -> pushIntoPartitions(plan, window.partitionColumns(), conjuncts);
            case Plan.WindowCalls window -> pushIntoPartitions(plan, window.partitionColumns(), conjuncts);
            case Plan.Join join -> {
                Plan reordered = CrossProductEliminator.reorder(join, conjuncts);
                yield reordered == null ? JoinPushdown.push(join, conjuncts) : push(reordered, conjuncts);
            }
            case Plan.Materialize node
            when !node.isShared() -> {
                BitSet fallibleColumns = conjuncts.isEmpty() ? new BitSet() : FallibleColumns.find(node.input());
                yield pushSome(
                        conjuncts,
                        conjunct -> !FallibleColumns.canFail(conjunct, fallibleColumns),
                        safe -> Plans.mapInputs(plan, input -> push(input, safe)));
            }
            case Plan.Distinct _, Plan.Sort _, Plan.UnionAll _ ->
                Plans.mapInputs(plan, input -> push(input, conjuncts));
            default -> Plans.addFilter(Plans.mapInputs(plan, input -> push(input, List.of())), conjuncts);
        };
    }

    /** Pushes through a node whose leading output columns are {@code definitions} over its input. */
    private static Plan pushThrough(Plan plan, List<Expression> definitions, List<Expression> conjuncts) {
        return pushSome(
                conjuncts,
                conjunct -> canSubstitute(conjunct, definitions),
                pushed -> Plans.mapInputs(
                        plan,
                        input -> push(
                                input,
                                Plans.mapAll(
                                        pushed, conjunct -> Expressions.substituteColumns(conjunct, definitions)))));
    }

    /** Pushes the conjuncts that select whole partitions of {@code window}. */
    private static Plan pushIntoPartitions(Plan window, List<Integer> partitionColumns, List<Expression> conjuncts) {
        return pushSome(
                conjuncts,
                conjunct -> !Expressions.canFail(conjunct)
                        && Expressions.getReferencedColumns(conjunct).stream()
                                .allMatch(column -> partitionColumns.contains(column)
                                        && window.types().get(column).hasUniqueRepresentation()),
                pushed -> Plans.mapInputs(window, input -> push(input, pushed)));
    }

    private static boolean canSubstitute(Expression conjunct, List<Expression> definitions) {
        boolean isSmall = Plans.countNodes(conjunct, MAX_SUBSTITUTED_NODE_COUNT) <= MAX_SUBSTITUTED_NODE_COUNT;
        return Expressions.getReferencedColumns(conjunct).stream()
                .allMatch(column -> column < definitions.size()
                        && (definitions.get(column) instanceof Expression.Column
                                || (isSmall
                                        && !Expressions.isVolatile(definitions.get(column))
                                        && !Expressions.containsSubquery(definitions.get(column)))));
    }

    private static Plan pushSome(
            List<Expression> conjuncts, Predicate<Expression> isPushable, Function<List<Expression>, Plan> pusher) {
        return Plans.addFilter(
                pusher.apply(conjuncts.stream().filter(isPushable).toList()),
                conjuncts.stream().filter(isPushable.negate()).toList());
    }
}
