package io.lockstep.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.base.Utf8;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.storage.Decimals;
import io.lockstep.storage.PackedArray;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's binary input and output of every type. */
public final class BinaryFormat {
    private static final int JSONB_VERSION = 1;
    private static final int NUMERIC_NEGATIVE = 0x4000;
    private static final int NUMERIC_HEADER_BYTES = 4 * Short.BYTES;
    private static final int NULL_LENGTH = -1;

    private BinaryFormat() {}

    /** Decodes all of {@code bytes} and applies the typmod of {@code type} as an assignment does. */
    public static Object decode(byte[] bytes, SqlType type) {
        return decodeAll(ByteBuffer.wrap(bytes), type);
    }

    public static byte[] encode(Object value, SqlType type) {
        ByteWriter output = new ByteWriter(16);
        write(output, value, type);
        return output.toByteArray();
    }

    /** Appends the bytes of {@code value}, without a length. */
    public static void write(ByteWriter output, Object value, SqlType type) {
        if (type.category() == 'A') {
            writeArray(output, (List<?>) value, type);
            return;
        }
        switch (type.kind()) {
            case BOOLEAN -> output.writeBoolean((Boolean) value);
            case SMALLINT -> output.writeShort(((Long) value).intValue());
            case INTEGER, DATE, OID, REGCLASS, REGTYPE, REGPROC, REGNAMESPACE, REGROLE ->
                output.writeInt(((Long) value).intValue());
            case BIGINT, TIME, TIMESTAMP, TIMESTAMPTZ -> output.writeLong((Long) value);
            case REAL -> output.writeInt(Float.floatToIntBits(((Double) value).floatValue()));
            case DOUBLE -> output.writeLong(Double.doubleToLongBits((Double) value));
            case NUMERIC -> writeNumeric(output, (BigDecimal) value);
            case BYTEA -> output.writeBytes((byte[]) value);
            case UUID -> {
                output.writeLong(((UUID) value).getMostSignificantBits());
                output.writeLong(((UUID) value).getLeastSignificantBits());
            }
            case INTERVAL -> {
                Interval interval = Interval.fromValue(value);
                output.writeLong(interval.micros());
                output.writeInt((int) interval.days());
                output.writeInt((int) interval.months());
            }
            case CHAR -> output.writeByte(((String) value).isEmpty() ? 0 : ((String) value).charAt(0));
            case JSONB -> {
                output.writeByte(JSONB_VERSION);
                output.writeBytes(((String) value).getBytes(UTF_8));
            }
            default ->
                output.writeBytes(TextFormat.format(value, type, ZoneOffset.UTC).getBytes(UTF_8));
        }
    }

    private static Object decodeAll(ByteBuffer input, SqlType type) {
        try {
            Object value = type.isArray() ? readArray(input, type) : Typmods.apply(readValue(input, type), type, false);
            if (input.hasRemaining()) {
                throw createFormatError(type);
            }
            return value;
        } catch (BufferUnderflowException _) {
            throw createFormatError(type);
        }
    }

    private static Object readValue(ByteBuffer input, SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN -> input.get() != 0;
            case SMALLINT -> (long) input.getShort();
            case INTEGER -> (long) input.getInt();
            case BIGINT -> input.getLong();
            case OID, REGCLASS, REGTYPE, REGPROC, REGNAMESPACE, REGROLE -> Integer.toUnsignedLong(input.getInt());
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> readDateTime(input, type.kind());
            case REAL -> (double) input.getFloat();
            case DOUBLE -> input.getDouble();
            case NUMERIC -> readNumeric(input);
            case UUID -> new UUID(input.getLong(), input.getLong());
            case INTERVAL -> {
                long micros = input.getLong();
                int days = input.getInt();
                yield new Interval(input.getInt(), days, micros).toValue();
            }
            case BYTEA -> {
                byte[] bytes = new byte[input.remaining()];
                input.get(bytes);
                yield bytes;
            }
            case JSONB -> {
                if (input.get() != JSONB_VERSION) {
                    throw createFormatError(type);
                }
                yield readText(input, type);
            }
            case CHAR -> Character.toString(Byte.toUnsignedInt(input.get())).replace("\0", "");
            case INT2VECTOR, OIDVECTOR -> readArray(input, type);
            case TEXT, VARCHAR, BPCHAR, NAME, JSON, ENUM, UNKNOWN, VOID -> readText(input, type);
        };
    }

    private static long readDateTime(ByteBuffer input, TypeKind kind) {
        if (kind == TypeKind.DATE) {
            long date = input.getInt();
            return DateTimes.isInfiniteDate(date) ? date : DateTimes.checkDate(date);
        }
        long micros = input.getLong();
        if (kind == TypeKind.TIME && (micros < 0 || micros > DateTimes.MICROS_PER_DAY)) {
            throw DateTimes.createRangeError("time");
        }
        return DateTimes.isInfinite(micros) ? micros : DateTimes.checkTimestamp(micros);
    }

    private static Object readText(ByteBuffer input, SqlType type) {
        int offset = input.arrayOffset() + input.position();
        int length = input.remaining();
        if (!Utf8.isWellFormed(input.array(), offset, length)) {
            throw new SqlException(SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
        }
        input.position(input.limit());
        return TextFormat.parse(new String(input.array(), offset, length, UTF_8), type, ZoneOffset.UTC);
    }

    /** Layout, all int16: group count, weight of the first group, sign, scale, then the base-10,000 groups. */
    private static void writeNumeric(ByteWriter output, BigDecimal value) {
        ValueCosts.chargeValue(value, 0);
        byte[] text = Decimals.format(value).getBytes(UTF_8);
        writeNumeric(output, text, 0, text.length);
    }

    /** Writes the numeric whose plain ASCII form is {@code text[from, to)}, as base-10000 groups around the point. */
    public static void writeNumeric(ByteWriter output, byte[] text, int from, int to) {
        int start = text[from] == '-' ? from + 1 : from;
        int point = start;
        while (point < to && text[point] != '.') {
            point++;
        }
        int scale = Math.max(0, to - point - 1);
        int firstWeight = (point - start - 1) / Numerics.GROUP_DIGITS;
        int lastWeight = -Math.ceilDiv(scale, Numerics.GROUP_DIGITS);
        while (firstWeight >= lastWeight && readGroup(text, start, point, to, firstWeight) == 0) {
            firstWeight--;
        }
        while (firstWeight > lastWeight && readGroup(text, start, point, to, lastWeight) == 0) {
            lastWeight++;
        }
        output.writeShort(firstWeight - lastWeight + 1);
        output.writeShort(firstWeight < lastWeight ? 0 : firstWeight);
        output.writeShort(start > from ? NUMERIC_NEGATIVE : 0);
        output.writeShort(scale);
        for (int weight = firstWeight; weight >= lastWeight; weight--) {
            output.writeShort(readGroup(text, start, point, to, weight));
        }
    }

    private static int readGroup(byte[] text, int start, int point, int end, int weight) {
        int first = point - (weight + 1) * Numerics.GROUP_DIGITS + (weight < 0 ? 1 : 0);
        int group = 0;
        for (int i = first; i < first + Numerics.GROUP_DIGITS; i++) {
            group = group * 10 + (i >= start && i < end ? text[i] - '0' : 0);
        }
        return group;
    }

    private static BigDecimal readNumeric(ByteBuffer input) {
        int groupCount = input.getChar();
        int weight = input.getShort();
        int sign = input.getChar();
        int scale = input.getChar();
        if (sign != 0 && sign != NUMERIC_NEGATIVE) {
            throw Numerics.createNonFiniteError();
        }
        if (scale > Numerics.MAX_SCALE) {
            throw createFormatError(SqlType.NUMERIC);
        }
        StringBuilder digits = new StringBuilder(sign == 0 ? "0" : "-0");
        for (int i = 0; i < groupCount; i++) {
            String group = Integer.toString(input.getChar());
            if (group.length() > Numerics.GROUP_DIGITS) {
                throw createFormatError(SqlType.NUMERIC);
            }
            digits.append(Strings.padStart(group, Numerics.GROUP_DIGITS, '0'));
        }
        WorkMeter.chargeWork(Decimals.estimateWorkUnits(digits.length()));
        BigDecimal value =
                Decimals.parse(digits.toString()).scaleByPowerOfTen((weight + 1 - groupCount) * Numerics.GROUP_DIGITS);
        ValueCosts.chargeValue(value, 1);
        WorkMeter.chargeMemory(scale);
        return value.setScale(scale, RoundingMode.DOWN);
    }

    /** Layout, all int32: dimension count, has nulls, element OID, length and lower bound, then sized elements. */
    private static void writeArray(ByteWriter output, List<?> elements, SqlType type) {
        if (elements instanceof PackedArray array) {
            reserveElements(output, array, type.elementType());
        }
        output.writeInt(elements.isEmpty() ? 0 : 1);
        output.writeInt(elements.stream().anyMatch(Objects::isNull) ? 1 : 0);
        output.writeInt(type.elementType().oid());
        if (!elements.isEmpty()) {
            output.writeInt(elements.size());
            output.writeInt(type.isArray() ? 1 : 0);
        }
        for (Object element : elements) {
            output.writeInt(NULL_LENGTH);
            if (element != null) {
                int start = output.size();
                write(output, element, type.elementType());
                output.setInt(start - Integer.BYTES, output.size() - start);
            }
        }
    }

    /** The charge of a row covers only the packed size of {@code array}, which its binary form exceeds up to 12 times. */
    private static void reserveElements(ByteWriter output, PackedArray array, SqlType elementType) {
        int fixedBytes = Integer.BYTES + (elementType.hasVariableSize() ? NUMERIC_HEADER_BYTES : elementType.length());
        long byteCount =
                (long) fixedBytes * array.size() + (elementType.hasVariableSize() ? array.estimatePackedBytes() : 0);
        WorkMeter.chargeMemory(byteCount);
        output.reserve(Math.toIntExact(byteCount));
    }

    private static List<@Nullable Object> readArray(ByteBuffer input, SqlType type) {
        int dimensionCount = input.getInt();
        int hasNulls = input.getInt();
        if (input.getInt() != type.elementType().oid() || hasNulls >>> 1 != 0) {
            throw createFormatError(type);
        }
        int elementCount = dimensionCount == 0 ? 0 : input.getInt();
        if (dimensionCount != 0 && (dimensionCount != 1 || input.getInt() != (type.isArray() ? 1 : 0))) {
            throw SqlException.unsupported("an array with several dimensions or a lower bound other than 1");
        }
        List<@Nullable Object> elements = new ArrayList<>();
        for (int i = 0; i < elementCount; i++) {
            WorkMeter.chargeMemory(ArrayText.getElementBytes(type.elementType()));
            int length = input.getInt();
            if (length < NULL_LENGTH || length > input.remaining()) {
                throw createFormatError(type);
            }
            elements.add(
                    length == NULL_LENGTH
                            ? null
                            : decodeAll(input.slice(input.position(), length), type.elementType()));
            input.position(input.position() + Math.max(0, length));
        }
        return elements;
    }

    private static SqlException createFormatError(SqlType type) {
        return new SqlException(
                SqlState.INVALID_BINARY_REPRESENTATION, "incorrect binary data format for type " + type);
    }
}
