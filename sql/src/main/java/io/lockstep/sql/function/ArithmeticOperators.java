package io.lockstep.sql.function;

import com.google.common.collect.ImmutableList;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.Numerics;
import io.lockstep.sql.type.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongBinaryOperator;

/** The arithmetic and bitwise operators, with PostgreSQL's overflow errors. */
public final class ArithmeticOperators {
    private static final ImmutableList<TypeKind> INTEGERS =
            ImmutableList.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);

    private ArithmeticOperators() {}

    static void define(FunctionDefinitions functions) {
        for (TypeKind left : INTEGERS) {
            for (TypeKind right : INTEGERS) {
                defineIntegerArithmetic(functions, left, right);
            }
            defineIntegerFunctions(functions, left);
        }
        defineNumericArithmetic(functions);
        defineFloatArithmetic(functions, "(float4, float4): float4", value -> (float) value);
        for (String operands : List.of("float8, float8", "float4, float8", "float8, float4")) {
            defineFloatArithmetic(functions, "(" + operands + "): float8", value -> value);
        }
        for (String signature : List.of("(float4): float4", "(float8): float8")) {
            functions.addUnary("+" + signature, (Double value) -> value);
            functions.addUnary("-" + signature, (Double value) -> -value);
            functions.addUnary("abs @" + signature, (Double value) -> Math.abs(value));
        }
    }

    private static void defineIntegerArithmetic(FunctionDefinitions functions, TypeKind left, TypeKind right) {
        TypeKind kind = left.length() > right.length() ? left : right;
        String signature = "(" + left.catalogName() + ", " + right.catalogName() + "): " + kind.catalogName();
        functions.addIntegerBinary("+" + signature, (a, b) -> applyExact(Math::addExact, a, b, kind));
        functions.addIntegerBinary("-" + signature, (a, b) -> applyExact(Math::subtractExact, a, b, kind));
        functions.addIntegerBinary("*" + signature, (a, b) -> applyExact(Math::multiplyExact, a, b, kind));
        functions.addIntegerBinary("/" + signature, (a, b) -> applyExact(Math::divideExact, a, b, kind));
        functions.addIntegerBinary("% mod" + signature, (a, b) -> applyExact((x, y) -> x % y, a, b, kind));
    }

    private static void defineIntegerFunctions(FunctionDefinitions functions, TypeKind kind) {
        String name = kind.catalogName();
        String unary = "(" + name + "): " + name;
        functions.addUnary("+" + unary, (Long value) -> value);
        functions.addUnary("-" + unary, (Long value) -> applyExact(Math::subtractExact, 0, value, kind));
        functions.addUnary(
                "abs @" + unary, (Long value) -> value < 0 ? applyExact(Math::subtractExact, 0, value, kind) : value);
        functions.addUnary("~" + unary, (Long value) -> ~value);
        String binary = "(" + name + ", " + name + "): " + name;
        functions.addIntegerBinary("&" + binary, (a, b) -> a & b);
        functions.addIntegerBinary("|" + binary, (a, b) -> a | b);
        functions.addIntegerBinary("#" + binary, (a, b) -> a ^ b);
        int unusedBits = Long.SIZE - kind.length() * Byte.SIZE;
        int distanceMask = kind == TypeKind.BIGINT ? Long.SIZE - 1 : Integer.SIZE - 1;
        String shift = "(" + name + ", int4): " + name;
        functions.addIntegerBinary(
                "<<" + shift, (value, distance) -> value << (distance & distanceMask) << unusedBits >> unusedBits);
        functions.addIntegerBinary(">>" + shift, (value, distance) -> value >> (distance & distanceMask));
    }

    private static long applyExact(LongBinaryOperator operator, long left, long right, TypeKind kind) {
        try {
            return Numerics.checkRange(operator.applyAsLong(left, right), kind);
        } catch (ArithmeticException _) {
            throw right == 0 ? Numerics.createDivisionByZeroError() : Numerics.createRangeError(kind);
        }
    }

    private static void defineNumericArithmetic(FunctionDefinitions functions) {
        String binary = "(numeric, numeric): numeric";
        functions.addBinary("+" + binary, (BigDecimal a, BigDecimal b) -> Numerics.normalize(a.add(b)));
        functions.addBinary("-" + binary, (BigDecimal a, BigDecimal b) -> Numerics.normalize(a.subtract(b)));
        functions.addBinary(
                "*" + binary,
                (BigDecimal a, BigDecimal b) -> Numerics.normalize(a.multiply(b)
                        .setScale(Math.min(a.scale() + b.scale(), Numerics.MAX_SCALE), RoundingMode.HALF_UP)));
        functions.addBinary("/" + binary, Numerics::divide);
        functions.addBinary("div" + binary, ArithmeticOperators::divideToInteger);
        functions.addBinary(
                "% mod" + binary,
                (BigDecimal a, BigDecimal b) -> a.subtract(divideToInteger(a, b).multiply(b)));
        functions.addUnary("+(numeric): numeric", (BigDecimal value) -> value);
        functions.addUnary("-(numeric): numeric", (BigDecimal value) -> value.negate());
        functions.addUnary("abs @(numeric): numeric", (BigDecimal value) -> value.abs());
    }

    private static BigDecimal divideToInteger(BigDecimal dividend, BigDecimal divisor) {
        if (divisor.signum() == 0) {
            throw Numerics.createDivisionByZeroError();
        }
        return Numerics.normalize(dividend.divide(divisor, 0, RoundingMode.DOWN));
    }

    private static void defineFloatArithmetic(
            FunctionDefinitions functions, String signature, DoubleUnaryOperator rounding) {
        functions.addBinary(
                "+" + signature,
                (Double a, Double b) ->
                        checkFloatRange(rounding.applyAsDouble(a + b), a.isInfinite() || b.isInfinite(), true));
        functions.addBinary(
                "-" + signature,
                (Double a, Double b) ->
                        checkFloatRange(rounding.applyAsDouble(a - b), a.isInfinite() || b.isInfinite(), true));
        functions.addBinary(
                "*" + signature,
                (Double a, Double b) -> checkFloatRange(
                        rounding.applyAsDouble(a * b), a.isInfinite() || b.isInfinite(), a == 0 || b == 0));
        functions.addBinary("/" + signature, (Double a, Double b) -> {
            if (b == 0 && !a.isNaN()) {
                throw Numerics.createDivisionByZeroError();
            }
            return checkFloatRange(rounding.applyAsDouble(a / b), a.isInfinite(), a == 0 || b.isInfinite());
        });
    }

    /** Returns {@code result} unless it is an infinity or a zero that the operands do not explain. */
    public static double checkFloatRange(double result, boolean allowsInfinity, boolean allowsZero) {
        if ((Double.isInfinite(result) && !allowsInfinity) || (result == 0 && !allowsZero)) {
            throw new SqlException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "value out of range: " + (result == 0 ? "underflow" : "overflow"));
        }
        return result;
    }
}
