package io.lockstep.gateway.write;

import io.lockstep.gateway.query.PreparedQuery;
import io.lockstep.gateway.query.StatementContext;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.packed.MeteredRows;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The last parameters of a write plan, which only a gateway can compute: sequence values, session functions and
 * subqueries.
 */
final class ComputedParameters {
    private static final Object[] NO_VALUES = {};

    /** All subqueries are part of one query, so that they read at one snapshot. Null if there is none. */
    private final @Nullable PreparedQuery query;

    private final Evaluator[] evaluators;
    private final boolean readsParameters;

    ComputedParameters(Catalog catalog, List<Expression> expressions) {
        boolean hasSubquery = expressions.stream().anyMatch(Expressions::containsSubquery);
        query = hasSubquery ? new PreparedQuery(catalog, new Plan.Project(Plans.SINGLE_ROW, expressions)) : null;
        evaluators = ExpressionCompiler.compileAll(hasSubquery ? List.of() : expressions);
        readsParameters = hasSubquery
                || expressions.stream()
                        .anyMatch(
                                expression -> Expressions.anyMatch(expression, Expression.Parameter.class::isInstance));
    }

    @Nullable
    PreparedQuery getQuery() {
        return query;
    }

    /**
     * Returns the values as a packed row.
     *
     * @param earlierParameters decodes the other parameters if they are needed, maybe off the loop and more than once
     */
    LoopFuture<byte[]> computeValues(Session session, Supplier<Object[]> earlierParameters) {
        return readsParameters
                ? SessionWork.compute(session, earlierParameters).thenCompose(values -> evaluate(session, values))
                : evaluate(session, NO_VALUES);
    }

    private LoopFuture<byte[]> evaluate(Session session, Object[] parameters) {
        if (query != null) {
            return query.collectRows(session, parameters)
                    .thenCompose(rows -> SessionWork.compute(session, () -> MeteredRows.encodeRow(rows.getFirst())));
        }
        StatementContext context = new StatementContext(session, parameters);
        return context.runRestartable(() ->
                context.evaluate(() -> MeteredRows.encodeRow(Evaluator.evaluateAll(evaluators, NO_VALUES, context))));
    }
}
