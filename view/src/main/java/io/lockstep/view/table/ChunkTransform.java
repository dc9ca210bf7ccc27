package io.lockstep.view.table;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.compression.ColumnarReader;
import io.lockstep.storage.compression.ColumnarWriter;
import io.lockstep.storage.compression.Compressor;
import io.lockstep.storage.compression.IntegerColumn;
import java.util.Arrays;

/**
 * Stores the current entries of a block in {@link BlockFormat} by column.
 *
 * <pre>
 * block   the length-prefixed bytes before the entries, varint entry count, the weights and the first cuts as
 *         {@link IntegerColumn}s, and the batch of a {@link ColumnarWriter}
 * </pre>
 */
public final class ChunkTransform implements Compressor.Transform {
    /** Fewer entries do not repay the header of each column. */
    private static final int MIN_ENTRY_COUNT = 4;

    @Override
    public boolean tryEncode(byte[] bytes, int start, int end, ByteWriter output) {
        byte[] header = Arrays.copyOfRange(bytes, start, start + BlockFormat.HEADER_BYTES);
        int gapStart = BlockFormat.getGapStart(header);
        int entryBytes = end - start - gapStart;
        if (gapStart < 0 || entryBytes < 0 || entryBytes != BlockFormat.getEntryBytes(header)) {
            return false;
        }
        // A cursor reads ahead, and the part of a wide row may resemble a header.
        byte[] entries = new byte[entryBytes + EntryCursor.MAX_HEADER_BYTES];
        System.arraycopy(bytes, start + gapStart, entries, 0, entryBytes);
        var columns = new ColumnarWriter(entries);
        long[] weights = new long[ColumnarWriter.INITIAL_CAPACITY];
        long[] firstCuts = new long[weights.length];
        var entry = new EntryCursor();
        entry.open(entries, 0, entryBytes);
        for (int index = 0; entry.entryEnd < entryBytes; index++) {
            if (!entry.tryNextWrittenEntry()) {
                return false;
            }
            if (index == weights.length) {
                weights = Arrays.copyOf(weights, 4 * index);
                firstCuts = Arrays.copyOf(firstCuts, 4 * index);
            }
            weights[index] = entry.weight;
            firstCuts[index] = entry.readFirstCut();
            columns.addRecord(entry.keyStart, entry.rowStart, entry.rowStart, entry.rowEnd);
        }
        int count = columns.getRecordCount();
        if (count < MIN_ENTRY_COUNT) {
            return false;
        }
        output.writeLengthPrefixed(bytes, start, gapStart);
        output.writeVarInt(count);
        IntegerColumn.writeValues(weights, count, output);
        IntegerColumn.writeValues(firstCuts, count, output);
        columns.writeColumns(output);
        return true;
    }

    @Override
    public void decode(ByteReader input, ByteWriter output) {
        int gapStart = input.readVarInt();
        output.writeBytes(input.array(), input.skip(gapStart), gapStart);
        int count = input.readVarInt();
        long[] weights = IntegerColumn.readValues(input, count);
        long[] firstCuts = IntegerColumn.readValues(input, count);
        var columns = new ColumnarReader(input, count);
        var entryKey = new ByteWriter();
        for (int index = 0; index < count; index++) {
            entryKey.reset();
            columns.appendKey(index, entryKey);
            int keyLength = entryKey.size();
            columns.appendRow(index, entryKey);
            EntryCursor.writeHeader(output, keyLength, entryKey.size() - keyLength, weights[index], firstCuts[index]);
            output.writeBytes(entryKey.array(), 0, entryKey.size());
            EntryCursor.writeFirstCut(output, firstCuts[index]);
        }
    }
}
