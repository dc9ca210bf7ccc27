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

    /** Beyond this exponent, the library's power loses more than its guard digits for a base near 1. */
    private static final BigDecimal MAX_DIRECT_EXPONENT = BigDecimal.valueOf(10_000);

    /** Whether these are the implementations of {@link ScalarFunction#CORRECTED_REVISION}. */
    private final boolean isCorrected;

    private NumericFunctions(int revision) {
        isCorrected = revision >= ScalarFunction.CORRECTED_REVISION;
    }

    static void define(FunctionDefinitions functions) {
        new NumericFunctions(functions.getRevision()).addOverloads(functions);
    }

    private void addOverloads(FunctionDefinitions functions) {
        functions.addUnary("sqrt(numeric): numeric", this::computeSquareRoot);
        functions.addUnary(
                "exp(numeric): numeric",
                (BigDecimal value) -> computeRounded(
                        value.doubleValue() / StrictMath.log(10),
                        value.scale(),
                        context -> BigDecimalMath.exp(value, context)));
        functions.addUnary(
                "ln(numeric): numeric",
                (BigDecimal value) -> computeRounded(
                        estimateLogarithmDigits(value),
                        value.scale(),
                        context -> computeNaturalLogarithm(value, context)));
        functions.addUnary(
                "log log10(numeric): numeric", (BigDecimal value) -> computeLogarithm(BigDecimal.TEN, value));
        functions.addBinary("log(numeric, numeric): numeric", this::computeLogarithm);
        functions.addBinary("power pow ^(numeric, numeric): numeric", this::computePower);
    }

    private BigDecimal computeSquareRoot(BigDecimal value) {
        MathFunctions.checkRadicand(value.signum());
        // Truncating the guard digits avoids rounding twice.
        RoundingMode mode = isCorrected ? RoundingMode.DOWN : RoundingMode.HALF_UP;
        return computeRounded(
                2.0 * Numerics.getWeight(value) + 1,
                value.scale(),
                context -> value.sqrt(new MathContext(context.getPrecision(), mode)));
    }

    /** Near 1 the library's error is absolute, so each leading zero of the result needs another digit. */
    private BigDecimal computeNaturalLogarithm(BigDecimal value, MathContext context) {
        if (!isCorrected) {
            chargeUnscaledLogarithm(value);
            return BigDecimalMath.log(value, context);
        }
        BigDecimal distanceFromOne = value.subtract(BigDecimal.ONE);
        int zeroCount = Math.max(0, -BigDecimalMath.exponent(distanceFromOne));
        if (distanceFromOne.signum() == 0 || zeroCount > context.getPrecision()) {
            return distanceFromOne.round(context);
        }
        MathContext extended = new MathContext(context.getPrecision() + zeroCount);
        // The library's time grows with the length and the magnitude of its argument.
        int magnitude = zeroCount > 1 ? 0 : BigDecimalMath.exponent(value);
        BigDecimal logarithm = BigDecimalMath.log(value.round(extended).scaleByPowerOfTen(-magnitude), extended);
        return magnitude == 0
                ? logarithm
                : logarithm.add(BigDecimalMath.log(BigDecimal.TEN, extended).multiply(BigDecimal.valueOf(magnitude)));
    }

    /** The time of the library's logarithm grows with the magnitude of {@code value}. */
    private static void chargeUnscaledLogarithm(BigDecimal value) {
        long magnitude = BigDecimalMath.exponent(value);
        WorkMeter.chargeWork(UNITS_PER_SQUARED_DIGIT * magnitude * magnitude);
    }

    private BigDecimal computeLogarithm(BigDecimal base, BigDecimal value) {
        int digitCount = estimateLogarithmDigits(value) - estimateLogarithmDigits(base);
        if (base.compareTo(BigDecimal.ONE) == 0) {
            throw Numerics.createDivisionByZeroError();
        }
        return computeRounded(
                digitCount,
                Math.max(base.scale(), value.scale()),
                context -> computeNaturalLogarithm(value, context)
                        .divide(computeNaturalLogarithm(base, context), context));
    }

    private BigDecimal computePower(BigDecimal base, BigDecimal exponent) {
        boolean isInteger = exponent.stripTrailingZeros().scale() <= 0;
        MathFunctions.checkPowerArguments(base.signum(), exponent.signum(), isInteger);
        int minScale = isInteger
                ? Math.max(base.scale(), Numerics.MIN_SIGNIFICANT_DIGITS)
                : Math.max(base.scale(), exponent.scale());
        if (base.signum() == 0) {
            return computeRounded(0, minScale, _ -> exponent.signum() == 0 ? BigDecimal.ONE : BigDecimal.ZERO);
        }
        if (!isCorrected) {
            chargeUnscaledLogarithm(base);
        }
        double digitCount = estimatePowerDigits(base.abs(), exponent);
        // As in PostgreSQL 15, a small result of an integer exponent gets no extra scale.
        BigDecimal magnitude = computeRounded(
                isInteger && digitCount > -2 * Numerics.MAX_RESULT_SCALE ? Math.max(0, digitCount) : digitCount,
                minScale,
                context -> isCorrected && (!isInteger || exponent.abs().compareTo(MAX_DIRECT_EXPONENT) > 0)
                        ? BigDecimalMath.exp(computeScaledLogarithm(base.abs(), exponent, context), context)
                        : BigDecimalMath.pow(base.abs(), exponent, context));
        return base.signum() < 0 && exponent.toBigInteger().testBit(0) ? magnitude.negate() : magnitude;
    }

    private BigDecimal computeScaledLogarithm(BigDecimal value, BigDecimal factor, MathContext context) {
        MathContext extended = new MathContext(context.getPrecision() + GUARD_DIGITS);
        return computeNaturalLogarithm(value, extended).multiply(factor, extended);
    }

    private double estimatePowerDigits(BigDecimal base, BigDecimal exponent) {
        double estimate = estimateLog10(base) * exponent.doubleValue();
        BigDecimal distanceFromOne = base.subtract(BigDecimal.ONE, MathContext.DECIMAL128);
        double distance = distanceFromOne.doubleValue();
        if (Math.abs(distance) > 0.1) {
            return estimate;
        }
        // A double holds neither a base this close to 1, nor every distance and exponent.
        double accurate =
                distanceFromOne.multiply(exponent.round(MathContext.DECIMAL128)).doubleValue()
                        * (distance == 0 ? 1 : StrictMath.log1p(distance) / distance)
                        / StrictMath.log(10);
        return isCorrected || Math.abs(accurate) > Numerics.MAX_INTEGER_DIGITS ? accurate : estimate;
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
