package io.lockstep.sql.analyzer;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.sql.plan.WritePlan;
import java.util.ArrayList;
import java.util.List;

/** Replaces the parts of a write that a shard cannot evaluate by parameters that the gateway computes. */
final class ParameterHoister {
    private final int firstIndex;
    private final boolean isSingleRow;
    private final List<Expression> hoisted = new ArrayList<>();

    /**
     * Creates a hoister whose first parameter has the index {@code firstIndex}.
     *
     * @param isSingleRow whether an execution writes at most one row, so that a volatile call is needed only once
     */
    ParameterHoister(int firstIndex, boolean isSingleRow) {
        this.firstIndex = firstIndex;
        this.isSingleRow = isSingleRow;
    }

    List<Expression> getHoistedExpressions() {
        return hoisted;
    }

    /** The gateway routes by the shard key and the shard stores it, so both must see the same value. */
    Expression hoistShardKey(Expression shardKey) {
        return Expressions.isDeterministic(shardKey) && ScanQuery.isPortable(shardKey)
                ? shardKey
                : addParameter(shardKey);
    }

    Expression hoist(Expression expression) {
        if (ScanQuery.isPortable(expression)) {
            return expression;
        }
        if (Expressions.getReferencedColumns(expression).isEmpty()
                && (isSingleRow || !Expressions.isVolatile(expression))) {
            return addParameter(expression);
        }
        Expression result = Expressions.mapChildren(expression, this::hoist);
        if (!ScanQuery.isPortable(result)) {
            throw SqlException.unsupported(
                    result instanceof Expression.Subquery
                            ? "a subquery that refers to the written row"
                            : "calling a sequence, session or catalog function for each written row");
        }
        return result;
    }

    List<Expression> hoistAll(List<Expression> expressions) {
        return expressions.stream().map(this::hoist).toList();
    }

    List<WritePlan.Assignment> hoistAssignments(List<WritePlan.Assignment> assignments) {
        return assignments.stream()
                .map(assignment -> new WritePlan.Assignment(assignment.column(), hoist(assignment.value())))
                .toList();
    }

    private Expression addParameter(Expression value) {
        hoisted.add(value);
        return new Expression.Parameter(firstIndex + hoisted.size() - 1, value.type());
    }
}
