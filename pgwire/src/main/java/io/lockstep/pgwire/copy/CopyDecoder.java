package io.lockstep.pgwire.copy;

import io.lockstep.pgwire.ValueDecoder;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.plan.CopyOptions;
import io.lockstep.sql.plan.ResultColumn;
import java.time.ZoneId;
import java.util.List;

/** Turns the fragments of a COPY data stream into rows. Time and memory are linear in the size of a row. */
public abstract sealed class CopyDecoder permits BinaryCopyDecoder, LineCopyDecoder, PackedCopyDecoder {
    /** The largest row that a statement may write fits as hexadecimal bytea. */
    public static final int MAX_ROW_BYTES = 40 << 20;

    static final int MAX_IDLE_BUFFER_BYTES = 256 << 10;

    final String tableName;
    final List<ResultColumn> columns;
    final ByteWriter buffer = new ByteWriter();
    /** The offset in {@link #buffer} of the first byte that belongs to no returned row. */
    int position;

    long lineNumber;
    boolean isInputFinished;

    private final boolean isBinary;
    private final ZoneId timeZone;

    CopyDecoder(String tableName, List<ResultColumn> columns, boolean isBinary, ZoneId timeZone) {
        this.tableName = tableName;
        this.columns = columns;
        this.isBinary = isBinary;
        this.timeZone = timeZone;
    }

    public static CopyDecoder create(
            CopyOptions options, String tableName, List<ResultColumn> columns, ZoneId timeZone) {
        return switch (options.format()) {
            case TEXT -> new TextCopyDecoder(options, tableName, columns, timeZone);
            case CSV -> new CsvCopyDecoder(options, tableName, columns, timeZone);
            case PACKED -> new PackedCopyDecoder(tableName, columns, timeZone);
            case BINARY -> new BinaryCopyDecoder(tableName, columns, timeZone);
        };
    }

    public final void append(byte[] bytes, int offset, int length) {
        if (position > 0) {
            System.arraycopy(buffer.array(), position, buffer.array(), 0, buffer.size() - position);
            buffer.setSize(buffer.size() - position);
            position = 0;
        }
        buffer.writeBytes(bytes, offset, length);
    }

    public final void finishInput() {
        isInputFinished = true;
    }

    /** Appends the packed fields of the next row to {@code row}, or returns false if the input so far has no more. It may be repeated after a {@link io.lockstep.runtime.work.WorkInterruption}. */
    public final boolean readRow(ByteWriter row) {
        boolean hasRow = decodeNextRow(row);
        if (!hasRow && buffer.size() - position > MAX_ROW_BYTES) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "COPY line " + (lineNumber + 1) + " exceeds the limit of " + MAX_ROW_BYTES + " bytes");
        }
        if (position == buffer.size()) {
            position = 0;
            buffer.resetAndTrim(MAX_IDLE_BUFFER_BYTES);
        }
        return hasRow;
    }

    public final int getBufferedBytes() {
        return buffer.size();
    }

    public final String describeLine(long number) {
        return "COPY " + tableName + ", line " + number;
    }

    abstract boolean decodeNextRow(ByteWriter row);

    final void decodeField(int columnIndex, byte[] bytes, int offset, int length, ByteWriter row) {
        ResultColumn column = columns.get(columnIndex);
        try {
            ValueDecoder.writeField(bytes, offset, length, column.type(), isBinary, timeZone, row);
        } catch (SqlException e) {
            throw new SqlException(e.error().withContext(describeLine(lineNumber) + ", column " + column.name()));
        }
    }

    final SqlException createFormatError(String message) {
        return new SqlException(
                new SqlError(SqlState.BAD_COPY_FILE_FORMAT, message).withContext(describeLine(lineNumber)));
    }
}
