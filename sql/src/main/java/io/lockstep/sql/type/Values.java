package io.lockstep.sql.type;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.storage.PackedArray;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Spliterator;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Compares SQL values. The Java class of a value determines its order, so no type is needed. */
public final class Values {
    /** The most characters that a function may produce. */
    public static final int MAX_TEXT_LENGTH = 32 << 20;

    private static final int MIN_INSPECTED_TEXT_LENGTH = 256;

    private Values() {}

    public static void checkLength(long length) {
        if (length > MAX_TEXT_LENGTH) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a value of " + length + " characters exceeds the limit of " + MAX_TEXT_LENGTH);
        }
    }

    /** Compares two values of one type in SQL's ascending order, with null last. */
    public static int compare(@Nullable Object left, @Nullable Object right) {
        if (left == null || right == null) {
            return Boolean.compare(left == null, right == null);
        }
        if (left instanceof Long value) {
            return Long.compare(value, (Long) right);
        }
        return switch (left) {
            case String value -> compareText(value, (String) right);
            case BigDecimal value -> value.compareTo((BigDecimal) right);
            // Adding 0.0 turns -0.0 into 0.0. NaN equals itself and sorts last, as in PostgreSQL.
            case Double value -> Double.compare(value + 0.0, (Double) right + 0.0);
            case Boolean value -> value.compareTo((Boolean) right);
            case UUID value -> compareUuids(value, (UUID) right);
            case byte[] value -> Arrays.compareUnsigned(value, (byte[]) right);
            case List<?> value -> compareLists(value, (List<?>) right);
            default -> throw new IllegalArgumentException("not a SQL value: " + left.getClass());
        };
    }

    /** Returns {@code value} in a form whose {@code equals} and {@code hashCode} use the content of a bytea, also in an array. */
    public static @Nullable Object wrapForEquality(@Nullable Object value) {
        return switch (value) {
            case byte[] bytes -> ByteBuffer.wrap(bytes);
            case List<?> elements ->
                elements instanceof Series
                        ? elements
                        : elements.stream().map(Values::wrapForEquality).toList();
            case null, default -> value;
        };
    }

    /** Compares in UTF-8 byte order, which differs from UTF-16 order for supplementary characters. */
    public static int compareText(String left, String right) {
        int commonLength = Math.min(left.length(), right.length());
        for (int i = 0; i < commonLength; i++) {
            if (left.charAt(i) != right.charAt(i)) {
                return Integer.compare(left.codePointAt(i), right.codePointAt(i));
            }
        }
        return Integer.compare(left.length(), right.length());
    }

    private static int compareUuids(UUID left, UUID right) {
        int order = Long.compareUnsigned(left.getMostSignificantBits(), right.getMostSignificantBits());
        return order != 0
                ? order
                : Long.compareUnsigned(left.getLeastSignificantBits(), right.getLeastSignificantBits());
    }

    private static int compareLists(List<?> left, List<?> right) {
        for (int i = 0; i < left.size() && i < right.size(); i++) {
            int order = compare(left.get(i), right.get(i));
            if (order != 0) {
                return order;
            }
        }
        return Integer.compare(left.size(), right.size());
    }

    /** Estimates the heap size of {@code row}. */
    public static long estimateRowBytes(@Nullable Object[] row) {
        long byteCount = 16;
        for (Object value : row) {
            byteCount += estimateValueBytes(value);
        }
        return byteCount;
    }

    /** Estimates the heap size of {@code value} and a reference to it. */
    public static long estimateValueBytes(@Nullable Object value) {
        if (value == null || value instanceof Long) {
            return 24;
        }
        if (value instanceof String text) {
            return 48L + estimateTextBytes(text);
        }
        if (value instanceof byte[] bytes) {
            return 24L + bytes.length;
        }
        if (value instanceof BigDecimal number) {
            return 48L + number.precision() + Math.abs((long) number.scale());
        }
        if (value instanceof PackedArray array) {
            return array.estimatePackedBytes();
        }
        long byteCount = 48;
        if (value instanceof List<?> elements && !(value instanceof Series)) {
            for (Object element : elements) {
                byteCount += estimateValueBytes(element);
            }
        }
        return byteCount;
    }

    private static long estimateTextBytes(String text) {
        return text.length() < MIN_INSPECTED_TEXT_LENGTH
                ? text.length()
                : (long) text.length() * getBytesPerCharacter(text);
    }

    /** Returns 1 if the JVM stores {@code text} as Latin-1, and otherwise 2. It takes constant time. */
    public static int getBytesPerCharacter(String text) {
        // Only for Latin-1 is the number of code points known without a scan.
        return text.codePoints().spliterator().hasCharacteristics(Spliterator.SIZED) ? 1 : 2;
    }
}
