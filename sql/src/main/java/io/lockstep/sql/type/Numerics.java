package io.lockstep.sql.type;

import com.google.common.math.LongMath;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** PostgreSQL's range and scale rules for the exact numeric types. */
public final class Numerics {
    public static final int MAX_INTEGER_DIGITS = 131_072;
    public static final int MAX_SCALE = 16_383;
    /** An inexact result has at least this many significant digits. */
    public static final int MIN_SIGNIFICANT_DIGITS = 16;

    public static final int MAX_RESULT_SCALE = 1000;
    /** PostgreSQL stores a numeric in groups of this many decimal digits, which shows in result scales. */
    public static final int GROUP_DIGITS = 4;

    private Numerics() {}

    /** Divides with the result scale that PostgreSQL selects. {@code avg} is {@code divide(sum, count)}. */
    public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
        if (divisor.signum() == 0) {
            throw createDivisionByZeroError();
        }
        int scale = selectQuotientScale(
                getWeight(dividend) - getWeight(divisor),
                getLeadingGroup(dividend) <= getLeadingGroup(divisor),
                Math.max(dividend.scale(), divisor.scale()));
        return normalize(dividend.divide(divisor, scale, RoundingMode.HALF_UP));
    }

    /** Returns the scale that {@link #divide} chooses for a positive {@code divisor}, from three facts of the dividend. */
    public static int selectQuotientScale(int weight, int leadingGroup, int scale, long divisor) {
        int divisorWeight = LongMath.log10(divisor, RoundingMode.FLOOR) / GROUP_DIGITS;
        long divisorGroup = divisor / LongMath.pow(10, divisorWeight * GROUP_DIGITS);
        return selectQuotientScale(weight - divisorWeight, leadingGroup <= divisorGroup, scale);
    }

    private static int selectQuotientScale(int weightDifference, boolean losesLeadingGroup, int operandScale) {
        int quotientWeight = weightDifference - (losesLeadingGroup ? 1 : 0);
        return Math.clamp(
                Math.max(MIN_SIGNIFICANT_DIGITS - quotientWeight * GROUP_DIGITS, operandScale), 0, MAX_RESULT_SCALE);
    }

    /** Returns the power of 10,000 of the leading digit group. */
    public static int getWeight(BigDecimal value) {
        return value.signum() == 0 ? 0 : Math.floorDiv(value.precision() - value.scale() - 1, GROUP_DIGITS);
    }

    private static int getLeadingGroup(BigDecimal value) {
        return value.abs().scaleByPowerOfTen(-getWeight(value) * GROUP_DIGITS).intValue();
    }

    /** Checks the range of {@code value} and makes its scale non-negative. */
    public static BigDecimal normalize(BigDecimal value) {
        if (value.signum() == 0 && value.scale() < 0) {
            return BigDecimal.ZERO;
        }
        if (value.scale() > MAX_SCALE
                || (value.signum() != 0 && (long) value.precision() - value.scale() > MAX_INTEGER_DIGITS)) {
            throw createOverflowError();
        }
        ValueCosts.chargeValue(value, 1);
        return value.scale() < 0 ? value.setScale(0, RoundingMode.UNNECESSARY) : value;
    }

    /** Returns {@code value} if the integer type {@code kind} can hold it. */
    public static long checkRange(long value, TypeKind kind) {
        if (!isInRange(value, kind)) {
            throw createRangeError(kind);
        }
        return value;
    }

    static boolean isInRange(long value, TypeKind kind) {
        return switch (kind) {
            case BIGINT -> true;
            case INTEGER -> value == (int) value;
            case SMALLINT -> value == (short) value;
            default -> value >>> Integer.SIZE == 0;
        };
    }

    public static SqlException createRangeError(TypeKind kind) {
        return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, kind.displayName() + " out of range");
    }

    public static SqlException createOverflowError() {
        return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
    }

    public static SqlException createDivisionByZeroError() {
        return new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
    }

    public static SqlException createNonFiniteError() {
        return SqlException.unsupported("NaN or infinity in type numeric");
    }
}
