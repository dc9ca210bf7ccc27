package io.lockstep.projector.operator.aggregate;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** {@code sum} of integers, in 128 bits so that it cannot overflow. */
final class IntegerSumAccumulator implements Accumulator {
    private final int countSlot;
    private final int lowSlot;
    private final int highSlot;
    private final boolean returnsNumeric;

    IntegerSumAccumulator(GroupLayout layout, boolean returnsNumeric) {
        countSlot = layout.reserveCounter();
        lowSlot = layout.reserveCounter();
        highSlot = layout.reserveCounter();
        this.returnsNumeric = returnsNumeric;
    }

    @Override
    public void add(Group group, Object value, long weight) {
        long[] counters = group.counters;
        long operand = (Long) value;
        long low = counters[lowSlot] + operand * weight;
        long carry = Long.compareUnsigned(low, counters[lowSlot]) < 0 ? 1 : 0;
        counters[lowSlot] = low;
        counters[highSlot] += Math.multiplyHigh(operand, weight) + carry;
        counters[countSlot] += weight;
    }

    @Override
    public @Nullable Object getResult(Group group) {
        long low = group.counters[lowSlot];
        long high = group.counters[highSlot];
        if (group.counters[countSlot] == 0) {
            return null;
        }
        if (!returnsNumeric) {
            return low;
        }
        if (high == low >> 63) {
            return BigDecimal.valueOf(low);
        }
        return new BigDecimal(new BigInteger(Bytes.concat(Longs.toByteArray(high), Longs.toByteArray(low))));
    }
}
