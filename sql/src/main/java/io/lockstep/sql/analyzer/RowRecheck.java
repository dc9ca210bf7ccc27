package io.lockstep.sql.analyzer;

import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.CastContext;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * Builds the condition that a shard evaluates on a locked row, which the gateway may have read without a lock. What the
 * gateway computed from the row's columns is valid only if those columns are unchanged.
 */
final class RowRecheck {
    private final Analysis analysis;
    private final Table table;
    private final ParameterHoister hoister;

    /** The conjuncts whose result on the shard does not depend on the row as the gateway read it. */
    private final List<Expression> exactConjuncts = new ArrayList<>();

    /** The columns that must be unchanged. */
    private final BitSet guardedColumns = new BitSet();

    RowRecheck(
            Analysis analysis,
            Table table,
            ParameterHoister hoister,
            Expression where,
            List<Expression> assignedValues) {
        this.analysis = analysis;
        this.table = table;
        this.hoister = hoister;
        for (Expression conjunct : Expressions.splitConjuncts(where)) {
            if (isRepeatable(conjunct)
                    && (!searchesSubquery(conjunct) || isSemiJoin(conjunct))
                    && retainMutableColumns(hoister.findHoistedColumns(conjunct))
                            .isEmpty()) {
                exactConjuncts.add(conjunct);
            } else {
                guardedColumns.or(retainMutableColumns(Expressions.getReferencedColumns(conjunct)));
            }
        }
        assignedValues.forEach(value -> guardedColumns.or(retainMutableColumns(hoister.findHoistedColumns(value))));
    }

    boolean hasGuardedColumns() {
        return !guardedColumns.isEmpty();
    }

    /** Returns the conjuncts of the condition, with the gateway's parts hoisted. */
    List<Expression> createConjuncts() {
        List<Expression> conjuncts = Plans.mapAll(exactConjuncts, this::hoistConjunct);
        if (!hasGuardedColumns()) {
            return conjuncts;
        }
        // CASE fixes the order of evaluation, so that a row that no longer matches is skipped without an error.
        return List.of(new Expression.Case(
                List.of(Expressions.combineConjuncts(conjuncts)),
                List.of(createGuard()),
                Expressions.FALSE,
                SqlType.BOOLEAN));
    }

    /** Returns whether {@code conjunct} compares a row with all rows of a subquery, which must not travel with each row. */
    static boolean searchesSubquery(Expression conjunct) {
        return Expressions.anyMatch(
                conjunct,
                node -> node instanceof Expression.ArrayComparison search
                        && Expressions.containsSubquery(search.array())
                        && Expressions.getReferencedColumns(search.array()).isEmpty()
                        && !Expressions.getReferencedColumns(search.left()).isEmpty());
    }

    private static boolean isSemiJoin(Expression conjunct) {
        return conjunct instanceof Expression.ArrayComparison search
                && search.operator() == ComparisonOperator.EQUAL
                && !search.isAll()
                && !Expressions.isVolatile(search)
                && searchesSubquery(search)
                && !searchesSubquery(search.left());
    }

    /** As in PostgreSQL, a row that has matched one row of a subquery is compared only with that one again. */
    private Expression hoistConjunct(Expression conjunct) {
        return conjunct instanceof Expression.ArrayComparison search && isSemiJoin(search)
                ? new Expression.Comparison(
                        ComparisonOperator.EQUAL, hoister.hoist(search.left()), hoister.addParameter(search.left()))
                : hoister.hoist(conjunct);
    }

    private Expression createGuard() {
        Expression isUnchanged = Expressions.combineConjuncts(guardedColumns.stream()
                .mapToObj(Plans.getColumnReferences(Plans.scanTable(table))::get)
                .<Expression>map(column -> new Expression.Not(analysis.getFactory()
                        .createIsDistinct(castToText(column), castToText(hoister.addParameter(column)))))
                .toList());
        return analysis.getFactory().createCall("lockstep.require_unchanged", List.of(isUnchanged));
    }

    /** Not every type has equality, and equal values such as 1.0 and 1.00 can give different results. */
    private Expression castToText(Expression value) {
        return analysis.getFactory().coerce(value, SqlType.TEXT, CastContext.EXPLICIT);
    }

    /** Removes the joined columns from {@code columns}, and the primary key, by which the shard finds the row. */
    private BitSet retainMutableColumns(BitSet columns) {
        BitSet mutableColumns = columns.get(0, table.columns().size());
        table.primaryKey().forEach(mutableColumns::clear);
        return mutableColumns;
    }

    /** Reading the clock again is harmless, unlike repeating a side effect or drawing another random number. */
    private static boolean isRepeatable(Expression conjunct) {
        return !Expressions.isVolatile(Expressions.removeCalls(conjunct, Set.of("clock_timestamp()")));
    }
}
