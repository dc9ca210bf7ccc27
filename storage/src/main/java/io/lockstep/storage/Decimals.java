package io.lockstep.storage;

import ch.randelshofer.fastdoubleparser.JavaBigDecimalParser;
import io.lockstep.runtime.work.WorkMeter;
import java.math.BigDecimal;

/** Converts between decimals and their digits, which takes more than linear time. */
public final class Decimals {
    /** Up to this length the JDK's quadratic parser is fast, and a conversion is not worth recording. */
    static final int MAX_SHORT_LENGTH = 256;

    /** A long value with its plain text and precision, which would each take milliseconds to compute again. */
    @SuppressWarnings("serial") // Never serialized.
    private static final class FormattedDecimal extends BigDecimal {
        private final String plainText;
        private final int digitCount;

        FormattedDecimal(BigDecimal value, String plainText) {
            super(value.unscaledValue(), value.scale());
            this.plainText = plainText;
            this.digitCount = value.precision();
        }

        @Override
        public int precision() {
            return digitCount;
        }
    }

    private Decimals() {}

    /** Estimates the {@link WorkMeter} units of a conversion or an arithmetic operation. */
    public static long estimateWorkUnits(long digitCount) {
        return digitCount * (8 + (long) Math.sqrt((double) digitCount));
    }

    /** Like {@link BigDecimal#BigDecimal(String)}, in less than quadratic time. */
    public static BigDecimal parse(String text) {
        recordConversion(text.length());
        return text.length() <= MAX_SHORT_LENGTH ? new BigDecimal(text) : JavaBigDecimalParser.parseBigDecimal(text);
    }

    /** Parses a result of {@link #format}. Formatting the value again takes no work. */
    static BigDecimal parseFormatted(String plainText) {
        BigDecimal value = parse(plainText);
        return plainText.length() <= MAX_SHORT_LENGTH ? value : new FormattedDecimal(value, plainText);
    }

    /** Returns an equal value that takes no work to format, so that a computation can convert it for an event loop. */
    public static BigDecimal preformat(BigDecimal value) {
        return value instanceof FormattedDecimal ? value : new FormattedDecimal(value, format(value));
    }

    /** Like {@link BigDecimal#toPlainString}. */
    public static String format(BigDecimal value) {
        if (value instanceof FormattedDecimal formatted) {
            return formatted.plainText;
        }
        if (value.precision() <= MAX_SHORT_LENGTH) {
            return value.toPlainString();
        }
        recordConversion(value.precision());
        String text = value.toString();
        return text.indexOf('E') < 0 ? text : value.toPlainString();
    }

    private static void recordConversion(int digitCount) {
        if (digitCount > MAX_SHORT_LENGTH) {
            WorkMeter.recordWork(estimateWorkUnits(digitCount));
        }
    }
}
