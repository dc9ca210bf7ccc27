package io.lockstep.pgwire.copy;

import io.lockstep.sql.plan.CopyOptions;
import io.lockstep.sql.plan.ResultColumn;
import java.time.ZoneId;
import java.util.List;

/** Decodes COPY's text format, in which a backslash escapes the next character. */
final class TextCopyDecoder extends LineCopyDecoder {
    /** The letter at each index stands for the control character at the same index. */
    static final String ESCAPE_LETTERS = "bfnrtv";

    static final String CONTROL_CHARACTERS = "\b\f\n\r\t\013";

    private boolean isEscaped;

    TextCopyDecoder(CopyOptions options, String tableName, List<ResultColumn> columns, ZoneId timeZone) {
        super(options, tableName, columns, timeZone);
    }

    @Override
    int findLineEnd(byte[] bytes, int start, int end) {
        for (int i = start; i < end; i++) {
            if (!isEscaped && (bytes[i] == '\n' || bytes[i] == '\r')) {
                return i;
            }
            isEscaped = !isEscaped && bytes[i] == '\\';
        }
        return end;
    }

    @Override
    byte getEscapingByte() {
        return '\\';
    }

    @Override
    int readField(byte[] bytes, int start, int end) {
        int offset = start;
        while (offset < end && bytes[offset] != options.delimiter()) {
            if (bytes[offset] != '\\') {
                field.writeByte(bytes[offset++]);
            } else if (++offset < end) {
                offset = readEscapeSequence(bytes, offset, end);
            }
        }
        return offset;
    }

    private int readEscapeSequence(byte[] bytes, int start, int end) {
        byte first = bytes[start];
        if (Character.digit(first, 8) >= 0) {
            return readNumericEscape(bytes, start, Math.min(end, start + 3), 8);
        }
        if (first == 'x' && start + 1 < end && Character.digit(bytes[start + 1], 16) >= 0) {
            return readNumericEscape(bytes, start + 1, Math.min(end, start + 3), 16);
        }
        int index = ESCAPE_LETTERS.indexOf(first);
        field.writeByte(index < 0 ? first : CONTROL_CHARACTERS.charAt(index));
        return start + 1;
    }

    private int readNumericEscape(byte[] bytes, int start, int end, int radix) {
        int value = 0;
        int offset = start;
        while (offset < end && Character.digit(bytes[offset], radix) >= 0) {
            value = value * radix + Character.digit(bytes[offset++], radix);
        }
        field.writeByte(value);
        return offset;
    }
}
