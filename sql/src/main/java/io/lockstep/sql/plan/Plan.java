package io.lockstep.sql.plan;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import io.lockstep.runtime.codec.EncodedAs;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A logical relational tree over multisets of rows. Expressions refer to the columns of a node's input by ordinal. */
public sealed interface Plan extends EncodedAs<StoredPlan> {
    /** Returns the types of the output columns. */
    List<SqlType> types();

    @Override
    default StoredPlan toEncodedForm() {
        return StoredPlan.fromPlan(this);
    }

    static Plan fromEncodedForm(StoredPlan stored) {
        return stored.toPlan();
    }

    /** A leaf that reads a stored relation. Output column {@code i} is the relation's column {@code columns[i]}. */
    sealed interface Scan extends Plan {
        String name();

        List<Integer> columns();
    }

    /** Reads a table. Stored rows may be shorter than its definition: see {@link Table#padRow}. */
    record TableScan(Table table, List<Integer> columns) implements Scan {
        @Override
        public String name() {
            return table.name();
        }

        @Override
        public List<SqlType> types() {
            return columns.stream()
                    .map(column -> table.columns().get(column).type())
                    .toList();
        }
    }

    record ViewScan(int viewId, String name, List<Integer> columns, List<ResultColumn> outputs) implements Scan {
        @Override
        public List<SqlType> types() {
            return outputs.stream().map(ResultColumn::type).toList();
        }
    }

    /** Reads a system relation. {@code name} is qualified, such as {@code lockstep.shards}. */
    record SystemScan(String name, List<Integer> columns, List<ResultColumn> outputs) implements Scan {
        @Override
        public List<SqlType> types() {
            return outputs.stream().map(ResultColumn::type).toList();
        }
    }

    /** Rows of expressions without input columns. A SELECT without FROM reads one row of no columns. */
    record Values(List<List<Expression>> rows, List<SqlType> types) implements Plan {}

    /**
     * Each input row once per element of {@code array}, followed by the element and its bigint position from 1. All
     * set-returning functions are planned this way.
     */
    record Unnest(Plan input, Expression array) implements Plan {
        @Override
        public List<SqlType> types() {
            return concat(input.types(), List.of(array.type().elementType(), SqlType.BIGINT));
        }
    }

    record Filter(Plan input, Expression predicate) implements Plan {
        @Override
        public List<SqlType> types() {
            return input.types();
        }
    }

    record Project(Plan input, List<Expression> expressions) implements Plan {
        @Override
        public List<SqlType> types() {
            return expressions.stream().map(Expression::type).toList();
        }
    }

    /** A RIGHT join is planned as a LEFT join. Views contain no FULL join. */
    enum JoinKind {
        INNER,
        LEFT,
        FULL
    }

    /**
     * Outputs the left columns, then the right columns. Two rows match if their keys are pairwise equal and not null,
     * and {@code residual} is true.
     *
     * @param leftKeys expressions over the left row; equal values on both sides have equal key encodings
     * @param rightKeys expressions over the right row alone
     * @param residual a predicate over the output row, or TRUE
     */
    record Join(
            JoinKind kind,
            Plan left,
            Plan right,
            List<Expression> leftKeys,
            List<Expression> rightKeys,
            Expression residual)
            implements Plan {
        @Override
        public List<SqlType> types() {
            return concat(left.types(), right.types());
        }

        Join withResidual(Expression newResidual) {
            return new Join(kind, left, right, leftKeys, rightKeys, newResidual);
        }
    }

    /** Outputs the group keys, then the aggregates. Without keys it outputs exactly one row, even for no input. */
    record Aggregate(Plan input, List<Expression> groupKeys, List<AggregateCall> aggregates) implements Plan {
        @Override
        public List<SqlType> types() {
            return concat(
                    Lists.transform(groupKeys, Expression::type), Lists.transform(aggregates, AggregateCall::type));
        }
    }

    record Distinct(Plan input) implements Plan {
        @Override
        public List<SqlType> types() {
            return input.types();
        }
    }

    record UnionAll(List<Plan> inputs) implements Plan {
        @Override
        public List<SqlType> types() {
            return inputs.getFirst().types();
        }
    }

    /**
     * WITH RECURSIVE: the rows of {@code initial}, then those that {@code step} derives from the previous ones, until there are none.
     *
     * @param name that of the {@link SystemScan} by which {@code step} reads the previous rows
     * @param isDistinct whether a row that has already been output is discarded
     */
    record Recursion(String name, Plan initial, Plan step, boolean isDistinct) implements Plan {
        @Override
        public List<SqlType> types() {
            return initial.types();
        }
    }

    /** Orders the rows. Filter, Project and Limit preserve the order. In a view it occurs only below a Limit. */
    record Sort(Plan input, List<SortKey> keys) implements Plan {
        @Override
        public List<SqlType> types() {
            return input.types();
        }
    }

    /** {@code count} and {@code offset} are bigint expressions without columns; absent or null-valued means none. */
    record Limit(
            Plan input,
            @Nullable Expression count,
            @Nullable Expression offset) implements Plan {
        @Override
        public List<SqlType> types() {
            return input.types();
        }
    }

    /** For how long the copies of a {@link Materialize} node share the rows of one evaluation. */
    enum Sharing {
        NONE,
        STATEMENT,
        /** The input reads the outer row of the enclosing subquery. */
        SUBQUERY_RUN
    }

    /**
     * The result of a WITH query or of a view. No expression above it fails on a row that {@code input} discards.
     * Dataflows contain none.
     *
     * @param id equal in the copies that share rows
     */
    record Materialize(Plan input, Sharing sharing, int id) implements Plan {
        public static Materialize createUnshared(Plan input) {
            return new Materialize(input, Sharing.NONE, 0);
        }

        public boolean isShared() {
            return sharing != Sharing.NONE;
        }

        @Override
        public List<SqlType> types() {
            return input.types();
        }
    }

    /** Appends the result of each of {@code calls} over the row's partition. Materialized views contain none. */
    record WindowCalls(Plan input, List<Integer> partitionColumns, List<SortKey> order, List<WindowCall> calls)
            implements Plan {
        @Override
        public List<SqlType> types() {
            return concat(input.types(), Lists.transform(calls, WindowCall::type));
        }
    }

    /** The window functions that need no later rows, and that a view can maintain. */
    enum RankFunction {
        ROW_NUMBER,
        RANK,
        DENSE_RANK
    }

    /** Appends each row's bigint rank within its partition. In a view, the filter above it bounds the rank. */
    record Window(Plan input, RankFunction function, List<Integer> partitionColumns, List<SortKey> order)
            implements Plan {
        @Override
        public List<SqlType> types() {
            return concat(input.types(), List.of(SqlType.BIGINT));
        }
    }

    /**
     * Changes the last column, an integer tag, from {@code countedTag} to {@code largeTag} in the rows of each group that
     * has at least {@code minRowCount} rows with {@code countedTag}. It occurs only in index layouts.
     *
     * @param addsSummary whether each such group also gets one row that has {@link #SUMMARY_TAG}, and is null outside
     *     {@code groupColumns}
     */
    record TagLargeGroups(
            Plan input, List<Integer> groupColumns, long minRowCount, int countedTag, int largeTag, boolean addsSummary)
            implements Plan {
        public static final int SUMMARY_TAG = 0;

        @Override
        public List<SqlType> types() {
            return input.types();
        }
    }

    private static List<SqlType> concat(List<SqlType> first, List<SqlType> second) {
        return ImmutableList.<SqlType>builder().addAll(first).addAll(second).build();
    }
}
