package io.lockstep.sql.analyzer;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.CastContext;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Repeatability;
import io.lockstep.sql.plan.UniqueKeys;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The gateway runs the scalar subqueries of a write before it knows whether the shard uses them. It sends the first two rows of those
 * that the shard may skip, so that only their use fails for a second row.
 */
final class DeferredSubqueries {
    private DeferredSubqueries() {}

    static boolean needsDeferral(Expression node) {
        return node instanceof Expression.Subquery subquery
                && subquery.kind() == Expression.SubqueryKind.SCALAR
                && !subquery.type().isArray()
                && subquery.type().kind().arrayOid() != 0
                && subquery.type().kind().category() != 'A'
                // A copy elsewhere in the statement, as NULLIF makes, no longer shares the result.
                && !Expressions.callsVolatileFunction(subquery.plan())
                && Repeatability.isRepeatable(subquery.plan())
                && !new UniqueKeys().isUnique(subquery.plan(), List.of());
    }

    /** Returns the shard's expression for {@code subquery}. {@code hoister} turns a value of the gateway into a parameter. */
    static Expression deferRowCountCheck(
            Analysis analysis, Expression.Subquery subquery, UnaryOperator<Expression> hoister) {
        Plan firstRows = new Plan.Limit(subquery.plan(), new Expression.Literal(2L, SqlType.BIGINT), null);
        Expression values = hoister.apply(new Expression.Subquery(
                analysis.assignSubqueryId(Expression.SubqueryKind.ARRAY, firstRows),
                Expression.SubqueryKind.ARRAY,
                firstRows,
                subquery.arguments(),
                subquery.type().arrayType()));
        Expression rowCount = analysis.getFactory().createCall("cardinality", List.of(values));
        Expression firstValue =
                analysis.getFactory().createOperator("[]", values, new Expression.Literal(1L, SqlType.INTEGER));
        return new Expression.Case(
                List.of(analysis.getFactory().createCall("lockstep.require_single_row", List.of(rowCount))),
                // The subscript pads a char(n) value, which the subquery's type stores without trailing spaces.
                List.of(analysis.getFactory().coerce(firstValue, subquery.type(), CastContext.IMPLICIT)),
                new Expression.Literal(null, subquery.type()),
                subquery.type());
    }
}
