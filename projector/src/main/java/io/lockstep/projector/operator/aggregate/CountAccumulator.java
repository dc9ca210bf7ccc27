package io.lockstep.projector.operator.aggregate;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.RowCodec;

/** {@code count}. */
final class CountAccumulator implements Accumulator {
    private final int countSlot;

    CountAccumulator(GroupLayout layout) {
        countSlot = layout.reserveCounter();
    }

    @Override
    public void add(Group group, byte[] row, int offset, long weight) {
        group.addToCounter(countSlot, weight);
    }

    @Override
    public void writeResult(Group group, ByteWriter output) {
        RowCodec.writeLong(output, getCount(group));
    }

    long getCount(Group group) {
        return group.getCounter(countSlot);
    }
}
