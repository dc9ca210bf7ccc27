package io.lockstep.projector.operator.aggregate;

import com.google.common.primitives.Bytes;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.type.Numerics;
import io.lockstep.storage.RowCodec;
import java.math.BigDecimal;
import java.util.Arrays;

/**
 * A mutable decimal with one digit per byte, as fields have it. Converting to and from {@link BigDecimal} would allocate for
 * every row, and take more than linear time for a long value.
 */
final class DecimalSum {
    private static final int FACTOR_DIGITS = 9;
    private static final long FACTOR_BASE = 1_000_000_000;

    /** The magnitude, least significant digit first. The last of the {@link #digitCount} is not zero. */
    private byte[] digits = new byte[32];

    private int digitCount;
    private int scale;
    private boolean isNegative;

    /** Returns the number of fractional digits of the decimal field at {@code offset}. */
    static int readScale(byte[] row, int offset) {
        int end = RowCodec.skipField(row, offset);
        for (int index = RowCodec.payloadOffset(row, offset); index < end; index++) {
            if (row[index] == '.') {
                return end - index - 1;
            }
        }
        return 0;
    }

    void setZero() {
        digitCount = 0;
        scale = 0;
        isNegative = false;
    }

    /** Reads null as zero. */
    void readField(byte[] row, int offset) {
        setZero();
        if (!RowCodec.isNull(row, offset)) {
            addField(row, offset, 1);
        }
    }

    /** Adds {@code weight} times the decimal field at {@code offset}. The scale becomes the larger of both. */
    void addField(byte[] row, int offset, long weight) {
        int fieldScale = readScale(row, offset);
        if (fieldScale > scale) {
            truncateToScale(fieldScale);
        }
        addMultiple(row, offset, weight % FACTOR_BASE, scale - fieldScale);
        if (weight / FACTOR_BASE != 0) {
            addMultiple(row, offset, weight / FACTOR_BASE, scale - fieldScale + FACTOR_DIGITS);
        }
    }

    /** Appends the value with {@code fieldScale} fractional digits. The further ones must be zeros. */
    void writeField(ByteWriter output, int fieldScale) {
        int highestIndex = Math.max(digitCount - 1, scale);
        int lowestIndex = scale - fieldScale;
        int length = highestIndex - lowestIndex + 1 + (fieldScale > 0 ? 1 : 0) + (isNegative ? 1 : 0);
        RowCodec.writeDecimalHeader(output, length);
        byte[] text = output.reserve(length);
        int position = output.size();
        output.setSize(position + length);
        if (isNegative) {
            text[position++] = '-';
        }
        for (int index = highestIndex; index >= lowestIndex; index--) {
            if (index == scale - 1) {
                text[position++] = '.';
            }
            text[position++] = (byte) ('0' + getDigit(index));
        }
    }

    void writeField(ByteWriter output) {
        writeField(output, scale);
    }

    /** Like {@link Numerics#divide}, by a positive {@code divisor}. */
    void divideBy(long divisor) {
        int weight = digitCount == 0 ? 0 : Math.floorDiv(digitCount - scale - 1, Numerics.GROUP_DIGITS);
        int leadingGroup = 0;
        for (int index = digitCount - 1; index >= scale + weight * Numerics.GROUP_DIGITS; index--) {
            leadingGroup = leadingGroup * 10 + getDigit(index);
        }
        // One further digit decides the rounding.
        truncateToScale(Numerics.selectQuotientScale(weight, leadingGroup, scale, divisor) + 1);
        long remainder = 0;
        for (int index = digitCount - 1; index >= 0; index--) {
            remainder = Math.addExact(Math.multiplyExact(remainder, 10), digits[index]);
            digits[index] = (byte) (remainder / divisor);
            remainder %= divisor;
        }
        propagateCarry(0, 5);
        truncateToScale(scale - 1);
    }

    /** Adds the field times {@code factor}, with its last digit at index {@code shift}. */
    private void addMultiple(byte[] row, int offset, long factor, int shift) {
        int start = RowCodec.payloadOffset(row, offset);
        int end = RowCodec.skipField(row, offset);
        long signedFactor = (row[start] == '-') == isNegative ? factor : -factor;
        extendTo(shift + end - start);
        int index = shift;
        long carry = 0;
        for (int position = end - 1; position >= start; position--) {
            if (row[position] >= '0') {
                carry = setDigit(index, carry + digits[index] + (row[position] - '0') * signedFactor);
                index++;
            }
        }
        propagateCarry(index, carry);
    }

    private void propagateCarry(int firstIndex, long firstCarry) {
        long carry = firstCarry;
        for (int index = firstIndex; carry != 0 && (carry != -1 || index < digitCount); index++) {
            extendTo(index + 1);
            carry = setDigit(index, carry + digits[index]);
        }
        if (carry == -1) {
            // The digits are the ten's complement of a magnitude with the other sign.
            isNegative = !isNegative;
            carry = 0;
            for (int index = 0; index < digitCount; index++) {
                carry = setDigit(index, carry - digits[index]);
            }
            propagateCarry(digitCount, carry + 1);
        }
        removeLeadingZeros();
    }

    /** Stores the last digit of {@code value}, and returns the carry. */
    private long setDigit(int index, long value) {
        long carry = Math.floorDiv(value, 10);
        digits[index] = (byte) (value - carry * 10);
        return carry;
    }

    private int getDigit(int index) {
        return index >= 0 && index < digitCount ? digits[index] : 0;
    }

    /** Appends zeros to the fraction, or drops digits of it. */
    private void truncateToScale(int newScale) {
        int addedCount = Math.max(newScale - scale, 0);
        int droppedCount = Math.clamp(scale - newScale, 0, digitCount);
        int keptCount = digitCount - droppedCount;
        extendTo(digitCount + addedCount);
        System.arraycopy(digits, droppedCount, digits, addedCount, keptCount);
        Arrays.fill(digits, 0, addedCount, (byte) 0);
        digitCount = keptCount + addedCount;
        scale = newScale;
        removeLeadingZeros();
    }

    private void extendTo(int minDigitCount) {
        if (minDigitCount > digitCount) {
            digits = Bytes.ensureCapacity(digits, minDigitCount, 2 * FACTOR_DIGITS);
            Arrays.fill(digits, digitCount, minDigitCount, (byte) 0);
            digitCount = minDigitCount;
        }
    }

    private void removeLeadingZeros() {
        while (digitCount > 0 && digits[digitCount - 1] == 0) {
            digitCount--;
        }
        isNegative &= digitCount > 0;
    }
}
