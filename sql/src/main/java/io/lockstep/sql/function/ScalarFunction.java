package io.lockstep.sql.function;

import io.lockstep.sql.type.SqlType;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One overload of a function or operator.
 *
 * @param isStrict whether a null argument gives null without a call of {@code body}
 * @param revision the feature version that introduced this implementation. Statements bind to the highest
 */
public record ScalarFunction(
        String name,

        List<SqlType> parameterTypes,
        SqlType resultType,
        Volatility volatility,
        boolean isStrict,
        int revision,
        Body body) {
    public static final int FIRST_REVISION = 1;
    public static final int CORRECTED_REVISION = 2;

    /** Only a database that folds the case of all Unicode letters binds to this one. */
    public static final int UNICODE_CASE_REVISION = 3;

    /** Returns the name by which stored expressions refer to this overload, such as {@code round(numeric,int4)}. */
    public String getSignature() {
        return parameterTypes.stream()
                .map(type -> type.kind().catalogName() + (type.isArray() ? "[]" : ""))
                .collect(Collectors.joining(",", name + "(", revision > FIRST_REVISION ? ")@" + revision : ")"));
    }

    /** An implementation. The fixed-arity forms avoid an argument array. */
    public sealed interface Body {}

    /** A strict, immutable function of one argument. */
    @FunctionalInterface
    public non-sealed interface Unary<A> extends Body {
        @Nullable
        Object apply(A value);
    }

    /** A strict, immutable function of two arguments. */
    @FunctionalInterface
    public non-sealed interface Binary<A, B> extends Body {
        @Nullable
        Object apply(A left, B right);
    }

    /** A {@link Binary} function of integers, which packed rows call without boxing. */
    @FunctionalInterface
    public interface IntegerBinary extends Binary<Long, Long> {
        long applyAsLong(long left, long right);

        @Override
        default Object apply(Long left, Long right) {
            return applyAsLong(left, right);
        }
    }

    /** Any other function. */
    @FunctionalInterface
    public non-sealed interface General extends Body {
        @Nullable
        Object apply(Object[] arguments, EvaluationContext context);
    }
}
