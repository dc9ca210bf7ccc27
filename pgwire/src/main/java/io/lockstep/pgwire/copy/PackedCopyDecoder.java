package io.lockstep.pgwire.copy;

import io.lockstep.pgwire.MessageReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.FieldType;
import io.lockstep.storage.RowCodec;
import java.time.ZoneId;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Decodes the packed format: for each row an int32 length, then its {@link RowCodec} bytes. */
final class PackedCopyDecoder extends CopyDecoder {
    private static final int INTERVAL_FIELD_COUNT = 3;

    PackedCopyDecoder(String tableName, List<ResultColumn> columns, ZoneId timeZone) {
        super(tableName, columns, true, timeZone);
    }

    static void writeRow(ByteWriter output, @Nullable Object[] row) {
        output.writeInt(0);
        int start = output.size();
        RowCodec.write(output, row);
        output.setInt(start - Integer.BYTES, output.size() - start);
    }

    @Override
    boolean decodeNextRow(ByteWriter row) {
        int start = position + Integer.BYTES;
        if (start > buffer.size() || MessageReader.getInt(buffer.array(), position) > buffer.size() - start) {
            if (isInputFinished && position < buffer.size()) {
                throw createFormatError("unexpected EOF in COPY data");
            }
            return false;
        }
        int length = MessageReader.getInt(buffer.array(), position);
        ValueCosts.chargeEncodedRow(length);
        lineNumber++;
        checkRow(start, start + length);
        row.writeBytes(buffer.array(), start, length);
        position = start + length;
        return true;
    }

    private void checkRow(int start, int end) {
        int offset = start;
        for (ResultColumn column : columns) {
            offset = checkField(column, column.type(), offset, end);
        }
        if (offset != end) {
            throw createFormatError("extra data after last expected column");
        }
    }

    /** Returns the end of the field at {@code offset}, which must have {@code type} and not extend beyond {@code limit}. */
    private int checkField(ResultColumn column, SqlType type, int offset, int limit) {
        byte[] bytes = buffer.array();
        int end = findFieldEnd(offset);
        if (offset >= limit || end <= offset || end > limit || bytes[offset] == RowCodec.RESERVED_TAG) {
            throw createFormatError("missing data for column \"" + column.name() + "\"");
        }
        FieldType fieldType = RowCodec.typeAt(bytes, offset);
        boolean isValid = fieldType == FieldType.NULL || fieldType == getFieldType(type);
        if (isValid && fieldType == FieldType.ARRAY) {
            boolean isInterval = type.is(TypeKind.INTERVAL);
            SqlType elementType = isInterval ? SqlType.BIGINT : type.elementType();
            int elementCount = 0;
            for (int element = RowCodec.payloadOffset(bytes, offset); element < end; elementCount++) {
                element = checkField(column, elementType, element, end);
            }
            isValid = !isInterval || elementCount == INTERVAL_FIELD_COUNT;
        }
        if (!isValid) {
            throw createFormatError("the data of column \"" + column.name() + "\" is not of type " + column.type());
        }
        return end;
    }

    /** Returns -1 if the header of the field is incomplete. */
    private int findFieldEnd(int offset) {
        try {
            return RowCodec.skipField(buffer.array(), offset);
        } catch (ArrayIndexOutOfBoundsException _) {
            return -1;
        }
    }

    private static FieldType getFieldType(SqlType type) {
        if (type.isArray()) {
            return FieldType.ARRAY;
        }
        return switch (type.kind()) {
            case BOOLEAN -> FieldType.BOOLEAN;
            case SMALLINT, INTEGER, BIGINT, DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> FieldType.LONG;
            case OID, REGCLASS, REGTYPE, REGPROC, REGNAMESPACE, REGROLE -> FieldType.LONG;
            case NUMERIC -> FieldType.DECIMAL;
            case REAL, DOUBLE -> FieldType.DOUBLE;
            case TEXT, VARCHAR, BPCHAR, NAME, CHAR, JSON, JSONB, ENUM, UNKNOWN, VOID -> FieldType.TEXT;
            case BYTEA -> FieldType.BYTES;
            case UUID -> FieldType.UUID_VALUE;
            case INTERVAL, INT2VECTOR, OIDVECTOR -> FieldType.ARRAY;
        };
    }
}
