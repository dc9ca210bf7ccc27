package io.lockstep.projector.operator.aggregate;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.projector.state.StageState;
import io.lockstep.projector.state.StateRecord;
import io.lockstep.projector.state.StateTable;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * A buffer for the state of one group at a time: slots that the accumulators reserved in a {@link GroupLayout}.
 *
 * <pre>
 * is changed, row count (varint), counters (signed varints), sums (fields of a row)
 * </pre>
 */
final class Group {
    final long[] counters;
    final DecimalSum[] sums;

    /** The key, as {@link StateTable#shortenKey} leaves it. */
    final ByteWriter key = new ByteWriter();

    long rowCount;

    /** Whether the group changed in the current step and its new result has not been emitted yet. */
    boolean isChanged;

    private final StateTable table;
    private final StateRecord record;
    private final ByteWriter encodedValue = new ByteWriter();

    Group(StageState state, int counterCount, int sumCount) {
        counters = new long[counterCount];
        sums = Stream.generate(DecimalSum::new).limit(sumCount).toArray(DecimalSum[]::new);
        table = state.createTable(3 + 2 * counterCount + 12 * sumCount);
        record = state.createCursor();
    }

    StateTable table() {
        return table;
    }

    /** Reads the group of {@link #key}, whose {@link KeyCodec#hash} is {@code hash}. */
    void load(long hash) {
        table.find(hash, key.array(), 0, key.size(), record);
        if (record.isEmpty()) {
            isChanged = false;
            rowCount = 0;
            Arrays.fill(counters, 0);
            for (DecimalSum sum : sums) {
                sum.setZero();
            }
            return;
        }
        ByteReader value = record.readValue();
        isChanged = value.readBoolean();
        rowCount = value.readVarLong();
        for (int i = 0; i < counters.length; i++) {
            counters[i] = value.readSignedVarLong();
        }
        int offset = value.position();
        for (DecimalSum sum : sums) {
            sum.readField(record.bytes(), offset);
            offset = RowCodec.skipField(record.bytes(), offset);
        }
    }

    /** Writes the group that was loaded in this slice, and returns its size. */
    int store() {
        encodedValue.writeBoolean(isChanged);
        encodedValue.writeVarLong(rowCount);
        for (long counter : counters) {
            encodedValue.writeSignedVarLong(counter);
        }
        for (DecimalSum sum : sums) {
            sum.writeField(encodedValue);
        }
        record.setValue(encodedValue);
        encodedValue.resetAndTrim();
 return record.valueLength();
    }

    /** Clears the stored flag of the changed group that was loaded in this slice, or deletes it if it has no rows. */
    void markEmitted() {
        checkState(isChanged, "a group of %s rows was emitted twice", rowCount);
        record.markDirty();
        record.bytes()[record.valueOffset()] = 0;
        if (rowCount == 0) {
            record.resize(0);
        }
    }
}
