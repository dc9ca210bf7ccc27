package io.lockstep.sql.function;

import com.google.common.collect.ImmutableList;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Which conversions exist and in which context: the equivalent of {@code pg_cast}. */
public final class CastRules {
    /** A conversion to a later type is implicit, and to an earlier type an assignment. */
    private static final ImmutableList<TypeKind> NUMBERS = ImmutableList.of(
            TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT, TypeKind.NUMERIC, TypeKind.REAL, TypeKind.DOUBLE);

    private static final ImmutableList<TypeKind> TIMESTAMPS =
            ImmutableList.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

    private CastRules() {}

    public static boolean isAllowed(SqlType source, SqlType target, CastContext context) {
        CastContext required = findRequiredContext(source, target);
        return required != null && required.compareTo(context) <= 0;
    }

    /** Returns whether {@code type} wins ties within its category. */
    public static boolean isPreferred(SqlType type) {
        return switch (type.kind()) {
            case TEXT -> true;
            case BOOLEAN, DOUBLE, OID, TIMESTAMPTZ, INTERVAL -> !type.isArray();
            default -> false;
        };
    }

    /** Returns whether every value of {@code source} is, unchanged, the same value of {@code target}. */
    public static boolean isIdentity(SqlType source, SqlType target) {
        if (target.typmod() >= 0
                || source.isPadded()
                || target.isPadded()
                || (source.category() == 'A') != (target.category() == 'A')) {
            return source.equals(target);
        }
        SqlType from = source.elementType();
        SqlType to = target.elementType();
        return (from.kind() == to.kind() && Objects.equals(from.enumType(), to.enumType()))
                || (from.isInteger() && to.isInteger() && from.length() < to.length())
                || (from.isObjectIdentifier() && (to.isObjectIdentifier() || to.is(TypeKind.BIGINT)))
                || (from.isString() && (to.is(TypeKind.TEXT) || to.is(TypeKind.VARCHAR)));
    }

    public static Volatility getVolatility(SqlType source, SqlType target) {
        SqlType from = source.elementType();
        SqlType to = target.elementType();
        if ((isCatalogReference(from) && to.isString()) || (isCatalogReference(to) && from.isString())) {
            return Volatility.SESSION;
        }
        return from.is(TypeKind.TIMESTAMPTZ) != to.is(TypeKind.TIMESTAMPTZ) ? Volatility.STABLE : Volatility.IMMUTABLE;
    }

    /** Returns whether {@code type} is a {@code reg*} type, whose text is the name of a catalog object. */
    static boolean isCatalogReference(SqlType type) {
        return type.isObjectIdentifier() && !type.is(TypeKind.OID);
    }

    private static @Nullable CastContext findRequiredContext(SqlType source, SqlType target) {
        if (source.isUnknown() || source.withoutTypmod().equals(target.withoutTypmod())) {
            return CastContext.IMPLICIT;
        }
        if (source.isString() && target.isString()) {
            return target.is(TypeKind.CHAR) ? CastContext.ASSIGNMENT : CastContext.IMPLICIT;
        }
        if (target.category() == 'S') {
            return CastContext.ASSIGNMENT;
        }
        if (source.category() == 'S') {
            return target.is(TypeKind.REGCLASS) ? CastContext.IMPLICIT : CastContext.EXPLICIT;
        }
        if (source.category() == 'A' || target.category() == 'A') {
            return source.category() == 'A' && target.isArray()
                    ? findRequiredContext(source.elementType(), target.elementType())
                    : null;
        }
        for (List<TypeKind> order : List.of(NUMBERS, TIMESTAMPS)) {
            if (order.contains(source.kind()) && order.contains(target.kind())) {
                return order.indexOf(source.kind()) < order.indexOf(target.kind())
                        ? CastContext.IMPLICIT
                        : CastContext.ASSIGNMENT;
            }
        }
        if (target.isObjectIdentifier()) {
            return source.isInteger() || source.isObjectIdentifier() ? CastContext.IMPLICIT : null;
        }
        if (source.isObjectIdentifier()) {
            return target.isInteger() ? CastContext.ASSIGNMENT : null;
        }
        return findSpecialContext(source.kind(), target.kind());
    }

    private static @Nullable CastContext findSpecialContext(TypeKind source, TypeKind target) {
        return switch (source) {
            case BOOLEAN -> target == TypeKind.INTEGER ? CastContext.EXPLICIT : null;
            case INTEGER -> target == TypeKind.BOOLEAN ? CastContext.EXPLICIT : null;
            case TIMESTAMP, TIMESTAMPTZ -> target == TypeKind.TIME ? CastContext.ASSIGNMENT : null;
            case JSON -> target == TypeKind.JSONB ? CastContext.ASSIGNMENT : null;
            case JSONB ->
                target == TypeKind.JSON
                        ? CastContext.ASSIGNMENT
                        : target == TypeKind.BOOLEAN || NUMBERS.contains(target) ? CastContext.EXPLICIT : null;
            default -> null;
        };
    }
}
