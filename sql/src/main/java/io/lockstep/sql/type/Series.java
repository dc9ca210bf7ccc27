package io.lockstep.sql.type;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.AbstractList;

/** An arithmetic progression that takes constant memory. */
public final class Series extends AbstractList<Long> {
    private final long first;
    private final long step;
    private final int size;

    public Series(long first, long last, long step) {
        if (step == 0) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
        }
        BigDecimal stepCount = BigDecimal.valueOf(last)
                .subtract(BigDecimal.valueOf(first))
                .divide(BigDecimal.valueOf(step), 0, RoundingMode.FLOOR);
        if (stepCount.doubleValue() >= Integer.MAX_VALUE) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "generate_series is limited to " + Integer.MAX_VALUE + " rows");
        }
        this.first = first;
        this.step = step;
        this.size = stepCount.signum() < 0 ? 0 : stepCount.intValue() + 1;
    }

    @Override
    public Long get(int index) {
        return first + index * step;
    }

    @Override
    public int size() {
        return size;
    }
}
