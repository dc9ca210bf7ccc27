package io.lockstep.sql.function;

import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The aggregate functions. {@code count(*)} is {@link #COUNT} without arguments. */
public enum AggregateFunction {
    COUNT,
    SUM,
    AVG,
    MIN,
    MAX,
    BOOL_AND,
    BOOL_OR,
    STRING_AGG,
    ARRAY_AGG,
    JSONB_AGG;

    /** Returns the aggregate with the lower-case {@code name}, or null. */
    public static @Nullable AggregateFunction findByName(String name) {
        for (AggregateFunction function : values()) {
            if (function.getSqlName().equals(name)) {
                return function;
            }
        }
        return name.equals("every") ? BOOL_AND : null;
    }

    /** Returns the result type for {@code argumentTypes}, or null if there is no such overload. */
    public @Nullable SqlType findResultType(List<SqlType> argumentTypes) {
        if (this == COUNT && argumentTypes.isEmpty()) {
            return SqlType.BIGINT;
        }
        if (argumentTypes.size() != (this == STRING_AGG ? 2 : 1)) {
            return null;
        }
        // The typmod of bpchar determines the padding of the output.
        SqlType first = argumentTypes.getFirst();
        SqlType type = first.kind() == TypeKind.BPCHAR ? first : first.withoutTypmod();
        return switch (this) {
            case COUNT -> SqlType.BIGINT;
            case SUM, AVG -> type.isArray() ? null : findArithmeticResultType(type);
            case MIN, MAX -> findExtremeResultType(type);
            case BOOL_AND, BOOL_OR -> type.is(TypeKind.BOOLEAN) ? type : null;
            case STRING_AGG -> argumentTypes.stream().allMatch(SqlType::isString) ? SqlType.TEXT : null;
            case ARRAY_AGG -> type.isArray() ? null : type.arrayType();
            case JSONB_AGG -> SqlType.JSONB;
        };
    }

    private static @Nullable SqlType findExtremeResultType(SqlType type) {
        if (type.is(TypeKind.VARCHAR)) {
            return SqlType.TEXT;
        }
        return "NSDTAE".indexOf(type.category()) >= 0 ? type : null;
    }

    private @Nullable SqlType findArithmeticResultType(SqlType type) {
        return switch (type.kind()) {
            case SMALLINT, INTEGER -> this == SUM ? SqlType.BIGINT : SqlType.NUMERIC;
            case BIGINT, NUMERIC -> SqlType.NUMERIC;
            case REAL -> this == SUM ? type : SqlType.DOUBLE;
            case DOUBLE, INTERVAL -> type;
            default -> null;
        };
    }

    public String getSqlName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
