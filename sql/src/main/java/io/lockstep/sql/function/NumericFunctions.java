package io.lockstep.sql.function;

import ch.obermuhlner.math.big.BigDecimalMath;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.type.Numerics;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.Function;

/** Roots, powers and logarithms of numerics. A result has 16 significant digits, or the scale of its arguments if that is more. */
final class NumericFunctions {
    private static final int GUARD_DIGITS = 12;
    private static final long UNITS_PER_SQUARED_DIGIT = 200;
    /** Bounds the time of one evaluation. */
    private static final int MAX_RESULT_DIGITS = 2600;

    private NumericFunctions() {}

    static void define(FunctionDefinitions functions) {
        functions.addUnary("sqrt(numeric): numeric", NumericFunctions::computeSquareRoot);
        functions.addUnary(
                "exp(numeric): numeric",
                (BigDecimal value) -> computeRounded(
                        value.doubleValue() / StrictMath.log(10),
                        value.scale(),
                        context -> BigDecimalMath.exp(value, context)));
        functions.addUnary(
                "ln(numeric): numeric",
                (BigDecimal value) -> computeRounded(
                        estimateLogarithmDigits(value), value.scale(), context -> BigDecimalMath.log(value, context)));
        functions.addUnary(
                "log log10(numeric): numeric", (BigDecimal value) -> computeLogarithm(BigDecimal.TEN, value));
        functions.addBinary("log(numeric, numeric): numeric", NumericFunctions::computeLogarithm);
        functions.addBinary("power pow ^(numeric, numeric): numeric", NumericFunctions::computePower);
    }

    private static BigDecimal computeSquareRoot(BigDecimal value) {
        MathFunctions.checkRadicand(value.signum());
        return computeRounded(2.0 * Numerics.getWeight(value) + 1, value.scale(), value::sqrt);
    }

    private static BigDecimal computeLogarithm(BigDecimal base, BigDecimal value) {
        int digitCount = estimateLogarithmDigits(value) - estimateLogarithmDigits(base);
        if (base.compareTo(BigDecimal.ONE) == 0) {
            throw Numerics.createDivisionByZeroError();
        }
        return computeRounded(
                digitCount,
                Math.max(base.scale(), value.scale()),
                context -> BigDecimalMath.log(value, context).divide(BigDecimalMath.log(base, context), context));
    }

    private static BigDecimal computePower(BigDecimal base, BigDecimal exponent) {
        boolean isInteger = exponent.stripTrailingZeros().scale() <= 0;
        MathFunctions.checkPowerArguments(base.signum(), exponent.signum(), isInteger);
        int minScale = isInteger
                ? Math.max(base.scale(), Numerics.MIN_SIGNIFICANT_DIGITS)
                : Math.max(base.scale(), exponent.scale());
        if (base.signum() == 0) {
            return computeRounded(0, minScale, _ -> exponent.signum() == 0 ? BigDecimal.ONE : BigDecimal.ZERO);
        }
        double digitCount = estimateLog10(base.abs()) * exponent.doubleValue();
        // As in PostgreSQL 15, a small result of an integer exponent gets no extra scale.
        BigDecimal magnitude = computeRounded(
                isInteger && digitCount > -2 * Numerics.MAX_RESULT_SCALE ? Math.max(0, digitCount) : digitCount,
                minScale,
                context -> BigDecimalMath.pow(base.abs(), exponent, context));
        return base.signum() < 0 && exponent.toBigInteger().testBit(0) ? magnitude.negate() : magnitude;
    }

    /** Evaluates {@code function}, whose result is about {@code 10^digitCount}, and rounds it to its result scale. */
    private static BigDecimal computeRounded(
            double digitCount, int minScale, Function<MathContext, BigDecimal> function) {
        if (!(digitCount < MAX_RESULT_DIGITS)) {
            throw Numerics.createOverflowError();
        }
        int scale = Math.clamp(
                Math.max((long) Numerics.MIN_SIGNIFICANT_DIGITS - (int) digitCount, minScale),
                0,
                Numerics.MAX_RESULT_SCALE);
        long precision = Math.max(0, (long) digitCount + scale + GUARD_DIGITS);
        WorkMeter.chargeWork(UNITS_PER_SQUARED_DIGIT * precision * precision);
        BigDecimal result = digitCount < -scale - 2
                ? BigDecimal.ZERO
                : function.apply(new MathContext((int) digitCount + scale + GUARD_DIGITS));
        return result.setScale(scale, RoundingMode.HALF_UP);
    }

    private static int estimateLogarithmDigits(BigDecimal value) {
        MathFunctions.checkLogarithmArgument(value.signum());
        BigDecimal distanceFromOne = value.subtract(BigDecimal.ONE).abs();
        if (distanceFromOne.doubleValue() > 0.1) {
            return (int) StrictMath.log10(Math.abs(estimateLog10(value) * StrictMath.log(10)));
        }
        return distanceFromOne.signum() == 0 ? 0 : BigDecimalMath.exponent(distanceFromOne);
    }

    private static double estimateLog10(BigDecimal value) {
        return BigDecimalMath.exponent(value)
                + StrictMath.log10(BigDecimalMath.mantissa(value).doubleValue());
    }
}
