package io.lockstep.view.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.type.BinaryFormat;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TextFormat;
import io.lockstep.storage.RowCodec;
import io.lockstep.view.table.BlockAccess;
import java.time.ZoneId;
import java.util.UUID;

/** Adds one column to all messages of a {@link DataRowBatch}. The common types need no allocation. */
@FunctionalInterface
interface ColumnEncoder {
    void write(DataRowBatch rows, byte[] fields);

    static ColumnEncoder ofText(SqlType type, ZoneId zone) {
        ColumnEncoder general = ofValues((bytes, offset, output) ->
                output.writeBytes(TextFormat.format(requireNonNull(RowCodec.readValue(bytes, offset)), type, zone)
                        .getBytes(UTF_8)));
        if (type.isArray()) {
            return general;
        }
        return switch (type.kind()) {
            case TEXT, VARCHAR, NUMERIC, JSON, JSONB -> DataRowBatch::writePayload;
            case BYTEA -> DataRowBatch::writeHexText;
            case SMALLINT, INTEGER, BIGINT -> DataRowBatch::writeIntegerText;
            case TIMESTAMP, TIMESTAMPTZ, DATE -> (rows, fields) -> rows.writeDateTimeText(fields, type.kind(), zone);
            default -> general;
        };
    }

    static ColumnEncoder ofBinary(SqlType type) {
        ColumnEncoder general = ofValues((bytes, offset, output) ->
                BinaryFormat.write(output, requireNonNull(RowCodec.readValue(bytes, offset)), type));
        if (type.isArray()) {
            return general;
        }
        int length = type.length();
        return switch (type.kind()) {
            case TEXT, VARCHAR, UUID, BYTEA -> DataRowBatch::writePayload;
            case SMALLINT, INTEGER, BIGINT, TIMESTAMP, TIMESTAMPTZ, DATE ->
                (rows, fields) -> rows.writeIntegerBinary(fields, length);
            case NUMERIC ->
                ofValues((bytes, offset, output) -> BinaryFormat.writeNumeric(
                        output, bytes, RowCodec.payloadOffset(bytes, offset), RowCodec.skipField(bytes, offset)));
            default -> general;
        };
    }

    /** Returns an encoder that writes the packed {@code field} instead of a null. */
    default ColumnEncoder withDefault(byte[] field) {
        var message = new DataRowBatch();
        message.start(1, 1);
        write(message, Bytes.concat(field, new byte[BlockAccess.PADDING_BYTES]));
        var column = new ByteWriter();
        message.writeColumns(0, column);
        byte[] encodedDefault = column.toByteArray();
        return (rows, fields) -> rows.writeWithDefault(fields, this, encodedDefault);
    }

    private static ColumnEncoder ofValues(DataRowBatch.ValueWriter writer) {
        return (rows, fields) -> rows.writeValues(fields, writer);
    }
}
