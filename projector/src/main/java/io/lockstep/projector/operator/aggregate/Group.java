package io.lockstep.projector.operator.aggregate;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.projector.state.ByteArrays;
import io.lockstep.projector.state.StageState;
import io.lockstep.projector.state.StateRecord;
import io.lockstep.projector.state.StateTable;
import io.lockstep.projector.state.ValueFormat;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import java.util.Arrays;

/**
 * A cursor at the state of one group: slots that the accumulators reserved in a {@link GroupLayout}.
 *
 * <pre>
 * in memory  is changed (1), row count (8), counters (8 each), sums (fields of a row)
 * stored     the same, with a varint for the row count and signed varints for the counters
 * </pre>
 */
final class Group {
    private static final int ROW_COUNT_OFFSET = 1;
    private static final int COUNTERS_OFFSET = ROW_COUNT_OFFSET + Long.BYTES;
    private static final int INITIAL_SUM_CAPACITY = 12;

    /** The key, as {@link StateTable#shortenKey} leaves it. */
    final ByteWriter key = new ByteWriter();

    private final StateTable table;
    private final StateRecord record;
    private final int sumsOffset;
    private final int sumCount;

    Group(StageState state, int counterCount, int sumCount) {
        this.sumCount = sumCount;
        sumsOffset = COUNTERS_OFFSET + counterCount * Long.BYTES;
        table = state.createTable(sumsOffset + INITIAL_SUM_CAPACITY * sumCount, new Format(sumsOffset));
        record = state.createCursor();
    }

    StateTable table() {
        return table;
    }

    /** Moves to the group of {@link #key}, whose {@link KeyCodec#hash} is {@code hash}, to modify it. */
    void moveToKey(long hash) {
        table.find(hash, key.array(), 0, key.size(), record);
        if (record.isEmpty()) {
            // Zeros are also null sums.
            record.resize(sumsOffset + sumCount);
            Arrays.fill(bytes(), record.valueOffset(), record.valueOffset() + sumsOffset + sumCount, (byte) 0);
        } else {
            record.markDirty();
        }
    }

    void delete() {
        record.resize(0);
    }

    /** Returns whether the group changed in the current step and its new result has not been emitted yet. */
    boolean isChanged() {
        return bytes()[record.valueOffset()] != 0;
    }

    void setChanged(boolean isChanged) {
        bytes()[record.valueOffset()] = (byte) (isChanged ? 1 : 0);
    }

    long getRowCount() {
        return ByteArrays.getLong(bytes(), record.valueOffset() + ROW_COUNT_OFFSET);
    }

    void addRows(long weight) {
        long rowCount = getRowCount() + weight;
        checkState(rowCount >= 0, "weight %s leaves a group with %s rows", weight, rowCount);
        ByteArrays.setLong(bytes(), record.valueOffset() + ROW_COUNT_OFFSET, rowCount);
    }

    long getCounter(int slot) {
        return ByteArrays.getLong(bytes(), getCounterOffset(slot));
    }

    void setCounter(int slot, long value) {
        ByteArrays.setLong(bytes(), getCounterOffset(slot), value);
    }

    void addToCounter(int slot, long amount) {
        setCounter(slot, getCounter(slot) + amount);
    }

    void readSum(int slot, DecimalSum target) {
        target.readField(bytes(), getSumOffset(slot));
    }

    void setSum(int slot, ByteWriter field) {
        int offset = getSumOffset(slot);
        int oldLength = RowCodec.skipField(bytes(), offset) - offset;
        int newOffset = record.resizeRange(offset - record.valueOffset(), oldLength, field.size());
        System.arraycopy(field.array(), 0, bytes(), newOffset, field.size());
    }

    private byte[] bytes() {
        return record.bytes();
    }

    private int getCounterOffset(int slot) {
        return record.valueOffset() + COUNTERS_OFFSET + slot * Long.BYTES;
    }

    private int getSumOffset(int slot) {
        return RowCodec.skipFields(bytes(), record.valueOffset() + sumsOffset, slot);
    }

    private record Format(int sumsOffset) implements ValueFormat {
        @Override
        public void decode(ByteReader stored, ByteWriter output) {
            byte[] bytes = output.reserve(sumsOffset);
            bytes[0] = stored.readByte();
            ByteArrays.setLong(bytes, ROW_COUNT_OFFSET, stored.readVarLong());
            for (int offset = COUNTERS_OFFSET; offset < sumsOffset; offset += Long.BYTES) {
                ByteArrays.setLong(bytes, offset, stored.readSignedVarLong());
            }
            output.setSize(sumsOffset);
            output.writeBytes(stored.array(), stored.position(), stored.remaining());
        }

        @Override
        public void encode(byte[] page, int valueOffset, int valueLength, ByteWriter output) {
            output.writeByte(page[valueOffset]);
            output.writeVarLong(ByteArrays.getLong(page, valueOffset + ROW_COUNT_OFFSET));
            for (int offset = COUNTERS_OFFSET; offset < sumsOffset; offset += Long.BYTES) {
                output.writeSignedVarLong(ByteArrays.getLong(page, valueOffset + offset));
            }
            output.writeBytes(page, valueOffset + sumsOffset, valueLength - sumsOffset);
        }
    }
}
