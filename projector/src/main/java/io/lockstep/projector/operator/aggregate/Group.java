package io.lockstep.projector.operator.aggregate;

import io.lockstep.projector.state.StateEntry;
import io.lockstep.projector.state.StateTable;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.RowCodec;
import java.math.BigDecimal;

/** The stored state of one group: slots that the accumulators reserved in a {@link GroupLayout}. */
final class Group extends StateEntry {
    private static final Object[] NO_VALUES = {};

    final long[] counters;
    final Object[] values;
    long rowCount;

    /** Whether the group changed in the current step and its new result has not been emitted yet. */
    boolean isChanged;

    Group(StateTable<?> table, byte[] key, int counterCount, int valueCount) {
        super(table, key);
        counters = new long[counterCount];
        values = valueCount == 0 ? NO_VALUES : new Object[valueCount];
    }

    @Override
    protected boolean isEmpty() {
        return rowCount == 0 && !isChanged;
    }

    @Override
    protected void write(ByteWriter output) {
        output.writeBoolean(isChanged);
        output.writeVarLong(rowCount);
        for (long counter : counters) {
            output.writeSignedVarLong(counter);
        }
        RowCodec.write(output, values);
    }

    @Override
    protected void read(ByteReader input) {
        isChanged = input.readBoolean();
        rowCount = input.readVarLong();
        for (int i = 0; i < counters.length; i++) {
            counters[i] = input.readSignedVarLong();
        }
        RowCodec.decodeInto(input.array(), input.position(), input.remaining(), null, values);
    }

    @Override
    protected int estimateBytes() {
        int byteCount = 40 + counters.length * Long.BYTES + values.length * 64;
        for (Object value : values) {
            byteCount += value instanceof BigDecimal sum ? sum.precision() / 2 : 0;
        }
        return byteCount;
    }
}
