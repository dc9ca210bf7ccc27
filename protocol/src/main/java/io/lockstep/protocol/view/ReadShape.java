package io.lockstep.protocol.view;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.type.SqlType;
import java.util.List;

/**
 * The part of a view read that is fixed for a statement. Its expressions refer to the view's columns, contain no
 * subquery or volatile function, and get their parameters from {@link ReadRequest#context}.
 *
 * @param filter applies before the offset and the limit of a request
 */
public record ReadShape(long dataflowId, Expression filter, List<Expression> outputs, RowEncoding encoding) {
    /** Creates a shape that returns the view's {@code columns} for every row. The replica knows their types. */
    public ReadShape(long dataflowId, List<Integer> columns, RowEncoding encoding) {
        this(
                dataflowId,
                Expressions.TRUE,
                columns.stream()
                        .<Expression>map(column -> new Expression.Column(column, SqlType.UNKNOWN))
                        .toList(),
                encoding);
    }
}
