package io.lockstep.sql.catalog;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Streams;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.plan.SortKey;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table's definition.
 *
 * @param storageId names the table's rows in shards and change streams; TRUNCATE replaces it
 * @param revision counts the changes of this definition
 * @param primaryKey column ordinals, the shard key first; empty only in a table without rows that an earlier release has created
 * @param localIndexes those that the shards store: all unique indexes, even {@linkplain #isGlobal global} ones, and others that start with the shard key
 * @param isFollowed whether it mirrors a table of a PostgreSQL server, so that only {@code lockstep follow} may change it
 */
public record Table(
        int id,
        int storageId,
        int revision,
        String name,
        List<TableColumn> columns,
        String primaryKeyName,
        List<Integer> primaryKey,
        List<CheckConstraint> checks,
        List<ForeignKey> foreignKeys,
        List<Index> localIndexes,
        boolean isFollowed)
        implements CatalogObject {
    /** The limit for the encoding of a primary key, and of the columns of a local index. */
    public static final int MAX_KEY_BYTES = 8 << 10;
    /** Returns a table without constraints other than its primary key. */
    public static Table of(int id, String name, List<TableColumn> columns, List<Integer> primaryKey) {
        return new Table(
                id,
                id,
                0,
                name,
                columns,
                name + "_pkey",
                primaryKey,
                List.of(),
                List.of(),
                List.of(),
                /* isFollowed= */ false);
    }

    public boolean hasPrimaryKey() {
        return !primaryKey.isEmpty();
    }

    /** A table without a declared key is stored under a random one, in a column that counts as dropped. */
    public boolean hasDeclaredKey() {
        return hasPrimaryKey() && !columns.get(getShardKeyColumn()).isDropped();
    }

    public int getPrimaryKeyIndexId() {
        return id + 1;
    }

    public int getShardKeyColumn() {
        return primaryKey.getFirst();
    }

    /** Returns the names that a new constraint of this table cannot have. */
    public List<String> listConstraintNames() {
        return Streams.concat(
                        hasDeclaredKey() ? Stream.of(primaryKeyName) : Stream.empty(),
                        checks.stream().map(CheckConstraint::name),
                        foreignKeys.stream().map(ForeignKey::name),
                        localIndexes.stream().map(Index::name))
                .toList();
    }

    /** Returns the ordinal of the column {@code columnName}, or -1. */
    public int findColumn(String columnName) {
        for (int i = 0; i < columns.size(); i++) {
            if (!columns.get(i).isDropped() && columns.get(i).name().equals(columnName)) {
                return i;
            }
        }
        return -1;
    }

    /** Returns the ordinals of the columns that are not dropped. */
    public List<Integer> getVisibleColumns() {
        return IntStream.range(0, columns.size())
                .filter(i -> !columns.get(i).isDropped())
                .boxed()
                .toList();
    }

    /** Describes the columns that are not dropped. */
    public List<ResultColumn> getResultColumns() {
        return getVisibleColumns().stream()
                .map(i -> new ResultColumn(columns.get(i).name(), columns.get(i).type(), id, i + 1))
                .toList();
    }

    /** Returns the order of the stored rows. */
    public List<SortKey> getPrimaryKeyOrder() {
        return primaryKey.stream().map(SortKey::ascending).toList();
    }

    /** Returns whether the entries of one of {@link #localIndexes} are sharded by their own keys, and not stored beside their rows. */
    public boolean isGlobal(Index index) {
        return hasPrimaryKey()
                && index.isUnique()
                && (index.isComputed()
                        || index.isDeferrable()
                        || !index.getColumns().contains(getShardKeyColumn()));
    }

    /** Returns the first unique index that a foreign key to {@code keyColumns}, in any order, can rely on. */
    public @Nullable Index findReferableIndex(List<Integer> keyColumns) {
        return localIndexes.stream()
                .filter(index -> index.isUnique() && !index.isComputed() && !index.isDeferrable())
                .filter(index ->
                        ImmutableMultiset.copyOf(index.getColumns()).equals(ImmutableMultiset.copyOf(keyColumns)))
                .findFirst()
                .orElse(null);
    }

    public int[] listNotNullColumns() {
        return IntStream.range(0, columns.size())
                .filter(column -> columns.get(column).isNotNull() || primaryKey.contains(column))
                .toArray();
    }

    public List<Index> listGlobalIndexes() {
        return localIndexes.stream().filter(this::isGlobal).toList();
    }

    /** Returns the global indexes that {@code original}, an earlier definition with the same rows, lacks. They have no entries yet. */
    public List<Index> listGlobalIndexesAddedTo(@Nullable Table original) {
        return original == null || original.storageId != storageId
                ? List.of()
                : listGlobalIndexes().stream()
                        .filter(index ->
                                original.listGlobalIndexes().stream().noneMatch(other -> other.id() == index.id()))
                        .toList();
    }

    /** Returns the order of a local index's entries: the shard key ascending, then the index's other keys. */
    public List<SortKey> getStorageOrder(Index localIndex) {
        int shardKey = getShardKeyColumn();
        return Stream.concat(
                        Stream.of(SortKey.ascending(shardKey)),
                        localIndex.keys().stream().filter(key -> key.column() != shardKey))
                .toList();
    }

    /** Returns {@code storedRow} extended by the columns that were added after it was written. */
    public Object[] padRow(Object[] storedRow) {
        if (storedRow.length >= columns.size()) {
            return storedRow;
        }
        Object[] row = Arrays.copyOf(storedRow, columns.size());
        for (int i = storedRow.length; i < row.length; i++) {
            row[i] = columns.get(i).missingValue();
        }
        return row;
    }

    public Table withColumns(List<TableColumn> newColumns) {
        return new Table(
                id,
                storageId,
                revision,
                name,
                newColumns,
                primaryKeyName,
                primaryKey,
                checks,
                foreignKeys,
                localIndexes,
                isFollowed);
    }

    public Table withStorageId(int newStorageId) {
        return new Table(
                id,
                newStorageId,
                revision,
                name,
                columns,
                primaryKeyName,
                primaryKey,
                checks,
                foreignKeys,
                localIndexes,
                isFollowed);
    }
}
