package io.lockstep.sql.type;

import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.storage.Decimals;
import io.lockstep.storage.PackedArray;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Charges the {@link WorkMeter} for reading, copying and encoding values. */
public final class ValueCosts {

    private static final int MAX_SMALL_LENGTH = 256;
    private static final int UNITS_PER_BYTE = 8;
    private static final int UNITS_PER_VALUE = 50;
    private static final int UNITS_PER_SORTED_ELEMENT = 100;
    private static final int BYTES_PER_SORTED_ELEMENT = 48;

    /** The values of a row, their UTF-8 form and the encoded row exist at the same time. */
    private static final int ROW_COPY_COUNT = 3;

    private ValueCosts() {}

    /** Returns whether one pass over {@code value} is too cheap to be worth a charge. */
    public static boolean isSmall(@Nullable Object value) {
        if (value == null || value instanceof Long) {
            return true;
        }
        if (value instanceof String text) {
            return text.length() <= MAX_SMALL_LENGTH;
        }
        if (value instanceof BigDecimal number) {
            return countDigits(number) <= MAX_SMALL_LENGTH;
        }
        return value instanceof byte[] bytes ? bytes.length <= MAX_SMALL_LENGTH : !(value instanceof List);
    }

    /** Estimates the work of one pass over {@code value}, such as a comparison or a conversion to text. */
    public static long estimateWorkUnits(@Nullable Object value) {
        return UNITS_PER_VALUE
                + switch (value) {
                    case String text -> (long) UNITS_PER_BYTE * text.length();
                    case byte[] bytes -> (long) UNITS_PER_BYTE * bytes.length;
                    case BigDecimal number -> Decimals.estimateWorkUnits(countDigits(number));
                    case Series _ -> 0;
                    case PackedArray array ->
                        (long) UNITS_PER_VALUE * array.size() + UNITS_PER_BYTE * array.estimatePackedBytes();
                    case List<?> elements -> {
                        long unitCount = 0;
                        for (Object element : elements) {
                            unitCount += estimateWorkUnits(element);
                        }
                        yield unitCount;
                    }
                    case null, default -> 0;
                };
    }

    /** Charges one pass over {@code value}, and the memory of {@code copyCount} copies of it. */
    public static void chargeValue(@Nullable Object value, int copyCount) {
        if (isSmall(value)) {
            return;
        }
        if (value instanceof List<?> elements && !(value instanceof Series)) {
            // The estimates themselves visit every element.
            WorkMeter.chargeWork((long) UNITS_PER_BYTE * elements.size());
        }
        WorkMeter.chargeWork(estimateWorkUnits(value));
        if (copyCount > 0) {
            long copyBytes = value instanceof PackedArray array
                    ? array.estimateDecodedBytes()
                    : Values.estimateValueBytes(value);
            WorkMeter.chargeMemory(copyCount * copyBytes);
        }
    }

    /** Like {@link Values#compare}, with a charge. */
    public static int compareMetered(@Nullable Object left, @Nullable Object right) {
        if (left instanceof String text && right instanceof String other) {
            int commonLength = Math.min(text.length(), other.length());
            if (commonLength > MAX_SMALL_LENGTH) {
                WorkMeter.chargeWork(commonLength);
            }
        } else if (!(left instanceof Long)) {
            chargeValue(left, 0);
            chargeValue(right, 0);
        }
        return Values.compare(left, right);
    }

    /** Charges building a sorted set or map of {@code elementCount} elements. */
    public static void chargeSortedSet(int elementCount) {
        WorkMeter.chargeWork((long) UNITS_PER_SORTED_ELEMENT * elementCount);
        WorkMeter.chargeMemory((long) BYTES_PER_SORTED_ELEMENT * elementCount);
    }

    /**
     * Charges the encoding of {@code row}, and ensures that the current computation has the memory for it.
     *
     * @return the size of the values that are not small
     */
    public static long chargeRow(@Nullable Object[] row) {
        long byteCount = 0;
        for (int index = 0; index < row.length; index++) {
            Object value = row[index];
            if (!isSmall(value)) {
                chargeValue(value, 0);
                byteCount += Values.estimateValueBytes(value);
                if (value instanceof BigDecimal number) {
                    // An equal value, in case a loop encodes the row later.
                    row[index] = Decimals.preformat(number);
                }
            }
        }
        reserveRowMemory(byteCount);
        return byteCount;
    }

    /** Ensures that a computation has the memory to encode a row of {@code byteCount} bytes. It charges no work. */
    public static void reserveRowMemory(long byteCount) {
        if (byteCount > 0) {
            WorkMeter meter = WorkMeter.getCurrent();
            long previousBytes = meter.getAllocatedBytes();
            meter.setAllocatedBytes(previousBytes + ROW_COPY_COUNT * byteCount);
            meter.setAllocatedBytes(previousBytes);
        }
    }

    /** Like {@link #chargeRow}, for a row of {@code byteCount} bytes that is about to be decoded. */
    public static void chargeEncodedRow(int byteCount) {
        if (byteCount > MAX_SMALL_LENGTH) {
            WorkMeter.chargeWork((long) UNITS_PER_BYTE * byteCount);
            WorkMeter.chargeTemporaryMemory((long) ROW_COPY_COUNT * byteCount);
        }
    }

    /** Returns an upper bound of the digits in the plain text of {@code number}. */
    private static long countDigits(BigDecimal number) {
        return number.precision() + Math.abs((long) number.scale());
    }
}
