package io.lockstep.projector.operator.aggregate;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.RowCodec;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** A mutable decimal that is read from and written to fields. It allocates nothing while its digits fit in a long. */
final class DecimalSum {
    /** A field of this length, with its sign and decimal point, always fits. */
    private static final int MAX_COMPACT_LENGTH = 18;

    private long unscaledValue;
    private int scale;

    /** Replaces the other fields if it is not null. */
    private @Nullable BigDecimal largeValue;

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
        unscaledValue = 0;
        scale = 0;
        largeValue = null;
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
        int start = RowCodec.payloadOffset(row, offset);
        int end = RowCodec.skipField(row, offset);
        if (largeValue == null && end - start <= MAX_COMPACT_LENGTH) {
            int fieldScale = readScale(row, offset);
            int newScale = Math.max(scale, fieldScale);
            long own = LongMath.saturatedMultiply(unscaledValue, LongMath.pow(10, newScale - scale));
            long added = LongMath.saturatedMultiply(
                    LongMath.saturatedMultiply(parseUnscaled(row, start, end), weight),
                    LongMath.pow(10, newScale - fieldScale));
            if (isFarFromOverflow(own) && isFarFromOverflow(added)) {
                unscaledValue = own + added;
                scale = newScale;
                return;
            }
        }
        BigDecimal operand = (BigDecimal) requireNonNull(RowCodec.readValue(row, offset));
        largeValue = toBigDecimal().add(operand.multiply(BigDecimal.valueOf(weight)));
    }

    int scale() {
        return largeValue != null ? largeValue.scale() : scale;
    }

    BigDecimal toBigDecimal() {
        return largeValue != null ? largeValue : BigDecimal.valueOf(unscaledValue, scale);
    }

    void writeField(ByteWriter output) {
        if (largeValue != null) {
            RowCodec.writeValue(output, largeValue);
        } else {
            RowCodec.writeDecimal(output, unscaledValue, scale);
        }
    }

    private static boolean isFarFromOverflow(long value) {
        return value > Long.MIN_VALUE / 2 && value < Long.MAX_VALUE / 2;
    }

    private static long parseUnscaled(byte[] row, int start, int end) {
        long magnitude = 0;
        for (int index = start; index < end; index++) {
            magnitude = row[index] < '0' ? magnitude : magnitude * 10 + (row[index] - '0');
        }
        return row[start] == '-' ? -magnitude : magnitude;
    }
}
