package io.lockstep.sql.analyzer;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plans;
import java.util.Objects;

/** A query named by WITH. Every reference repeats its plan. */
final class CommonTable {
    private final BoundQuery query;
    private final Scope definingScope;
    private int referenceCount;

    CommonTable(BoundQuery query, Scope definingScope) {
        this.query = query;
        this.definingScope = definingScope;
    }

    BoundQuery addReference(Analysis analysis, Scope scope) {
        boolean isInSubquery = !Objects.equals(scope.correlation(), definingScope.correlation());
        boolean isRepeated = ++referenceCount > 1 || isInSubquery;
        Plans.forEachNode(query.plan(), node -> {
            analysis.addNodes(1);
            for (Expression expression : Plans.getExpressions(node)) {
                analysis.addRepetition(expression);
                if (isRepeated && Expressions.isVolatile(expression)) {
                    throw SqlException.unsupported(
                            "reading a WITH query that calls a volatile function more than once");
                }
                if (isInSubquery
                        && definingScope.correlation() != null
                        && Expressions.anyMatch(expression, Expression.OuterReference.class::isInstance)) {
                    throw SqlException.unsupported("reading a correlated WITH query from a nested subquery");
                }
            }
        });
        return query;
    }
}
