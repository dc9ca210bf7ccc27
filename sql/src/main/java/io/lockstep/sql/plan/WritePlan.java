package io.lockstep.sql.plan;

import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expression;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a shard leader executes under the lock of one shard key value. {@link Command.Write} runs it repeatedly for a
 * statement with several rows or keys.
 *
 * <p>Column references are table ordinals. Values already have their column's type. Expressions need parameters, the
 * transaction timestamp, the time zone and randomness, but never the session or a subquery.
 */
public sealed interface WritePlan {
    int tableId();

    /** Returns the shard key value, a deterministic expression of the parameters. */
    Expression shardKey();

    /** Returns the RETURNING list over the new row, or over the deleted row; empty if there is none. */
    List<Expression> returning();

    /** Returns the condition of an UPDATE or DELETE, or null for another write. */
    default @Nullable Expression findFilter() {
        return switch (this) {
            case Update update -> update.filter();
            case Delete delete -> delete.filter();
            case Insert _, Lock _ -> null;
        };
    }

    /** Returns whether an assignment may change one of {@code columns} in an existing row of {@code table}. */
    default boolean mayChangeColumns(Table table, List<Integer> columns) {
        Stream<Assignment> changes = switch (this) {
            case Update update -> update.assignments().stream();
            case Insert insert ->
                insert.onConflict() == null
                        ? Stream.empty()
                        : insert.onConflict().streamChanges(table);
            case Delete _, Lock _ -> Stream.empty();
        };
        return changes.anyMatch(change -> columns.contains(change.column()) && !change.copiesColumn(change.column()));
    }

    default WritePlan mapExpressions(UnaryOperator<Expression> mapper) {
        Expression shardKey = mapper.apply(shardKey());
        List<Expression> returning = Plans.mapAll(returning(), mapper);
        return switch (this) {
            case Insert insert ->
                new Insert(
                        tableId(),
                        shardKey,
                        Plans.mapAll(insert.values(), mapper),
                        insert.onConflict() == null ? null : insert.onConflict().mapExpressions(mapper),
                        returning,
                        insert.isRestore());
            case Update update ->
                new Update(
                        tableId(),
                        shardKey,
                        mapper.apply(update.filter()),
                        Plans.mapAll(update.assignments(), assignment -> assignment.mapValue(mapper)),
                        returning);
            case Delete delete ->
                new Delete(tableId(), shardKey, mapper.apply(delete.filter()), returning, delete.isMove());
            case Lock _ -> new Lock(tableId(), shardKey);
        };
    }

    /**
     * Inserts one row. {@code values} has an expression for every table ordinal, defaults included.
     *
     * @param isRestore whether the row comes from a backup. DDL can take stored rows and keys beyond their size limits,
     *     so those do not apply. A release that ignores the field refuses such a row.
     */
    record Insert(
            int tableId,
            Expression shardKey,
            List<Expression> values,
            @Nullable OnConflict onConflict,
            List<Expression> returning,
            boolean isRestore)
            implements WritePlan {
        public Insert(
                int tableId,
                Expression shardKey,
                List<Expression> values,
                @Nullable OnConflict onConflict,
                List<Expression> returning) {
            this(tableId, shardKey, values, onConflict, returning, /* isRestore= */ false);
        }

        public Insert asRestore() {
            return new Insert(tableId, shardKey, values, onConflict, returning, /* isRestore= */ true);
        }
    }

    /** Updates the rows that match {@code filter}. Assignments read the old row. */
    record Update(
            int tableId,
            Expression shardKey,
            Expression filter,
            List<Assignment> assignments,
            List<Expression> returning)
            implements WritePlan {}

    /**
     * Deletes the rows that match {@code filter}.
     *
     * @param isMove whether it is the first half of an UPDATE of the shard key, whose referential actions the gateway runs
     */
    record Delete(int tableId, Expression shardKey, Expression filter, List<Expression> returning, boolean isMove)
            implements WritePlan {
        public Delete(int tableId, Expression shardKey, Expression filter, List<Expression> returning) {
            this(tableId, shardKey, filter, returning, /* isMove= */ false);
        }
    }

    /** Only takes the lock, for the SELECT FOR UPDATE that follows it. */
    record Lock(int tableId, Expression shardKey) implements WritePlan {
        @Override
        public List<Expression> returning() {
            return List.of();
        }
    }

    record Assignment(int column, Expression value) {
        public Assignment mapValue(UnaryOperator<Expression> mapper) {
            return new Assignment(column, mapper.apply(value));
        }

        private boolean copiesColumn(int index) {
            return value instanceof Expression.Column source && source.index() == index;
        }
    }

    /**
     * ON CONFLICT. Its expressions read the existing row followed by the proposed row, each of the table's full width.
     *
     * @param arbiterId {@link #ANY_CONSTRAINT}, {@link #PRIMARY_KEY} or the id of a unique index
     * @param assignments empty for DO NOTHING
     * @param condition the WHERE clause of DO UPDATE, or TRUE
     */
    record OnConflict(int arbiterId, List<Assignment> assignments, Expression condition) {
        public static final int ANY_CONSTRAINT = -1;
        public static final int PRIMARY_KEY = 0;
        public static final SqlError DUPLICATE_ROW = new SqlError(
                SqlState.CARDINALITY_VIOLATION, "ON CONFLICT DO UPDATE command cannot affect row a second time");

        public OnConflict mapExpressions(UnaryOperator<Expression> mapper) {
            return new OnConflict(
                    arbiterId,
                    Plans.mapAll(assignments, assignment -> assignment.mapValue(mapper)),
                    mapper.apply(condition));
        }

        /** Returns the columns that are keys of the arbiter of DO UPDATE. */
        public List<Integer> getArbiterColumns(Table table) {
            return table.localIndexes().stream()
                    .filter(index -> index.id() == arbiterId)
                    .map(index -> index.keys().stream()
                            .map(SortKey::column)
                            .filter(column -> column >= 0)
                            .toList())
                    .findFirst()
                    .orElse(table.primaryKey());
        }

        /** Omits {@code SET c = excluded.c} for the arbiter's columns, in which both rows are equal. */
        private Stream<Assignment> streamChanges(Table table) {
            return assignments.stream()
                    .filter(assignment -> !getArbiterColumns(table).contains(assignment.column())
                            || !assignment.copiesColumn(table.columns().size() + assignment.column()));
        }
    }
}
