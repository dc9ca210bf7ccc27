package io.lockstep.projector.operator.aggregate;

import io.lockstep.runtime.codec.ByteWriter;

/** {@code avg}, as an exact numeric sum divided by a count. */
final class AverageAccumulator implements Accumulator {
    private final Accumulator sum;
    private final CountAccumulator count;
    private final DecimalSum quotient = new DecimalSum();

    AverageAccumulator(Accumulator sum, CountAccumulator count) {
        this.sum = sum;
        this.count = count;
    }

    @Override
    public void add(Group group, byte[] row, int offset, long weight) {
        sum.add(group, row, offset, weight);
        count.add(group, row, offset, weight);
    }

    @Override
    public void writeResult(Group group, ByteWriter output) {
        int offset = output.size();
        sum.writeResult(group, output);
        if (count.getCount(group) > 0) {
            quotient.readField(output.array(), offset);
            quotient.divideBy(count.getCount(group));
            output.setSize(offset);
            quotient.writeField(output);
        }
    }
}
