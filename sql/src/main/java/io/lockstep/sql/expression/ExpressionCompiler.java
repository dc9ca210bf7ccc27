package io.lockstep.sql.expression;

import com.google.common.primitives.Ints;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.function.FunctionRegistry;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.FieldHashes;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Compiles an expression into a tree of closures, so that evaluation resolves no name or type. */
public final class ExpressionCompiler {
    private static final int MAX_UNMETERED_NODE_COUNT = 32;
    private static final int UNITS_PER_NODE = 20;
    private static final int BYTES_PER_NODE = 32;
    private static final int HASHED_VALUE_COPY_COUNT = 2;

    private final Function<Expression, Evaluator> subqueryCompiler;
    private final Function<Expression, @Nullable Evaluator> overrides;
    private final boolean isResumable;
    private long nodeCount;

    /** Null unless resumable expressions are being compiled. */
    private @Nullable VolatileResults volatileResults;

    private ExpressionCompiler(
            Function<Expression, Evaluator> subqueryCompiler,
            Function<Expression, @Nullable Evaluator> overrides,
            boolean isResumable) {
        this.overrides = overrides;
        this.subqueryCompiler = subqueryCompiler;
        this.isResumable = isResumable;
    }

    /**
     * Creates a compiler that passes subqueries and outer references to {@code subqueryCompiler}. Its evaluators belong
     * to one execution. Those of one list must be evaluated in order, and after an exception for the same row again.
     */
    public static ExpressionCompiler createResumable(Function<Expression, Evaluator> subqueryCompiler) {
        return new ExpressionCompiler(subqueryCompiler, _ -> null, true);
    }

    /** Compiles an expression that has no subquery. */
    public static Evaluator compile(Expression expression) {
        return compile(expression, _ -> null);
    }

    /** Uses the evaluator of {@code overrides} for each subexpression for which it returns one. */
    public static Evaluator compile(Expression expression, Function<Expression, @Nullable Evaluator> overrides) {
        return new ExpressionCompiler(ExpressionCompiler::refuseSubquery, overrides, false).createEvaluator(expression);
    }

    public static Evaluator[] compileAll(List<? extends Expression> expressions) {
        return new ExpressionCompiler(ExpressionCompiler::refuseSubquery, _ -> null, false)
                .createEvaluators(expressions);
    }

    public Evaluator[] createEvaluators(List<? extends Expression> expressions) {
        // The arguments of a subquery are compiled by a nested call, and are part of the same row.
        if (!isResumable || volatileResults != null || expressions.isEmpty()) {
            return compileMetered(expressions);
        }
        VolatileResults results = new VolatileResults();
        volatileResults = results;
        try {
            Evaluator[] evaluators = compileMetered(expressions);
            evaluators[evaluators.length - 1] = results.clearResultsAfter(evaluators[evaluators.length - 1]);
            return evaluators;
        } finally {
            volatileResults = null;
        }
    }

    private Evaluator[] compileMetered(List<? extends Expression> expressions) {
        long previousNodeCount = nodeCount;
        Evaluator[] evaluators = compileNodes(expressions);
        if (evaluators.length > 0) {
            evaluators[0] = chargeNodes(evaluators[0], nodeCount - previousNodeCount);
        }
        return evaluators;
    }

    public Evaluator createEvaluator(Expression expression) {
        return createEvaluators(List.of(expression))[0];
    }

    private static Evaluator refuseSubquery(Expression subquery) {
        throw SqlException.unsupported("a subquery in this context");
    }

    /** Makes each evaluation charge the {@link WorkMeter} for {@code count} nodes, if they are many. */
    private static Evaluator chargeNodes(Evaluator evaluator, long count) {
        if (count <= MAX_UNMETERED_NODE_COUNT) {
            return evaluator;
        }
        return (row, context) -> {
            WorkMeter.chargeWork(count * UNITS_PER_NODE);
            return evaluator.evaluate(row, context);
        };
    }

    private Evaluator[] compileNodes(List<? extends Expression> expressions) {
        Evaluator[] evaluators = new Evaluator[expressions.size()];
        Arrays.setAll(evaluators, i -> compileNode(expressions.get(i)));
        return evaluators;
    }

    private void countNode() {
        nodeCount++;
        WorkMeter.chargeMemory(BYTES_PER_NODE);
    }

    private Evaluator compileNode(Expression expression) {
        Evaluator override = overrides.apply(expression);
        if (override != null) {
            Expressions.forEachNode(expression, _ -> countNode());
            return override;
        }
        countNode();
        Evaluator evaluator = createNodeEvaluator(expression);
        return volatileResults != null && Expressions.isVolatileNode(expression)
                ? volatileResults.memoizeTerm(evaluator)
                : evaluator;
    }

    private Evaluator createNodeEvaluator(Expression expression) {
        return switch (expression) {
            case Expression.Column(int index, SqlType _) -> (row, _) -> row[index];
            case Expression.Literal literal -> (_, _) -> literal.value();
            case Expression.Parameter(int index, SqlType _) -> (_, context) -> context.getParameter(index);
            case Expression.Call call ->
                CallEvaluators.callFunction(
                        FunctionRegistry.getBySignature(call.function()), compileNodes(call.arguments()));
            case Expression.Cast cast -> CallEvaluators.castValue(cast, compileNode(cast.operand()));
            case Expression.Comparison node ->
                ComparisonEvaluators.compareValues(node, compileNode(node.left()), compileNode(node.right()));
            case Expression.RowComparison node ->
                ComparisonEvaluators.compareRows(
                        node.operator(), compileNodes(node.left()), compileNodes(node.right()));
            case Expression.ArrayComparison node ->
                ComparisonEvaluators.compareWithArray(
                        node, compileNode(node.left()), compileSearchedArray(node.array()));
            case Expression.And and -> compileConnective(and.operands(), false);
            case Expression.Or or -> compileConnective(or.operands(), true);
            case Expression.Not not -> {
                Evaluator operand = compileNode(not.operand());
                yield (row, context) ->
                        operand.evaluate(row, context) instanceof Boolean value ? (Object) !value : null;
            }
            case Expression.IsNull isNull -> {
                Evaluator operand = compileNode(isNull.operand());
                yield (row, context) -> operand.evaluate(row, context) == null;
            }
            case Expression.Case node -> compileCase(node);
            case Expression.SimpleCase node ->
                ComparisonEvaluators.selectByEquality(
                        node,
                        compileNode(node.operand()),
                        compileNodes(node.candidates()),
                        compileNodes(node.results()),
                        compileNode(node.otherwise()));
            case Expression.Coalesce node -> compileCoalesce(node);
            case Expression.ArrayConstructor node -> compileArray(node);
            case Expression.HashSum node -> compileHashSum(node);
            case Expression.Subquery _, Expression.OuterReference _ -> subqueryCompiler.apply(expression);
        };
    }

    /** Compiles AND or OR: the first operand equal to {@code decidingValue} is the result. */
    private Evaluator compileConnective(List<Expression> expressions, boolean decidingValue) {
        Evaluator[] operands = compileNodes(expressions);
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
        Evaluator[] conditions = compileNodes(node.conditions());
        Evaluator[] results = compileNodes(node.results());
        Evaluator otherwise = compileNode(node.otherwise());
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
        Evaluator[] operands = compileNodes(node.operands());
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

    private Evaluator compileHashSum(Expression.HashSum node) {
        Evaluator[] values = compileNodes(node.values());
        int[] positions = Ints.toArray(node.positions());
        Evaluator[] partialSums = compileNodes(node.partialSums());
        return (row, context) -> {
            long sum = 0;
            for (int i = 0; i < values.length; i++) {
                Object value = values[i].evaluate(row, context);
                ValueCosts.chargeValue(value, HASHED_VALUE_COPY_COUNT);
                sum += FieldHashes.hashValue(positions[i], value);
            }
            for (Evaluator partialSum : partialSums) {
                sum += partialSum.evaluate(row, context) instanceof Long part ? part : 0;
            }
            return sum;
        };
    }

    private Evaluator compileSearchedArray(Expression array) {
        if (array instanceof Expression.Literal literal && literal.value() instanceof List<?> elements) {
            SearchableArray constant = new SearchableArray(elements.toArray());
            return (_, _) -> constant;
        }
        return InvariantArrayEvaluator.wrapIfInvariant(array, compileNode(array));
    }

    private Evaluator compileArray(Expression.ArrayConstructor node) {
        Evaluator[] elements = compileNodes(node.elements());
        if (node.elements().stream().allMatch(Expression.Literal.class::isInstance)) {
            SearchableArray constant =
                    new SearchableArray(Evaluator.evaluateAll(elements, new Object[0], EvaluationContext.EMPTY));
            return (_, _) -> constant;
        }
        return (row, context) -> Arrays.asList(Evaluator.evaluateAll(elements, row, context));
    }
}
