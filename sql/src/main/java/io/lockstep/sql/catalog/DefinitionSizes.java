package io.lockstep.sql.catalog;

import static com.google.common.math.LongMath.saturatedAdd;
import static com.google.common.math.LongMath.saturatedMultiply;

import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.type.Values;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Measures the tables and views of one catalog. A view includes the definitions that it reads, as its dataflows do. */
public final class DefinitionSizes {
    /** The columns, plan nodes and expression nodes of a definition, and the heap bytes of its text and constants. */
    public record Size(long nodeCount, long byteCount) {
        public static final Size EMPTY = new Size(0, 0);

        public Size plus(Size other) {
            return new Size(saturatedAdd(nodeCount, other.nodeCount), saturatedAdd(byteCount, other.byteCount));
        }

        public Size times(long factor) {
            return new Size(saturatedMultiply(nodeCount, factor), saturatedMultiply(byteCount, factor));
        }

        public boolean exceeds(Size other) {
            return nodeCount > other.nodeCount || byteCount > other.byteCount;
        }

        /** Throws 54000 if a count is above both {@code limit} and {@code previous}, so that a size may always shrink. */
        public void checkLimit(Size limit, Size previous, String subject) {
            if (exceeds(new Size(
                    Math.max(limit.nodeCount, previous.nodeCount), Math.max(limit.byteCount, previous.byteCount)))) {
                throw new SqlException(
                                SqlState.PROGRAM_LIMIT_EXCEEDED,
                                "%s would have %d nodes and %d bytes of text and constants, but the limits are %d and %d"
                                        .formatted(subject, nodeCount, byteCount, limit.nodeCount, limit.byteCount))
                        .withHint(
                                "Store long lists of values in a table. A view includes the definitions that it reads.");
            }
        }
    }

    /** Planning a row of VALUES takes about as long as planning this many expression nodes. */
    private static final int NODES_PER_VALUES_ROW = 4;

    private static final Size ONE_NODE = new Size(1, 0);

    private final Catalog catalog;
    private final Map<Integer, Size> sizesByRelationId = new HashMap<>();

    public DefinitionSizes(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Returns the sizes that the relations would have if the relation {@code id} had {@code size}. */
    public DefinitionSizes withSize(int id, Size size) {
        DefinitionSizes sizes = new DefinitionSizes(catalog);
        sizes.sizesByRelationId.put(id, size);
        return sizes;
    }

    /** Returns {@link Size#EMPTY} if {@code id} is no table or view. */
    public Size measureRelation(int id) {
        Size size = sizesByRelationId.get(id);
        if (size == null) {
            size = measureDefinition(catalog.findRelation(id));
            sizesByRelationId.put(id, size);
        }
        return size;
    }

    public Size measureDefinition(@Nullable CatalogObject relation) {
        return switch (relation) {
            case Table table -> measureTable(table);
            case View view -> measurePlan(view.plan()).plus(measureValue(view.sql()));
            case null, default -> Size.EMPTY;
        };
    }

    private Size measureTable(Table table) {
        Size size = new Size(table.columns().size(), 0);
        for (TableColumn column : table.columns()) {
            size = size.plus(measureSource(column.defaultSource())).plus(measureValue(column.missingValue()));
            if (column.defaultValue() != null) {
                size = size.plus(measureExpression(column.defaultValue()));
            }
        }
        for (CheckConstraint check : table.checks()) {
            size = size.plus(measureSource(check.source())).plus(measureExpression(check.condition()));
        }
        return size;
    }

    /** The plan of a dataflow has a copy of the table's or view's definition for each scan. */
    public Size measurePlan(Plan plan) {
        Size size = ONE_NODE.plus(
                switch (plan) {
                    case Plan.TableScan scan -> measureRelation(scan.table().id());
                    case Plan.ViewScan scan -> measureRelation(scan.viewId());
                    case Plan.Values values ->
                        new Size((long) NODES_PER_VALUES_ROW * values.rows().size(), 0);
                    default -> Size.EMPTY;
                });
        for (Expression expression : Plans.getExpressions(plan)) {
            size = size.plus(measureExpression(expression));
        }
        for (Plan input : Plans.getInputs(plan)) {
            size = size.plus(measurePlan(input));
        }
        return size;
    }

    private Size measureExpression(Expression expression) {
        Size size = ONE_NODE.plus(
                switch (expression) {
                    case Expression.Literal literal -> measureValue(literal.value());
                    case Expression.Subquery subquery -> measurePlan(subquery.plan());
                    default -> Size.EMPTY;
                });
        for (Expression child : Expressions.getChildren(expression)) {
            size = size.plus(measureExpression(child));
        }
        return size;
    }

    private static Size measureSource(@Nullable ExpressionSource source) {
        return source == null ? Size.EMPTY : measureValue(source.sql());
    }

    private static Size measureValue(@Nullable Object value) {
        if (value == null) {
            return Size.EMPTY;
        }
        long byteCount = Values.estimateValueBytes(value);
        // A plan can repeat one long array, whose elements each estimate visits.
        WorkMeter.chargeWork(value instanceof List<?> ? byteCount : 0);
        return new Size(0, byteCount);
    }
}
