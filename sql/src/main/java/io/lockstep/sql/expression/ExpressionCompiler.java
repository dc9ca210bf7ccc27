package io.lockstep.sql.expression;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.function.CastRules;
import io.lockstep.sql.function.Casts;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.function.FunctionRegistry;
import io.lockstep.sql.function.ScalarFunction;
import io.lockstep.sql.type.SqlType;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Compiles an expression into a tree of closures, so that evaluation resolves no name or type. */
public final class ExpressionCompiler {
    private static final ExpressionCompiler WITHOUT_SUBQUERIES = new ExpressionCompiler(_ -> {
        throw SqlException.unsupported("a subquery in this context");
    });

    private final Function<Expression, Evaluator> subqueryCompiler;

    /** Creates a compiler that passes subqueries and outer references to {@code subqueryCompiler}. */
    public ExpressionCompiler(Function<Expression, Evaluator> subqueryCompiler) {
        this.subqueryCompiler = subqueryCompiler;
    }

    /** Compiles an expression that has no subquery. */
    public static Evaluator compile(Expression expression) {
        return WITHOUT_SUBQUERIES.createEvaluator(expression);
    }

    public static Evaluator[] compileAll(List<? extends Expression> expressions) {
        return WITHOUT_SUBQUERIES.createEvaluators(expressions);
    }

    public Evaluator[] createEvaluators(List<? extends Expression> expressions) {
        Evaluator[] evaluators = new Evaluator[expressions.size()];
        Arrays.setAll(evaluators, i -> createEvaluator(expressions.get(i)));
        return evaluators;
    }

    public Evaluator createEvaluator(Expression expression) {
        return switch (expression) {
            case Expression.Column(int index, SqlType _) -> (row, _) -> row[index];
            case Expression.Literal literal -> (_, _) -> literal.value();
            case Expression.Parameter(int index, SqlType _) -> (_, context) -> context.getParameter(index);
            case Expression.Call call -> compileCall(call);
            case Expression.Cast cast -> compileCast(cast);
            case Expression.Comparison node ->
                ComparisonEvaluators.compareValues(
                        node.operator(),
                        node.left().type(),
                        createEvaluator(node.left()),
                        createEvaluator(node.right()));
            case Expression.RowComparison node ->
                ComparisonEvaluators.compareRows(
                        node.operator(), createEvaluators(node.left()), createEvaluators(node.right()));
            case Expression.ArrayComparison node ->
                ComparisonEvaluators.compareWithArray(
                        node, createEvaluator(node.left()), compileSearchedArray(node.array()));
            case Expression.And and -> compileConnective(and.operands(), false);
            case Expression.Or or -> compileConnective(or.operands(), true);
            case Expression.Not not -> {
                Evaluator operand = createEvaluator(not.operand());
                yield (row, context) ->
                        operand.evaluate(row, context) instanceof Boolean value ? (Object) !value : null;
            }
            case Expression.IsNull isNull -> {
                Evaluator operand = createEvaluator(isNull.operand());
                yield (row, context) -> operand.evaluate(row, context) == null;
            }
            case Expression.Case node -> compileCase(node);
            case Expression.SimpleCase node ->
                ComparisonEvaluators.selectByEquality(
                        node.operand().type(),
                        createEvaluator(node.operand()),
                        createEvaluators(node.candidates()),
                        createEvaluators(node.results()),
                        createEvaluator(node.otherwise()));
            case Expression.Coalesce node -> compileCoalesce(node);
            case Expression.ArrayConstructor node -> compileArray(node);
            case Expression.Subquery _, Expression.OuterReference _ -> subqueryCompiler.apply(expression);
        };
    }

    @SuppressWarnings("unchecked") // Resolution converted the arguments to the parameter types that the body declares.
    private Evaluator compileCall(Expression.Call call) {
        ScalarFunction function = FunctionRegistry.getBySignature(call.function());
        Evaluator[] arguments = createEvaluators(call.arguments());
        return switch (function.body()) {
            case ScalarFunction.Unary<?> body ->
                (row, context) -> {
                    Object value = arguments[0].evaluate(row, context);
                    return value == null ? null : ((ScalarFunction.Unary<Object>) body).apply(value);
                };
            case ScalarFunction.Binary<?, ?> body ->
                (row, context) -> {
                    Object left = arguments[0].evaluate(row, context);
                    Object right = arguments[1].evaluate(row, context);
                    return left == null || right == null
                            ? null
                            : ((ScalarFunction.Binary<Object, Object>) body).apply(left, right);
                };
            case ScalarFunction.General body ->
                (row, context) -> {
                    Object[] values = Evaluator.evaluateAll(arguments, row, context);
                    return function.isStrict() && Arrays.asList(values).contains(null)
                            ? null
                            : body.apply(values, context);
                };
        };
    }

    private Evaluator compileCast(Expression.Cast cast) {
        Evaluator operand = createEvaluator(cast.operand());
        if (CastRules.isIdentity(cast.operand().type(), cast.type())) {
            return operand;
        }
        Casts.Converter converter = Casts.createConverter(cast.operand().type(), cast.type(), cast.isExplicit());
        return (row, context) -> {
            Object value = operand.evaluate(row, context);
            return value == null ? null : converter.convert(value, context);
        };
    }

    /** Compiles AND or OR: the first operand equal to {@code decidingValue} is the result. */
    private Evaluator compileConnective(List<Expression> expressions, boolean decidingValue) {
        Evaluator[] operands = createEvaluators(expressions);
        return (row, context) -> {
            Boolean result = !decidingValue;
            for (Evaluator operand : operands) {
                Object value = operand.evaluate(row, context);
                if (value == null) {
                    result = null;
                } else if ((Boolean) value == decidingValue) {
                    return value;
                }
            }
            return result;
        };
    }

    private Evaluator compileCase(Expression.Case node) {
        Evaluator[] conditions = createEvaluators(node.conditions());
        Evaluator[] results = createEvaluators(node.results());
        Evaluator otherwise = createEvaluator(node.otherwise());
        return (row, context) -> {
            for (int i = 0; i < conditions.length; i++) {
                if (conditions[i].test(row, context)) {
                    return results[i].evaluate(row, context);
                }
            }
            return otherwise.evaluate(row, context);
        };
    }

    private Evaluator compileCoalesce(Expression.Coalesce node) {
        Evaluator[] operands = createEvaluators(node.operands());
        return (row, context) -> {
            for (Evaluator operand : operands) {
                Object value = operand.evaluate(row, context);
                if (value != null) {
                    return value;
                }
            }
            return null;
        };
    }

    private Evaluator compileSearchedArray(Expression array) {
        if (array instanceof Expression.Literal literal && literal.value() instanceof List<?> elements) {
            SearchableArray constant = new SearchableArray(elements.toArray());
            return (_, _) -> constant;
        }
        return createEvaluator(array);
    }

    private Evaluator compileArray(Expression.ArrayConstructor node) {
        Evaluator[] elements = createEvaluators(node.elements());
        if (node.elements().stream().allMatch(Expression.Literal.class::isInstance)) {
            SearchableArray constant =
                    new SearchableArray(Evaluator.evaluateAll(elements, new Object[0], EvaluationContext.EMPTY));
            return (_, _) -> constant;
        }
        return (row, context) -> Arrays.asList(Evaluator.evaluateAll(elements, row, context));
    }
}
