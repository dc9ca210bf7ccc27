package io.lockstep.storage.compression;

/** The first byte of a column in the output of a {@link ColumnarWriter}. */
final class ColumnKind {
    /** Follows the last column of the keys, and that of the rows. */
    static final int END = 0;

    static final int ASCENDING_KEY_INTEGER = 1;
    static final int DESCENDING_KEY_INTEGER = 2;
    static final int ROW_INTEGER = 3;
    static final int NULLABLE_ROW_INTEGER = 4;
    static final int BYTES = 5;

    private ColumnKind() {}
}
