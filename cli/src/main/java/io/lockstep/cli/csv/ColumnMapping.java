package io.lockstep.cli.csv;

import static com.google.common.base.Preconditions.checkArgument;

import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.expression.Expressions;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Which table column each field of a file belongs to.
 *
 * @param columnByField a column ordinal, or {@link #IGNORED} or {@link #UNNAMED}
 */
record ColumnMapping(Table table, List<Integer> columnByField) {
    static final int IGNORED = -1;
    /** A field under an empty header cell, which must be empty itself. */
    static final int UNNAMED = -2;

    static ColumnMapping match(Table table, CsvFile.Row header, boolean ignoresExtraColumns) {
        List<Integer> columns = new ArrayList<>();
        for (String name : header.fields()) {
            int column = name == null || name.isBlank() ? UNNAMED : findColumn(table, name);

            checkArgument(
                    column < 0 || !columns.contains(column),
                    "line %s: column \"%s\" appears twice",
                    header.lineNumber(),
                    name);
            columns.add(column);
        }
        ColumnMapping mapping = new ColumnMapping(table, columns);
        List<String> extraNames = mapping.listIgnoredNames(header);
        // While a column of the table is absent, an unknown name may be a misspelling of it.
        checkArgument(
                extraNames.isEmpty() || mapping.listAbsentColumns().isEmpty() || ignoresExtraColumns,
                "line %s: table %s has no columns %s; rename them or pass --ignore-extra-columns, or pass --no-header if this line is data",
                header.lineNumber(),
                table.name(),
                extraNames);
        for (TableColumn absent : mapping.listAbsentColumns()) {
            checkArgument(
                    !absent.isNotNull()
                            || absent.defaultValue() != null
                            || absent.identity() != TableColumn.Identity.NONE,
                    "line %s: the header lacks column \"%s\", which is NOT NULL and has no default",
                    header.lineNumber(),
                    absent.name());
        }
        return mapping;
    }

    /** Returns the column called {@code name}, or else the one that differs only in case and separators, or -1. */
    static int findColumn(Table table, String name) {
        List<Integer> similar = table.getVisibleColumns().stream()
                .filter(column ->
                        normalizeName(table.columns().get(column).name()).equals(normalizeName(name)))
                .toList();
        return similar.size() == 1 ? similar.getFirst() : table.findColumn(name.strip());
    }

    private static String normalizeName(String name) {
        return Normalizer.normalize(name, Normalizer.Form.NFKC)
                .toLowerCase(Locale.ROOT)
                .replaceAll("[\\s_\"-]", "");
    }

    /** Returns the ordinals of the columns that the file has, in its order. */
    List<Integer> listColumns() {
        return columnByField.stream().filter(column -> column >= 0).toList();
    }

    List<String> listIgnoredNames(CsvFile.Row header) {
        return IntStream.range(0, columnByField.size())
                .filter(field -> columnByField.get(field) == IGNORED)
                .mapToObj(field -> header.fields()[field])
                .toList();
    }

    /** Returns whether a row gets the same primary key in every import. */
    boolean determinesPrimaryKey() {
        return determinesColumns(table.primaryKey());
    }

    /** Returns whether each of {@code columns} is in the file, or has the same default in every row. */
    boolean determinesColumns(List<Integer> columns) {
        return columns.stream()
                .filter(column -> !columnByField.contains(column))
                .map(table.columns()::get)
                .allMatch(
                        absent -> absent.defaultValue() != null && Expressions.isDeterministic(absent.defaultValue()));
    }

    /** Returns whether a row of blank fields has a value, and one for each column that needs it. */
    boolean acceptsBlankText() {
        List<TableColumn> columns =
                listColumns().stream().map(table.columns()::get).toList();
        return columns.stream().anyMatch(column -> column.type().isString())
                && columns.stream().allMatch(column -> column.type().isString() || !column.isNotNull());
    }

    List<TableColumn> listAbsentColumns() {
        return table.getVisibleColumns().stream()
                .filter(column -> !columnByField.contains(column))
                .map(table.columns()::get)
                .toList();
    }
}
