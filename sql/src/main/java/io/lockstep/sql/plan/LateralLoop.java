package io.lockstep.sql.plan;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Plans a LATERAL subquery that runs for each outer row, as a correlated subquery does. Unlike a {@link LateralJoin}, it may use
 * that row anywhere and reads only the rows that it needs, but no view can maintain it.
 */
public final class LateralLoop {
    /** A row of the subquery travels as an array, whose elements keep their own types. */
    private static final SqlType ROW_TYPE = SqlType.TEXT.arrayType();

    private static final String SUBSCRIPT = "[](text[],int4)";

    private LateralLoop() {}

    /** Like {@link LateralJoin#join}. {@code assignId} returns the id of an array subquery with the given plan. */
    public static Plan join(
            Plan outer,
            Plan subquery,
            List<Expression> arguments,
            boolean keepsUnmatchedRows,
            Expression condition,
            ToIntFunction<Plan> assignId) {
        int width = outer.types().size();
        List<Expression> allArguments = new ArrayList<>(arguments);
        Plan rows = subquery;
        if (keepsUnmatchedRows) {
            Expression innerCondition =
                    Expressions.rewrite(condition, node -> moveIntoSubquery(node, width, allArguments));
            rows = new Plan.Join(
                    Plan.JoinKind.LEFT,
                    Plans.SINGLE_ROW,
                    Plans.addFilter(subquery, Expressions.splitConjuncts(innerCondition)),
                    List.of(),
                    List.of(),
                    Expressions.TRUE);
        }
        Plan packed = new Plan.Project(
                rows, List.of(new Expression.ArrayConstructor(Plans.getColumnReferences(rows), ROW_TYPE)));
        Plan joined = new Plan.Unnest(
                outer,
                new Expression.Subquery(
                        assignId.applyAsInt(packed),
                        Expression.SubqueryKind.ARRAY,
                        packed,
                        List.copyOf(allArguments),
                        ROW_TYPE));
        List<Expression> columns = new ArrayList<>(Plans.getColumnReferences(outer));
        for (SqlType type : subquery.types()) {
            Expression position = new Expression.Literal(columns.size() - width + 1L, SqlType.INTEGER);
            columns.add(
                    new Expression.Call(SUBSCRIPT, List.of(new Expression.Column(width, ROW_TYPE), position), type));
        }
        Plan result = new Plan.Project(joined, columns);
        return keepsUnmatchedRows ? result : Plans.addFilter(result, Expressions.splitConjuncts(condition));
    }

    /** Rewrites one node of an expression over the joined row. What is not a column of the subquery becomes an argument. */
    private static Expression moveIntoSubquery(Expression node, int outerWidth, List<Expression> arguments) {
        if (node instanceof Expression.Column(int index, SqlType type) && index >= outerWidth) {
            return new Expression.Column(index - outerWidth, type);
        }
        if (!(node instanceof Expression.Column || node instanceof Expression.OuterReference)) {
            return node;
        }
        arguments.add(node);
        return new Expression.OuterReference(arguments.size() - 1, node.type());
    }
}
