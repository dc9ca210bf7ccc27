package io.lockstep.sql.analyzer;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ResultColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** A plan and the description of its output columns. */
record BoundQuery(Plan plan, List<ResultColumn> columns) {
    /** Returns the plan with a projection on top, whose untyped literals and parameters can still be given a type. */
    Plan.Project toProjection() {
        return plan instanceof Plan.Project project ? project : new Plan.Project(plan, Plans.getColumnReferences(plan));
    }

    /** Replaces each output expression by {@code mapper}'s result for it and its index. */
    BoundQuery mapOutputs(BiFunction<Expression, Integer, Expression> mapper) {
        Plan.Project projection = toProjection();
        List<Expression> outputs = new ArrayList<>();
        List<ResultColumn> newColumns = new ArrayList<>();
        for (int i = 0; i < columns.size(); i++) {
            ResultColumn column = columns.get(i);
            outputs.add(mapper.apply(projection.expressions().get(i), i));
            newColumns.add(new ResultColumn(
                    column.name(), outputs.getLast().type(), column.relationId(), column.attributeNumber()));
        }
        return new BoundQuery(new Plan.Project(projection.input(), outputs), newColumns);
    }

    /** Renames the leading columns. */
    BoundQuery withColumnNames(List<String> names) {
        if (names.size() > columns.size()) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "relation has %d columns available but %d columns specified"
                            .formatted(columns.size(), names.size()));
        }
        List<ResultColumn> renamed = new ArrayList<>(columns);
        for (int i = 0; i < names.size(); i++) {
            ResultColumn column = columns.get(i);
            renamed.set(
                    i, new ResultColumn(names.get(i), column.type(), column.relationId(), column.attributeNumber()));
        }
        return new BoundQuery(plan, renamed);
    }
}
