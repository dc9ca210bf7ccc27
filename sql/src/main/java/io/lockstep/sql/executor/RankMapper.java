package io.lockstep.sql.executor;

import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.SortKey;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Appends row_number, rank or dense_rank to rows that are sorted by partition and then by the window's order. */
final class RankMapper implements MapOperator.RowMapper {
    private final Plan.RankFunction function;
    private final List<Integer> partitionColumns;
    private final List<Integer> orderColumns;
    private Object @Nullable [] previousRow;
    private long rowNumber;
    private long rank;

    RankMapper(Plan.Window window) {
        function = window.function();
        partitionColumns = window.partitionColumns();
        orderColumns = window.order().stream().map(SortKey::column).toList();
    }

    @Override
    public Object[] mapRow(Object[] row) {
        if (differsFromPreviousRow(row, partitionColumns)) {
            rowNumber = 0;
            rank = 0;
        }
        rowNumber++;
        if (rowNumber == 1 || function == Plan.RankFunction.ROW_NUMBER || differsFromPreviousRow(row, orderColumns)) {
            rank = function == Plan.RankFunction.DENSE_RANK ? rank + 1 : rowNumber;
        }
        previousRow = row;
        Object[] output = Arrays.copyOf(row, row.length + 1);
        output[row.length] = rank;
        return output;
    }

    private boolean differsFromPreviousRow(Object[] row, List<Integer> columns) {
        return previousRow == null || Rows.differIn(row, previousRow, columns);
    }
}
