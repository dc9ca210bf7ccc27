package io.lockstep.testing.differential;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the statement generators know about a table or view.
 *
 * @param columns without {@link #SERIAL_COLUMN}
 * @param keyCount how many leading columns identify a row; 0 for a view without a known key
 */
record Relation(String name, List<TypedSql> columns, int keyCount, List<Index> indexes, List<ForeignKey> foreignKeys) {
    /** Sequence values have gaps, so this column is checked only for duplicates. */
    static final String SERIAL_COLUMN = "serial_number";

    record Index(String name, List<SortColumn> order, boolean isUnique) {
        List<TypedSql> listColumns() {
            return Lists.transform(order, SortColumn::column);
        }
    }

    record SortColumn(TypedSql column, boolean isDescending, boolean hasNullsFirst) {
        static SortColumn createAscending(TypedSql column) {
            return new SortColumn(column, false, false);
        }

        static SortColumn draw(Choices choices, TypedSql column) {
            boolean isDescending = choices.drawBoolean(0.35);
            return new SortColumn(column, isDescending, isDescending != choices.drawBoolean(0.2));
        }

        static String joinSql(List<SortColumn> order) {
            return order.stream().map(SortColumn::toSql).collect(Collectors.joining(", "));
        }

        SortColumn reverse() {
            return new SortColumn(column, !isDescending, !hasNullsFirst);
        }

        private String toSql() {
            String nullOrder = hasNullsFirst ? " NULLS FIRST" : " NULLS LAST";
            return column.sql() + (isDescending ? " DESC" : "") + (isDescending == hasNullsFirst ? "" : nullOrder);
        }
    }

    record ForeignKey(List<TypedSql> columns, String parentName, boolean isCrossShard) {}

    /** Returns a {@code *} whose text changes with the columns, since a prepared statement cannot change its result type. */
    String formatStar() {
        return "* /* " + TypedSql.joinSql(getNonKeyColumns()) + " */";
    }

    TypedSql getShardKey() {
        return columns.getFirst();
    }

    List<TypedSql> getKeyColumns() {
        return columns.subList(0, keyCount);
    }

    List<TypedSql> getNonKeyColumns() {
        return columns.subList(keyCount, columns.size());
    }

    /** Returns the primary key and the columns of each unique index. */
    List<List<TypedSql>> listUniqueKeys() {
        return Stream.concat(
                        Stream.of(getKeyColumns()),
                        indexes.stream().filter(Index::isUnique).map(Index::listColumns))
                .toList();
    }

    /** Returns this relation with {@code newColumns}, and without the indexes that use any other column. */
    Relation withColumns(List<TypedSql> newColumns) {
        List<Index> remaining = indexes.stream()
                .filter(index -> newColumns.containsAll(index.listColumns()))
                .toList();
        return new Relation(name, newColumns, keyCount, remaining, foreignKeys);
    }

    Relation withIndexes(List<Index> newIndexes) {
        return new Relation(name, columns, keyCount, newIndexes, foreignKeys);
    }
}
