package io.lockstep.sql.plan;

import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.AccessPath.Bound;
import io.lockstep.sql.plan.AccessPath.KeyValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Matches the conjuncts of a filter against the columns of a sort key. */
final class AccessPathAnalyzer {
    private final List<SortKey> keys;
    private final List<Expression> conjuncts = new ArrayList<>();
    private final List<KeyValue> prefix = new ArrayList<>();
    private @Nullable Bound start;
    private @Nullable Bound end;

    AccessPathAnalyzer(List<SortKey> keys, Expression filter) {
        this.keys = keys;
        Expressions.splitConjuncts(filter).forEach(conjunct -> conjuncts.add(moveConstantsRight(conjunct)));
    }

    AccessPath analyze(List<SortKey> order) {
        for (SortKey key : keys) {
            if (!extendPrefix(key, false) && !extendPrefix(key, true)) {
                conjuncts.removeIf(this::applyBound);
                break;
            }
        }
        List<SortKey> requiredOrder = removeFixedColumns(order);
        List<SortKey> storageOrder = removeFixedColumns(keys);
        boolean isForward = startsWith(storageOrder, requiredOrder);
        boolean isBackward = !isForward && startsWith(storageOrder, Plans.mapAll(requiredOrder, SortKey::reverse));
        return new AccessPath(
                keys,
                List.copyOf(prefix),
                start,
                end,
                isBackward,
                Expressions.combineConjuncts(conjuncts),
                !isForward && !isBackward);
    }

    ShardKeyFilter splitShardKey() {
        boolean hasValue = !keys.isEmpty() && extendPrefix(keys.getFirst(), false);
        boolean hasValueArray = !keys.isEmpty() && !hasValue && extendPrefix(keys.getFirst(), true);
        return new ShardKeyFilter(
                hasValue ? prefix.getFirst().value() : null,
                hasValueArray ? prefix.getFirst().value() : null,
                List.copyOf(conjuncts));
    }

    private boolean extendPrefix(SortKey key, boolean isList) {
        for (int i = 0; i < conjuncts.size(); i++) {
            Expression value = switch (conjuncts.get(i)) {
                case Expression.Comparison node
                when !isList && node.operator() == ComparisonOperator.EQUAL && isColumn(node.left(), key) ->
                    node.right();
                case Expression.ArrayComparison node
                when isList
                        && !node.isAll()
                        && node.operator() == ComparisonOperator.EQUAL
                        && isColumn(node.left(), key) -> node.array();
                case Expression.Or node when isList -> collectAlternatives(node, key);
                case Expression.Column node when !isList && isColumn(node, key) -> Expressions.TRUE;
                case Expression.Not node when !isList && isColumn(node.operand(), key) -> Expressions.FALSE;
                default -> null;
            };
            if (value != null && isConstant(value)) {
                prefix.add(new KeyValue(value, isList));
                conjuncts.remove(i);
                return true;
            }
        }
        return false;
    }

    /** Returns the array of {@code key = a OR key = b}, or null if an operand has another form. */
    private static @Nullable Expression collectAlternatives(Expression.Or disjunction, SortKey key) {
        List<Expression> values = new ArrayList<>();
        for (Queue<Expression> operands = new ArrayDeque<>(disjunction.operands()); !operands.isEmpty(); ) {
            switch (moveConstantsRight(operands.remove())) {
                case Expression.Or nested -> operands.addAll(nested.operands());
                case Expression.Comparison node
                when node.operator() == ComparisonOperator.EQUAL && isColumn(node.left(), key) ->
                    values.add(node.right());
                default -> {
                    return null;
                }
            }
        }
        return new Expression.ArrayConstructor(values, values.getFirst().type().arrayType());
    }

    /** Narrows the range by {@code conjunct} if possible, and returns whether the range now implies it. */
    private boolean applyBound(Expression conjunct) {
        SortKey first = keys.get(prefix.size());
        if (conjunct instanceof Expression.Comparison node) {
            return isColumn(node.left(), first)
                    && isConstant(node.right())
                    && setBound(node.operator(), List.of(node.right()), false);
        }
        if (conjunct instanceof Expression.RowComparison node) {
            int count = 0;
            while (count < node.left().size() && prefix.size() + count < keys.size()) {
                SortKey key = keys.get(prefix.size() + count);
                if (key.descending() != first.descending()
                        || !isColumn(node.left().get(count), key)
                        || !isConstant(node.right().get(count))) {
                    break;
                }
                count++;
            }
            if (count > 0) {
                // The comparison stays in the residual: the range may hold rows with a null in a later column.
                setBound(
                        node.operator(),
                        List.copyOf(node.right().subList(0, count)),
                        count < node.left().size());
            }
        }
        return false;
    }

    private boolean setBound(ComparisonOperator operator, List<Expression> values, boolean isTruncated) {
        if (operator == ComparisonOperator.EQUAL || operator == ComparisonOperator.NOT_EQUAL) {
            return false;
        }
        Bound bound = new Bound(values, isTruncated || operator.matches(0));
        boolean isStart = operator.matches(1) != keys.get(prefix.size()).descending();
        if (isStart && start == null) {
            start = bound;
            return true;
        }
        if (!isStart && end == null) {
            end = bound;
            return true;
        }
        return false;
    }

    private List<SortKey> removeFixedColumns(List<SortKey> order) {
        BitSet fixedColumns = new BitSet();
        for (int i = 0; i < prefix.size(); i++) {
            fixedColumns.set(keys.get(i).column(), !prefix.get(i).isList());
        }
        return order.stream().filter(key -> !fixedColumns.get(key.column())).toList();
    }

    private static boolean startsWith(List<SortKey> order, List<SortKey> leadingKeys) {
        return leadingKeys.size() <= order.size()
                && order.subList(0, leadingKeys.size()).equals(leadingKeys);
    }

    private static Expression moveConstantsRight(Expression conjunct) {
        return switch (conjunct) {
            case Expression.Comparison node
            when isConstant(node.left()) ->
                new Expression.Comparison(
                        node.operator().commute(), /* left= */ node.right(), /* right= */ node.left());
            case Expression.RowComparison node
            when isConstant(node.left().getFirst()) ->
                new Expression.RowComparison(
                        node.operator().commute(), /* left= */ node.right(), /* right= */ node.left());
            default -> conjunct;
        };
    }

    /** The implicit index of a view takes a column of any type, even one whose equal values have different keys. */
    private static boolean isColumn(Expression expression, SortKey key) {
        return expression instanceof Expression.Column column
                && column.index() == key.column()
                && column.type().hasCanonicalValues()
                && !column.type().isPadded();
    }

    /** Returns whether {@code expression} has one value for all rows of a scan. */
    private static boolean isConstant(Expression expression) {
        return Expressions.getReferencedColumns(expression).isEmpty() && !Expressions.isVolatile(expression);
    }
}
