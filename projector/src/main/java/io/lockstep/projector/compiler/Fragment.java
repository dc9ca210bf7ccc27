package io.lockstep.projector.compiler;

import io.lockstep.projector.operator.MapOperator;
import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.operator.Projection;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An operator tree whose stage is not finished yet. Columns that nothing uses keep their positions and hold null.
 *
 * @param depth the largest number of exchanges between a table and these rows
 * @param partitionColumns the columns whose hash gives the partition of each row, or null if there are none such
 * @param selection each column as a field of the source's rows or as a constant; itself null if those rows are the columns.
 *     Filters and projections read through it, so selecting and reordering columns copies nothing
 */
record Fragment(
        int depth,
        List<SqlType> types,
        @Nullable List<Integer> partitionColumns,
        @Nullable List<Expression> selection,
        Function<OperatorResources, Operator> source) {
    Fragment(
            int depth,
            List<SqlType> types,
            @Nullable List<Integer> partitionColumns,
            Function<OperatorResources, Operator> source) {
        this(depth, types, partitionColumns, null, source);
    }

    /** Returns the selection in which column i is the field {@code fields[i]}, or null if that is negative. */
    static List<Expression> selectFields(List<SqlType> types, int[] fields) {
        return IntStream.range(0, fields.length)
                .<Expression>mapToObj(i -> fields[i] < 0
                        ? new Expression.Literal(null, types.get(i))
                        : new Expression.Column(fields[i], types.get(i)))
                .toList();
    }

    int columnCount() {
        return types.size();
    }

    Expression getColumn(int index) {
        return new Expression.Column(index, types.get(index));
    }

    List<Expression> getColumns() {
        return IntStream.range(0, types.size()).mapToObj(this::getColumn).toList();
    }

    /** Rewrites an expression over the columns into one over the rows of the source. */
    Expression bindToSource(Expression expression) {
        return selection == null ? expression : Expressions.substituteColumns(expression, selection);
    }

    List<Expression> bindAllToSource(List<Expression> expressions) {
        return expressions.stream().map(this::bindToSource).toList();
    }

    /** Returns an operator whose rows are exactly the columns. */
    Operator createOperator(OperatorResources resources) {
        return selection == null
                ? source.apply(resources)
                : MapOperator.createProjection(
                        resources.context(), source.apply(resources), Projection.compile(selection));
    }
}
