package io.lockstep.sql.expression;

import com.google.common.primitives.Longs;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.function.AggregateFunction;
import io.lockstep.sql.function.CastContext;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TextFormat;
import io.lockstep.sql.type.TypeKind;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds typed expressions for the analyzer: it resolves overloads and inserts conversions as PostgreSQL does. */
public final class ExpressionFactory {
    private final TypeCoercer coercer;
    private final CallResolver calls;

    /**
     * Creates a factory for one statement.
     *
     * @param context supplies the time zone in which untyped literals are read
     * @param onParameterTyped receives the inferred type and the index of each parameter of type unknown
     */
    public ExpressionFactory(EvaluationContext context, BindingRules rules, ObjIntConsumer<SqlType> onParameterTyped) {
        coercer = new TypeCoercer(context, rules, onParameterTyped);
        calls = new CallResolver(coercer, rules);
    }

    /** Returns an integer, bigint or numeric literal, whichever is the first that holds {@code text}. */
    public static Expression createNumber(String text) {
        Long integer = Longs.tryParse(text);
        if (integer == null) {
            return new Expression.Literal(TextFormat.parse(text, SqlType.NUMERIC, ZoneOffset.UTC), SqlType.NUMERIC);
        }
        return new Expression.Literal(integer, integer == integer.intValue() ? SqlType.INTEGER : SqlType.BIGINT);
    }

    /** Converts {@code expression} to {@code target}, or throws if {@code context} does not allow that. */
    public Expression coerce(Expression expression, SqlType target, CastContext context) {
        return coercer.coerce(expression, target, context);
    }

    /** Converts {@code expressions} to their common type. {@code construct}, such as UNION, appears in the error. */
    public List<Expression> unify(List<Expression> expressions, String construct) {
        return coercer.unify(expressions, construct);
    }

    /** Resolves a call by lower-case name, including {@code coalesce}, {@code nullif}, {@code greatest} and {@code least}. */
    public Expression createCall(String name, List<Expression> arguments) {
        if (name.equals("coalesce") && !arguments.isEmpty()) {
            return createCoalesce(arguments);
        }
        if (name.equals("nullif") && arguments.size() == 2) {
            return createNullIf(arguments.getFirst(), arguments.getLast());
        }
        return calls.resolveFunction(name, arguments);
    }

    private Expression createNullIf(Expression left, Expression right) {
        SqlType compared = getComparisonType(ComparisonOperator.EQUAL, left.type(), right.type());
        Expression value = coerceNullIfResult(left, compared);
        if (Expressions.isVolatile(value)) {
            // This form evaluates the value only once.
            Expression elements = createArray(List.of(coercer.coerceImplicitly(value, compared)));
            Expression remainder =
                    createCall("array_remove", List.of(elements, coercer.coerceImplicitly(right, compared)));
            return coerce(
                    createOperator("[]", remainder, new Expression.Literal(1L, SqlType.INTEGER)),
                    value.type(),
                    CastContext.EXPLICIT);
        }
        return new Expression.Case(
                List.of(createComparison(ComparisonOperator.EQUAL, value, right)),
                List.of(new Expression.Literal(null, value.type())),
                value,
                value.type());
    }

    /** NULLIF has the type of its operator's left operand, and some types have operators with other types. */
    private Expression coerceNullIfResult(Expression left, SqlType compared) {
        SqlType type = left.type();
        if (type.isPadded() && compared.kind() == TypeKind.BPCHAR) {
            return left;
        }
        if (type.is(TypeKind.REAL) || type.is(TypeKind.DATE) || type.is(TypeKind.TIMESTAMP) || type.is(TypeKind.NAME)) {
            return left;
        }
        if (compared.is(TypeKind.TEXT) || compared.is(TypeKind.VARCHAR)) {
            return coercer.coerceImplicitly(left, SqlType.TEXT);
        }
        return coercer.coerceForComparison(left, type.kind() == TypeKind.BPCHAR ? compared : compared.withPadding());
    }

    /** Resolves an infix operator. LIKE is {@code ~~}, ILIKE {@code ~~*}, and a subscript {@code []}. */
    public Expression createOperator(String symbol, Expression left, Expression right) {
        ComparisonOperator comparison = ComparisonOperator.findBySymbol(symbol);
        return comparison != null
                ? createComparison(comparison, left, right)
                : calls.resolveOperator(symbol, List.of(left, right));
    }

    public Expression createPrefixOperator(String symbol, Expression operand) {
        return calls.resolveOperator(symbol, List.of(operand));
    }

    public Expression.Comparison createComparison(ComparisonOperator operator, Expression left, Expression right) {
        SqlType type = inferParametersAsText(getComparisonType(operator, left.type(), right.type()), left, right);
        return new Expression.Comparison(
                operator, coerceLeftOperand(left, type), coercer.coerceForComparison(right, type));
    }

    /** A comparison has no signature that could carry a revision, so its left operand carries that of jsonb. */
    private Expression coerceLeftOperand(Expression left, SqlType type) {
        Expression operand = coercer.coerceForComparison(left, type);
        return type.is(TypeKind.JSONB)
                ? createCall(ComparisonEvaluators.STORED_JSONB_FUNCTION, List.of(operand))
                : operand;
    }

    public Expression createIsDistinct(Expression left, Expression right) {
        Expression.Comparison differs = createComparison(ComparisonOperator.NOT_EQUAL, left, right);
        if (Expressions.isVolatile(differs)) {
            // Arrays compare nulls as equal, and this form evaluates each operand only once.
            return createComparison(
                    ComparisonOperator.NOT_EQUAL,
                    createArray(List.of(differs.left())),
                    createArray(List.of(differs.right())));
        }
        Expression nullnessDiffers = new Expression.Comparison(
                ComparisonOperator.NOT_EQUAL,
                new Expression.IsNull(differs.left()),
                new Expression.IsNull(differs.right()));
        return new Expression.Coalesce(List.of(differs, nullnessDiffers), SqlType.BOOLEAN);
    }

    public Expression createRowComparison(String symbol, List<Expression> left, List<Expression> right) {
        if (left.size() != right.size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
        }
        ComparisonOperator operator = getComparisonOperator(symbol, "rows");
        List<Expression.Comparison> pairs = IntStream.range(0, left.size())
                .mapToObj(i -> createComparison(operator, left.get(i), right.get(i)))
                .toList();
        return switch (operator) {
            case EQUAL -> new Expression.And(List.copyOf(pairs));
            case NOT_EQUAL -> new Expression.Or(List.copyOf(pairs));
            default ->
                new Expression.RowComparison(
                        operator,
                        pairs.stream().map(pair -> createSortValue(pair.left())).toList(),
                        pairs.stream()
                                .map(pair -> createSortValue(pair.right()))
                                .toList());
        };
    }

    /** Returns an expression that is identical for equal intervals and for equal {@code bpchar} values, in their order. */
    public Expression createSortValue(Expression value) {
        return value.type().is(TypeKind.INTERVAL)
                ? createCall("lockstep.interval_microseconds", List.of(value))
                : Expressions.trimPadding(value);
    }

    /** Returns {@code left symbol ANY (array)}, or ALL if {@code isAll}. */
    public Expression createArrayComparison(String symbol, Expression left, Expression array, boolean isAll) {
        if (array.type().category() != 'A' && !array.type().isUnknown()) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE, "ANY and ALL require an array, not type " + array.type());
        }
        ComparisonOperator operator = getComparisonOperator(symbol, "ANY or ALL");
        SqlType type = inferParametersAsText(
                getComparisonType(operator, left.type(), array.type().elementType()), left, array);
        if (type.isArray()) {
            throw SqlException.unsupported("a multidimensional array");
        }
        return new Expression.ArrayComparison(
                operator, coerceLeftOperand(left, type), coercer.coerceForComparison(array, type.arrayType()), isAll);
    }

    /** As in PostgreSQL, only the candidates without columns get a common type. Each other one is a separate comparison. */
    public Expression createIn(Expression left, List<Expression> candidates) {
        Predicate<Expression> isConstant =
                candidate -> Expressions.getReferencedColumns(candidate).isEmpty();
        Expression constantMatch = tryCreateArraySearch(
                left, candidates.stream().filter(isConstant).toList());
        List<Expression> alternatives = Stream.concat(
                        Stream.ofNullable(constantMatch),
                        candidates.stream()
                                .filter(candidate -> constantMatch == null || !isConstant.test(candidate))
                                .map(candidate -> createOperator("=", left, candidate)))
                .toList();
        return alternatives.size() == 1 ? alternatives.getFirst() : new Expression.Or(alternatives);
    }

    private @Nullable Expression tryCreateArraySearch(Expression left, List<Expression> candidates) {
        SqlType common = left.type();
        for (Expression candidate : candidates) {
            common = common == null ? null : TypeCoercer.findCommonType(common, candidate.type());
        }
        if (candidates.size() < 2 || common == null || common.isArray()) {
            return null;
        }
        SqlType type = common.isUnknown() ? SqlType.TEXT : common;
        List<Expression> elements = candidates.stream()
                .map(candidate -> coercer.coerceImplicitly(candidate, type))
                .toList();
        return createArrayComparison("=", left, new Expression.ArrayConstructor(elements, type.arrayType()), false);
    }

    /** Returns a searched CASE. {@code otherwise} is null if there is no ELSE. */
    public Expression createCase(
            List<Expression> conditions, List<Expression> results, @Nullable Expression otherwise) {
        List<Expression> unified = unifyBranches(results, otherwise);
        return new Expression.Case(
                conditions.stream()
                        .map(condition -> coercer.coerceImplicitly(condition, SqlType.BOOLEAN))
                        .toList(),
                List.copyOf(unified.subList(1, unified.size())),
                unified.getFirst(),
                unified.getFirst().type());
    }

    /** Returns {@code CASE operand WHEN candidate THEN result ...}, which evaluates {@code operand} once. */
    public Expression createSimpleCase(
            Expression operand, List<Expression> values, List<Expression> results, @Nullable Expression otherwise) {
        List<Expression> candidates = values.stream()
                .map(value -> createComparison(ComparisonOperator.EQUAL, operand, value)
                        .right())
                .toList();
        SqlType type = candidates.stream()
                .map(Expression::type)
                .reduce(operand.type(), (left, right) -> getComparisonType(ComparisonOperator.EQUAL, left, right));
        List<Expression> unified = unifyBranches(results, otherwise);
        return new Expression.SimpleCase(
                coerceLeftOperand(operand, type),
                candidates.stream()
                        .map(candidate -> coercer.coerceForComparison(candidate, type))
                        .toList(),
                List.copyOf(unified.subList(1, unified.size())),
                unified.getFirst());
    }

    /** ELSE comes first because it has priority in the choice of the common type. */
    private List<Expression> unifyBranches(List<Expression> results, @Nullable Expression otherwise) {
        List<Expression> branches = new ArrayList<>(results);
        branches.addFirst(otherwise != null ? otherwise : new Expression.Literal(null, SqlType.UNKNOWN));
        return unify(branches, "CASE");
    }

    public Expression createCoalesce(List<Expression> operands) {
        List<Expression> unified = unify(operands, "COALESCE");
        return new Expression.Coalesce(unified, unified.getFirst().type());
    }

    /** Returns {@code ARRAY[elements]}. An empty one is an untyped literal, for a cast to give it a type. */
    public Expression createArray(List<Expression> elements) {
        return elements.isEmpty()
                ? new Expression.Literal("{}", SqlType.UNKNOWN)
                : calls.createArray(elements, "ARRAY");
    }

    public ResolvedAggregate resolveAggregate(AggregateFunction function, List<Expression> arguments) {
        List<Expression> typed =
                arguments.stream().map(calls::resolveUnknownAsText).toList();
        SqlType type =
                function.findResultType(typed.stream().map(Expression::type).toList());
        if (type == null) {
            throw CallResolver.createResolutionError(
                    function.getSqlName(),
                    arguments.stream().map(Expression::type).toList(),
                    false,
                    false);
        }
        return new ResolvedAggregate(
                switch (function) {
                    case JSONB_AGG -> List.of(createCall("to_jsonb", typed));
                    case COUNT, STRING_AGG ->
                        typed.stream().map(Expressions::trimPadding).toList();
                    default -> typed;
                },
                type);
    }

    private static ComparisonOperator getComparisonOperator(String symbol, String operands) {
        ComparisonOperator operator = ComparisonOperator.findBySymbol(symbol);
        if (operator == null) {
            throw SqlException.unsupported("operator " + symbol + " with " + operands);
        }
        return operator;
    }

    /** varchar has no operators of its own, so an untyped parameter becomes text, which decides its later comparisons with char(n). */
    private static SqlType inferParametersAsText(SqlType type, Expression left, Expression right) {
        boolean hasUntypedParameter = Stream.of(left, right)
                .anyMatch(operand -> operand instanceof Expression.Parameter
                        && operand.type().isUnknown());
        return hasUntypedParameter && type.is(TypeKind.VARCHAR) ? SqlType.TEXT : type;
    }

    private static SqlType getComparisonType(ComparisonOperator operator, SqlType left, SqlType right) {
        SqlType type = TypeCoercer.findComparisonType(left, right);
        if (type == null) {
            throw CallResolver.createResolutionError(operator.symbol(), List.of(left, right), true, false);
        }
        if (type.isArray() && !type.hasCanonicalValues()) {
            throw SqlException.unsupported("operator " + operator.symbol() + " on " + type);
        }
        if (type.kind() == TypeKind.JSONB && operator.commute() != operator) {
            throw SqlException.unsupported("operator " + operator.symbol() + " on jsonb");
        }
        return type;
    }
}
