package io.lockstep.pgwire.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lockstep.pgwire.BackendMessages;
import io.lockstep.pgwire.FormatCodes;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.plan.CopyOptions;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TextFormat;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Writes the messages of {@code COPY TO STDOUT}, with one CopyData per row. */
public final class CopyEncoder {
    private static final byte[] END_MARKER = {'\\', '.'};

    private final CopyOptions options;
    private final List<ResultColumn> columns;
    private final SqlType[] types;
    private final ZoneId timeZone;
    private final byte[] nullMarker;
    private final boolean[] isSpecialByte = new boolean[1 << Byte.SIZE];
    private final ByteWriter line = new ByteWriter();

    public CopyEncoder(CopyOptions options, List<ResultColumn> columns, ZoneId timeZone) {
        this.options = options;
        this.columns = columns;
        this.types = columns.stream().map(ResultColumn::type).toArray(SqlType[]::new);
        this.timeZone = timeZone;
        this.nullMarker = options.nullString().getBytes(UTF_8);
        (isCsv() ? "\r\n" : TextCopyDecoder.CONTROL_CHARACTERS)
                .chars()
                .forEach(character -> isSpecialByte[character] = true);
        isSpecialByte[isCsv() ? options.quote() : '\\'] = true;
        isSpecialByte[options.delimiter()] = true;
    }

    public void writeStart(ByteWriter out) {
        BackendMessages.writeCopyOutResponse(out, options.format().isBinary(), columns.size());
        if (!isBinary() && options.hasHeader()) {
            encodeLine(
                    columns.stream().map(ResultColumn::name).toArray(),
                    Collections.nCopies(types.length, SqlType.TEXT).toArray(SqlType[]::new));
            flushLine(out);
        }
    }

    /** Depends on no earlier call, so the caller may discard rows from {@code out} and write them again. */
    public void writeRow(ByteWriter out, Object[] row, boolean isFirstRow) {
        startLine(isFirstRow);
        if (isBinary()) {
            BackendMessages.writeTuple(line, row, columns, FormatCodes.BINARY, timeZone);
        } else if (options.format() == CopyOptions.Format.PACKED) {
            PackedCopyDecoder.writeRow(line, row);
        } else {
            encodeLine(row, types);
        }
        flushLine(out);
    }

    /** Appends the line of {@code row} in the text or CSV format, without a message header. */
    void writeLine(ByteWriter out, Object[] row) {
        line.reset();
        encodeLine(row, types);
        out.writeBytes(line.array(), 0, line.size());
    }

    public void writeEnd(ByteWriter out, long rowCount) {
        if (isBinary()) {
            startLine(rowCount == 0);
            line.writeShort(BinaryCopyDecoder.TRAILER);
            flushLine(out);
        }
        BackendMessages.writeCopyDone(out);
    }

    private void startLine(boolean isFirstLine) {
        line.reset();
        if (isFirstLine && isBinary()) {
            // Clients expect the header in the message of the first row. Its flags and extension length are 0.
            line.writeBytes(BinaryCopyDecoder.SIGNATURE);
            line.writeLong(0);
        }
    }

    private void flushLine(ByteWriter out) {
        BackendMessages.writeCopyData(out, line);
        line.resetAndTrim(CopyDecoder.MAX_IDLE_BUFFER_BYTES);
    }

    /** Writes each field as it is, and rewrites the few that need escapes or quotes. */
    private void encodeLine(Object[] values, SqlType[] valueTypes) {
        for (int i = 0; i < valueTypes.length; i++) {
            if (i > 0) {
                line.writeByte(options.delimiter());
            }
            if (values[i] == null) {
                line.writeBytes(nullMarker);
                continue;
            }
            int start = line.size();
            TextFormat.write(line, values[i], valueTypes[i], timeZone);
            // The decoder drops a byte-order mark at the start of its input.
            boolean startsWithMark =
                    i == 0 && LineCopyDecoder.skipByteOrderMark(line.array(), start, line.size()) > start;
            if (startsWithMark || hasSpecialByte(start) || (isCsv() && looksLikeMarker(start))) {
                byte[] field = Arrays.copyOfRange(line.array(), start, line.size());
                line.setSize(start);
                if (isCsv()) {
                    writeQuoted(field);
                } else {
                    writeEscaped(field, startsWithMark);
                }
            }
        }
        line.writeByte('\n');
    }

    private boolean hasSpecialByte(int fieldStart) {
        byte[] bytes = line.array();
        for (int offset = fieldStart; offset < line.size(); offset++) {
            if (isSpecialByte[bytes[offset] & 0xFF]) {
                return true;
            }
        }
        return false;
    }

    private boolean looksLikeMarker(int fieldStart) {
        return fieldEquals(fieldStart, nullMarker) || (types.length == 1 && fieldEquals(fieldStart, END_MARKER));
    }

    private boolean fieldEquals(int fieldStart, byte[] marker) {
        return Arrays.equals(line.array(), fieldStart, line.size(), marker, 0, marker.length);
    }

    private void writeEscaped(byte[] field, boolean escapesFirstByte) {
        if (escapesFirstByte) {
            line.writeByte('\\');
        }
        for (byte current : field) {
            int controlIndex = TextCopyDecoder.CONTROL_CHARACTERS.indexOf(current);
            if (isSpecialByte[current & 0xFF]) {
                line.writeByte('\\');
            }
            line.writeByte(controlIndex >= 0 ? TextCopyDecoder.ESCAPE_LETTERS.charAt(controlIndex) : current);
        }
    }

    private void writeQuoted(byte[] field) {
        line.writeByte(options.quote());
        for (byte current : field) {
            if (current == options.quote() || current == options.escape()) {
                line.writeByte(options.escape());
            }
            line.writeByte(current);
        }
        line.writeByte(options.quote());
    }

    private boolean isCsv() {
        return options.format() == CopyOptions.Format.CSV;
    }

    private boolean isBinary() {
        return options.format() == CopyOptions.Format.BINARY;
    }
}
