package io.lockstep.sql.plan;

import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import java.util.ArrayList;
import java.util.List;

/** Distributes a join's condition, and the filter above it, among its inputs, its keys and its residual. */
final class JoinPushdown {
    private final Plan.Join join;
    private final int leftWidth;
    private final List<Expression> leftFilter = new ArrayList<>();
    private final List<Expression> rightFilter = new ArrayList<>();
    private final List<Expression> leftKeys;
    private final List<Expression> rightKeys;
    private final List<Expression> residual = new ArrayList<>();
    private final List<Expression> outputFilter = new ArrayList<>();

    private JoinPushdown(Plan.Join join) {
        this.join = join;
        leftWidth = join.left().types().size();
        leftKeys = new ArrayList<>(join.leftKeys());
        rightKeys = new ArrayList<>(join.rightKeys());
    }

    static Plan push(Plan.Join join, List<Expression> conjuncts) {
        JoinPushdown pushdown = new JoinPushdown(join);
        Expressions.splitConjuncts(join.residual()).forEach(pushdown::addCondition);
        conjuncts.forEach(pushdown::addOutputFilter);
        return pushdown.buildPlan();
    }

    private void addOutputFilter(Expression conjunct) {
        if (join.kind() == Plan.JoinKind.INNER) {
            addCondition(conjunct);
        } else {
            (join.kind() == Plan.JoinKind.LEFT && !readsRight(conjunct) ? leftFilter : outputFilter).add(conjunct);
        }
    }

    private void addCondition(Expression conjunct) {
        if (Expressions.isVolatile(conjunct)) {
            residual.add(conjunct);
        } else if (join.kind() == Plan.JoinKind.INNER && !readsRight(conjunct)) {
            leftFilter.add(conjunct);
        } else if (join.kind() != Plan.JoinKind.FULL && !readsLeft(conjunct)) {
            rightFilter.add(toRightRow(conjunct));
        } else if (!(conjunct
                        instanceof
                        Expression.Comparison(ComparisonOperator operator, Expression first, Expression second)
                && operator == ComparisonOperator.EQUAL
                && (addKey(first, second) || addKey(second, first)))) {
            // A filter reads the rows of its subqueries in batches, which a residual cannot.
            (join.kind() == Plan.JoinKind.INNER && Expressions.containsSubquery(conjunct) ? outputFilter : residual)
                    .add(conjunct);
        }
    }

    private boolean addKey(Expression leftKey, Expression rightKey) {
        boolean isKey = leftKey.type().hasCanonicalValues()
                && readsLeft(leftKey)
                && !readsRight(leftKey)
                && readsRight(rightKey)
                && !readsLeft(rightKey);
        if (isKey) {
            leftKeys.add(leftKey);
            rightKeys.add(toRightRow(rightKey));
        }
        return isKey;
    }

    private Plan buildPlan() {
        copyKeyConstants(leftFilter, leftKeys, rightKeys, rightFilter);
        if (join.kind() == Plan.JoinKind.INNER) {
            copyKeyConstants(rightFilter, rightKeys, leftKeys, leftFilter);
        }
        return Plans.addFilter(
                new Plan.Join(
                        join.kind(),
                        FilterPushdown.push(join.left(), leftFilter),
                        FilterPushdown.push(join.right(), rightFilter),
                        leftKeys,
                        rightKeys,
                        Expressions.combineConjuncts(residual)),
                outputFilter);
    }

    /** From {@code a = b AND a = 7} derives {@code b = 7}, which turns the other side's scan into a keyed read. */
    private static void copyKeyConstants(
            List<Expression> sourceFilter,
            List<Expression> sourceKeys,
            List<Expression> targetKeys,
            List<Expression> targetFilter) {
        for (Expression conjunct : sourceFilter) {
            if (conjunct instanceof Expression.Comparison(ComparisonOperator operator, Expression key, Expression value)
                    && operator == ComparisonOperator.EQUAL
                    && sourceKeys.contains(key)
                    && Expressions.getReferencedColumns(value).isEmpty()) {
                Expression derived =
                        new Expression.Comparison(operator, targetKeys.get(sourceKeys.indexOf(key)), value);
                if (!targetFilter.contains(derived)) {
                    targetFilter.add(derived);
                }
            }
        }
    }

    private boolean readsLeft(Expression expression) {
        return Expressions.getReferencedColumns(expression).previousSetBit(leftWidth - 1) >= 0;
    }

    private boolean readsRight(Expression expression) {
        return Expressions.getReferencedColumns(expression).length() > leftWidth;
    }

    private Expression toRightRow(Expression expression) {
        return Expressions.remapColumns(expression, column -> column - leftWidth);
    }
}
