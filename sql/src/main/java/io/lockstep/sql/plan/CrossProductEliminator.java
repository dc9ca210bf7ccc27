package io.lockstep.sql.plan;

import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reorders the items of a FROM list so that each joins an earlier one, where the filter above them allows that. */
final class CrossProductEliminator {
    /** An item, and its columns in the row of the whole product. */
    private record Item(Plan plan, BitSet columns) {}

    private CrossProductEliminator() {}

    /** Returns a plan equivalent to {@code join}, or null if the order of its items is right already. */
    static @Nullable Plan reorder(Plan.Join join, List<Expression> conjuncts) {
        List<Item> remaining = new ArrayList<>();
        int width = collectItems(join, 0, remaining);
        List<BitSet> equalities = conjuncts.stream()
                .filter(conjunct -> conjunct instanceof Expression.Comparison comparison
                        && comparison.operator() == ComparisonOperator.EQUAL)
                .map(Expressions::getReferencedColumns)
                .toList();
        BitSet joinedColumns = new BitSet();
        List<Integer> columnOrder = new ArrayList<>();
        Plan product = null;
        do {
            Item next = remaining.remove(IntStream.range(0, remaining.size())
                    .filter(i -> equalities.stream()
                            .anyMatch(columns -> columns.intersects(joinedColumns)
                                    && columns.intersects(remaining.get(i).columns())))
                    .findFirst()
                    .orElse(0));
            joinedColumns.or(next.columns());
            next.columns().stream().forEach(columnOrder::add);
            product = product == null
                    ? next.plan()
                    : new Plan.Join(Plan.JoinKind.INNER, product, next.plan(), List.of(), List.of(), Expressions.TRUE);
        } while (!remaining.isEmpty());
        List<Integer> originalOrder = Plans.getOrdinals(width);
        return columnOrder.equals(originalOrder)
                ? null
                : new Plan.Project(
                        product,
                        originalOrder.stream()
                                .map(columnOrder::indexOf)
                                .map(Plans.getColumnReferences(product)::get)
                                .toList());
    }

    /** Adds the items of {@code plan}, whose first column is {@code offset}, and returns the offset after them. */
    private static int collectItems(Plan plan, int offset, List<Item> items) {
        if (plan instanceof Plan.Join join
                && join.kind() == Plan.JoinKind.INNER
                && join.leftKeys().isEmpty()
                && join.residual().equals(Expressions.TRUE)) {
            return collectItems(join.right(), collectItems(join.left(), offset, items), items);
        }
        int end = offset + plan.types().size();
        BitSet columns = new BitSet();
        columns.set(offset, end);
        items.add(new Item(plan, columns));
        return end;
    }
}
