package io.lockstep.pgwire.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.plan.CopyOptions;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.RowCodec;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;

/** What the text and CSV formats share: lines that end in LF, CRLF or CR, a header, and the end-of-data marker. */
abstract sealed class LineCopyDecoder extends CopyDecoder permits TextCopyDecoder, CsvCopyDecoder {
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

    final CopyOptions options;
    /** The unescaped bytes of the current field. */
    final ByteWriter field = new ByteWriter();

    private final byte[] nullMarker;
    private int scannedBytes;

    // The line that is being decoded, if lineEnd is not negative.
    private int lineStart;
    private int lineEnd = -1;

    private boolean isAfterCarriageReturn;
    private boolean hasEndMarker;

    LineCopyDecoder(CopyOptions options, String tableName, List<ResultColumn> columns, ZoneId timeZone) {
        super(tableName, columns, false, timeZone);
        this.options = options;
        this.nullMarker = options.nullString().getBytes(UTF_8);
    }

    /** Returns the offset of the first line terminator that is not escaped, or {@code end}. Sees each byte once. */
    abstract int findLineEnd(byte[] bytes, int start, int end);

    /** Returns the byte without which a field needs no unescaping. */
    abstract byte getEscapingByte();

    /** Unescapes one field into {@link #field} and returns the offset of its delimiter, or {@code end}. */
    abstract int readField(byte[] bytes, int start, int end);

    @Override
    final boolean decodeNextRow(ByteWriter row) {
        byte[] bytes = buffer.array();
        if (lineEnd >= 0) {
            decodeLine(bytes, lineStart, lineEnd, row);
            return true;
        }
        while (position < buffer.size()) {
            if (hasEndMarker || (isAfterCarriageReturn && bytes[position] == '\n')) {
                skipTerminator(bytes);
                continue;
            }
            isAfterCarriageReturn = false;
            int end = findLineEnd(bytes, position + scannedBytes, buffer.size());
            if (end == buffer.size() && !isInputFinished) {
                scannedBytes = end - position;
                return false;
            }
            int start = lineNumber == 0 ? skipByteOrderMark(bytes, position, end) : position;
            isAfterCarriageReturn = end < buffer.size() && bytes[end] == '\r';
            position = Math.min(end + 1, buffer.size());
            scannedBytes = 0;
            lineNumber++;
            hasEndMarker = end - start == 2 && bytes[start] == '\\' && bytes[start + 1] == '.';
            boolean isHeader = lineNumber == 1 && options.hasHeader();
            boolean isBlank = start == end && columns.size() > 1;
            if (!hasEndMarker && !isHeader && !isBlank) {
                decodeLine(bytes, start, end, row);
                return true;
            }
        }
        return false;
    }

    private void skipTerminator(byte[] bytes) {
        if (bytes[position] != '\n' && bytes[position] != '\r') {
            throw createFormatError("received copy data after the end-of-copy marker");
        }
        isAfterCarriageReturn = false;
        position++;
    }

    /** Returns the offset after a byte-order mark at {@code start}, or {@code start} if there is none. */
    static int skipByteOrderMark(byte[] bytes, int start, int end) {
        int markEnd = start + BYTE_ORDER_MARK.length;
        return markEnd <= end && Arrays.equals(bytes, start, markEnd, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length)
                ? markEnd
                : start;
    }

    private void decodeLine(byte[] bytes, int start, int end, ByteWriter row) {
        lineStart = start;
        lineEnd = end;
        ValueCosts.chargeEncodedRow(end - start);

        int fieldStart = start;
        for (int i = 0; i < columns.size(); i++) {
            if (fieldStart > end) {
                throw createFormatError(
                        "missing data for column \"" + columns.get(i).name() + "\"");
            }
            fieldStart = decodeColumn(i, bytes, fieldStart, end, row) + 1;
        }
        // An empty line is the row of a table without columns.
        if (fieldStart <= end && end > start) {
            throw createFormatError("extra data after last expected column");
        }

        lineEnd = -1;
        field.resetAndTrim(MAX_IDLE_BUFFER_BYTES);
    }

    /** Returns the offset of the field's delimiter, or {@code end}. */
    private int decodeColumn(int columnIndex, byte[] bytes, int start, int end, ByteWriter row) {
        int delimiter = options.delimiter();
        byte escapingByte = getEscapingByte();
        int fieldEnd = start;
        while (fieldEnd < end && bytes[fieldEnd] != delimiter && bytes[fieldEnd] != escapingByte) {
            fieldEnd++;
        }
        boolean isEscaped = fieldEnd < end && bytes[fieldEnd] != delimiter;
        if (isEscaped) {
            field.reset();
            fieldEnd = readField(bytes, start, end);
        }
        if (Arrays.equals(bytes, start, fieldEnd, nullMarker, 0, nullMarker.length)) {
            RowCodec.writeValue(row, null);
        } else if (isEscaped) {
            decodeField(columnIndex, field.array(), 0, field.size(), row);
        } else {
            decodeField(columnIndex, bytes, start, fieldEnd - start, row);
        }
        return fieldEnd;
    }
}
