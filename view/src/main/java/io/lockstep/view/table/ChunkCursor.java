package io.lockstep.view.table;

import java.util.Arrays;

/**
 * Iterates over the entries of a chunk, which are sorted by their key: the index key followed by the row. An entry of
 * weight zero is <em>dead</em>, and remains only for earlier cuts.
 *
 * <pre>
 * chunk   long last cut, int bytes of the dead entries that await a vacuum, entries
 * entry   varint lengths of the index key, the row and the undo records, varint weight, index key, row, undo records
 * undo    varint cut, varint weight before that cut; oldest first
 * </pre>
 */
final class ChunkCursor extends BlockCursor {
    private static final int CONTINUATION_BITS = 0x8080_8080;

    int blockEnd;
    int entryStart;
    int keyStart;
    int rowStart;
    int keyEnd;
    int entryEnd;
    long weight;

    void open(byte[] chunk, int start, int end) {
        setBlock(chunk, start);
        blockEnd = end;
        entryEnd = start + HEADER_BYTES;
    }

    int getDeadBytes() {
        return getHeaderValue();
    }

    boolean nextEntry() {
        int start = entryEnd;
        entryStart = start;
        if (start >= blockEnd) {
            return false;
        }
        int header = (int) INTS.get(bytes, start);
        if ((header & CONTINUATION_BITS) != 0) {
            readLongHeader();
        } else {
            setEntry(start + Integer.BYTES, header >>> 24, (header >>> 16) & 0xFF, (header >>> 8) & 0xFF);
            weight = header & 0xFF;
        }
        return true;
    }

    /** Makes the entry at {@code offset} the next one. */
    void moveBefore(int offset) {
        entryEnd = offset;
    }

    /** Advances {@link #entryStart} to the first entry at or above {@code key}, and returns whether it equals the key. */
    boolean seek(SearchKey key) {
        while (nextEntry()) {
            int order = compareKey(key);
            if (order >= 0) {
                return order == 0;
            }
        }
        return false;
    }

    int compareKey(SearchKey key) {
        long highWord = Keys.getPrefix(bytes, keyStart, keyEnd) >>> 1;
        if (highWord != key.highWord()) {
            return highWord < key.highWord() ? -1 : 1;
        }
        return Arrays.compareUnsigned(bytes, keyStart, keyEnd, key.bytes(), 0, key.bytes().length);
    }

    long readWeightAt(long cut) {
        for (position = keyEnd; position < entryEnd; ) {
            long changeCut = readVarLong();
            long previousWeight = readVarLong();
            if (changeCut > cut) {
                return previousWeight;
            }
        }
        return weight;
    }

    private void readLongHeader() {
        position = entryStart;
        int indexKeyLength = readVarInt();
        int rowLength = readVarInt();
        int undoLength = readVarInt();
        weight = readVarLong();
        setEntry(position, indexKeyLength, rowLength, undoLength);
    }

    private void setEntry(int start, int indexKeyLength, int rowLength, int undoLength) {
        keyStart = start;
        rowStart = start + indexKeyLength;
        keyEnd = rowStart + rowLength;
        entryEnd = keyEnd + undoLength;
    }
}
