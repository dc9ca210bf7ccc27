package io.lockstep.projector.operator.aggregate;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.type.Numerics;
import io.lockstep.storage.RowCodec;
import java.math.BigDecimal;

/** {@code avg}, as an exact numeric sum divided by a count. */
record AverageAccumulator(SumAccumulator sum, CountAccumulator count) implements Accumulator {
    @Override
    public void add(Group group, byte[] row, int offset, long weight) {
        sum.add(group, row, offset, weight);
        count.add(group, row, offset, weight);
    }

    @Override
    public void writeResult(Group group, ByteWriter output) {
        long valueCount = count.getCount(group);
        RowCodec.writeValue(
                output, valueCount == 0 ? null : Numerics.divide(sum.getSum(group), BigDecimal.valueOf(valueCount)));
    }
}
