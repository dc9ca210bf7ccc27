package io.lockstep.sql.analyzer;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionFactory;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.expression.ResolvedAggregate;
import io.lockstep.sql.function.AggregateFunction;
import io.lockstep.sql.function.CastContext;
import io.lockstep.sql.plan.AggregateCall;
import io.lockstep.sql.syntax.SortItem;
import io.lockstep.sql.syntax.Term;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds calls of scalar, aggregate, window and set-returning functions. */
final class CallBinder {
    private static final ImmutableSet<String> ROW_CONVERSIONS = Identifiers.splitWords("to_json to_jsonb row_to_json");

    private final Analysis analysis;
    private final TermBinder terms;
    private final String clause;
    private final @Nullable DerivedColumns derivedColumns;

    CallBinder(Analysis analysis, TermBinder terms, String clause, @Nullable DerivedColumns derivedColumns) {
        this.analysis = analysis;
        this.terms = terms;
        this.clause = clause;
        this.derivedColumns = derivedColumns;
    }

    Expression bindCall(Term.Call call) {
        if (call.name().equals("json_agg")) {
            return bindJsonAggregate(call);
        }
        AggregateFunction aggregate = AggregateFunction.findByName(call.name());
        if (aggregate != null) {
            return bindAggregate(aggregate, call);
        }
        Expression result = bindPlainCall(call);
        if (!SetReturningFunctions.contains(call.name())) {
            return result;
        }
        DerivedColumns columns = getDerivedColumns(SqlState.FEATURE_NOT_SUPPORTED, "set-returning");
        Expression element = columns.add(new DerivedColumns.Element(result, false));
        if (!SetReturningFunctions.isExpandArray(call.name())) {
            return element;
        }
        ExpressionFactory factory = analysis.getFactory();
        Expression position = columns.add(new DerivedColumns.Element(result, true));
        return factory.createArray(List.of(element, factory.coerce(position, SqlType.INTEGER, CastContext.EXPLICIT)));
    }

    /** Returns the value of a scalar function, or all rows of a set-returning function as an array. */
    Expression bindPlainCall(Term.Call call) {
        Expression row = ROW_CONVERSIONS.contains(call.name())
                ? tryConvertRow(call, call.name().equals("to_jsonb"))
                : null;
        if (row != null) {
            return row;
        }
        List<Expression> arguments = bindPlainArguments(call);
        if (SetReturningFunctions.returnsArgumentElements(call.name())
                && arguments.size() == 1
                && arguments.getFirst().type().category() == 'A') {
            return arguments.getFirst();
        }
        Expression result = analysis.getFactory().createCall(call.name(), arguments);
        if (result instanceof Expression.Case) {
            analysis.addRepetition(result);
        }
        return result;
    }

    List<Expression> bindPlainArguments(Term.Call call) {
        if (call.isDistinct() || call.filter() != null || !call.order().isEmpty()) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "DISTINCT, ORDER BY or FILTER specified, but " + call.name() + " is not an aggregate function");
        }
        return terms.bindAll(call.arguments());
    }

    /** Returns the only argument of {@code call} as an object if it is a whole row, or else null. */
    private @Nullable Expression tryConvertRow(Term.Call call, boolean isJsonb) {
        return call.arguments().size() == 1
                ? terms.tryBindRowAsObject(call.arguments().getFirst(), isJsonb)
                : null;
    }

    /** Joins the texts of the elements, which keeps the order of their keys. */
    private Expression bindJsonAggregate(Term.Call call) {
        if (call.arguments().size() != 1) {
            throw new SqlException(SqlState.UNDEFINED_FUNCTION, "function json_agg takes one argument");
        }
        ExpressionFactory factory = analysis.getFactory();
        Function<String, Expression> createText = text -> new Expression.Literal(text, SqlType.TEXT);
        Expression row = tryConvertRow(call, /* isJsonb= */ false);
        Expression value =
                row != null ? row : terms.bindStandalone(call.arguments().getFirst());
        Expression element = factory.createCoalesce(List.of(
                factory.coerce(factory.createCall("to_json", List.of(value)), SqlType.TEXT, CastContext.EXPLICIT),
                createText.apply("null")));
        Expression elements = bindAggregate(
                AggregateFunction.STRING_AGG,
                call,
                List.of(element, createText.apply((row != null || value.type().isArray()) ? ", \n " : ", ")));
        return factory.coerce(
                factory.createOperator(
                        "||", factory.createOperator("||", createText.apply("["), elements), createText.apply("]")),
                SqlType.JSON,
                CastContext.EXPLICIT);
    }

    private Expression bindAggregate(AggregateFunction function, Term.Call call) {
        var _ = getDerivedColumns(SqlState.GROUPING_ERROR, "aggregate");
        Expression row = function == AggregateFunction.JSONB_AGG ? tryConvertRow(call, /* isJsonb= */ true) : null;
        boolean isStar = call.arguments().equals(List.of(new Term.Star(null)));
        return bindAggregate(
                function, call, row != null ? List.of(row) : isStar ? List.of() : terms.bindAll(call.arguments()));
    }

    private Expression bindAggregate(AggregateFunction function, Term.Call call, List<Expression> arguments) {
        DerivedColumns columns = getDerivedColumns(SqlState.GROUPING_ERROR, "aggregate");
        if (call.arguments().isEmpty()) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE, "aggregate function " + call.name() + " needs an argument");
        }
        // DISTINCT compares and sorts the values, and not their JSON texts.
        boolean convertsArray = function == AggregateFunction.JSONB_AGG
                && call.isDistinct()
                && arguments.size() == 1
                && arguments.getFirst().type().category() != 'A';
        AggregateFunction computed = convertsArray ? AggregateFunction.ARRAY_AGG : function;
        ResolvedAggregate resolved = analysis.getFactory().resolveAggregate(computed, arguments);
        AggregateCall bound = new AggregateCall(
                computed,
                resolved.arguments(),
                call.isDistinct(),
                terms.bindCondition(call.filter()),
                List.of(),
                resolved.type());
        if (call.isDistinct()) {
            KeyTypes.requireCanonical(
                    Lists.transform(
                            function == AggregateFunction.JSONB_AGG ? arguments : resolved.arguments(),
                            Expression::type),
                    "a DISTINCT aggregate");
        }
        DerivedColumns.Ordering order = bindOrdering(call.order());
        List<Expression> operands = Stream.of(bound.arguments(), List.of(bound.filter()), order.values())
                .flatMap(List::stream)
                .toList();
        if (operands.stream().anyMatch(columns::isDerived)) {
            throw new SqlException(
                    SqlState.GROUPING_ERROR,
                    "aggregate function calls cannot contain aggregate, window or set-returning function calls");
        }
        if (containsNode(operands, Expression.OuterReference.class)
                && !containsNode(operands, Expression.Column.class)) {
            throw SqlException.unsupported("an aggregate of only an enclosing query's columns");
        }
        Expression result = columns.addAggregation(bound, order);
        return convertsArray ? analysis.getFactory().createCall("to_jsonb", List.of(result)) : result;
    }

    Expression bindWindowCall(Term.WindowCall window) {
        return new WindowBinder(analysis.getFactory(), terms, getDerivedColumns(SqlState.WINDOWING_ERROR, "window"))
                .bind(window);
    }

    DerivedColumns.Ordering bindOrdering(List<SortItem> items) {
        return new DerivedColumns.Ordering(
                items.stream()
                        .map(item -> bindSortValue(item.term(), "ORDER BY"))
                        .toList(),
                IntStream.range(0, items.size())
                        .mapToObj(i -> items.get(i).toSortKey(i))
                        .toList());
    }

    Expression bindSortValue(Term term, String construct) {
        return KeyTypes.toSortValue(analysis.getFactory(), terms.bindStandalone(term), construct);
    }

    private DerivedColumns getDerivedColumns(String sqlState, String functionKind) {
        if (derivedColumns == null) {
            throw new SqlException(sqlState, functionKind + " functions are not allowed in " + clause);
        }
        return derivedColumns;
    }

    private static boolean containsNode(List<Expression> expressions, Class<? extends Expression> nodeClass) {
        return expressions.stream().anyMatch(expression -> Expressions.anyMatch(expression, nodeClass::isInstance));
    }
}
