package io.lockstep.view.table;

import io.lockstep.runtime.codec.ByteWriter;
import java.util.Arrays;

/**
 * Iterates over entries that have been copied to the heap. An entry is one version of a row: it has its weight from its
 * first cut on. A chunk sorts its entries by their <em>entry key</em>, which is the key followed by the row.
 *
 * <pre>
 * entry   varint lengths of the key, the row and the first cut, varint weight, key, row, little-endian first cut
 * </pre>
 */
final class EntryCursor {

    static final int MAX_HEADER_BYTES = 24;

    private static final int CONTINUATION_BITS = 0x8080_8080;
    private static final byte[] EMPTY = {};

    byte[] bytes = EMPTY;
    int limit;
    int entryStart;
    int keyStart;
    int rowStart;
    int rowEnd;
    int entryEnd;
    long weight;

    /** The start of the last entry that {@link #seek} has skipped. */
    int precedingStart;

    /** Starts an entry. The caller appends the key and the row, and calls {@link #writeFirstCut}. */
    static void writeHeader(ByteWriter output, int keyLength, int rowLength, long weight, long firstCut) {
        if ((keyLength | rowLength | weight) <= Byte.MAX_VALUE) {
            output.writeInt((keyLength << 24) | (rowLength << 16) | (countBytes(firstCut) << 8) | (int) weight);
        } else {
            output.writeVarInt(keyLength);
            output.writeVarInt(rowLength);
            output.writeVarInt(countBytes(firstCut));
            output.writeVarLong(weight);
        }
    }

    static void writeFirstCut(ByteWriter output, long firstCut) {
        BlockFormat.LONGS.set(output.reserve(Long.BYTES), output.size(), firstCut);
        output.setSize(output.size() + countBytes(firstCut));
    }

    /** Appends another version of the current row. */
    void writeVersion(ByteWriter output, long newWeight, long firstCut) {
        writeHeader(output, rowStart - keyStart, rowEnd - rowStart, newWeight, firstCut);
        output.writeBytes(bytes, keyStart, rowEnd - keyStart);
        writeFirstCut(output, firstCut);
    }

    void open(byte[] entries, int start, int end) {
        bytes = entries;
        limit = end;
        entryEnd = start;
    }

    void close() {
        open(EMPTY, 0, 0);
    }

    /** Moves to the next entry, if it starts below {@link #limit}. */
    boolean nextEntry() {
        int start = entryEnd;
        entryStart = start;
        if (start >= limit) {
            return false;
        }
        int header = (int) BlockFormat.INTS.get(bytes, start);
        if ((header & CONTINUATION_BITS) != 0) {
            readLongHeader();
        } else {
            setEntry(start + Integer.BYTES, header & 0xFF, (header >> 8) & 0xFF, (header >> 16) & 0xFF);
            weight = header >> 24;
        }
        return true;
    }

    /**
     * Like {@link #nextEntry} for any bytes, which {@link #MAX_HEADER_BYTES} follow. Returns false unless the next are an
     * entry exactly as {@link #writeVersion} would write it.
     */
    boolean tryNextWrittenEntry() {
        if (!nextEntry() || keyStart - entryStart > MAX_HEADER_BYTES / 2 || weight <= 0) {
            return false;
        }
        int keyLength = rowStart - keyStart;
        int rowLength = rowEnd - rowStart;
        int cutLength = entryEnd - rowEnd;
        return (keyLength | rowLength | cutLength) >>> Character.SIZE == 0
                && entryEnd <= limit
                && cutLength == countBytes(readFirstCut())
                && keyStart - entryStart
                        == ByteWriter.countVarLongBytes(keyLength)
                                + ByteWriter.countVarLongBytes(rowLength)
                                + 1
                                + ByteWriter.countVarLongBytes(weight);
    }

    /** Makes the entry at {@code offset} the next one. */
    void moveBefore(int offset) {
        entryEnd = offset;
    }

    /** Makes the entry at {@code offset} the current one. */
    void moveTo(int offset) {
        entryEnd = offset;
        nextEntry();
    }

    /** Advances {@link #entryStart} to the first entry whose entry key is at or above {@code key}, and returns whether they are equal. */
    boolean seek(SearchKey key) {
        while (nextEntry()) {
            int order = compareEntryKey(key);
            if (order >= 0) {
                return order == 0;
            }
            precedingStart = entryStart;
        }
        return false;
    }

    /** Advances to the next entry whose key, without the row, is the given range. Returns false if there is none. */
    boolean findKey(byte[] key, int from, int to) {
        while (nextEntry()) {
            if (Keys.areEqual(bytes, keyStart, rowStart, key, from, to)) {
                return true;
            }
        }
        return false;
    }

    int compareEntryKey(SearchKey key) {
        return -key.compareToRange(bytes, keyStart, rowEnd);
    }

    int compareEntryKey(EntryCursor other) {
        return Arrays.compareUnsigned(bytes, keyStart, rowEnd, other.bytes, other.keyStart, other.rowEnd);
    }

    int getEntryLength() {
        return entryEnd - entryStart;
    }

    long readFirstCut() {
        return Long.reverseBytes(Keys.getPrefix(bytes, rowEnd, entryEnd));
    }

    private void readLongHeader() {
        entryEnd = entryStart;
        int keyLength = (int) readVarLong();
        int rowLength = (int) readVarLong();
        int cutLength = (int) readVarLong();
        weight = readVarLong();
        setEntry(entryEnd, keyLength, rowLength, cutLength);
    }

    private long readVarLong() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[entryEnd++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    private void setEntry(int start, int keyLength, int rowLength, int cutLength) {
        keyStart = start;
        rowStart = start + keyLength;
        rowEnd = rowStart + rowLength;
        entryEnd = rowEnd + cutLength;
    }

    private static int countBytes(long cut) {
        return (Long.SIZE + 7 - Long.numberOfLeadingZeros(cut)) >> 3;
    }
}
