package io.lockstep.sql.plan;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a dataflow stores for an index with expressions or a predicate: the selected rows of a table, each followed by the values
 * of the expressions.
 */
public record ComputedIndex(Plan.TableScan table, List<Expression> expressions, Expression predicate) {
    /** Inverts {@link #toPlan}, or returns null for the plan of another index. */
    public static @Nullable ComputedIndex match(Plan plan) {
        return plan
                        instanceof
                        Plan.Project(Plan.Filter(Plan.TableScan table, Expression predicate), List<Expression> outputs)
                ? new ComputedIndex(table, outputs.subList(table.columns().size(), outputs.size()), predicate)
                : null;
    }

    public Plan toPlan() {
        return new Plan.Project(
                new Plan.Filter(table, predicate),
                Stream.concat(Plans.getColumnReferences(table).stream(), expressions.stream())
                        .toList());
    }

    /** Converts the keys of an index definition to those of the stored rows. */
    public List<SortKey> toStoredKeys(List<SortKey> keys) {
        return Plans.mapAll(
                keys,
                key -> key.column() >= 0 ? key : key.withColumn(table.columns().size() + ~key.column()));
    }

    /** Returns {@code query} over the stored rows, or null if it needs a row or a column that they may lack. */
    public @Nullable ScanQuery tryRewrite(ScanQuery query) {
        boolean isCovered = query.scan().columns().stream()
                        .allMatch(column -> column < table.columns().size())
                && Expressions.splitConjuncts(query.filter()).containsAll(Expressions.splitConjuncts(predicate));
        return isCovered
                ? new ScanQuery(
                        query.scan(),
                        replaceExpressions(query.filter()),
                        query.order(),
                        query.limit(),
                        query.offset(),
                        query.outputs())
                : null;
    }

    private Expression replaceExpressions(Expression node) {
        int index = expressions.indexOf(node);
        return index < 0
                ? Expressions.mapChildren(node, this::replaceExpressions)
                : new Expression.Column(table.columns().size() + index, node.type());
    }
}
