package io.lockstep.sql.executor;

import com.google.common.math.LongMath;
import io.lockstep.sql.expression.RowCountClause;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** OFFSET and LIMIT. It creates its input once it knows how many rows it needs. */
final class LimitOperator implements Operator {
    private final Supplier<Object[]> countAndOffset;
    private final LongFunction<Operator> inputFactory;
    private @Nullable Operator input;
    private long remainingCount;
    private long remainingOffset;

    LimitOperator(Supplier<Object[]> countAndOffset, LongFunction<Operator> inputFactory) {
        this.countAndOffset = countAndOffset;
        this.inputFactory = inputFactory;
    }

    @Override
    public Object @Nullable [] nextRow() {
        if (input == null) {
            input = openInput();
        }
        while (remainingCount > 0) {
            Object[] row = input.nextRow();
            if (row == null) {
                break;
            }
            if (remainingOffset == 0) {
                remainingCount--;
                return row;
            }
            remainingOffset--;
        }
        remainingCount = 0;
        close();
        return null;
    }

    private Operator openInput() {
        Object[] values = countAndOffset.get();
        remainingCount = RowCountClause.LIMIT.toRowCount(values[0]);
        remainingOffset = RowCountClause.OFFSET.toRowCount(values[1]);
        return inputFactory.apply(LongMath.saturatedAdd(remainingCount, remainingOffset));
    }

    @Override
    public void close() {
        if (input != null) {
            input.close();
        }
    }
}
