package io.lockstep.projector.compiler;

import io.lockstep.projector.operator.Operator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An operator tree whose stage is not finished yet. Columns that nothing uses keep their positions and hold null.
 *
 * @param partitionColumns the columns whose hash gives the partition of each row, or null if there are none such
 */
record Fragment(
        List<SqlType> types, @Nullable List<Integer> partitionColumns, Function<OperatorResources, Operator> factory) {
    int columnCount() {
        return types.size();
    }

    Expression getColumn(int index) {
        return new Expression.Column(index, types.get(index));
    }

    List<Expression> getColumns() {
        return IntStream.range(0, types.size()).mapToObj(this::getColumn).toList();
    }

    Operator createOperator(OperatorResources resources) {
        return factory.apply(resources);
    }
}
