package io.lockstep.projector.operator.aggregate;

import io.lockstep.projector.operator.KeyEncoder;
import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.state.StateTable;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRow;
import org.jspecify.annotations.Nullable;

/** Copies of a few input rows with their group keys, so that the cache misses of their groups overlap. */
final class RowBatch {
    private static final int MAX_ROW_COUNT = 32;
    private static final int MAX_BYTES = 8 << 10;

    private final KeyEncoder keyEncoder;
    private final StateTable groups;

    /** The key and then the fields of each row. */
    private final ByteWriter bytes = new ByteWriter();

    private final int[] keyOffsets = new int[MAX_ROW_COUNT + 1];
    private final int[] rowOffsets = new int[MAX_ROW_COUNT];
    private final long[] hashes = new long[MAX_ROW_COUNT];
    private final long[] weights = new long[MAX_ROW_COUNT];
    private final long[] prefetchScratch = new long[MAX_ROW_COUNT];
    private final PackedRow row = new PackedRow();

    /** The row that filled the batch. It is not copied, since the input is not polled until the batch is empty. */
    private @Nullable PackedRow lastRow;

    private int rowCount;
    private int index;

    RowBatch(KeyEncoder keyEncoder, StateTable groups) {
        this.keyEncoder = keyEncoder;
        this.groups = groups;
    }

    /** Replaces the consumed rows by further ones of {@code input}, and returns the result of its last poll. */
    Operator.PollResult fillFrom(Operator input) {
        rowCount = 0;
        index = 0;
        lastRow = null;
        bytes.reset();
        Operator.PollResult result = Operator.PollResult.CHANGE;
        while (lastRow == null && (result = input.poll()) == Operator.PollResult.CHANGE) {
            addRow(input.row(), input.weight());
        }
        groups.prefetch(hashes, rowCount, prefetchScratch);
        return result;
    }

    boolean hasRow() {
        return index < rowCount;
    }

    /** Appends the key of the current row to {@code key}, and returns its hash. */
    long copyKey(ByteWriter key) {
        key.appendBytes(bytes.array(), keyOffsets[index], rowOffsets[index] - keyOffsets[index]);
        return hashes[index];
    }

    PackedRow getRow() {
        return lastRow != null && index == rowCount - 1
                ? lastRow
                : row.wrapLazily(bytes.array(), rowOffsets[index], keyOffsets[index + 1] - rowOffsets[index]);
    }

    long getWeight() {
        return weights[index];
    }

    void advance() {
        index++;
    }

    private void addRow(PackedRow added, long weight) {
        int keyOffset = bytes.size();
        keyEncoder.writeKey(bytes, added);
        groups.shortenKey(bytes, keyOffset);
        hashes[rowCount] = KeyCodec.hash(bytes.array(), keyOffset, bytes.size() - keyOffset);
        weights[rowCount] = weight;
        rowOffsets[rowCount++] = bytes.size();
        if (rowCount == MAX_ROW_COUNT || bytes.size() + added.length() > MAX_BYTES) {
            lastRow = added;
        } else {
            added.copyAllFields(bytes);
        }
        keyOffsets[rowCount] = bytes.size();
    }
}
