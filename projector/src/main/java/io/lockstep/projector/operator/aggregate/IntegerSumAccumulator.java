package io.lockstep.projector.operator.aggregate;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.RowCodec;
import java.math.BigDecimal;
import java.math.BigInteger;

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
    public void add(Group group, byte[] row, int offset, long weight) {
        long operand = RowCodec.readLong(row, offset);
        long low = group.getCounter(lowSlot) + operand * weight;
        long carry = Long.compareUnsigned(low, group.getCounter(lowSlot)) < 0 ? 1 : 0;
        group.setCounter(lowSlot, low);
        group.addToCounter(highSlot, Math.multiplyHigh(operand, weight) + carry);
        group.addToCounter(countSlot, weight);
    }

    @Override
    public void writeResult(Group group, ByteWriter output) {
        long low = group.getCounter(lowSlot);
        if (group.getCounter(countSlot) == 0) {
            RowCodec.writeValue(output, null);
        } else if (!returnsNumeric) {
            RowCodec.writeLong(output, low);
        } else if (group.getCounter(highSlot) == low >> 63) {
            RowCodec.writeDecimal(output, low, 0);
        } else {
            byte[] sum = Bytes.concat(Longs.toByteArray(group.getCounter(highSlot)), Longs.toByteArray(low));
            RowCodec.writeValue(output, new BigDecimal(new BigInteger(sum)));
        }
    }
}
