package io.lockstep.pgwire.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lockstep.pgwire.BackendMessages;
import io.lockstep.pgwire.FormatCodes;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.plan.CopyOptions;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.type.TextFormat;
import java.time.ZoneId;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Writes the messages of {@code COPY TO STDOUT}, with one CopyData per row. */
public final class CopyEncoder {
    private final CopyOptions options;
    private final List<ResultColumn> columns;
    private final ZoneId timeZone;
    private final ByteWriter line = new ByteWriter();

    public CopyEncoder(CopyOptions options, List<ResultColumn> columns, ZoneId timeZone) {
        this.options = options;
        this.columns = columns;
        this.timeZone = timeZone;
    }

    public void writeStart(ByteWriter out) {
        BackendMessages.writeCopyOutResponse(out, isBinary(), columns.size());
        if (isBinary()) {
            // Clients expect the header in the message of the first row. Its flags and extension length are 0.
            line.writeBytes(BinaryCopyDecoder.SIGNATURE);
            line.writeLong(0);
        } else if (options.hasHeader()) {
            encodeLine(i -> columns.get(i).name());
            flushLine(out);
        }
    }

    public void writeRow(ByteWriter out, Object[] row) {
        if (isBinary()) {
            BackendMessages.writeTuple(line, row, columns, FormatCodes.BINARY, timeZone);
        } else {
            encodeLine(i -> row[i] == null
                    ? null
                    : TextFormat.format(row[i], columns.get(i).type(), timeZone));
        }
        flushLine(out);
    }

    public void writeEnd(ByteWriter out) {
        if (isBinary()) {
            line.writeShort(BinaryCopyDecoder.TRAILER);
            flushLine(out);
        }
        BackendMessages.writeCopyDone(out);
    }

    private void flushLine(ByteWriter out) {
        BackendMessages.writeCopyData(out, line);
        line.reset();
    }

    private void encodeLine(IntFunction<@Nullable String> fields) {
        for (int i = 0; i < columns.size(); i++) {
            if (i > 0) {
                line.writeByte(options.delimiter());
            }
            String text = fields.apply(i);
            if (text == null) {
                line.writeBytes(options.nullString().getBytes(UTF_8));
            } else if (options.format() == CopyOptions.Format.CSV) {
                encodeCsvField(text);
            } else {
                encodeTextField(text);
            }
        }
        line.writeByte('\n');
    }

    private void encodeTextField(String text) {
        for (byte current : text.getBytes(UTF_8)) {
            int controlIndex = current < ' ' ? TextCopyDecoder.CONTROL_CHARACTERS.indexOf(current) : -1;
            if (controlIndex >= 0 || current == '\\' || current == options.delimiter()) {
                line.writeByte('\\');
            }
            line.writeByte(controlIndex >= 0 ? TextCopyDecoder.ESCAPE_LETTERS.charAt(controlIndex) : current);
        }
    }

    private void encodeCsvField(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        boolean needsQuotes = text.equals(options.nullString()) || (columns.size() == 1 && text.equals("\\."));
        for (byte current : bytes) {
            needsQuotes |=
                    current == options.delimiter() || current == options.quote() || current == '\n' || current == '\r';
        }
        if (!needsQuotes) {
            line.writeBytes(bytes);
            return;
        }
        line.writeByte(options.quote());
        for (byte current : bytes) {
            if (current == options.quote() || current == options.escape()) {
                line.writeByte(options.escape());
            }
            line.writeByte(current);
        }
        line.writeByte(options.quote());
    }

    private boolean isBinary() {
        return options.format() == CopyOptions.Format.BINARY;
    }
}
