package io.lockstep.pgwire.copy;

import com.google.common.primitives.Shorts;
import io.lockstep.pgwire.MessageReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.work.WorkInterruption;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.RowCodec;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;

/** Decodes the binary COPY format: a header, tuples of length-prefixed fields, and a field count of -1. */
final class BinaryCopyDecoder extends CopyDecoder {
    static final byte[] SIGNATURE = "PGCOPY\n\377\r\n\0".getBytes(StandardCharsets.ISO_8859_1);
    static final int TRAILER = -1;

    private static final int FIXED_HEADER_BYTES = SIGNATURE.length + 2 * Integer.BYTES;

    private boolean hasHeader;
    private boolean hasTrailer;

    BinaryCopyDecoder(String tableName, List<ResultColumn> columns, ZoneId timeZone) {
        super(tableName, columns, true, timeZone);
    }

    @Override
    boolean decodeNextRow(ByteWriter row) {
        hasHeader = hasHeader || readHeader();
        if (hasHeader && hasCompleteTuple()) {
            int tupleStart = position;
            try {
                readTuple(row);
                return true;
            } catch (WorkInterruption interruption) {
                position = tupleStart;
                lineNumber--;
                throw interruption;
            }
        }
        if (hasTrailer && position < buffer.size()) {
            throw createFormatError("received copy data after EOF marker");
        }
        if (isInputFinished && (!hasHeader || position < buffer.size())) {
            throw createFormatError("unexpected EOF in COPY data");
        }
        return false;
    }

    private boolean readHeader() {
        if (buffer.size() < FIXED_HEADER_BYTES) {
            return false;
        }
        byte[] bytes = buffer.array();
        if (!Arrays.equals(bytes, 0, SIGNATURE.length, SIGNATURE, 0, SIGNATURE.length)) {
            throw createFormatError("COPY file signature not recognized");
        }
        int criticalFlags = MessageReader.getInt(bytes, SIGNATURE.length) >>> 16;
        int extensionLength = MessageReader.getInt(bytes, SIGNATURE.length + Integer.BYTES);
        if (criticalFlags != 0 || extensionLength < 0) {
            throw createFormatError("invalid COPY file header");
        }
        if (buffer.size() - FIXED_HEADER_BYTES < extensionLength) {
            return false;
        }
        position = FIXED_HEADER_BYTES + extensionLength;
        return true;
    }

    private boolean hasCompleteTuple() {
        if (hasTrailer || buffer.size() - position < Short.BYTES) {
            return false;
        }
        int fieldCount = Shorts.fromBytes(buffer.array()[position], buffer.array()[position + 1]);
        if (fieldCount == TRAILER) {
            hasTrailer = true;
            position += Short.BYTES;
            return false;
        }
        if (fieldCount != columns.size()) {
            throw createFormatError("row field count is " + fieldCount + ", expected " + columns.size());
        }
        long offset = (long) position + Short.BYTES;
        for (int i = 0; i < fieldCount; i++) {
            if (offset + Integer.BYTES > buffer.size()) {
                return false;
            }
            int length = MessageReader.getInt(buffer.array(), (int) offset);
            if (length < -1) {
                throw createFormatError("invalid field size " + length);
            }
            offset += Integer.BYTES + Math.max(length, 0L);
        }
        return offset <= buffer.size();
    }

    private void readTuple(ByteWriter row) {
        lineNumber++;
        position += Short.BYTES;
        for (int i = 0; i < columns.size(); i++) {
            int length = MessageReader.getInt(buffer.array(), position);
            position += Integer.BYTES;
            if (length < 0) {
                RowCodec.writeValue(row, null);
            } else {
                ValueCosts.chargeEncodedRow(length);
                decodeField(i, buffer.array(), position, length, row);
                position += length;
            }
        }
    }
}
