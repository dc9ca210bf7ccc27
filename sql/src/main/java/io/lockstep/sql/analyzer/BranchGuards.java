package io.lockstep.sql.analyzer;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import io.lockstep.sql.catalog.FeatureVersion;
import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expression.SubqueryKind;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;

/**
 * Keeps a write of at most one row from computing a subquery or {@code nextval} that the shard will not use. Such a value
 * becomes a subquery over the stored row, which the gateway reads under the lock. If the shard needs a value that the
 * gateway has skipped, it fails with 40001.
 */
final class BranchGuards {
    /** Each guard reads the row twice, and repeats the conditions before it. */
    private static final int MAX_GUARD_COUNT = 32;

    private final Analysis analysis;
    private final Plan storedRow;
    private final List<Expression> columnValues;
    private int guardCount;

    /**
     * @param storedRow has one row if the shard evaluates the guarded expressions, and otherwise none
     * @param columnValues the columns that those expressions read, in terms of {@code storedRow}
     */
    BranchGuards(Analysis analysis, Plan storedRow, List<Expression> columnValues) {
        this.analysis = analysis;
        this.storedRow = storedRow;
        this.columnValues = columnValues;
    }

    /** Returns whether a read of a locked row and the write that follows it agree on the value of {@code expression}. */
    static boolean isPredictable(Expression expression) {
        return ScanQuery.isPortable(expression) && !Expressions.isVolatile(expression);
    }

    /** Guards the branches of each CASE and COALESCE in {@code expression}. */
    Expression guardBranches(Expression expression) {
        return guardNode(expression, Expressions.TRUE);
    }

    /** Guards all of {@code expression}, which the shard evaluates only if there is a row that satisfies {@code condition}. */
    Expression guardExpression(Expression expression, Expression condition) {
        Expression predicted = Expressions.substituteColumns(condition, columnValues);
        return guardNode(
                expression, extendPath(Expressions.TRUE, isPredictable(predicted) ? predicted : Expressions.TRUE));
    }

    /** {@code path} holds for the stored row if the shard evaluates {@code node}. The literal TRUE asks for no guard. */
    private Expression guardNode(Expression node, Expression path) {
        if (analysis.getCatalog().featureVersion() < FeatureVersion.CONCURRENT_UPDATE_ERROR
                || guardCount == MAX_GUARD_COUNT
                || !Expressions.anyMatch(node, ParameterHoister::isObservableGatewayNode)) {
            return node;
        }
        if (Expressions.getReferencedColumns(node).isEmpty()) {
            return path.equals(Expressions.TRUE) ? node : createGuard(node, path);
        }
        if (ParameterHoister.needsGateway(node)) {
            return node;
        }
        List<Expression> conditions = listConditions(node).stream()
                .map(condition -> Expressions.substituteColumns(condition, columnValues))
                .takeWhile(BranchGuards::isPredictable)
                .toList();
        PrimitiveIterator.OfInt childIndexes =
                IntStream.iterate(0, index -> index + 1).iterator();
        return Expressions.mapChildren(
                node,
                child -> guardNode(
                        child,
                        conditions.isEmpty()
                                ? path
                                : extendPath(
                                        path,
                                        createBranchTest(conditions, getBranchIndex(node, childIndexes.nextInt())))));
    }

    /** Returns the conditions of which the first true one selects a branch of {@code node}. */
    private static List<Expression> listConditions(Expression node) {
        return switch (node) {
            case Expression.Case searched -> searched.conditions();
            case Expression.SimpleCase simple ->
                Plans.mapAll(
                        simple.candidates(),
                        candidate -> new Expression.Comparison(ComparisonOperator.EQUAL, simple.operand(), candidate));
            case Expression.Coalesce coalesce ->
                Plans.mapAll(coalesce.operands(), operand -> new Expression.Not(new Expression.IsNull(operand)));
            default -> List.of();
        };
    }

    /** A condition and its result have one index, and ELSE has the last. */
    private static int getBranchIndex(Expression node, int childIndex) {
        int index = node instanceof Expression.SimpleCase ? childIndex - 1 : childIndex;
        int conditionCount = switch (node) {
            case Expression.Case searched -> searched.conditions().size();
            case Expression.SimpleCase simple -> simple.candidates().size();
            default -> Integer.MAX_VALUE;
        };
        return index < conditionCount ? index : index - conditionCount;
    }

    /** The branches after the predictable {@code conditions} count as one. */
    private static Expression createBranchTest(List<Expression> conditions, int branchIndex) {
        Expression selectedIndex = new Expression.Case(
                conditions,
                Lists.transform(ContiguousSet.closedOpen(0, conditions.size()).asList(), BranchGuards::createInteger),
                createInteger(conditions.size()),
                SqlType.INTEGER);
        return new Expression.Comparison(
                ComparisonOperator.EQUAL, selectedIndex, createInteger(Math.min(branchIndex, conditions.size())));
    }

    private static Expression createInteger(int value) {
        return new Expression.Literal((long) value, SqlType.INTEGER);
    }

    /** Unlike AND, CASE fixes the order of evaluation. */
    private static Expression extendPath(Expression path, Expression condition) {
        return new Expression.Case(List.of(path), List.of(condition), Expressions.FALSE, SqlType.BOOLEAN);
    }

    private Expression createGuard(Expression value, Expression path) {
        guardCount++;
        Plan rows = new Plan.Filter(storedRow, path);
        Expression isComputed = createSubquery(SubqueryKind.EXISTS, new Plan.Project(rows, List.of()), SqlType.BOOLEAN);
        // The call is volatile, so it stays on the shard when the two subqueries are hoisted.
        return new Expression.Case(
                List.of(analysis.getFactory().createCall("lockstep.require_unchanged", List.of(isComputed))),
                List.of(createSubquery(SubqueryKind.SCALAR, new Plan.Project(rows, List.of(value)), value.type())),
                new Expression.Literal(null, value.type()),
                value.type());
    }

    private Expression createSubquery(SubqueryKind kind, Plan plan, SqlType type) {
        return new Expression.Subquery(analysis.assignSubqueryId(kind, plan), kind, plan, List.of(), type);
    }
}
