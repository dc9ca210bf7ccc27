package io.lockstep.view.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.type.AsciiWriter;
import io.lockstep.sql.type.BinaryFormat;
import io.lockstep.sql.type.DateTimes;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TextFormat;
import io.lockstep.storage.RowCodec;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** Writes DataRow columns, each a length and a text or binary value. The common types need no allocation. */
final class WireEncoder implements FieldEncoder {
    private static final int NULL_LENGTH = -1;
    private static final int MAX_FIXED_BYTES = Integer.BYTES + AsciiWriter.MAX_LENGTH;
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private enum Conversion {
        PAYLOAD,
        INTEGER_TEXT,
        INTEGER_BINARY,
        TIMESTAMP_TEXT,
        TIMESTAMPTZ_TEXT,
        DATE_TEXT,
        NUMERIC_BINARY,
        OTHER_TEXT,
        OTHER_BINARY
    }

    private final Conversion[] conversions;
    private final SqlType[] types;
    private final int[] binaryLengths;
    private final ZoneId zone;

    WireEncoder(List<SqlType> types, List<Boolean> isBinary, ZoneId zone) {
        this.types = types.toArray(SqlType[]::new);
        this.zone = zone.normalized();
        binaryLengths = types.stream().mapToInt(SqlType::length).toArray();
        conversions = new Conversion[types.size()];
        Arrays.setAll(conversions, i -> chooseConversion(types.get(i), isBinary.get(i)));
    }

    private static Conversion chooseConversion(SqlType type, boolean isBinary) {
        Conversion general = isBinary ? Conversion.OTHER_BINARY : Conversion.OTHER_TEXT;
        if (type.isArray()) {
            return general;
        }
        return switch (type.kind()) {
            case TEXT, VARCHAR -> Conversion.PAYLOAD;
            case NUMERIC -> isBinary ? Conversion.NUMERIC_BINARY : Conversion.PAYLOAD;
            case JSON, JSONB -> isBinary ? general : Conversion.PAYLOAD;
            case UUID, BYTEA -> isBinary ? Conversion.PAYLOAD : general;
            case SMALLINT, INTEGER, BIGINT -> isBinary ? Conversion.INTEGER_BINARY : Conversion.INTEGER_TEXT;
            case TIMESTAMP -> isBinary ? Conversion.INTEGER_BINARY : Conversion.TIMESTAMP_TEXT;
            case TIMESTAMPTZ -> isBinary ? Conversion.INTEGER_BINARY : Conversion.TIMESTAMPTZ_TEXT;
            case DATE -> isBinary ? Conversion.INTEGER_BINARY : Conversion.DATE_TEXT;
            default -> general;
        };
    }

    @Override
    public void write(byte[] bytes, int firstOffset, ByteWriter output) {
        int reservedBytes = conversions.length * MAX_FIXED_BYTES;
        byte[] target = output.reserve(reservedBytes);
        int end = output.size();
        int offset = firstOffset;
        for (int i = 0; i < conversions.length; i++) {
            Conversion conversion = conversions[i];
            boolean isNull = RowCodec.isNull(bytes, offset);
            int nextOffset = RowCodec.skipField(bytes, offset);
            int start = end + Integer.BYTES;
            if (isNull) {
                end = start;
            } else if (conversion == Conversion.INTEGER_TEXT) {
                end = AsciiWriter.writeLong(target, start, RowCodec.readLong(bytes, offset));
            } else if (conversion == Conversion.INTEGER_BINARY) {
                LONGS.set(
                        target, start, RowCodec.readLong(bytes, offset) << (Long.SIZE - binaryLengths[i] * Byte.SIZE));
                end = start + binaryLengths[i];
            } else if (conversion == Conversion.PAYLOAD && nextOffset - offset <= AsciiWriter.MAX_LENGTH) {
                end = copyPayload(bytes, RowCodec.payloadOffset(bytes, offset), nextOffset, target, start);
            } else {
                output.setSize(start);
                writeOther(i, bytes, offset, output);
                target = output.reserve(reservedBytes);
                end = output.size();
            }
            INTS.set(target, start - Integer.BYTES, isNull ? NULL_LENGTH : end - start);
            offset = nextOffset;
        }
        output.setSize(end);
    }

    private static int copyPayload(byte[] bytes, int from, int to, byte[] target, int start) {
        if (to - from <= Long.BYTES && from + Long.BYTES <= bytes.length) {
            LONGS.set(target, start, (long) LONGS.get(bytes, from));
        } else {
            System.arraycopy(bytes, from, target, start, to - from);
        }
        return start + to - from;
    }

    private void writeOther(int column, byte[] bytes, int offset, ByteWriter output) {
        switch (conversions[column]) {
            case TIMESTAMPTZ_TEXT -> {
                long micros = RowCodec.readLong(bytes, offset);
                output.setSize(AsciiWriter.writeTimestampTz(
                        output.array(), output.size(), micros, DateTimes.getOffsetSeconds(micros, zone)));
            }
            case TIMESTAMP_TEXT ->
                output.setSize(
                        AsciiWriter.writeTimestamp(output.array(), output.size(), RowCodec.readLong(bytes, offset)));
            case DATE_TEXT ->
                output.setSize(AsciiWriter.writeDate(output.array(), output.size(), RowCodec.readLong(bytes, offset)));
            case PAYLOAD -> {
                int payloadOffset = RowCodec.payloadOffset(bytes, offset);
                output.writeBytes(bytes, payloadOffset, RowCodec.skipField(bytes, offset) - payloadOffset);
            }
            case NUMERIC_BINARY ->
                BinaryFormat.writeNumeric(
                        output, bytes, RowCodec.payloadOffset(bytes, offset), RowCodec.skipField(bytes, offset));
            case INTEGER_BINARY, OTHER_BINARY ->
                BinaryFormat.write(output, requireNonNull(RowCodec.readValue(bytes, offset)), types[column]);
            case INTEGER_TEXT, OTHER_TEXT ->
                output.writeBytes(
                        TextFormat.format(requireNonNull(RowCodec.readValue(bytes, offset)), types[column], zone)
                                .getBytes(UTF_8));
        }
    }
}
