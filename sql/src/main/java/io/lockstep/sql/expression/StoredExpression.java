package io.lockstep.sql.expression;

import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One node of an {@link Expression} as it is stored and sent. See {@link io.lockstep.sql.plan.StoredPlan}. */
public sealed interface StoredExpression {
    record Column(int index, SqlType type) implements StoredExpression {}

    record Literal(@Nullable Object value, SqlType type) implements StoredExpression {}

    record Parameter(int index, SqlType type) implements StoredExpression {}

    record OuterReference(int index, SqlType type) implements StoredExpression {}

    record Call(String function, List<Expression> arguments, SqlType type) implements StoredExpression {}

    record Cast(Expression operand, SqlType type, boolean isExplicit) implements StoredExpression {}

    record Comparison(ComparisonOperator operator, Expression left, Expression right) implements StoredExpression {}

    record RowComparison(ComparisonOperator operator, List<Expression> left, List<Expression> right)
            implements StoredExpression {}

    record ArrayComparison(ComparisonOperator operator, Expression left, Expression array, boolean isAll)
            implements StoredExpression {}

    record And(List<Expression> operands) implements StoredExpression {}

    record Or(List<Expression> operands) implements StoredExpression {}

    record Not(Expression operand) implements StoredExpression {}

    record IsNull(Expression operand) implements StoredExpression {}

    record Case(List<Expression> conditions, List<Expression> results, Expression otherwise, SqlType type)
            implements StoredExpression {}

    record SimpleCase(Expression operand, List<Expression> candidates, List<Expression> results, Expression otherwise)
            implements StoredExpression {}

    record Coalesce(List<Expression> operands, SqlType type) implements StoredExpression {}

    record ArrayConstructor(List<Expression> elements, SqlType type) implements StoredExpression {}

    record HashSum(List<Expression> values, List<Integer> positions, List<Expression> partialSums)
            implements StoredExpression {}

    record Subquery(int id, Expression.SubqueryKind kind, Plan plan, List<Expression> arguments, SqlType type)
            implements StoredExpression {}

    static StoredExpression fromExpression(Expression expression) {
        return switch (expression) {
            case Expression.Column node -> new Column(node.index(), node.type());
            case Expression.Literal node -> new Literal(node.value(), node.type());
            case Expression.Parameter node -> new Parameter(node.index(), node.type());
            case Expression.OuterReference node -> new OuterReference(node.index(), node.type());
            case Expression.Call node -> new Call(node.function(), node.arguments(), node.type());
            case Expression.Cast node -> new Cast(node.operand(), node.type(), node.isExplicit());
            case Expression.Comparison node -> new Comparison(node.operator(), node.left(), node.right());
            case Expression.RowComparison node -> new RowComparison(node.operator(), node.left(), node.right());
            case Expression.ArrayComparison node ->
                new ArrayComparison(node.operator(), node.left(), node.array(), node.isAll());
            case Expression.And node -> new And(node.operands());
            case Expression.Or node -> new Or(node.operands());
            case Expression.Not node -> new Not(node.operand());
            case Expression.IsNull node -> new IsNull(node.operand());
            case Expression.Case node -> new Case(node.conditions(), node.results(), node.otherwise(), node.type());
            case Expression.SimpleCase node ->
                new SimpleCase(node.operand(), node.candidates(), node.results(), node.otherwise());
            case Expression.Coalesce node -> new Coalesce(node.operands(), node.type());
            case Expression.ArrayConstructor node -> new ArrayConstructor(node.elements(), node.type());
            case Expression.HashSum node -> new HashSum(node.values(), node.positions(), node.partialSums());
            case Expression.Subquery node ->
                new Subquery(node.id(), node.kind(), node.plan(), node.arguments(), node.type());
        };
    }

    default Expression toExpression() {
        return switch (this) {
            case Column node -> new Expression.Column(node.index(), node.type());
            case Literal node -> new Expression.Literal(node.value(), node.type());
            case Parameter node -> new Expression.Parameter(node.index(), node.type());
            case OuterReference node -> new Expression.OuterReference(node.index(), node.type());
            case Call node -> new Expression.Call(node.function(), node.arguments(), node.type());
            case Cast node -> new Expression.Cast(node.operand(), node.type(), node.isExplicit());
            case Comparison node -> new Expression.Comparison(node.operator(), node.left(), node.right());
            case RowComparison node -> new Expression.RowComparison(node.operator(), node.left(), node.right());
            case ArrayComparison node ->
                new Expression.ArrayComparison(node.operator(), node.left(), node.array(), node.isAll());
            case And node -> new Expression.And(node.operands());
            case Or node -> new Expression.Or(node.operands());
            case Not node -> new Expression.Not(node.operand());
            case IsNull node -> new Expression.IsNull(node.operand());
            case Case node -> new Expression.Case(node.conditions(), node.results(), node.otherwise(), node.type());
            case SimpleCase node ->
                new Expression.SimpleCase(node.operand(), node.candidates(), node.results(), node.otherwise());
            case Coalesce node -> new Expression.Coalesce(node.operands(), node.type());
            case ArrayConstructor node -> new Expression.ArrayConstructor(node.elements(), node.type());
            case HashSum node -> new Expression.HashSum(node.values(), node.positions(), node.partialSums());
            case Subquery node ->
                new Expression.Subquery(node.id(), node.kind(), node.plan(), node.arguments(), node.type());
        };
    }
}
