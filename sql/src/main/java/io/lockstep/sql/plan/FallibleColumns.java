package io.lockstep.sql.plan;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Finds the output columns of a plan on which {@link FilterPushdown} would turn a safe conjunct into one that can fail. */
final class FallibleColumns {
    private FallibleColumns() {}

    static BitSet find(Plan plan) {
        return switch (plan) {
            case Plan.Project project -> findAmong(project.expressions(), find(project.input()));
            case Plan.Aggregate aggregate -> findAmong(aggregate.groupKeys(), find(aggregate.input()));
            case Plan.Join join -> findInJoin(join);
            case Plan.Filter _, Plan.Unnest _, Plan.Distinct _, Plan.Sort _, Plan.UnionAll _ ->
                Plans.getInputs(plan).stream().map(FallibleColumns::find).collect(BitSet::new, BitSet::or, BitSet::or);
            case Plan.Scan _,
                    Plan.Values _,
                    Plan.Limit _,
                    Plan.Window _,
                    Plan.WindowCalls _,
                    Plan.Recursion _,
                    Plan.Materialize _,
                    Plan.TagLargeGroups _ -> new BitSet();
        };
    }

    /** Returns whether some row can make {@code expression} fail once its columns are replaced by their definitions. */
    static boolean canFail(Expression expression, BitSet fallibleColumns) {
        return Expressions.getReferencedColumns(expression).intersects(fallibleColumns)
                || (Expressions.canFail(expression) && !Expressions.isSafeOnAnyRow(expression));
    }

    private static BitSet findAmong(List<Expression> definitions, BitSet fallibleInputs) {
        return IntStream.range(0, definitions.size())
                .filter(i -> canFail(definitions.get(i), fallibleInputs))
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }

    private static BitSet findInJoin(Plan.Join join) {
        BitSet left = find(join.left());
        BitSet right = find(join.right());
        markOppositeKeys(join.leftKeys(), left, join.rightKeys(), right);
        markOppositeKeys(join.rightKeys(), right, join.leftKeys(), left);
        int leftWidth = join.left().types().size();
        right.stream().forEach(column -> left.set(leftWidth + column));
        return left;
    }

    /** {@link JoinPushdown} copies a comparison with one of {@code oppositeKeys} to the key at the same index. */
    private static void markOppositeKeys(
            List<Expression> keys, BitSet fallibleColumns, List<Expression> oppositeKeys, BitSet oppositeColumns) {
        findAmong(keys, fallibleColumns).stream()
                .mapToObj(oppositeKeys::get)
                .filter(key -> !canFail(key, oppositeColumns))
                .forEach(key -> oppositeColumns.or(Expressions.getReferencedColumns(key)));
    }
}
