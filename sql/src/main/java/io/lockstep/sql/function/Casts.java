package io.lockstep.sql.function;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.ArrayText;
import io.lockstep.sql.type.DateTimes;
import io.lockstep.sql.type.Jsonb;
import io.lockstep.sql.type.Numerics;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TextFormat;
import io.lockstep.sql.type.TypeKind;
import io.lockstep.sql.type.Typmods;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.util.List;

/** Implements the conversions that {@link CastRules} allows. */
public final class Casts {
    /** Converts a value that is not null. */
    @FunctionalInterface
    public interface Converter {
        Object convert(Object value, EvaluationContext context);
    }

    private Casts() {}

    public static Converter createConverter(SqlType source, SqlType target, boolean isExplicit) {
        if (target.isArray() && source.isString()) {
            SqlType parsed = target.withoutTypmod().withPadding();
            Converter converter = createConverter(parsed, target, isExplicit);
            // Plans of feature version 1 drop a blank element. Later ones quote it first.
            return (value, context) -> ArrayText.hasBlankElement((String) value)
                    ? List.of()
                    : converter.convert(TextFormat.parse((String) value, parsed, context.getTimeZone()), context);
        }
        if (target.isArray()) {
            Converter converter = createConverter(source.elementType(), target.elementType(), isExplicit);
            return (value, context) -> ((List<?>) value)
                    .stream()
                            .map(element -> element == null ? null : converter.convert(element, context))
                            .toList();
        }
        if (target.isPadded() && source.isString()) {
            return (value, context) -> TextFormat.format(value, source, context.getTimeZone());
        }
        if (source.isPadded() && !source.isArray()) {
            Converter converter = createConverter(SqlType.BPCHAR, target, isExplicit);
            return (value, context) -> converter.convert(Typmods.apply(value, SqlType.BPCHAR, false), context);
        }
        Converter converter = createBaseConverter(source, target.withoutTypmod());
        return target.typmod() < 0 && !target.is(TypeKind.BPCHAR)
                ? converter
                : (value, context) -> Typmods.apply(converter.convert(value, context), target, isExplicit);
    }

    private static Converter createBaseConverter(SqlType source, SqlType target) {
        if (CastRules.isIdentity(source, target)) {
            return (value, _) -> value;
        }
        if (source.isString() && CastRules.isCatalogReference(target)) {
            return createCatalogConverter(target.kind().catalogName() + "in");
        }
        if (target.isString() && CastRules.isCatalogReference(source)) {
            return createCatalogConverter(source.kind().catalogName() + "out");
        }
        if (source.is(TypeKind.BOOLEAN)) {
            return target.isString() ? (value, _) -> value.toString() : (value, _) -> (Boolean) value ? 1L : 0L;
        }
        if (source.isString() || target.isString() || target.category() == 'U') {
            return (value, context) -> TextFormat.parse(
                    TextFormat.format(value, source, context.getTimeZone()), target, context.getTimeZone());
        }
        if (source.is(TypeKind.JSONB)) {
            return (value, _) -> convertJsonScalar(Jsonb.parse((String) value), target);
        }
        if (source.category() == 'D') {
            return (value, context) ->
                    convertDateTime((Long) value, source.kind(), target.kind(), context.getTimeZone());
        }
        return (value, _) -> convertNumber((Number) value, source.kind(), target.kind());
    }

    private static Converter createCatalogConverter(String function) {
        return (value, context) ->
                requireNonNull(context.callSessionFunction(function, new Object[] {value}), function);
    }

    private static Object convertJsonScalar(JsonNode node, SqlType target) {
        if (target.is(TypeKind.BOOLEAN) ? !node.isBoolean() : !node.isNumber()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "cannot cast jsonb " + JsonFunctions.getTypeName(node) + " to type " + target);
        }
        return node.isBoolean()
                ? (Object) node.booleanValue()
                : convertNumber(Numerics.normalize(node.decimalValue()), TypeKind.NUMERIC, target.kind());
    }

    private static long convertDateTime(long value, TypeKind source, TypeKind target, ZoneId zone) {
        long timestamp = switch (source) {
            case DATE -> DateTimes.convertDateToTimestamp(value);
            case TIMESTAMPTZ -> DateTimes.convertToLocal(value, zone);
            default -> value;
        };
        return switch (target) {
            case DATE -> DateTimes.convertTimestampToDate(timestamp);
            case TIME -> Math.floorMod(DateTimes.checkTimestamp(timestamp), DateTimes.MICROS_PER_DAY);
            case TIMESTAMPTZ -> DateTimes.convertToInstant(timestamp, zone);
            default -> timestamp;
        };
    }

    private static Object convertNumber(Number value, TypeKind source, TypeKind target) {
        return switch (target) {
            case BOOLEAN -> value.longValue() != 0;
            case NUMERIC -> convertToNumeric(value, source);
            case REAL, DOUBLE -> {
                double result = target == TypeKind.REAL ? value.floatValue() : value.doubleValue();
                boolean isZero = value instanceof BigDecimal decimal ? decimal.signum() == 0 : value.doubleValue() == 0;
                yield ArithmeticOperators.checkFloatRange(
                        result, value instanceof Double number && number.isInfinite(), isZero);
            }
            default -> Numerics.checkRange(roundToLong(value, target), target);
        };
    }

    private static BigDecimal convertToNumeric(Number value, TypeKind source) {
        return switch (value) {
            case BigDecimal decimal -> decimal;
            case Double number when !Double.isFinite(number) -> throw Numerics.createNonFiniteError();
            case Double number ->
                Numerics.normalize(new BigDecimal(
                                number, new MathContext(source == TypeKind.REAL ? 6 : 15, RoundingMode.HALF_EVEN))
                        .stripTrailingZeros());
            default -> BigDecimal.valueOf(value.longValue());
        };
    }

    private static long roundToLong(Number value, TypeKind target) {
        if (value instanceof BigDecimal decimal) {
            BigInteger rounded = decimal.setScale(0, RoundingMode.HALF_UP).toBigInteger();
            if (rounded.bitLength() >= Long.SIZE) {
                throw Numerics.createRangeError(target);
            }
            return rounded.longValue();
        }
        if (value instanceof Double number) {
            if (!(number >= -0x1p63 && number < 0x1p63)) {
                throw Numerics.createRangeError(target);
            }
            return (long) Math.rint(number);
        }
        return value.longValue();
    }
}
