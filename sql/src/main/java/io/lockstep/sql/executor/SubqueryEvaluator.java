package io.lockstep.sql.executor;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.expression.SearchableArray;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a subquery by running its plan with the outer values as literals, so that scans can use them as keys. It
 * keeps the last result, which makes an uncorrelated subquery run once. A volatile, correlated one runs for each row.
 */
final class SubqueryEvaluator implements Evaluator {
    /** Creating the operators costs about as much as this many row operations. */
    private static final int START_WORK_UNITS = 64;

    private final ExecutionTask task;
    private final Expression.Subquery subquery;
    private final Evaluator[] arguments;
    private final OperatorFactory operators;
    private final OperatorMemory memory;
    private final List<@Nullable Object> values = new ArrayList<>();
    private final boolean isVolatile;
    private final boolean testsOneScan;
    private final List<CorrelatedScan> correlatedScans;

    private Object @Nullable [] currentArguments;
    private @Nullable Operator running;
    private @Nullable Object result;

    SubqueryEvaluator(
            ExecutionTask task, Expression.Subquery subquery, Evaluator[] arguments, OperatorFactory operators) {
        this.task = task;
        this.subquery = subquery;
        this.arguments = arguments;
        this.operators = operators;
        this.isVolatile = Expressions.isVolatile(subquery);
        this.memory = task.createReservation();
        this.correlatedScans = CorrelatedScan.findAll(task, subquery, operators);
        this.testsOneScan =
                correlatedScans.size() == 1 && correlatedScans.getFirst().determinesRowsOf(subquery.plan());
    }

    List<CorrelatedScan> correlatedScans() {
        return correlatedScans;
    }

    @Override
    public @Nullable Object evaluate(Object[] row, EvaluationContext context) {
        Object[] outerValues = Evaluator.evaluateAll(arguments, row, context);
        boolean isOutdated = isVolatile || !Arrays.deepEquals(outerValues, currentArguments);
        if (running == null && isOutdated) {
            running = startRun(row, outerValues);
            memory.release();
            currentArguments = outerValues;
        }
        if (running != null) {
            result = computeResult(running);
            stopRun();
        }
        return result;
    }

    private Operator startRun(Object[] row, Object[] outerValues) {
        Operator loadedRows = testsOneScan ? correlatedScans.getFirst().tryOpenRows(row, outerValues) : null;
        if (loadedRows != null) {
            return loadedRows;
        }
        task.chargeWork(START_WORK_UNITS);
        return operators.createOperator(bindOuterValues(substituteLoadedRows(subquery.plan(), row), outerValues));
    }

    private @Nullable Object computeResult(Operator operator) {
        if (subquery.kind() == Expression.SubqueryKind.EXISTS) {
            return operator.nextRow() != null;
        }
        boolean isScalar = subquery.kind() == Expression.SubqueryKind.SCALAR;
        for (Object[] row = operator.nextRow(); row != null; row = operator.nextRow()) {
            if (isScalar && !values.isEmpty()) {
                throw SqlException.createSecondSubqueryRowError();
            }
            memory.growOrThrow(Values.estimateValueBytes(row[0]), "the result of a subquery");
            values.add(row[0]);
        }
        if (isScalar) {
            return values.isEmpty() ? null : values.getFirst();
        }
        return new SearchableArray(values.toArray());
    }

    private Plan substituteLoadedRows(Plan plan, Object[] outerRow) {
        Plan node = plan;
        for (CorrelatedScan scan : correlatedScans) {
            node = scan.substituteRows(node, outerRow, operators);
        }
        return Plans.mapInputs(node, input -> substituteLoadedRows(input, outerRow));
    }

    private static Plan bindOuterValues(Plan plan, Object[] outerValues) {
        UnaryOperator<Expression> rule = node -> node instanceof Expression.OuterReference reference
                ? new Expression.Literal(outerValues[reference.index()], reference.type())
                : node;
        return Plans.mapExpressions(
                Plans.mapInputs(plan, input -> bindOuterValues(input, outerValues)),
                expression -> Expressions.rewrite(expression, rule));
    }

    private void stopRun() {
        if (running != null) {
            running.close();
            running = null;
        }
        operators.close();
        values.clear();
    }

    void close() {
        stopRun();
        correlatedScans.forEach(CorrelatedScan::reset);
        memory.release();
    }
}
