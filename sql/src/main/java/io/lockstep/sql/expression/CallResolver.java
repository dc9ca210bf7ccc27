package io.lockstep.sql.expression;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.function.CastContext;
import io.lockstep.sql.function.FunctionRegistry;
import io.lockstep.sql.function.OverloadResolver;
import io.lockstep.sql.function.ScalarFunction;
import io.lockstep.sql.function.UnsupportedFunctions;
import io.lockstep.sql.type.EnumReference;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;

/** Resolves calls to registered overloads. It first rewrites variadic and polymorphic calls to fixed signatures. */
final class CallResolver {
    /** These compare their {@code bpchar} arguments, and so ignore trailing spaces. All other functions see them. */
    private static final ImmutableSet<String> COMPARING_FUNCTIONS =
            Identifiers.splitWords("@> <@ && array_position lockstep.shard_of");

    private static final ImmutableSet<String> JSON_OPERATORS = Identifiers.splitWords("-> ->> #> #>>");

    private final TypeCoercer coercer;
    private final BindingRules rules;

    CallResolver(TypeCoercer coercer, BindingRules rules) {
        this.rules = rules;

        this.coercer = coercer;
    }

    Expression resolveFunction(String name, List<Expression> arguments) {
        if (name.equals("pg_typeof") && arguments.size() == 1) {
            return new Expression.Literal((long) arguments.getFirst().type().oid(), SqlType.REGTYPE);
        }
        if ((name.equals("json_typeof") || name.equals("json_array_length")) && arguments.size() == 1) {
            return resolveAsJsonb(name.replace("json", "jsonb"), arguments, false);
        }
        if (name.equals("date") && arguments.size() == 1) {
            return coercer.coerce(arguments.getFirst(), SqlType.DATE, CastContext.EXPLICIT);
        }
        return resolveOverload(name, arguments.isEmpty() ? arguments : rewriteArguments(name, arguments), false);
    }

    private List<Expression> rewriteArguments(String name, List<Expression> arguments) {
        return switch (name) {
            case "greatest", "least" -> List.of(createArray(arguments, name.toUpperCase(Locale.ROOT)));
            case "concat" -> List.of(createTextArray(arguments));
            case "concat_ws", "format" ->
                List.of(arguments.getFirst(), createTextArray(arguments.subList(1, arguments.size())));
            case "jsonb_build_object", "jsonb_build_array" -> List.of(createJsonArray(arguments, SqlType.JSONB));
            case "json_build_object", "json_build_array", "lockstep.json_build_row" ->
                List.of(createJsonArray(arguments, SqlType.JSON));
            case "array_append", "array_prepend", "array_cat", "array_position", "array_remove" ->
                unifyElementTypes(arguments);
            default -> arguments;
        };
    }

    Expression resolveOperator(String symbol, List<Expression> operands) {
        if (JSON_OPERATORS.contains(symbol) && operands.getFirst().type().is(TypeKind.JSON)) {
            return resolveAsJsonb(symbol, operands, true);
        }
        if (!symbol.equals("||") || operands.size() != 2) {
            return resolveOverload(symbol, operands, true);
        }
        SqlType left = operands.getFirst().type();
        SqlType right = operands.getLast().type();
        if (left.isArray() || right.isArray()) {
            return resolveOverload(symbol, unifyElementTypes(operands), true);
        }
        if (isTextOperand(left, right) || isTextOperand(right, left)) {
            return resolveOverload(
                    symbol,
                    operands.stream()
                            .map(operand -> coercer.coerce(operand, SqlType.TEXT, CastContext.EXPLICIT))
                            .toList(),
                    true);
        }
        return resolveOverload(symbol, operands, true);
    }

    private Expression createJsonArray(List<Expression> values, SqlType jsonType) {
        return new Expression.ArrayConstructor(
                values.stream()
                        .map(value -> resolveOverload("to_" + jsonType, List.of(resolveUnknownAsText(value)), false))
                        .toList(),
                jsonType.arrayType());
    }

    /** Reads a {@code json} value with the operator or function {@code name} of {@code jsonb}. */
    private Expression resolveAsJsonb(String name, List<Expression> arguments, boolean isOperator) {
        List<Expression> converted = new ArrayList<>(arguments);
        converted.set(0, coercer.coerce(arguments.getFirst(), SqlType.JSONB, CastContext.EXPLICIT));
        Expression result = resolveOverload(name, converted, isOperator);
        return result.type().is(TypeKind.JSONB) ? coercer.coerce(result, SqlType.JSON, CastContext.EXPLICIT) : result;
    }

    private static boolean isTextOperand(SqlType type, SqlType other) {
        return type.isString() || (type.isUnknown() && !other.is(TypeKind.JSONB) && !other.is(TypeKind.BYTEA));
    }

    Expression createArray(List<Expression> elements, String construct) {
        List<Expression> unified = coercer.unify(elements, construct);
        SqlType elementType = unified.getFirst().type();
        if (elementType.isArray()) {
            throw SqlException.unsupported("a multidimensional array");
        }
        return new Expression.ArrayConstructor(unified, elementType.arrayType());
    }

    Expression resolveUnknownAsText(Expression expression) {
        return expression.type().isUnknown() ? coercer.coerceImplicitly(expression, SqlType.TEXT) : expression;
    }

    /** Converts arrays and scalars to one element type, as {@code anycompatible} parameters do. */
    private List<Expression> unifyElementTypes(List<Expression> arguments) {
        SqlType common = TypeCoercer.findCommonType(
                arguments.getFirst().type().elementType(),
                arguments.getLast().type().elementType());
        if (common == null) {
            return arguments;
        }
        return arguments.stream()
                .map(argument -> argument.type().isUnknown()
                        ? argument
                        : coercer.coerceImplicitly(
                                argument,
                                (argument.type().category() == 'A' ? common.arrayType() : common).withPadding()))
                .toList();
    }

    /** Converts by the types' output functions, which differ from the cast to text only for boolean and bpchar. */
    private Expression createTextArray(List<Expression> values) {
        return new Expression.ArrayConstructor(
                values.stream()
                        .map(value -> value.type().is(TypeKind.BOOLEAN)
                                ? resolveOverload("boolout", List.of(value), false)
                                : coercer.coerce(
                                        value,
                                        value.type().is(TypeKind.BPCHAR) ? SqlType.PADDED_BPCHAR : SqlType.TEXT,
                                        CastContext.EXPLICIT))
                        .toList(),
                SqlType.TEXT.arrayType());
    }

    private Expression resolveOverload(String name, List<Expression> arguments, boolean isOperator) {
        List<SqlType> types = arguments.stream().map(Expression::type).toList();
        List<ScalarFunction> best = OverloadResolver.findBestOverloads(name, types, isOperator);
        if (best.size() != 1) {
            throw createResolutionError(name, types, isOperator, !best.isEmpty());
        }
        ScalarFunction function = FunctionRegistry.selectRevision(best.getFirst(), rules.foldsUnicodeCase());
        if (name.equals("array_remove") && function.resultType().kind() == TypeKind.BPCHAR) {
            throw SqlException.unsupported("array_remove on character[]").withHint("Cast the array to text[].");
        }
        List<SqlType> parameterTypes = COMPARING_FUNCTIONS.contains(name)
                ? function.parameterTypes()
                : Lists.transform(function.parameterTypes(), SqlType::withPadding);
        EnumReference enumType = types.stream()
                .map(SqlType::enumType)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        List<Expression> converted = IntStream.range(0, arguments.size())
                .mapToObj(i -> coercer.coerceImplicitly(
                        arguments.get(i), parameterTypes.get(i).withEnumType(enumType)))
                .toList();
        return new Expression.Call(
                function.getSignature(),
                converted,
                function.resultType().withPadding().withEnumType(enumType));
    }

    static SqlException createResolutionError(
            String name, List<SqlType> types, boolean isOperator, boolean isAmbiguous) {
        List<String> typeNames =
                types.stream().map(type -> type.withoutTypmod().toString()).toList();
        String call = isOperator
                ? (types.size() == 2 ? typeNames.getFirst() + " " : "") + name + " " + typeNames.getLast()
                : name + "(" + String.join(", ", typeNames) + ")";
        if (!isAmbiguous && UnsupportedFunctions.contains(name, types)) {
            return SqlException.unsupported((isOperator ? "operator " : "function ") + call);
        }
        String problem = isAmbiguous ? "is not unique" : "does not exist";
        String message = isOperator ? "operator " + problem + ": " + call : "function " + call + " " + problem;
        return new SqlException(isAmbiguous ? SqlState.AMBIGUOUS_FUNCTION : SqlState.UNDEFINED_FUNCTION, message)
                .withHint("Cast the arguments explicitly, or see docs/functions.md for the supported signatures.");
    }
}
