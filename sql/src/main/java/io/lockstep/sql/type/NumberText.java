package io.lockstep.sql.type;

import com.google.common.primitives.Longs;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.storage.Decimals;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text format of the numeric types. */
final class NumberText {
    private static final Pattern INTEGER = Pattern.compile("[+-]?\\d+");
    private static final Pattern DECIMAL = Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?");
    private static final Pattern NON_FINITE = Pattern.compile("(?i)[+-]?(nan|inf|infinity)");

    private NumberText() {}

    static long parseInteger(String input, TypeKind kind) {
        String text = input.trim();
        Long value = tryParseInteger(text, kind);
        if (value != null) {
            return value;
        }
        // PostgreSQL meets an overflow before any character that follows the digits.
        Matcher digits = INTEGER.matcher(text);
        throw digits.lookingAt() && tryParseInteger(digits.group(), kind) == null
                ? createRangeError(input, kind)
                : TextFormat.createSyntaxError(input, kind);
    }

    private static @Nullable Long tryParseInteger(String text, TypeKind kind) {
        Long value = Longs.tryParse(text.startsWith("+") && !text.startsWith("+-") ? text.substring(1) : text);
        return value != null && Numerics.isInRange(value, kind) ? value : null;
    }

    static BigDecimal parseNumeric(String input) {
        String text = input.trim();
        if (!DECIMAL.matcher(text).matches()) {
            throw NON_FINITE.matcher(text).matches()
                    ? Numerics.createNonFiniteError()
                    : TextFormat.createSyntaxError(input, TypeKind.NUMERIC);
        }
        if (text.length() > Numerics.MAX_INTEGER_DIGITS + Numerics.MAX_SCALE + 2) {
            throw Numerics.createOverflowError();
        }
        WorkMeter.chargeWork(Decimals.estimateWorkUnits(text.length()));
        try {
            return Numerics.normalize(Decimals.parse(text));
        } catch (NumberFormatException _) {
            throw Numerics.createOverflowError();
        }
    }

    static double parseFloatingPoint(String input, TypeKind kind) {
        String text = input.trim();
        Matcher decimal = DECIMAL.matcher(text);
        if (decimal.matches()) {
            double value = kind == TypeKind.REAL ? Float.parseFloat(text) : Double.parseDouble(text);
            if (Double.isInfinite(value)
                    || (value == 0 && decimal.group(1).chars().anyMatch(digit -> digit > '0'))) {
                throw createRangeError(input, kind);
            }
            return value;
        }
        Matcher nonFinite = NON_FINITE.matcher(text);
        if (!nonFinite.matches()) {
            throw TextFormat.createSyntaxError(input, kind);
        }
        if (nonFinite.group(1).equalsIgnoreCase("nan")) {
            return Double.NaN;
        }
        return text.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
    }

    /** Returns the shortest digits that identify {@code value}, in scientific notation where C's %g would use it. */
    static String formatFloatingPoint(double value, TypeKind kind) {
        if (!Double.isFinite(value)) {
            return Double.toString(value);
        }
        if (value == 0) {
            return 1 / value < 0 ? "-0" : "0";
        }
        BigDecimal decimal = new BigDecimal(
                        kind == TypeKind.REAL ? Float.toString((float) value) : Double.toString(value))
                .stripTrailingZeros();
        int exponent = decimal.precision() - decimal.scale() - 1;
        if (exponent >= -4 && exponent < (kind == TypeKind.REAL ? 6 : 15)) {
            return decimal.toPlainString();
        }
        return decimal.scaleByPowerOfTen(-exponent).toPlainString() + String.format(Locale.ROOT, "e%+03d", exponent);
    }

    private static SqlException createRangeError(String input, TypeKind kind) {
        return new SqlException(
                SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                "value \"" + input + "\" is out of range for type " + kind.displayName());
    }
}
