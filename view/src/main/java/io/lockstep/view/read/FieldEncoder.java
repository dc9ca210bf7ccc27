package io.lockstep.view.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.type.AsciiWriter;
import io.lockstep.sql.type.BinaryFormat;
import io.lockstep.sql.type.DateTimes;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TextFormat;
import io.lockstep.storage.RowCodec;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.UUID;

/** Converts a {@link RowCodec} field to the format of one result column. The common types need no allocation. */
record FieldEncoder(Conversion conversion, SqlType type, ZoneId zone) {
    private static final int NULL_LENGTH = -1;

    /** All but {@code STORED} write a DataRow column: its length, then its bytes. */
    enum Conversion {
        STORED,
        PAYLOAD,
        INTEGER_TEXT,
        TIMESTAMP_TEXT,
        TIMESTAMPTZ_TEXT,
        DATE_TEXT,
        OTHER_TEXT,
        INTEGER_BINARY,
        OTHER_BINARY
    }

    static FieldEncoder create(RowEncoding encoding, int resultColumn, SqlType type) {
        if (!(encoding instanceof RowEncoding.DataRows dataRows)) {
            return new FieldEncoder(Conversion.STORED, type, ZoneOffset.UTC);
        }
        return new FieldEncoder(
                chooseConversion(type, dataRows.isBinary().get(resultColumn)),
                type,
                ZoneId.of(dataRows.timeZoneId()).normalized());
    }

    private static Conversion chooseConversion(SqlType type, boolean isBinary) {
        Conversion general = isBinary ? Conversion.OTHER_BINARY : Conversion.OTHER_TEXT;
        if (type.isArray()) {
            return general;
        }
        return switch (type.kind()) {
            case TEXT, VARCHAR -> Conversion.PAYLOAD;
            case NUMERIC, JSON, JSONB -> isBinary ? general : Conversion.PAYLOAD;
            case SMALLINT, INTEGER, BIGINT -> isBinary ? Conversion.INTEGER_BINARY : Conversion.INTEGER_TEXT;
            case TIMESTAMP -> isBinary ? Conversion.INTEGER_BINARY : Conversion.TIMESTAMP_TEXT;
            case TIMESTAMPTZ -> isBinary ? Conversion.INTEGER_BINARY : Conversion.TIMESTAMPTZ_TEXT;
            case DATE -> isBinary ? Conversion.INTEGER_BINARY : Conversion.DATE_TEXT;
            case UUID, BYTEA -> isBinary ? Conversion.PAYLOAD : general;
            default -> general;
        };
    }

    /** Appends the field in {@code bytes[start, end)}. */
    void write(byte[] bytes, int start, int end, ByteWriter output) {
        if (conversion == Conversion.STORED) {
            output.writeBytes(bytes, start, end - start);
        } else if (RowCodec.isNull(bytes, start)) {
            output.writeInt(NULL_LENGTH);
        } else if (conversion == Conversion.PAYLOAD) {
            int payloadStart = RowCodec.payloadOffset(bytes, start);
            output.writeInt(end - payloadStart);
            output.writeBytes(bytes, payloadStart, end - payloadStart);
        } else if (conversion == Conversion.INTEGER_BINARY) {
            writeBinaryInteger(RowCodec.readLong(bytes, start), output);
        } else if (conversion == Conversion.OTHER_TEXT || conversion == Conversion.OTHER_BINARY) {
            writeValue(requireNonNull(RowCodec.readValue(bytes, start)), output);
        } else {
            writeAscii(RowCodec.readLong(bytes, start), output);
        }
    }

    private void writeBinaryInteger(long value, ByteWriter output) {
        int length = type.length();
        output.writeInt(length);
        output.writeLong(value << (Long.SIZE - length * Byte.SIZE));
        output.setSize(output.size() - Long.BYTES + length);
    }

    private void writeAscii(long value, ByteWriter output) {
        byte[] target = output.reserve(Integer.BYTES + AsciiWriter.MAX_LENGTH);
        int start = output.size() + Integer.BYTES;
        int end;
        if (conversion == Conversion.INTEGER_TEXT) {
            end = AsciiWriter.writeLong(target, start, value);
        } else if (conversion == Conversion.TIMESTAMPTZ_TEXT) {
            end = AsciiWriter.writeTimestampTz(target, start, value, DateTimes.getOffsetSeconds(value, zone));
        } else if (conversion == Conversion.TIMESTAMP_TEXT) {
            end = AsciiWriter.writeTimestamp(target, start, value);
        } else {
            end = AsciiWriter.writeDate(target, start, value);
        }
        output.setInt(output.size(), end - start);
        output.setSize(end);
    }

    private void writeValue(Object value, ByteWriter output) {
        output.writeInt(0);
        int start = output.size();
        if (conversion == Conversion.OTHER_BINARY) {
            BinaryFormat.write(output, value, type);
        } else {
            output.writeBytes(TextFormat.format(value, type, zone).getBytes(UTF_8));
        }
        output.setInt(start - Integer.BYTES, output.size() - start);
    }
}
