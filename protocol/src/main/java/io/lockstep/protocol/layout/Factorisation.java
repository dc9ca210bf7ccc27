package io.lockstep.protocol.layout;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import java.util.List;
import java.util.stream.Stream;

/**
 * A plan split into a spine and deferred joins. In its expressions, a column index holds a source in its high bits (0
 * for the spine, i + 1 for deferred join i) and a column of that source's plan in its low bits.
 *
 * @param columns the output columns of the original plan
 */
record Factorisation(Plan spine, List<DeferredJoin> joins, List<Expression> columns) {
    private static final int SOURCE_SHIFT = 16;

    /** A join of {@code references} to the unique {@code keys} of {@code plan}, to be resolved by reads. */
    record DeferredJoin(Plan plan, List<Expression> keys, List<Expression> references, boolean isInner) {}

    static Factorisation ofFlat(Plan plan) {
        return new Factorisation(plan, List.of(), Plans.getColumnReferences(plan));
    }

    /** Returns the deferred join that {@code columnIndex} refers to, or -1 for the spine. */
    static int getJoinIndex(int columnIndex) {
        return (columnIndex >> SOURCE_SHIFT) - 1;
    }

    static int getSourceColumn(int columnIndex) {
        return columnIndex & ((1 << SOURCE_SHIFT) - 1);
    }

    static boolean usesOnlySpine(Expression expression) {
        return !Expressions.anyMatch(
                expression, node -> node instanceof Expression.Column column && getJoinIndex(column.index()) >= 0);
    }

    /** Rewrites expressions over the output columns to expressions over the sources. */
    List<Expression> resolve(List<Expression> expressions) {
        return expressions.stream()
                .map(expression -> Expressions.substituteColumns(expression, columns))
                .toList();
    }

    /**
     * Returns whether the projector may evaluate a resolved expression. The spine includes rows that a deferred inner
     * join will discard, and those must not cause an error.
     */
    boolean canEvaluateOnSpine(Expression expression, Fallibility fallibility) {
        return usesOnlySpine(expression)
                && (joins.stream().noneMatch(DeferredJoin::isInner) || !fallibility.canFail(expression));
    }

    Factorisation withColumns(List<Expression> newColumns) {
        return new Factorisation(spine, joins, newColumns);
    }

    /** Appends {@code join}, and all its columns to the output columns. */
    Factorisation addJoin(DeferredJoin join) {
        int source = (joins.size() + 1) << SOURCE_SHIFT;
        Stream<Expression> joined = Plans.getColumnReferences(join.plan()).stream()
                .map(column -> Expressions.remapColumns(column, index -> source + index));
        return new Factorisation(
                spine,
                Stream.concat(joins.stream(), Stream.of(join)).toList(),
                Stream.concat(columns.stream(), joined).toList());
    }
}
