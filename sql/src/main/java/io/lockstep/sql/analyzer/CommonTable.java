package io.lockstep.sql.analyzer;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/** A query named by WITH. Every reference repeats its plan. */
final class CommonTable {
    private final Supplier<BoundQuery> definition;
    private final Scope definingScope;
    private int referenceCount;
    /** The subqueries between the definition and a reference. */
    private final List<Scope.Correlation> enclosingSubqueries = new ArrayList<>();

    CommonTable(BoundQuery query, Scope definingScope) {
        this(() -> query, definingScope);
    }

    private CommonTable(Supplier<BoundQuery> definition, Scope definingScope) {
        this.definition = definition;
        this.definingScope = definingScope;
    }

    /** Returns a query that throws {@code failure} only if it is referenced. */
    static CommonTable createFailing(SqlException failure, Scope definingScope) {
        return new CommonTable(
                () -> {
                    throw failure;
                },
                definingScope);
    }

    BoundQuery addReference(Analysis analysis, Scope scope) {
        BoundQuery query = definition.get();
        boolean isInSubquery = !Objects.equals(scope.correlation(), definingScope.correlation());
        referenceCount++;
        Plans.forEachNode(query.plan(), node -> {
            analysis.addNodes(1);
            for (Expression expression : Plans.getExpressions(node)) {
                analysis.addRepetition(expression);
                if (isInSubquery
                        && definingScope.correlation() != null
                        && Expressions.anyMatch(expression, Expression.OuterReference.class::isInstance)) {
                    throw SqlException.unsupported("reading a correlated WITH query from a nested subquery");
                }
            }
        });
        for (Scope.Correlation subquery = scope.correlation();
                subquery != null && !subquery.equals(definingScope.correlation());
                subquery = subquery.enclosingScope.correlation()) {
            enclosingSubqueries.add(subquery);
        }
        return query;
    }

    boolean hasSeveralReferences() {
        return referenceCount > 1;
    }

    /** Returns whether the plan can run more than once, which is known once the body of the WITH clause is bound. */
    boolean isRepeated() {
        return hasSeveralReferences()
                || enclosingSubqueries.stream().anyMatch(subquery -> !subquery.arguments.isEmpty());
    }
}
