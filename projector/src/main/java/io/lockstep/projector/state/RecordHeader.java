package io.lockstep.projector.state;

/**
 * The layout of a record in a {@link RecordPage}. Every {@code offset} parameter is the start of a record.
 *
 * <pre>
 * sequence (8), record size (4), value length (4), table index (2), referenced flag and key length (2),
 * key, value, unused capacity
 * </pre>
 */
final class RecordHeader {
    static final int BYTES = 20;
    static final int ALIGNMENT = 8;

    /** The table index of a record that has been moved or evicted. */
    static final int NO_TABLE = Character.MAX_VALUE;

    private static final int SIZE_OFFSET = 8;
    private static final int VALUE_LENGTH_OFFSET = 12;
    private static final int TABLE_OFFSET = 16;
    private static final int KEY_LENGTH_OFFSET = 18;
    private static final int REFERENCED_FLAG = 1 << 15;

    private RecordHeader() {}

    static int computeSize(int keyLength, int valueCapacity) {
        return (BYTES + keyLength + valueCapacity + ALIGNMENT - 1) & -ALIGNMENT;
    }

    /** Writes the header of an unmodified record with an empty value. */
    static void initialize(byte[] page, int offset, int size, int tableIndex, int keyLength) {
        setSequence(page, offset, 0);
        setSize(page, offset, size);
        setValueLength(page, offset, 0);
        setTableIndex(page, offset, tableIndex);
        ByteArrays.setChar(page, offset + KEY_LENGTH_OFFSET, keyLength);
    }

    /** Returns the number that {@link DirtyRecords} last gave the record, or 0. */
    static long getSequence(byte[] page, int offset) {
        return ByteArrays.getLong(page, offset);
    }

    static void setSequence(byte[] page, int offset, long sequence) {
        ByteArrays.setLong(page, offset, sequence);
    }

    static int getSize(byte[] page, int offset) {
        return ByteArrays.getInt(page, offset + SIZE_OFFSET);
    }

    static void setSize(byte[] page, int offset, int size) {
        ByteArrays.setInt(page, offset + SIZE_OFFSET, size);
    }

    static int getValueLength(byte[] page, int offset) {
        return ByteArrays.getInt(page, offset + VALUE_LENGTH_OFFSET);
    }

    static void setValueLength(byte[] page, int offset, int length) {
        ByteArrays.setInt(page, offset + VALUE_LENGTH_OFFSET, length);
    }

    static int getTableIndex(byte[] page, int offset) {
        return ByteArrays.getChar(page, offset + TABLE_OFFSET);
    }

    static void setTableIndex(byte[] page, int offset, int tableIndex) {
        ByteArrays.setChar(page, offset + TABLE_OFFSET, tableIndex);
    }

    static int getKeyLength(byte[] page, int offset) {
        return ByteArrays.getChar(page, offset + KEY_LENGTH_OFFSET) & ~REFERENCED_FLAG;
    }

    static int getValueOffset(byte[] page, int offset) {
        return offset + BYTES + getKeyLength(page, offset);
    }

    static boolean isReferenced(byte[] page, int offset) {
        return (ByteArrays.getChar(page, offset + KEY_LENGTH_OFFSET) & REFERENCED_FLAG) != 0;
    }

    static void setReferenced(byte[] page, int offset, boolean isReferenced) {
        ByteArrays.setChar(
                page, offset + KEY_LENGTH_OFFSET, getKeyLength(page, offset) | (isReferenced ? REFERENCED_FLAG : 0));
    }
}
