package io.lockstep.sql.expression;

import com.google.common.collect.ImmutableList;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.function.CastRules;
import io.lockstep.sql.function.FunctionRegistry;
import io.lockstep.sql.function.Volatility;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Inspects and rewrites expression trees. The plan of a subquery is not among its children. */
public final class Expressions {
    public static final Expression TRUE = new Expression.Literal(true, SqlType.BOOLEAN);
    public static final Expression FALSE = new Expression.Literal(false, SqlType.BOOLEAN);

    /** Every pass of the analyzer and the optimizer visits nodes through {@link #mapChildren}. */
    private static final int UNITS_PER_NODE = 40;

    /** The signature prefixes of common functions that accept every value. */
    private static final ImmutableList<String> TOTAL_FUNCTIONS =
            ImmutableList.of("lower(", "upper(", "length(", "||(", "md5(", ComparisonEvaluators.STORED_JSONB_FUNCTION);

    private Expressions() {}

    /** Returns {@code expression} with each direct child replaced by {@code mapper}'s result. */
    public static Expression mapChildren(Expression expression, UnaryOperator<Expression> mapper) {
        WorkMeter.chargeWork(UNITS_PER_NODE);
        return switch (expression) {
            case Expression.Column _, Expression.Literal _, Expression.Parameter _, Expression.OuterReference _ ->
                expression;
            case Expression.Call node ->
                new Expression.Call(node.function(), mapAll(node.arguments(), mapper), node.type());
            case Expression.Cast node ->
                new Expression.Cast(mapper.apply(node.operand()), node.type(), node.isExplicit());
            case Expression.Comparison node ->
                new Expression.Comparison(node.operator(), mapper.apply(node.left()), mapper.apply(node.right()));
            case Expression.RowComparison node ->
                new Expression.RowComparison(
                        node.operator(), mapAll(node.left(), mapper), mapAll(node.right(), mapper));
            case Expression.ArrayComparison node ->
                new Expression.ArrayComparison(
                        node.operator(), mapper.apply(node.left()), mapper.apply(node.array()), node.isAll());
            case Expression.And node -> new Expression.And(mapAll(node.operands(), mapper));
            case Expression.Or node -> new Expression.Or(mapAll(node.operands(), mapper));
            case Expression.Not node -> new Expression.Not(mapper.apply(node.operand()));
            case Expression.IsNull node -> new Expression.IsNull(mapper.apply(node.operand()));
            case Expression.Case node ->
                new Expression.Case(
                        mapAll(node.conditions(), mapper),
                        mapAll(node.results(), mapper),
                        mapper.apply(node.otherwise()),
                        node.type());
            case Expression.SimpleCase node ->
                new Expression.SimpleCase(
                        mapper.apply(node.operand()),
                        mapAll(node.candidates(), mapper),
                        mapAll(node.results(), mapper),
                        mapper.apply(node.otherwise()));
            case Expression.Coalesce node -> new Expression.Coalesce(mapAll(node.operands(), mapper), node.type());
            case Expression.ArrayConstructor node ->
                new Expression.ArrayConstructor(mapAll(node.elements(), mapper), node.type());
            case Expression.HashSum node ->
                new Expression.HashSum(
                        mapAll(node.values(), mapper), node.positions(), mapAll(node.partialSums(), mapper));
            case Expression.Subquery node ->
                new Expression.Subquery(
                        node.id(), node.kind(), node.plan(), mapAll(node.arguments(), mapper), node.type());
        };
    }

    private static List<Expression> mapAll(List<Expression> expressions, UnaryOperator<Expression> mapper) {
        List<Expression> mapped = new ArrayList<>(expressions);
        mapped.replaceAll(mapper);
        return Collections.unmodifiableList(mapped);
    }

    public static List<Expression> getChildren(Expression expression) {
        List<Expression> children = new ArrayList<>();
        mapChildren(expression, child -> {
            children.add(child);
            return child;
        });
        return children;
    }

    /** Applies {@code rule} to every node, children first. */
    public static Expression rewrite(Expression expression, UnaryOperator<Expression> rule) {
        return rule.apply(mapChildren(expression, child -> rewrite(child, rule)));
    }

    /** Visits every node, parents first. */
    public static void forEachNode(Expression expression, Consumer<Expression> visitor) {
        visitor.accept(expression);
        getChildren(expression).forEach(child -> forEachNode(child, visitor));
    }

    public static boolean anyMatch(Expression expression, Predicate<Expression> predicate) {
        return predicate.test(expression)
                || getChildren(expression).stream().anyMatch(child -> anyMatch(child, predicate));
    }

    public static BitSet getReferencedColumns(Expression expression) {
        BitSet columns = new BitSet();
        forEachNode(expression, node -> {
            if (node instanceof Expression.Column column) {
                columns.set(column.index());
            }
        });
        return columns;
    }

    /** Returns a copy of {@code columns} extended by the columns that {@code expressions} reference. */
    public static BitSet addReferencedColumns(BitSet columns, List<Expression> expressions) {
        BitSet extended = (BitSet) columns.clone();
        expressions.forEach(expression -> extended.or(getReferencedColumns(expression)));
        return extended;
    }

    /** Replaces each column index {@code i} by {@code mapping(i)}. */
    public static Expression remapColumns(Expression expression, IntUnaryOperator mapping) {
        return rewrite(
                expression,
                node -> node instanceof Expression.Column column
                        ? new Expression.Column(mapping.applyAsInt(column.index()), column.type())
                        : node);
    }

    /** Replaces each column {@code i} by {@code replacements[i]}. */
    public static Expression substituteColumns(Expression expression, List<Expression> replacements) {
        return rewrite(
                expression, node -> node instanceof Expression.Column column ? replacements.get(column.index()) : node);
    }

    /** Returns the operands of nested ANDs; none for the literal TRUE. */
    public static List<Expression> splitConjuncts(Expression predicate) {
        if (predicate instanceof Expression.And and) {
            return and.operands().stream()
                    .flatMap(operand -> splitConjuncts(operand).stream())
                    .toList();
        }
        return predicate.equals(TRUE) ? List.of() : List.of(predicate);
    }

    /** Returns the AND of {@code conjuncts}; TRUE if there are none. */
    public static Expression combineConjuncts(List<Expression> conjuncts) {
        return conjuncts.isEmpty()
                ? TRUE
                : conjuncts.size() == 1 ? conjuncts.getFirst() : new Expression.And(List.copyOf(conjuncts));
    }

    /** Returns whether the value depends only on the input row and the parameters, as a view's expressions must. */
    public static boolean isDeterministic(Expression expression) {
        return !anyMatch(expression, node -> getVolatility(node) != Volatility.IMMUTABLE);
    }

    /** Returns whether {@code expression} may be evaluated on additional rows: no row makes it fail or have an effect. */
    public static boolean isSafeOnAnyRow(Expression expression) {
        return !anyMatch(expression, node -> switch (node) {
            case Expression.Subquery _ -> true;
            case Expression.Call _, Expression.Cast _ ->
                isVolatileNode(node)
                        || anyMatch(
                                node,
                                leaf -> leaf instanceof Expression.Column || leaf instanceof Expression.OuterReference);
            default -> false;
        });
    }

    /**
     * Returns false only if {@code expression} has a value whatever its columns hold. The plans and layouts of views
     * depend on the result, so a change needs a feature version.
     */
    public static boolean canFail(Expression expression) {
        return canFail(expression, _ -> false);
    }

    /** Like {@link #canFail(Expression)}, where {@code isTotal} selects further calls that accept all their arguments. */
    public static boolean canFail(Expression expression, Predicate<Expression.Call> isTotal) {
        return anyMatch(expression, node -> switch (node) {
            case Expression.Call call ->
                TOTAL_FUNCTIONS.stream().noneMatch(call.function()::startsWith) && !isTotal.test(call);
            case Expression.Cast cast -> !isWidening(cast.operand().type(), cast.type());
            case Expression.Subquery _ -> true;
            default -> false;
        });
    }

    private static boolean isWidening(SqlType source, SqlType target) {
        return target.equals(SqlType.TEXT)
                || (source.isInteger() && (target.equals(SqlType.BIGINT) || target.equals(SqlType.NUMERIC)));
    }

    /** Returns whether {@code expression} reads the row of the enclosing query. */
    public static boolean isCorrelated(Expression expression) {
        return anyMatch(expression, Expression.OuterReference.class::isInstance);
    }

    /** Returns whether two evaluations within one statement may differ. */
    public static boolean isVolatile(Expression expression) {
        return anyMatch(expression, Expressions::isVolatileNode);
    }

    /** Returns whether {@code plan} or one of its subqueries calls a volatile function. */
    public static boolean callsVolatileFunction(Plan plan) {
        return callsVolatileFunction(plan, Set.of());
    }

    public static boolean callsVolatileFunction(Plan plan, Set<String> ignoredSignatures) {
        return Plans.containsExpression(
                plan,
                node -> node instanceof Expression.Call call
                        && !ignoredSignatures.contains(call.function())
                        && isVolatileNode(node));
    }

    /** Unlike {@link #isVolatile}, this includes the calls in subqueries that run only once. */
    public static boolean callsVolatileFunction(Expression expression) {
        return anyMatch(
                expression,
                node -> node instanceof Expression.Subquery subquery
                        ? callsVolatileFunction(subquery.plan())
                        : isVolatileNode(node));
    }

    /** Replaces the calls of the functions with {@code signatures} by nulls, so that a test of the result ignores them. */
    public static Expression removeCalls(Expression expression, Set<String> signatures) {
        return rewrite(
                expression,
                node -> node instanceof Expression.Call call && signatures.contains(call.function())
                        ? new Expression.Literal(null, call.type())
                        : node);
    }

    static boolean isVolatileNode(Expression node) {
        Volatility volatility = getVolatility(node);
        return volatility == Volatility.VOLATILE || volatility == Volatility.SESSION_VOLATILE;
    }

    /** Returns whether evaluation calls {@link EvaluationContext#callSessionFunction}, which only a gateway offers. */
    public static boolean usesSession(Expression expression) {
        return anyMatch(
                expression,
                node -> getVolatility(node) == Volatility.SESSION
                        || getVolatility(node) == Volatility.SESSION_VOLATILE);
    }

    /** Returns whether {@code node} itself changes the session, or reads what such a call changes. */
    public static boolean isSideEffectCall(Expression node) {
        return node instanceof Expression.Call && getVolatility(node) == Volatility.SESSION_VOLATILE;
    }

    private static Volatility getVolatility(Expression node) {
        return switch (node) {
            case Expression.Call call ->
                FunctionRegistry.getBySignature(call.function()).volatility();
            case Expression.Cast cast -> CastRules.getVolatility(cast.operand().type(), cast.type());
            case Expression.Subquery subquery ->
                !subquery.arguments().isEmpty() && callsVolatileFunction(subquery.plan())
                        ? Volatility.VOLATILE
                        : Volatility.STABLE;
            default -> Volatility.IMMUTABLE;
        };
    }

    /** Converts {@link SqlType#PADDED_BPCHAR} to the type in which equal values are identical. */
    public static Expression trimPadding(Expression expression) {
        return expression.type().isPadded()
                ? new Expression.Cast(expression, expression.type().withoutTypmod(), false)
                : expression;
    }

    public static boolean containsSubquery(Expression expression) {
        return anyMatch(expression, node -> node instanceof Expression.Subquery);
    }
}
