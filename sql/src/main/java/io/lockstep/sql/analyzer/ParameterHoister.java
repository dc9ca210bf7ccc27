package io.lockstep.sql.analyzer;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.ConditionalBranches;
import io.lockstep.sql.plan.Optimizer;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ScanQuery;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;

/** Replaces the parts of a write that a shard cannot evaluate by parameters that the gateway computes. */
final class ParameterHoister {
    private static final int NO_SOURCE_ROW = Integer.MAX_VALUE;

    /** The signatures of the functions that change something, apart from nextval, whose needless call only leaves a gap. */
    private static final Pattern CHANGING_FUNCTION = Pattern.compile(
            "(setval|set_config|pg_(try_)?advisory_\\w+|pg_(cancel|terminate)_backend|pg_stat_statements_reset)\\(.*");

    private final Analysis analysis;
    private final int firstIndex;
    private final int tableWidth;
    private final boolean hoistsConditionals;
    private final List<Expression> hoisted = new ArrayList<>();

    /** Creates a hoister of expressions without columns, whose first parameter has the index {@code firstIndex}. */
    ParameterHoister(Analysis analysis, int firstIndex) {
        this(analysis, firstIndex, NO_SOURCE_ROW, false);
    }

    /**
     * Creates a hoister for a gateway that has read the row, followed from column {@code tableWidth} by joined ones.
     *
     * @param hoistsConditionals whether the gateway evaluates the whole of each CASE or COALESCE that {@link #hasGatewayBranch}
     */
    ParameterHoister(Analysis analysis, int firstIndex, int tableWidth, boolean hoistsConditionals) {
        this.analysis = analysis;
        this.hoistsConditionals = hoistsConditionals;
        this.firstIndex = firstIndex;
        this.tableWidth = tableWidth;
    }

    /** Returns whether {@code expression} has a part that only the gateway can evaluate and that differs by row. */
    static boolean needsGatewayPerRow(Expression expression) {
        return Expressions.anyMatch(
                expression, node -> needsGateway(node) && (hasColumns(node) || Expressions.isVolatile(node)));
    }

    /** Returns the columns that are read by the parts of {@code expression} that only the gateway can evaluate. */
    static BitSet findGatewayColumns(Expression expression) {
        BitSet columns = new BitSet();
        Expressions.forEachNode(expression, node -> {
            if (needsGateway(node)) {
                columns.or(Expressions.getReferencedColumns(node));
            }
        });
        return columns;
    }

    /** Returns whether the row decides if a part of {@code expression} runs that needs the gateway, and can fail or has an effect. */
    static boolean hasGatewayBranch(Expression expression) {
        return Expressions.anyMatch(expression, ParameterHoister::selectsGatewayBranch);
    }

    /** Like {@link #hasGatewayBranch}, for the parts that change something. */
    static boolean hasChangingBranch(Expression expression) {
        return Expressions.anyMatch(
                expression,
                node -> hasColumns(node)
                        && ConditionalBranches.maySkip(node, part -> changesState(part) || isNextvalCall(part)));
    }

    /** Returns the columns that the gateway reads to compute the hoisted parts of {@code expression}. */
    BitSet findHoistedColumns(Expression expression) {
        BitSet columns = findGatewayColumns(expression);
        Expressions.forEachNode(expression, node -> {
            if (hoistsConditionals && selectsGatewayBranch(node)) {
                columns.or(Expressions.getReferencedColumns(node));
            }
        });
        return columns;
    }

    List<Expression> getHoistedExpressions() {
        return hoisted;
    }

    /** The gateway routes by the shard key and the shard stores it, so both must see the same value. */
    Expression hoistShardKey(Expression shardKey) {
        return Expressions.isDeterministic(shardKey) && ScanQuery.isPortable(shardKey)
                ? shardKey
                : addParameter(shardKey);
    }

    Expression hoist(Expression expression) {
        return hoist(expression, hoistsConditionals, /* mayBeSkipped= */ false);
    }

    /** Hoists from an expression that the shard evaluates only after a conflict. */
    Expression hoistConflictAction(Expression expression) {
        return hoist(expression, hoistsConditionals, /* mayBeSkipped= */ true);
    }

    private Expression hoist(Expression expression, boolean includesConditionals, boolean mayBeSkipped) {
        if (includesConditionals && selectsGatewayBranch(expression)) {
            return addParameter(expression);
        }
        if (expression instanceof Expression.Column column) {
            return column.index() < tableWidth ? column : addParameter(column);
        }
        // A call such as random() stays on the shard, which evaluates it for each row.
        boolean variesOnShard = Expressions.isVolatile(expression) && !needsGatewayPerRow(expression);
        if (!hasColumns(expression) && !variesOnShard && !(mayBeSkipped && hasDeferredSubquery(expression))) {
            return ScanQuery.isPortable(expression) ? expression : addGatewayValue(expression, mayBeSkipped);
        }
        if (!needsGateway(expression)) {
            return ConditionalBranches.mapChildren(
                    expression, (child, isBranch) -> hoist(child, includesConditionals, mayBeSkipped || isBranch));
        }
        if (tableWidth == NO_SOURCE_ROW && hasColumns(expression)) {
            throw createWrittenRowError();
        }
        return addGatewayValue(expression, mayBeSkipped);
    }

    /** Hoists only the largest parts of {@code expression} that have a subquery and are equal for all rows. */
    Expression hoistSubqueries(Expression expression, boolean mayBeSkipped) {
        if (hasColumns(expression)
                || Expressions.isVolatile(expression)
                || (mayBeSkipped && !needsGateway(expression) && hasDeferredSubquery(expression))) {
            return ConditionalBranches.mapChildren(
                    expression, (child, isBranch) -> hoistSubqueries(child, mayBeSkipped || isBranch));
        }
        return Expressions.containsSubquery(expression) ? addGatewayValue(expression, mayBeSkipped) : expression;
    }

    private Expression addGatewayValue(Expression value, boolean mayBeSkipped) {
        if (mayBeSkipped && Expressions.anyMatch(value, ParameterHoister::changesState)) {
            throw SqlException.unsupported(
                            "a function with a side effect, other than nextval, in ON CONFLICT or in a branch of RETURNING")
                    .withHint("Call it in a statement of its own.");
        }
        return mayBeSkipped && DeferredSubqueries.needsDeferral(value)
                ? DeferredSubqueries.deferRowCountCheck(analysis, (Expression.Subquery) value, this::addParameter)
                : addParameter(value);
    }

    private static boolean hasDeferredSubquery(Expression expression) {
        return !Expressions.isVolatile(expression)
                && Expressions.anyMatch(expression, DeferredSubqueries::needsDeferral);
    }

    List<Expression> hoistAll(List<Expression> expressions) {
        return expressions.stream().map(this::hoist).toList();
    }

    /** RETURNING reads the row as the shard leaves it, which the gateway has never seen. */
    List<Expression> hoistReturning(List<Expression> outputs) {
        for (Expression output : outputs) {
            if (Expressions.anyMatch(output, node -> needsGateway(node) && hasColumns(node))) {
                throw createWrittenRowError();
            }
        }
        return outputs.stream()
                .map(output -> hoist(output, /* includesConditionals= */ false, /* mayBeSkipped= */ false))
                .toList();
    }

    Expression addParameter(Expression value) {
        hoisted.add(Optimizer.optimizeSubqueries(value));
        return new Expression.Parameter(firstIndex + hoisted.size() - 1, value.type());
    }

    /** Returns whether {@code node} itself, regardless of its children, is a subquery or needs the session. */
    private static boolean needsGateway(Expression node) {
        return !ScanQuery.isPortable(
                Expressions.mapChildren(node, child -> new Expression.Literal(null, child.type())));
    }

    private static boolean selectsGatewayBranch(Expression node) {
        return ConditionalBranches.maySkip(node, ParameterHoister::isObservableGatewayNode)
                && (hasColumns(node) || Expressions.isVolatile(node));
    }

    /** Returns whether {@code node} needs the gateway, and evaluating it needlessly could fail or have an effect. */
    private static boolean isObservableGatewayNode(Expression node) {
        if (node instanceof Expression.Subquery subquery) {
            return subquery.kind() == Expression.SubqueryKind.SCALAR
                    || Plans.containsExpression(subquery.plan(), Expressions::canFail);
        }
        // A session function without arguments, such as current_user, cannot fail.
        return Expressions.isSideEffectCall(node)
                || (needsGateway(node) && !Expressions.getChildren(node).isEmpty());
    }

    private static boolean changesState(Expression node) {
        return node instanceof Expression.Subquery subquery
                ? Plans.containsExpression(subquery.plan(), ParameterHoister::isChangingCall)
                : isChangingCall(node);
    }

    private static boolean isChangingCall(Expression node) {
        return node instanceof Expression.Call call
                && CHANGING_FUNCTION.matcher(call.function()).matches();
    }

    private static boolean isNextvalCall(Expression node) {
        return node instanceof Expression.Call call && call.function().startsWith("nextval(");
    }

    private static boolean hasColumns(Expression expression) {
        return !Expressions.getReferencedColumns(expression).isEmpty();
    }

    private static SqlException createWrittenRowError() {
        return SqlException.unsupported(
                "passing the written row to a subquery or session function in RETURNING or ON CONFLICT");
    }
}
