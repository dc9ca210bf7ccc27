package io.lockstep.cli.csv;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Collections2;
import com.google.common.primitives.Ints;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.KeyCodec;
import it.unimi.dsi.fastutil.longs.LongOpenHashBigSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The first pass of an import: finds invalid rows and duplicate keys before anything is written. */
final class FileValidator {
    private static final int MAX_ERROR_COUNT = 20;

    private record UniqueKey(String name, int[] columns, LongSet seenHashes) {}

    private final CsvFile file;
    private final RowConverter converter;
    private final int columnCount;
    private final List<UniqueKey> uniqueKeys = new ArrayList<>();
    private final Map<String, int[]> columnsByKeyName = new LinkedHashMap<>();
    private final Map<Long, String> errorsByLine = new TreeMap<>();

    FileValidator(CsvFile file, ColumnMapping mapping, RowConverter converter) {
        this.file = file;
        this.converter = converter;
        this.columnCount = mapping.listColumns().size();
        Table table = mapping.table();
        addKey(mapping, table.primaryKeyName(), table.primaryKey(), /* isUnique= */ true);
        table.localIndexes().stream()
                .filter(index -> !index.isComputed())
                .forEach(index -> addKey(mapping, index.name(), index.getColumns(), index.isUnique()));
    }

    /** A column that the file lacks has the same value in every row, or else the key is not checked for repetitions. */
    private void addKey(ColumnMapping mapping, String name, List<Integer> columns, boolean isUnique) {
        int[] presentColumns = Ints.toArray(Collections2.filter(columns, mapping.columnByField()::contains));
        columnsByKeyName.put(name, presentColumns);
        if (isUnique && mapping.determinesColumns(columns) && !hasNullDefault(mapping, columns)) {
            uniqueKeys.add(new UniqueKey(name, presentColumns, new LongOpenHashBigSet()));
        }
    }

    private static boolean hasNullDefault(ColumnMapping mapping, List<Integer> columns) {
        return columns.stream()
                .filter(column -> !mapping.columnByField().contains(column))
                .map(column ->
                        requireNonNull(mapping.table().columns().get(column).defaultValue()))
                .anyMatch(value ->
                        ExpressionCompiler.compile(value).evaluate(new Object[0], EvaluationContext.EMPTY) == null);
    }

    /** Returns the number of rows, or throws an {@link IllegalArgumentException} that lists the first errors. */
    long validate(Runnable onRow) throws IOException {
        file.readTitleRows().stream()
                .filter(this::isDataRow)
                .limit(MAX_ERROR_COUNT)
                .forEach(row -> errorsByLine.put(
                        row.lineNumber(),
                        "line " + row.lineNumber()
                                + " is a valid row above the header; move it below, or delete it if it is a title"));
        long rowCount = 0;
        try (Stream<CsvFile.Row> stream = file.readDataRows()) {
            for (Iterator<CsvFile.Row> rows = stream.iterator();
                    errorsByLine.size() < MAX_ERROR_COUNT && rows.hasNext();
                    rowCount++) {
                CsvFile.Row row = rows.next();
                try {
                    Object[] values = converter.convert(row);
                    checkKeySizes(row.lineNumber(), values);
                    checkUniqueKeys(row.lineNumber(), values);
                } catch (IllegalArgumentException e) {
                    errorsByLine.put(row.lineNumber(), e.getMessage());
                }
                onRow.run();
            }
        }
        checkArgument(
                errorsByLine.isEmpty(),
                "nothing was imported, because %s has invalid rows:\n  %s",
                file.path(),
                String.join("\n  ", errorsByLine.values()));
        return rowCount;
    }

    /** Tells a title from a row that, for example, sorting the file has moved above the header. */
    private boolean isDataRow(CsvFile.Row row) {
        List<SqlType> types = converter.listValueTypes(row);
        // A single value is a title, unless the file has just one column, and that cannot hold text.
        return types.size() > 1 || (columnCount == 1 && types.stream().anyMatch(type -> !type.isString()));
    }

    private void checkKeySizes(long lineNumber, Object[] values) {
        columnsByKeyName.forEach((name, columns) -> checkArgument(
                KeyCodec.encodeColumns(values, columns).length <= Table.MAX_KEY_BYTES,
                "line %s: the key of \"%s\" exceeds the limit of %s bytes",
                lineNumber,
                name,
                Table.MAX_KEY_BYTES));
    }

    private void checkUniqueKeys(long lineNumber, Object[] values) throws IOException {
        for (UniqueKey key : uniqueKeys) {
            byte[] encoded = KeyCodec.encodeColumns(values, key.columns());
            if (!key.seenHashes().add(KeyCodec.hash(encoded))
                    && Arrays.stream(key.columns()).allMatch(column -> values[column] != null)) {
                long firstLine = findFirstLine(key, encoded);
                checkArgument(
                        firstLine == lineNumber,
                        "line %s repeats the key of line %s (constraint \"%s\")",
                        lineNumber,
                        firstLine,
                        key.name());
            }
        }
    }

    /** Reads the file again, because only hashes are kept in memory. */
    private long findFirstLine(UniqueKey key, byte[] encoded) throws IOException {
        try (Stream<CsvFile.Row> rows = file.readDataRows()) {
            return rows.filter(row -> !errorsByLine.containsKey(row.lineNumber()))
                    .filter(row ->
                            Arrays.equals(KeyCodec.encodeColumns(converter.convert(row), key.columns()), encoded))
                    .findFirst()
                    .orElseThrow()
                    .lineNumber();
        }
    }
}
