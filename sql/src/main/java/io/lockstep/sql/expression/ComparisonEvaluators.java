package io.lockstep.sql.expression;

import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.type.Interval;
import io.lockstep.sql.type.Jsonb;
import io.lockstep.sql.type.TypeKind;
import io.lockstep.sql.type.ValueCosts;
import java.util.List;

/** Evaluates the comparison nodes in three-valued logic. */
final class ComparisonEvaluators {
    /** Returns its argument, and makes the enclosing comparison accept jsonb beyond the limits of input. */
    static final String STORED_JSONB_FUNCTION = "lockstep.stored_jsonb";

    private static final int UNITS_PER_ELEMENT = 10;

    private enum Ordering {
        CANONICAL,
        INTERVAL,
        LIMITED_JSONB,
        STORED_JSONB
    }

    private ComparisonEvaluators() {}

    static Evaluator compareValues(Expression.Comparison node, Evaluator left, Evaluator right) {
        ComparisonOperator operator = node.operator();
        // The optimizer may have exchanged the operands.
        Ordering ordering = selectOrdering(isStoredJsonb(node.right()) ? node.right() : node.left());
        return (row, context) -> {
            Object leftValue = left.evaluate(row, context);
            Object rightValue = right.evaluateHolding(leftValue, row, context);
            if (leftValue == null || rightValue == null) {
                return null;
            }
            return operator.matches(compare(leftValue, rightValue, ordering));
        };
    }

    static Evaluator selectByEquality(
            Expression.SimpleCase node,
            Evaluator operand,
            Evaluator[] candidates,
            Evaluator[] results,
            Evaluator otherwise) {
        Ordering ordering = selectOrdering(node.operand());
        return (row, context) -> {
            Object value = operand.evaluate(row, context);
            for (int i = 0; i < candidates.length; i++) {
                Object candidate = candidates[i].evaluateHolding(value, row, context);
                if (value != null && candidate != null && compare(value, candidate, ordering) == 0) {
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
        Ordering ordering = selectOrdering(node.left());
        boolean isMembershipTest = ordering == Ordering.CANONICAL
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
                } else if (node.operator().matches(compare(value, element, ordering)) != isAll) {
                    return !isAll;
                }
            }
            return result;
        };
    }

    private static Ordering selectOrdering(Expression left) {
        if (left.type().hasCanonicalValues()) {
            return Ordering.CANONICAL;
        }
        if (left.type().is(TypeKind.INTERVAL)) {
            return Ordering.INTERVAL;
        }
        return isStoredJsonb(left) ? Ordering.STORED_JSONB : Ordering.LIMITED_JSONB;
    }

    private static boolean isStoredJsonb(Expression operand) {
        return operand instanceof Expression.Call call && call.function().startsWith(STORED_JSONB_FUNCTION);
    }

    private static int compare(Object left, Object right, Ordering ordering) {
        return switch (ordering) {
            case CANONICAL -> ValueCosts.compareMetered(left, right);
            case INTERVAL ->
                Long.compare(
                        Interval.fromValue(left).getTotalMicros(),
                        Interval.fromValue(right).getTotalMicros());
            case LIMITED_JSONB -> Jsonb.areEqual(Jsonb.parse((String) left), Jsonb.parse((String) right)) ? 0 : 1;
            case STORED_JSONB ->
                Jsonb.areEqual(Jsonb.parseStored((String) left), Jsonb.parseStored((String) right)) ? 0 : 1;
        };
    }
}
