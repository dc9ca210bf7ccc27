package io.lockstep.sql.catalog;

import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.SortKey;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An index of a table or view. One in {@link Table#localIndexes()} is stored by the shards; one in
 * {@link Catalog#indexes()} is maintained by a dataflow and is never unique.
 *
 * @param isConstraint whether it was declared as a UNIQUE constraint rather than by CREATE INDEX
 * @param keys one whose column is {@code ~i} has the value of {@code expressions[i]}
 * @param predicate selects the rows of a partial index, or is null
 * @param deferral that of a UNIQUE constraint
 */
public record Index(
        int id,
        String name,
        int relationId,
        List<SortKey> keys,
        boolean isUnique,
        boolean isConstraint,
        List<Expression> expressions,
        @Nullable Expression predicate,
        ForeignKey.Deferral deferral)
        implements CatalogObject {
    public Index {
        // Absent from the indexes that earlier releases stored.
        expressions = Objects.requireNonNullElse(expressions, List.of());
        deferral = Objects.requireNonNullElse(deferral, ForeignKey.Deferral.NOT_DEFERRABLE);
    }

    public Index(int id, String name, int relationId, List<SortKey> keys, boolean isUnique, boolean isConstraint) {
        this(id, name, relationId, keys, isUnique, isConstraint, List.of(), null, ForeignKey.Deferral.NOT_DEFERRABLE);
    }

    /** Returns the columns that are keys, in their order, and then those that the expressions and the predicate read. */
    public List<Integer> getColumns() {
        Stream<Integer> keyColumns = keys.stream().map(SortKey::column).filter(column -> column >= 0);
        return (isComputed()
                        ? Stream.concat(
                                keyColumns,
                                Expressions.addReferencedColumns(new BitSet(), listComputations()).stream()
                                        .boxed())
                        : keyColumns)
                .toList();
    }

    /** Returns the value of each key, over a row of {@code table}. */
    public List<Expression> listKeyValues(Table table) {
        return keys.stream()
                .map(key -> key.column() < 0
                        ? expressions.get(~key.column())
                        : new Expression.Column(
                                key.column(), table.columns().get(key.column()).type()))
                .toList();
    }

    /** Returns whether the index has an expression or a predicate. */
    public boolean isComputed() {
        return !expressions.isEmpty() || predicate != null;
    }

    public boolean isDeferrable() {
        return deferral != ForeignKey.Deferral.NOT_DEFERRABLE;
    }

    public List<Expression> listComputations() {
        return Stream.concat(expressions.stream(), Stream.ofNullable(predicate)).toList();
    }

    /** Returns the error for existing rows that violate this new unique index. */
    public SqlError createDuplicatesError() {
        return new SqlError(
                        SqlState.UNIQUE_VIOLATION,
                        "could not create unique index \"" + name + "\": the table has duplicate keys")
                .withConstraint(name);
    }

    public Index withName(String newName) {
        return new Index(id, newName, relationId, keys, isUnique, isConstraint, expressions, predicate, deferral);
    }

    Index withIds(int newId, int newRelationId) {
        return new Index(newId, name, newRelationId, keys, isUnique, isConstraint, expressions, predicate, deferral);
    }
}
