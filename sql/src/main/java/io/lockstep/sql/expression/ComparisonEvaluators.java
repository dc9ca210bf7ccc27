package io.lockstep.sql.expression;

import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.type.Interval;
import io.lockstep.sql.type.Jsonb;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.ValueCosts;
import java.util.List;

/** Evaluates the comparison nodes in three-valued logic. */
final class ComparisonEvaluators {
    private static final int UNITS_PER_ELEMENT = 10;

    private ComparisonEvaluators() {}

    static Evaluator compareValues(ComparisonOperator operator, SqlType type, Evaluator left, Evaluator right) {
        boolean hasCanonicalValues = type.hasCanonicalValues();
        return (row, context) -> {
            Object leftValue = left.evaluate(row, context);
            Object rightValue = right.evaluateHolding(leftValue, row, context);
            if (leftValue == null || rightValue == null) {
                return null;
            }
            return operator.matches(compare(leftValue, rightValue, hasCanonicalValues));
        };
    }

    static Evaluator selectByEquality(
            SqlType type, Evaluator operand, Evaluator[] candidates, Evaluator[] results, Evaluator otherwise) {
        return (row, context) -> {
            Object value = operand.evaluate(row, context);
            for (int i = 0; i < candidates.length; i++) {
                Object candidate = candidates[i].evaluateHolding(value, row, context);
                if (value != null && candidate != null && compare(value, candidate, type.hasCanonicalValues()) == 0) {
                    return results[i].evaluate(row, context);
                }
            }
            return otherwise.evaluate(row, context);
        };
    }

    static Evaluator compareRows(ComparisonOperator operator, Evaluator[] left, Evaluator[] right) {
        return (row, context) -> {
            int order = 0;
            for (int i = 0; i < left.length && order == 0; i++) {
                Object leftValue = left[i].evaluate(row, context);
                Object rightValue = right[i].evaluateHolding(leftValue, row, context);
                if (leftValue == null || rightValue == null) {
                    return null;
                }
                order = ValueCosts.compareMetered(leftValue, rightValue);
            }
            return operator.matches(order);
        };
    }

    static Evaluator compareWithArray(Expression.ArrayComparison node, Evaluator left, Evaluator array) {
        boolean isAll = node.isAll();
        boolean hasCanonicalValues = node.left().type().hasCanonicalValues();
        boolean isMembershipTest = hasCanonicalValues
                && node.operator() == (isAll ? ComparisonOperator.NOT_EQUAL : ComparisonOperator.EQUAL);
        return (row, context) -> {
            Object value = left.evaluate(row, context);
            if (!(array.evaluateHolding(value, row, context) instanceof List<?> elements)) {
                return null;
            }
            if (value == null) {
                return elements.isEmpty() ? (Object) isAll : null;
            }
            if (isMembershipTest && elements instanceof SearchableArray searchable) {
                if (searchable.containsValue(value)) {
                    return !isAll;
                }
                return searchable.containsValue(null) ? null : (Object) isAll;
            }
            WorkMeter.chargeWork((long) UNITS_PER_ELEMENT * elements.size());
            Boolean result = isAll;
            for (Object element : elements) {
                if (element == null) {
                    result = null;
                } else if (node.operator().matches(compare(value, element, hasCanonicalValues)) != isAll) {
                    return !isAll;
                }
            }
            return result;
        };
    }

    private static int compare(Object left, Object right, boolean hasCanonicalValues) {
        if (hasCanonicalValues) {
            return ValueCosts.compareMetered(left, right);
        }
        if (left instanceof String json) {
            return Jsonb.areEqual(Jsonb.parse(json), Jsonb.parse((String) right)) ? 0 : 1;
        }
        return Long.compare(
                Interval.fromValue(left).getTotalMicros(),
                Interval.fromValue(right).getTotalMicros());
    }
}
