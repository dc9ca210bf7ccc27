package io.lockstep.sql.expression;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.function.CastContext;
import io.lockstep.sql.function.CastRules;
import io.lockstep.sql.function.Casts;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.function.Volatility;
import io.lockstep.sql.type.ArrayText;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import java.util.EnumSet;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Inserts conversions into expressions, and gives untyped literals and parameters their types. */
final class TypeCoercer {
    private final EvaluationContext context;
    private final BindingRules rules;

    private final ObjIntConsumer<SqlType> onParameterTyped;

    TypeCoercer(EvaluationContext context, BindingRules rules, ObjIntConsumer<SqlType> onParameterTyped) {
        this.context = context;
        this.rules = rules;

        this.onParameterTyped = onParameterTyped;
    }

    Expression coerce(Expression expression, SqlType target, CastContext castContext) {
        SqlType source = expression.type();
        if (source.equals(target)
                || (castContext != CastContext.EXPLICIT
                        && !source.isPadded()
                        && source.withoutTypmod().equals(target))) {
            return expression;
        }
        if (!CastRules.isAllowed(source, target, castContext)) {
            throw castContext == CastContext.EXPLICIT
                    ? new SqlException(SqlState.CANNOT_COERCE, "cannot cast type " + source + " to " + target)
                    : new SqlException(
                            SqlState.DATATYPE_MISMATCH,
                            "expected type " + target + " but expression is of type " + source);
        }
        if (expression instanceof Expression.Parameter parameter && source.isUnknown() && target.enumType() != null) {
            // Bind decodes a parameter before the statement is checked against the catalog, and so could miss a new
            // label.
            onParameterTyped.accept(target, parameter.index());
            return coerce(
                    new Expression.Parameter(parameter.index(), target.withEnumAsText()), target, CastContext.EXPLICIT);
        }
        if (expression instanceof Expression.Parameter parameter && source.isUnknown()) {
            // The name in a reg* parameter is resolved by a cast from text, which has access to the catalog.
            SqlType inferred = CastRules.getVolatility(SqlType.TEXT, target) == Volatility.SESSION
                    ? SqlType.TEXT
                    : target.isPadded() ? target : target.withoutTypmod();
            onParameterTyped.accept(inferred, parameter.index());
            return coerce(
                    new Expression.Parameter(parameter.index(), inferred),
                    target,
                    inferred.kind() == target.kind() ? castContext : CastContext.EXPLICIT);
        }
        boolean isExplicit = castContext == CastContext.EXPLICIT;
        if (isExplicit && target.kind() == TypeKind.BPCHAR && target.typmod() >= 0) {
            // Truncation can expose trailing spaces, so it precedes the conversion that removes them.
            SqlType truncated = new SqlType(TypeKind.VARCHAR, target.typmod(), target.isArray());
            return createCast(createCast(expression, truncated, true), target, true);
        }
        if (target.is(TypeKind.NAME)) {
            // PostgreSQL removes the padding, and converts a boolean by its output function.
            if (source.is(TypeKind.BPCHAR)) {
                return createCast(createCast(expression, SqlType.TEXT, isExplicit), target, isExplicit);
            }
            if (source.is(TypeKind.BOOLEAN)) {
                return createCast(
                        new Expression.Call("boolout(bool)", List.of(expression), SqlType.TEXT), target, isExplicit);
            }
        }
        return createCast(expression, target, isExplicit);
    }

    /** A cast has no signature that could carry a revision, so its operand carries that of the cast from text to an array. */
    private Expression quoteBlankElement(Expression operand, SqlType target) {
        if (!target.isArray()) {
            return operand;
        }
        if (operand instanceof Expression.Literal literal) {
            return literal.value() instanceof String text
                    ? new Expression.Literal(ArrayText.quoteBlankElement(text), literal.type())
                    : operand;
        }
        return operand.type().isString()
                ? new Expression.Call("lockstep.quote_blank_element(text)", List.of(operand), SqlType.TEXT)
                : operand;
    }

    private Expression createCast(Expression operand, SqlType type, boolean isExplicit) {
        SqlType target = rules.attachEnumValues(type);
        Expression expression = quoteBlankElement(operand, target);
        if (expression instanceof Expression.Literal literal) {
            return coerceLiteral(literal, target, isExplicit);
        }
        if (expression.type().isUnknown() && !target.isString()) {
            return new Expression.Cast(new Expression.Cast(expression, SqlType.TEXT, false), target, isExplicit);
        }
        return new Expression.Cast(expression, target, isExplicit);
    }

    /** Like PostgreSQL, reads an untyped literal at once, in the current time zone. */
    private Expression coerceLiteral(Expression.Literal literal, SqlType target, boolean isExplicit) {
        Object value = literal.value();
        if (value == null) {
            return new Expression.Literal(null, target.withoutEnumValues());
        }
        SqlType source = literal.type().isUnknown() ? SqlType.TEXT : literal.type();
        Volatility volatility = CastRules.getVolatility(source, target);
        if (volatility == Volatility.IMMUTABLE
                || (volatility == Volatility.STABLE && literal.type().isUnknown())) {
            return new Expression.Literal(
                    Casts.createConverter(source, target, isExplicit).convert(value, context),
                    target.withoutEnumValues());
        }
        return new Expression.Cast(new Expression.Literal(value, source), target, isExplicit);
    }

    Expression coerceImplicitly(Expression expression, SqlType target) {
        return coerce(expression, target, CastContext.IMPLICIT);
    }

    /** Converts only if the values change, so that a key column compared with a wider type stays a bare column. */
    Expression coerceForComparison(Expression expression, SqlType target) {
        boolean isComparable = CastRules.isIdentity(expression.type(), target)
                || (expression.type().isInteger() && target.isObjectIdentifier());
        return isComparable ? expression : coerceImplicitly(expression, target);
    }

    List<Expression> unify(List<Expression> expressions, String construct) {
        SqlType common = SqlType.UNKNOWN;
        for (Expression expression : expressions) {
            SqlType next = findCommonType(common, expression.type());
            if (next == null) {
                throw new SqlException(
                        SqlState.DATATYPE_MISMATCH,
                        construct + " types " + common + " and "
                                + expression.type().withoutTypmod() + " cannot be matched");
            }
            common = next;
        }
        if (!common.isUnknown()
                && expressions.stream().map(Expression::type).distinct().count() == 1) {
            return expressions;
        }
        SqlType target = common.isUnknown() ? SqlType.TEXT : common.withPadding();
        return expressions.stream()
                .map(expression -> coerce(expression, target, CastContext.EXPLICIT))
                .toList();
    }

    /** Returns the type, without a typmod, to which both convert implicitly, or null. */
    static @Nullable SqlType findCommonType(SqlType first, SqlType second) {
        if (first.isUnknown() || second.isUnknown()) {
            return (first.isUnknown() ? second : first).withoutTypmod();
        }
        if (CastRules.isAllowed(second, first, CastContext.IMPLICIT)
                && !(first.is(TypeKind.NAME) && second.is(TypeKind.TEXT))) {
            return first.withoutTypmod();
        }
        return CastRules.isAllowed(first, second, CastContext.IMPLICIT) ? second.withoutTypmod() : null;
    }

    /** Returns the type in which {@code left} and {@code right} are compared, or null if they cannot be. */
    static @Nullable SqlType findComparisonType(SqlType left, SqlType right) {
        SqlType common = findCommonType(left, right);
        if (common == null || common.kind() == TypeKind.JSON) {
            return null;
        }
        boolean isMixed = !left.isUnknown() && !right.isUnknown() && left.kind() != right.kind();
        if (isMixed && EnumSet.of(left.kind(), right.kind()).equals(EnumSet.of(TypeKind.BPCHAR, TypeKind.VARCHAR))) {
            return new SqlType(TypeKind.BPCHAR, -1, common.isArray());
        }
        if (common.isUnknown() || (isMixed && common.isString())) {
            return SqlType.TEXT;
        }
        return isMixed && common.is(TypeKind.REAL) ? SqlType.DOUBLE : common;
    }
}
