package io.lockstep.sql.type;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.storage.Decimals;
import io.lockstep.storage.PackedArray;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** PostgreSQL's text input and output of every type. */
public final class TextFormat {
    private static final Pattern UUID_DIGITS = Pattern.compile("\\p{XDigit}{4}(?:-?\\p{XDigit}{4}){7}");
    private static final Pattern BYTEA_TOKEN = Pattern.compile("([^\\\\]+)|\\\\(\\\\)|\\\\([0-3][0-7]{2})?");

    private static final String TIMESTAMP_END_TEXT =
            formatLong(DateTimes.TIMESTAMP_END_MICROS, TypeKind.TIMESTAMP, ZoneOffset.UTC);
    private static final int MAX_UNMETERED_LENGTH = 256;
    private static final long UNITS_PER_MATCHED_CHARACTER = 30;

    private TextFormat() {}

    /** Parses {@code text} and applies the typmod of {@code type} as an assignment does. */
    public static Object parse(String text, SqlType type, ZoneId zone) {
        ValueCosts.chargeValue(text, 0);
        if (type.isArray()) {
            return ArrayText.parse(text, type.elementType(), createElementParser(type, zone));
        }
        TypeKind kind = type.kind();
        if (!type.hasVariableSize() || kind == TypeKind.BYTEA) {
            chargePatternMatch(text);
        }
        Object value = switch (kind) {
            case SMALLINT, INTEGER, BIGINT, OID, REGCLASS, REGTYPE, REGPROC, REGNAMESPACE, REGROLE ->
                NumberText.parseInteger(text, kind);
            case TEXT, VARCHAR, BPCHAR, UNKNOWN -> checkText(text);
            case NAME -> Identifiers.truncate(checkText(text), Identifiers.MAX_BYTE_LENGTH);
            case CHAR -> Typmods.apply(checkText(text), SqlType.varchar(1), true);
            case NUMERIC -> NumberText.parseNumeric(text);
            case REAL, DOUBLE -> NumberText.parseFloatingPoint(text, kind);
            case BOOLEAN -> parseBoolean(text);
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> DateTimeParser.parse(text, kind, zone);
            case INTERVAL -> IntervalFormat.parse(text).toValue();
            case UUID -> parseUuid(text);
            case ENUM -> requireNonNull(type.enumType()).parse(text);
            case BYTEA -> parseBytea(text);
            case JSONB, JSON -> parseJson(text, kind);
            case INT2VECTOR, OIDVECTOR ->
                Splitter.on(' ')
                        .omitEmptyStrings()
                        .splitToStream(text)
                        .map(element ->
                                ArrayText.parseElement(element, type.elementType(), createElementParser(type, zone)))
                        .toList();
            case VOID -> "";
        };
        return Typmods.apply(value, type, false);
    }

    /**
     * Inverts {@link #format} in UTC for a value that a table held. Functions and earlier releases have stored values
     * that {@link #parse} refuses, so this applies neither the limits of input nor the typmod.
     */
    public static Object parseStored(String text, SqlType type) {
        if (type.isArray()) {
            SqlType elementType = type.elementType();
            return ArrayText.parse(text, elementType, element -> parseStored(element, elementType));
        }
        return switch (type.kind()) {
            case TEXT, VARCHAR, NAME, JSON, JSONB -> text;
            case BPCHAR -> type.isPadded() ? text : parse(text, type.withoutTypmod(), ZoneOffset.UTC);
            case NUMERIC -> Decimals.parse(text);
            case TIMESTAMP, TIMESTAMPTZ ->
                text.startsWith(TIMESTAMP_END_TEXT)
                        ? DateTimes.TIMESTAMP_END_MICROS
                        : DateTimeParser.parse(text, type.kind(), ZoneOffset.UTC);
            default -> parse(text, type.withoutTypmod(), ZoneOffset.UTC);
        };
    }

    private static Function<String, Object> createElementParser(SqlType type, ZoneId zone) {
        SqlType elementType = type.elementType();
        return element -> parse(element, elementType, zone);
    }

    /** Formats {@code value}. A {@code reg*} value prints as a number: only a cast to text resolves its name. */
    public static String format(Object value, SqlType type, ZoneId zone) {
        return switch (value) {
            case String text when type.kind() == TypeKind.ENUM -> EnumReference.getLabel(text);
            case String text ->
                type.kind() == TypeKind.BPCHAR && type.typmod() >= 0 ? padText(text, type.maxLength()) : text;
            case Long number -> formatLong(number, type.kind(), zone);
            case BigDecimal number -> {
                ValueCosts.chargeValue(number, 0);
                yield Decimals.format(number);
            }
            case Double number -> NumberText.formatFloatingPoint(number, type.kind());
            case Boolean flag -> flag ? "t" : "f";
            case UUID uuid -> uuid.toString();
            case byte[] bytes -> formatHex("\\x", bytes);
            case List<?> elements when type.isArray() -> ArrayText.format(elements, type.elementType(), zone);
            case List<?> fields when type.is(TypeKind.INTERVAL) -> IntervalFormat.format(Interval.fromValue(fields));
            case List<?> vector -> {
                TextBuilder output = new TextBuilder();
                vector.forEach(element ->
                        output.append(output.length() == 0 ? "" : " ").append(String.valueOf(element)));
                yield output.build();
            }
            default -> throw new IllegalArgumentException("not a value of type " + type + ": " + value.getClass());
        };
    }

    /** Appends {@link #format} as UTF-8, without a string in between for integers, dates and times. */
    public static void write(ByteWriter output, Object value, SqlType type, ZoneId zone) {
        if (value instanceof Long number) {
            output.setSize(writeLong(output.reserve(AsciiWriter.MAX_LENGTH), output.size(), number, type.kind(), zone));
        } else {
            String text = format(value, type, zone);
            if (value instanceof PackedArray) {
                // The charge of the row covers only the packed size.
                WorkMeter.chargeTemporaryMemory(text.length());
            }
            output.writeBytes(text.getBytes(UTF_8));
        }
    }

    /** Returns {@code prefix} followed by two hexadecimal digits for each of {@code bytes}. */
    public static String formatHex(String prefix, byte[] bytes) {
        WorkMeter.chargeTemporaryMemory(4L * bytes.length);
        return prefix + HexFormat.of().formatHex(bytes);
    }

    private static String padText(String text, int length) {
        if (length > MAX_UNMETERED_LENGTH) {
            WorkMeter.chargeMemory(3L * length);
        }
        return text + " ".repeat(Math.max(0, length - text.codePointCount(0, text.length())));
    }

    private static void chargePatternMatch(String text) {
        if (text.length() > MAX_UNMETERED_LENGTH) {
            WorkMeter.chargeWork(UNITS_PER_MATCHED_CHARACTER * text.length());
        }
    }

    private static String parseJson(String text, TypeKind kind) {
        WorkMeter meter = WorkMeter.getCurrent();
        long previousBytes = meter.getAllocatedBytes();
        JsonNode document = Jsonb.parse(text);
        String value = kind == TypeKind.JSONB ? Jsonb.format(document) : text;
        meter.setAllocatedBytes(previousBytes + Values.estimateValueBytes(value));
        return value;
    }

    private static String formatLong(long value, TypeKind kind, ZoneId zone) {
        byte[] buffer = new byte[AsciiWriter.MAX_LENGTH];
        return new String(buffer, 0, writeLong(buffer, 0, value, kind, zone), US_ASCII);
    }

    private static int writeLong(byte[] buffer, int offset, long value, TypeKind kind, ZoneId zone) {
        return switch (kind) {
            case DATE -> AsciiWriter.writeDate(buffer, offset, value);
            case TIME -> AsciiWriter.writeTime(buffer, offset, value);
            case TIMESTAMP -> AsciiWriter.writeTimestamp(buffer, offset, value);
            case TIMESTAMPTZ ->
                AsciiWriter.writeTimestampTz(buffer, offset, value, DateTimes.getOffsetSeconds(value, zone));
            default -> AsciiWriter.writeLong(buffer, offset, value);
        };
    }

    private static String checkText(String text) {
        if (text.indexOf('\0') >= 0) {
            throw new SqlException(
                    SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\": 0x00");
        }
        return text;
    }

    private static boolean parseBoolean(String input) {
        return switch (input.trim().toLowerCase(Locale.ROOT)) {
            case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
            case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
            default -> throw createSyntaxError(input, TypeKind.BOOLEAN);
        };
    }

    private static UUID parseUuid(String input) {
        String text = input.startsWith("{") && input.endsWith("}") ? input.substring(1, input.length() - 1) : input;
        if (!UUID_DIGITS.matcher(text).matches()) {
            throw createSyntaxError(input, TypeKind.UUID);
        }
        String digits = text.replace("-", "");
        return new UUID(HexFormat.fromHexDigitsToLong(digits, 0, 16), HexFormat.fromHexDigitsToLong(digits, 16, 32));
    }

    private static byte[] parseBytea(String text) {
        if (text.startsWith("\\x")) {
            return parseHex(text.substring(2));
        }
        ByteWriter output = new ByteWriter();
        for (Matcher token = BYTEA_TOKEN.matcher(text); token.find(); ) {
            if (token.group(1) != null) {
                output.writeBytes(token.group(1).getBytes(UTF_8));
            } else if (token.group(2) != null) {
                output.writeByte('\\');
            } else if (token.group(3) != null) {
                output.writeByte(Integer.parseInt(token.group(3), 8));
            } else {
                throw createSyntaxError(text, TypeKind.BYTEA);
            }
        }
        return output.toByteArray();
    }

    private static byte[] parseHex(String digits) {
        try {
            return HexFormat.of().parseHex(CharMatcher.whitespace().removeFrom(digits));
        } catch (IllegalArgumentException e) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid hexadecimal data: " + e.getMessage());
        }
    }

    static SqlException createSyntaxError(String input, TypeKind kind) {
        return new SqlException(
                SqlState.INVALID_TEXT_REPRESENTATION,
                "invalid input syntax for type " + kind.displayName() + ": \"" + input + "\"");
    }
}
