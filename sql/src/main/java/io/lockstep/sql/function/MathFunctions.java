package io.lockstep.sql.function;

import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.Numerics;
import io.lockstep.storage.Decimals;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.UUID;
import java.util.function.DoubleUnaryOperator;
import java.util.random.RandomGenerator;

/** Rounding, powers, logarithms and trigonometry. {@link StrictMath} makes every replica compute the same bits. */
final class MathFunctions {
    private MathFunctions() {}

    static void define(FunctionDefinitions functions) {
        defineRounding(functions);
        functions.addUnary("sqrt |/(float8): float8", (Double value) -> Math.sqrt(checkRadicand(value)));
        functions.addUnary("cbrt ||/(float8): float8", (Double value) -> StrictMath.cbrt(value));
        functions.addUnary(
                "exp(float8): float8",
                (Double value) -> ArithmeticOperators.checkFloatRange(
                        StrictMath.exp(value), value.isInfinite(), value.isInfinite()));
        functions.addUnary("ln(float8): float8", (Double value) -> StrictMath.log(checkLogarithmArgument(value)));
        functions.addUnary(
                "log log10(float8): float8", (Double value) -> StrictMath.log10(checkLogarithmArgument(value)));
        functions.addBinary("power pow ^(float8, float8): float8", MathFunctions::computePower);
        functions.addImmutable("pi(): float8", _ -> Math.PI);
        functions.addUnary("degrees(float8): float8", (Double value) -> value / (Math.PI / 180));
        functions.addUnary("radians(float8): float8", (Double value) -> value * (Math.PI / 180));
        functions.addBinary("atan2(float8, float8): float8", (Double y, Double x) -> StrictMath.atan2(y, x));
        defineTrigonometric(functions, "sin", StrictMath::sin);
        defineTrigonometric(functions, "cos", StrictMath::cos);
        defineTrigonometric(functions, "tan", StrictMath::tan);
        defineTrigonometric(functions, "asin", StrictMath::asin);
        defineTrigonometric(functions, "acos", StrictMath::acos);
        defineTrigonometric(functions, "atan", StrictMath::atan);
        functions.addStrict(
                "random(): float8",
                Volatility.VOLATILE,
                (_, context) -> context.getRandom().nextDouble());
        functions.addStrict(
                "gen_random_uuid uuidv4(): uuid",
                Volatility.VOLATILE,
                (_, context) -> generateUuid(context.getSecretRandom()));
    }

    private static void defineRounding(FunctionDefinitions functions) {
        functions.addUnary(
                "round(numeric): numeric", (BigDecimal value) -> roundToScale(value, 0, RoundingMode.HALF_UP));
        functions.addUnary("trunc(numeric): numeric", (BigDecimal value) -> roundToScale(value, 0, RoundingMode.DOWN));
        functions.addUnary("floor(numeric): numeric", (BigDecimal value) -> roundToScale(value, 0, RoundingMode.FLOOR));
        functions.addUnary(
                "ceil ceiling(numeric): numeric", (BigDecimal value) -> roundToScale(value, 0, RoundingMode.CEILING));
        functions.addBinary(
                "round(numeric, int4): numeric",
                (BigDecimal value, Long scale) -> roundToScale(value, scale, RoundingMode.HALF_UP));
        functions.addBinary(
                "trunc(numeric, int4): numeric",
                (BigDecimal value, Long scale) -> roundToScale(value, scale, RoundingMode.DOWN));
        functions.addUnary("sign(numeric): numeric", (BigDecimal value) -> BigDecimal.valueOf(value.signum()));
        functions.addUnary("scale(numeric): int4", (BigDecimal value) -> (long) value.scale());
        functions.addUnary(
                "trim_scale(numeric): numeric", (BigDecimal value) -> Numerics.normalize(value.stripTrailingZeros()));
        functions.addUnary("round(float8): float8", (Double value) -> Math.rint(value));
        functions.addUnary("trunc(float8): float8", (Double value) -> value < 0 ? Math.ceil(value) : Math.floor(value));
        functions.addUnary("floor(float8): float8", (Double value) -> Math.floor(value));
        functions.addUnary("ceil ceiling(float8): float8", (Double value) -> Math.ceil(value));
        functions.addUnary("sign(float8): float8", (Double value) -> value > 0 ? 1.0 : value < 0 ? -1.0 : 0.0);
    }

    private static void defineTrigonometric(FunctionDefinitions functions, String name, DoubleUnaryOperator operator) {
        functions.addUnary(name + "(float8): float8", (Double value) -> {
            double result = operator.applyAsDouble(value);
            if (Double.isNaN(result) && !value.isNaN()) {
                throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "input is out of range");
            }
            return result;
        });
    }

    private static BigDecimal roundToScale(BigDecimal value, long scale, RoundingMode mode) {
        int newScale = Math.clamp(scale, -Numerics.MAX_INTEGER_DIGITS - 1, Numerics.MAX_SCALE);
        WorkMeter.chargeWork(Decimals.estimateWorkUnits(Math.abs(newScale)));
        return Numerics.normalize(value.setScale(newScale, mode));
    }

    private static double computePower(Double base, Double exponent) {
        checkPowerArguments(base, exponent, exponent.isNaN() || Math.floor(exponent) == exponent);
        boolean hasInfiniteOperand = base.isInfinite() || exponent.isInfinite();
        boolean isOne = base == 1 || (base == -1 && exponent.isInfinite());
        return isOne
                ? 1
                : ArithmeticOperators.checkFloatRange(
                        StrictMath.pow(base, exponent), hasInfiniteOperand, hasInfiniteOperand || base == 0);
    }

    static void checkPowerArguments(double base, double exponent, boolean isIntegerExponent) {
        if (base == 0 && exponent < 0) {
            throw new SqlException(
                    SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION, "zero raised to a negative power is undefined");
        }
        if (base < 0 && !isIntegerExponent) {
            throw new SqlException(
                    SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION, "a negative base requires an integer exponent");
        }
    }

    static double checkRadicand(double value) {
        if (value < 0) {
            throw new SqlException(
                    SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION, "cannot take square root of a negative number");
        }
        return value;
    }

    static double checkLogarithmArgument(double value) {
        if (value <= 0) {
            throw new SqlException(
                    SqlState.INVALID_ARGUMENT_FOR_LOGARITHM,
                    "cannot take logarithm of " + (value == 0 ? "zero" : "a negative number"));
        }
        return value;
    }

    /** Sets the version (4) and variant (2) bits of RFC 9562. */
    private static UUID generateUuid(RandomGenerator random) {
        return new UUID((random.nextLong() & ~0xf000L) | 0x4000L, (random.nextLong() >>> 2) | Long.MIN_VALUE);
    }
}
