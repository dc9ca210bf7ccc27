package io.lockstep.sql.type;

import com.google.common.base.CharMatcher;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Applies the length, precision or scale of a type to a value. */
public final class Typmods {
    private static final CharMatcher SPACE = CharMatcher.is(' ');

    private Typmods() {}

    /** Fits {@code value} to the base type {@code type}. Only an explicit cast truncates characters other than spaces. */
    public static Object apply(Object value, SqlType type, boolean isExplicit) {
        Object trimmed =
                type.kind() == TypeKind.BPCHAR && !type.isPadded() ? SPACE.trimTrailingFrom((String) value) : value;
        if (type.typmod() < 0) {
            return trimmed;
        }
        return switch (type.kind()) {
            case VARCHAR, BPCHAR -> limitLength((String) trimmed, type, isExplicit);
            case NUMERIC -> limitPrecision((BigDecimal) value, type);
            case TIME, TIMESTAMP, TIMESTAMPTZ -> DateTimes.roundMicros((Long) value, type.typmod());
            default -> value;
        };
    }

    private static String limitLength(String text, SqlType type, boolean isExplicit) {
        if (text.codePointCount(0, text.length()) <= type.maxLength()) {
            return text;
        }
        int end = text.offsetByCodePoints(0, type.maxLength());
        if (!isExplicit && !SPACE.matchesAllOf(text.substring(end))) {
            throw new SqlException(SqlState.STRING_DATA_RIGHT_TRUNCATION, "value too long for type " + type);
        }
        return text.substring(0, end);
    }

    private static BigDecimal limitPrecision(BigDecimal value, SqlType type) {
        BigDecimal rounded = value.setScale(type.scale(), RoundingMode.HALF_UP);
        if (rounded.precision() > type.precision()) {
            throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow")
                    .withDetail("A field with precision %d, scale %d must round to an absolute value less than 10^%d."
                            .formatted(type.precision(), type.scale(), type.precision() - type.scale()));
        }
        return rounded;
    }
}
