package io.lockstep.sql.function;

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

    public String getSqlName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
