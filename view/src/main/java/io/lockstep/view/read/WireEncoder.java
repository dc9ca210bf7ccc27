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
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** Writes DataRow messages from {@link RowCodec} fields, each column a length and a text or binary value. The common types need no allocation. */
final class WireEncoder {
    private static final byte DATA_ROW_TYPE = 'D';
    private static final int HEADER_BYTES = 1 + Integer.BYTES + Short.BYTES;
    private static final int NULL_LENGTH = -1;
    private static final int MAX_FIXED_BYTES = Integer.BYTES + AsciiWriter.MAX_LENGTH;
    private static final VarHandle SHORTS = MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    // Conversions are numbers, because each load from an array of enum constants costs a collector barrier.
    private static final int PAYLOAD = 0;
    private static final int INTEGER_TEXT = 1;
    private static final int INTEGER_BINARY = 2;
    private static final int TIMESTAMP_TEXT = 3;
    private static final int TIMESTAMPTZ_TEXT = 4;
    private static final int DATE_TEXT = 5;
    private static final int NUMERIC_BINARY = 6;
    private static final int OTHER_TEXT = 7;
    private static final int OTHER_BINARY = 8;

    private final int[] conversions;
    private final SqlType[] types;
    private final int[] binaryLengths;
    private final ZoneId zone;

    WireEncoder(List<SqlType> types, RowEncoding.DataRows encoding) {
        this.types = types.toArray(SqlType[]::new);
        zone = ZoneId.of(encoding.timeZoneId()).normalized();
        binaryLengths = types.stream().mapToInt(SqlType::length).toArray();
        conversions = new int[types.size()];
        Arrays.setAll(
                conversions,
                i -> chooseConversion(types.get(i), encoding.isBinary().get(i)));
    }

    private static int chooseConversion(SqlType type, boolean isBinary) {
        int general = isBinary ? OTHER_BINARY : OTHER_TEXT;
        if (type.isArray()) {
            return general;
        }
        return switch (type.kind()) {
            case TEXT, VARCHAR -> PAYLOAD;
            case NUMERIC -> isBinary ? NUMERIC_BINARY : PAYLOAD;
            case JSON, JSONB -> isBinary ? general : PAYLOAD;
            case UUID, BYTEA -> isBinary ? PAYLOAD : general;
            case SMALLINT, INTEGER, BIGINT -> isBinary ? INTEGER_BINARY : INTEGER_TEXT;
            case TIMESTAMP -> isBinary ? INTEGER_BINARY : TIMESTAMP_TEXT;
            case TIMESTAMPTZ -> isBinary ? INTEGER_BINARY : TIMESTAMPTZ_TEXT;
            case DATE -> isBinary ? INTEGER_BINARY : DATE_TEXT;
            default -> general;
        };
    }

    /**
     * Appends one row.
     *
     * @param bytes has {@link BlockAccess#PADDING_BYTES} after the last field
     * @param fieldOffsets by column; negative for a field that follows that of the previous column
     */
    void writeRow(byte[] bytes, int[] fieldOffsets, ByteWriter output) {
        int reservedBytes = HEADER_BYTES + conversions.length * MAX_FIXED_BYTES;
        byte[] target = output.reserve(reservedBytes);
        int rowStart = output.size();
        int end = rowStart + HEADER_BYTES;
        int nextOffset = 0;
        for (int i = 0; i < conversions.length; i++) {
            int conversion = conversions[i];
            int offset = fieldOffsets[i] < 0 ? nextOffset : fieldOffsets[i];
            nextOffset = RowCodec.skipField(bytes, offset);
            int start = end + Integer.BYTES;
            if (RowCodec.isNull(bytes, offset)) {
                INTS.set(target, end, NULL_LENGTH);
                end = start;
                continue;
            }
            if (conversion == INTEGER_TEXT) {
                end = AsciiWriter.writeLong(target, start, RowCodec.readLong(bytes, offset));
            } else if (conversion == INTEGER_BINARY) {
                LONGS.set(
                        target, start, RowCodec.readLong(bytes, offset) << (Long.SIZE - binaryLengths[i] * Byte.SIZE));
                end = start + binaryLengths[i];
            } else if (conversion == PAYLOAD && nextOffset - offset <= AsciiWriter.MAX_LENGTH) {
                end = copyShortPayload(bytes, RowCodec.payloadOffset(bytes, offset), nextOffset, target, start);
            } else {
                output.setSize(start);
                writeOther(i, bytes, offset, output);
                target = output.reserve(reservedBytes);
                end = output.size();
            }
            INTS.set(target, start - Integer.BYTES, end - start);
        }
        target[rowStart] = DATA_ROW_TYPE;
        INTS.set(target, rowStart + 1, end - rowStart - 1);
        SHORTS.set(target, rowStart + 1 + Integer.BYTES, (short) conversions.length);
        output.setSize(end);
    }

    private static int copyShortPayload(byte[] bytes, int from, int to, byte[] target, int start) {
        System.arraycopy(bytes, from, target, start, AsciiWriter.MAX_LENGTH);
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
            case OTHER_BINARY ->
                BinaryFormat.write(output, requireNonNull(RowCodec.readValue(bytes, offset)), types[column]);
            default ->
                output.writeBytes(
                        TextFormat.format(requireNonNull(RowCodec.readValue(bytes, offset)), types[column], zone)
                                .getBytes(UTF_8));
        }
    }
}
