package io.lockstep.storage;

import ch.randelshofer.fastdoubleparser.JavaBigDecimalParser;
import io.lockstep.runtime.work.WorkMeter;
import java.math.BigDecimal;

/** Converts between decimals and their digits, which takes more than linear time. */
public final class Decimals {
    /** Up to this length the JDK's quadratic parser is fast, and a conversion is not worth recording. */
    static final int MAX_SHORT_LENGTH = 256;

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

    /**
     * Like {@link BigDecimal#toPlainString}. A long value keeps its text, so a computation can convert it before an event
     * loop needs it.
     */
    public static String format(BigDecimal value) {
        if (value.precision() <= MAX_SHORT_LENGTH) {
            return value.toPlainString();
        }
        recordConversion(value.precision());
        String text = value.toString();
        return text.indexOf('E') < 0 ? text : value.toPlainString();
    }

    /** Returns the digits of the unscaled value. */
    static String formatDigits(BigDecimal value) {
        if (value.precision() <= MAX_SHORT_LENGTH || value.scale() < 0) {
            return value.unscaledValue().abs().toString();
        }
        String text = format(value).replace(".", "");
        return text.substring(text.length() - value.precision());
    }

    private static void recordConversion(int digitCount) {
        if (digitCount > MAX_SHORT_LENGTH) {
            WorkMeter.recordWork(estimateWorkUnits(digitCount));
        }
    }
}
