package io.lockstep.pgwire.copy;

import io.lockstep.sql.plan.CopyOptions;
import io.lockstep.sql.plan.ResultColumn;
import java.time.ZoneId;
import java.util.List;

/** Decodes COPY's CSV format, in which only an unquoted field can be null. */
final class CsvCopyDecoder extends LineCopyDecoder {
    private boolean isInQuotes;
    private boolean isEscaped;

    CsvCopyDecoder(CopyOptions options, String tableName, List<ResultColumn> columns, ZoneId timeZone) {
        super(options, tableName, columns, timeZone);
    }

    @Override
    int findLineEnd(byte[] bytes, int start, int end) {
        for (int i = start; i < end; i++) {
            byte current = bytes[i];
            if (isEscaped) {
                isEscaped = false;
            } else if (current == options.quote()) {
                isInQuotes = !isInQuotes;
            } else if (isInQuotes) {
                isEscaped = current == options.escape();
            } else if (current == '\n' || current == '\r') {
                return i;
            }
        }
        return end;
    }

    @Override
    byte getEscapingByte() {
        return (byte) options.quote();
    }

    @Override
    int readField(byte[] bytes, int start, int end) {
        boolean isQuoted = false;
        int offset = start;
        while (offset < end && (isQuoted || bytes[offset] != options.delimiter())) {
            byte current = bytes[offset++];
            if (isQuoted
                    && current == options.escape()
                    && offset < end
                    && (bytes[offset] == options.quote() || bytes[offset] == options.escape())) {
                field.writeByte(bytes[offset++]);
            } else if (current == options.quote()) {
                isQuoted = !isQuoted;
            } else {
                field.writeByte(current);
            }
        }
        if (isQuoted) {
            throw createFormatError("unterminated CSV quoted field");
        }
        return offset;
    }
}
