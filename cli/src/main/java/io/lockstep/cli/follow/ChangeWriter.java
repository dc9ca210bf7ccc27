package io.lockstep.cli.follow;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.ObjectArrays;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGStatement;

/**
 * Writes changes in one transaction of the cluster at a time. It sends their net effect in a few statements on arrays, and those
 * of a small transaction in one request with its commit.
 */
final class ChangeWriter {
    private static final int MAX_BUFFERED_BYTES = 8 << 20;

    private final Connection connection;
    private final Function<SourceTable, String> nameFormatter;
    private final Map<Long, TableChanges> changesByOid = new TreeMap<>();
    private final List<String> statements = new ArrayList<>();
    private final List<@Nullable Object> parameters = new ArrayList<>();
    private long bufferedBytes;
    private boolean isInTransaction;

    ChangeWriter(Connection connection, Function<SourceTable, String> nameFormatter) {
        this.connection = connection;
        this.nameFormatter = nameFormatter;
    }

    void addChange(SourceTable table, PgOutput.Change change) throws SQLException {
        Row newRow = change.newRow();
        List<String> movedKey = getChanges(table).findKeyOfMovedValues(change);
        if (movedKey != null) {
            newRow = requireNonNull(newRow).completeFrom(fetchRow(table, movedKey));
        }
        getChanges(table).addChange(change.oldRow(), newRow);
        bufferedBytes +=
                requireNonNull(newRow != null ? newRow : change.oldRow()).estimateBytes();
        if (bufferedBytes > MAX_BUFFERED_BYTES) {
            flushChanges();
        }
    }

    /** Runs {@code sql} in the transaction, after the changes so far. */
    void execute(String sql, @Nullable Object... values) throws SQLException {
        addBufferedChanges();
        addStatement(sql, values);
        sendStatements();
    }

    /** Makes the connection show the changes so far. */
    void flushChanges() throws SQLException {
        addBufferedChanges();
        sendStatements();
    }

    /** Commits, with {@code lastStatement} as a part of the transaction. */
    void commit(String lastStatement, @Nullable Object... values) throws SQLException {
        addBufferedChanges();
        addStatement(lastStatement, values);
        commit();
    }

    void commit() throws SQLException {
        addBufferedChanges();
        addStatement("COMMIT");
        isInTransaction = false;
        sendStatements();
    }

    /** Returns whether the transaction has outgrown the buffer, or has run a statement. */
    boolean hasSentChanges() {
        return isInTransaction;
    }

    private TableChanges getChanges(SourceTable table) {
        return changesByOid.computeIfAbsent(table.oid(), _ -> new TableChanges(table));
    }

    private Row fetchRow(SourceTable table, List<String> key) throws SQLException {
        flushChanges();
        String sql = "SELECT %s FROM %s WHERE %s"
                .formatted(
                        table.formatColumns(),
                        table.formatName(),
                        joinAll(table.listKeyColumns(), ChangeWriter::formatEquality, " AND "));
        List<Row> rows = queryRows(table, sql, key.toArray());
        if (rows.isEmpty()) {
            throw new StaleTableException(table, "lacks the row " + key + " that the source has updated");
        }
        return rows.getFirst();
    }

    private void addBufferedChanges() throws SQLException {
        for (TableChanges changes : changesByOid.values()) {
            if (!changes.table().hasKey()) {
                addCountChanges(changes);
            }
            // Deletions come first, since two texts such as 1.0 and 1.00 can be the same key.
            addDeletions(changes.table(), changes.deletedKeys());
            Multimaps.index(changes.rowsByKey().values(), Row::unchangedIndexes)
                    .asMap()
                    .forEach((unchangedIndexes, rows) -> addUpsert(changes.table(), unchangedIndexes, rows));
        }
        changesByOid.clear();
        bufferedBytes = 0;
    }

    /** SQL cannot name one of several equal rows, so this deletes them all, and inserts those again that should remain. */
    private void addCountChanges(TableChanges changes) throws SQLException {
        SourceTable table = changes.table();
        Map<List<@Nullable String>, Integer> counts = changes.countChangesByRow();
        List<List<@Nullable String>> removedRows =
                List.copyOf(Maps.filterValues(counts, count -> count < 0).keySet());
        if (!removedRows.isEmpty()) {
            deleteMatchingRows(table, removedRows).forEach(row -> changes.changeCount(row, 1));
        }
        List<Row> insertedRows = new ArrayList<>();
        for (Map.Entry<List<@Nullable String>, Integer> entry : counts.entrySet()) {
            if (entry.getValue() < 0) {
                throw new StaleTableException(table, "lacks a row that the source has updated or deleted");
            }
            insertedRows.addAll(Collections.nCopies(entry.getValue(), Row.createFrom(entry.getKey())));
        }
        if (!insertedRows.isEmpty()) {
            addUpsert(table, new BitSet(0), insertedRows);
        }
    }

    /** Deletes and returns every row that equals one of {@code rows}, and perhaps others. It compares text, which every type has. */
    private List<Row> deleteMatchingRows(SourceTable table, List<List<@Nullable String>> rows) throws SQLException {
        List<SourceTable.Column> columns = table.columns();
        List<Integer> comparedIndexes = IntStream.range(0, columns.size())
                .filter(index -> !columns.get(index).isFloatingPoint())
                .boxed()
                .toList();
        String condition = "concat(''%s) = removed.row_text"
                .formatted(joinAll(
                        Lists.transform(comparedIndexes, columns::get),
                        column -> ", target." + column.formatName() + ", '|'",
                        ""));
        // With = ANY, the whole array would be sent for each deleted row.
        String input = "unnest(?::text[]) removed (row_text)";
        List<Object> values = new ArrayList<>();
        values.add(rows.stream()
                .map(row -> comparedIndexes.stream()
                        .map(index -> Strings.nullToEmpty(row.get(index)) + "|")
                        .collect(Collectors.joining()))
                .toArray(String[]::new));
        SourceTable.Column lookupColumn = table.findLookupColumn().orElse(null);
        if (lookupColumn != null) {
            int lookupIndex = columns.indexOf(lookupColumn);
            List<@Nullable String> lookupValues = Lists.transform(rows, row -> row.get(lookupIndex));
            if (!lookupValues.contains(null)) {
                condition += " AND target." + lookupColumn.formatName() + " = removed.lookup_value";
                input = "unnest(?::text[], ?::text[]::" + lookupColumn.castType()
                        + "[]) removed (row_text, lookup_value)";
                values.add(lookupValues.toArray(String[]::new));
            }
        }
        beginTransaction();
        sendStatements();
        return queryRows(
                table,
                "DELETE FROM %s AS target USING %s WHERE %s RETURNING %s"
                        .formatted(
                                nameFormatter.apply(table),
                                input,
                                condition,
                                joinAll(columns, column -> "target." + column.formatName(), ", ")),
                values.toArray());
    }

    private List<Row> queryRows(SourceTable table, String sql, Object[] values) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            // The driver would otherwise receive some types in binary, and print them differently.
            statement.unwrap(PGStatement.class).setPrepareThreshold(0);
            return Sql.query(statement, row -> Row.readFrom(row, table.columns().size()), values);
        }
    }

    /** Deletes the keys that differ only in their last column with one statement. */
    private void addDeletions(SourceTable table, Set<List<String>> keys) throws SQLException {
        if (keys.isEmpty()) {
            return;
        }
        List<SourceTable.Column> columns = table.listKeyColumns();
        int prefixLength = columns.size() - 1;
        String sql = "DELETE FROM %s WHERE %s%s = ANY (?::text[]::%s[])"
                .formatted(
                        nameFormatter.apply(table),
                        joinAll(columns.subList(0, prefixLength), column -> formatEquality(column) + " AND ", ""),
                        columns.getLast().formatName(),
                        columns.getLast().castType());
        List<Object[]> parameterRows = new ArrayList<>();
        Multimaps.index(keys, key -> key.subList(0, prefixLength))
                .asMap()
                .forEach((prefix, group) -> parameterRows.add(ObjectArrays.concat(prefix.toArray(), (Object)
                        group.stream().map(List::getLast).toArray(String[]::new))));
        if (parameterRows.size() == 1) {
            addStatement(sql, parameterRows.getFirst());
            return;
        }
        beginTransaction();
        sendStatements();
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (Object[] values : parameterRows) {
                Sql.bindParameters(statement, values);
                statement.addBatch();
            }
            statement.executeBatch();
        }
    }

    /** A row with unchanged columns exists already, so its other columns suffice. */
    private void addUpsert(SourceTable table, BitSet unchangedIndexes, Collection<Row> rows) {
        List<Integer> indexes = IntStream.range(0, table.columns().size())
                .filter(index -> !unchangedIndexes.get(index))
                .boxed()
                .toList();
        List<SourceTable.Column> columns = Lists.transform(indexes, table.columns()::get);
        String names = joinAll(columns, SourceTable.Column::formatName, ", ");
        String assignments = joinAll(
                columns.stream()
                        .filter(column -> !table.keyColumnNumbers().contains(column.number()))
                        .toList(),
                column -> column.formatName() + " = excluded." + column.formatName(),
                ", ");
        String conflictClause = "ON CONFLICT (%s) DO %s"
                .formatted(table.formatKeyColumns(), assignments.isEmpty() ? "NOTHING" : "UPDATE SET " + assignments);
        addStatement(
                "INSERT INTO %s (%s) SELECT %s FROM unnest(%s) AS changes (%s) %s"
                        .formatted(
                                nameFormatter.apply(table),
                                names,
                                joinAll(columns, column -> column.formatName() + "::" + column.castType(), ", "),
                                joinAll(columns, _ -> "?::text[]", ", "),
                                names,
                                table.hasKey() ? conflictClause : ""),
                indexes.stream()
                        .map(index ->
                                rows.stream().map(row -> row.values()[index]).toArray(String[]::new))
                        .toArray());
    }

    private void beginTransaction() {
        if (!isInTransaction) {
            isInTransaction = true;
            statements.add("BEGIN");
        }
    }

    private void addStatement(String sql, @Nullable Object... values) {
        beginTransaction();
        statements.add(sql);
        Collections.addAll(parameters, values);
    }

    private void sendStatements() throws SQLException {
        if (!statements.isEmpty()) {
            Sql.execute(connection, String.join(";\n", statements), parameters.toArray());
            statements.clear();
            parameters.clear();
        }
    }

    private static String formatEquality(SourceTable.Column column) {
        return column.formatName() + " = ?::text::" + column.castType();
    }

    private static String joinAll(
            List<SourceTable.Column> columns, Function<SourceTable.Column, String> formatter, String separator) {
        return columns.stream().map(formatter).collect(Collectors.joining(separator));
    }
}
