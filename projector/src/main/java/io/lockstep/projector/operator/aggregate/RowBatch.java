package io.lockstep.projector.operator.aggregate;

import io.lockstep.projector.operator.KeyEncoder;
import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.projector.state.StateTable;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRow;
import io.lockstep.storage.RowCodec;

/** Copies of the keys and arguments of a few input rows, so that the cache misses of their groups overlap. */
final class RowBatch {
    /** The offset of an argument that is null. */
    static final int NULL_ARGUMENT = -1;

    private static final int MAX_ROW_COUNT = 32;
    private static final int MAX_BYTES = 4 << 10;

    private final StepContext context;
    private final AggregateOperator.Input input;
    private final Operator rows;
    private final KeyEncoder keyEncoder;
    private final StateTable groups;

    /** A true field, and then for each row its encoded key, its key fields and its arguments. */
    private final ByteWriter bytes;

    /** For each row, the offsets of its key, of the start and end of its key fields, and of each argument. */
    private final int[] offsets;

    private final int offsetsPerRow;
    private final long[] hashes = new long[MAX_ROW_COUNT];
    private final long[] weights = new long[MAX_ROW_COUNT];
    private final long[] prefetchScratch = new long[MAX_ROW_COUNT];
    private int rowCount;
    private int index;

    RowBatch(StepContext context, AggregateOperator.Input input, StateTable groups) {
        this.context = context;
        this.input = input;
        this.groups = groups;
        bytes = context.createBuffer();
        keyEncoder = KeyEncoder.ofColumns(input.keyFields());
        rows = input.operator();
        offsetsPerRow = 3 + input.argumentFields().length;
        offsets = new int[MAX_ROW_COUNT * offsetsPerRow];
    }

    /** Replaces the consumed rows by further ones of the input, and returns the result of its last poll. */
    Operator.PollResult fill() {
        rowCount = 0;
        index = 0;
        bytes.resetAndTrim();
        RowCodec.writeValue(bytes, true);
        Operator.PollResult result = Operator.PollResult.CHANGE;
        while (rowCount < MAX_ROW_COUNT
                && bytes.size() < MAX_BYTES
                && (result = rows.poll()) == Operator.PollResult.CHANGE) {
            addRow(rows.row(), rows.weight());
        }
        for (int i = 0; i < rowCount; i++) {
            int keyOffset = offsets[i * offsetsPerRow];
            hashes[i] = KeyCodec.hash(bytes.array(), keyOffset, offsets[i * offsetsPerRow + 1] - keyOffset);
        }
        groups.prefetch(hashes, rowCount, prefetchScratch);
        return result;
    }

    boolean hasRow() {
        return index < rowCount;
    }

    /** Appends the key of the current row to {@code key}, and returns its hash. */
    long copyKey(ByteWriter key) {
        copyRange(index * offsetsPerRow, key);
        return hashes[index];
    }

    void copyKeyFields(ByteWriter output) {
        copyRange(index * offsetsPerRow + 1, output);
    }

    byte[] array() {
        return bytes.array();
    }

    /** Returns the offset of an argument of the current row in {@link #array}, or {@link #NULL_ARGUMENT}. */
    int getArgumentOffset(int argument) {
        return offsets[index * offsetsPerRow + 3 + argument];
    }

    long getWeight() {
        return weights[index];
    }

    void advance() {
        if (++index == rowCount) {
            bytes.resetAndTrim();
        }
    }

    private void copyRange(int offsetIndex, ByteWriter output) {
        output.appendBytes(bytes.array(), offsets[offsetIndex], offsets[offsetIndex + 1] - offsets[offsetIndex]);
    }

    private void addRow(PackedRow row, long weight) {
        int offsetIndex = rowCount * offsetsPerRow;
        int keyOffset = bytes.size();
        weights[rowCount++] = weight;
        offsets[offsetIndex++] = keyOffset;
        keyEncoder.writeKey(bytes, row);
        groups.shortenKey(bytes, keyOffset);
        offsets[offsetIndex++] = bytes.size();
        for (int field : input.keyFields()) {
            copyField(row, field);
        }
        offsets[offsetIndex++] = bytes.size();
        for (int field : input.argumentFields()) {
            if (field == AggregateOperator.Input.ALWAYS_TRUE) {
                offsets[offsetIndex++] = 0;
            } else {
                offsets[offsetIndex++] = field == AggregateOperator.Input.ALWAYS_NULL || row.isNull(field)
                        ? NULL_ARGUMENT
                        : copyField(row, field);
            }
        }
    }

    private int copyField(PackedRow row, int field) {
        int offset = bytes.size();
        row.copyField(field, bytes);
        if (bytes.size() >= LargeArrays.MIN_BYTES) {
            context.countValue("the keys and arguments of a grouped row", bytes.size());
        }
        return offset;
    }
}
