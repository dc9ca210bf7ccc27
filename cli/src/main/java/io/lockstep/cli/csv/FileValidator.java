package io.lockstep.cli.csv;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Table;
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
    private final Map<Long, String> errorsByLine = new TreeMap<>();

    FileValidator(CsvFile file, ColumnMapping mapping, RowConverter converter) {
        this.file = file;
        this.converter = converter;
        this.columnCount = mapping.listColumns().size();
        Table table = mapping.table();
        Map<String, List<Integer>> columnsByName =
                new LinkedHashMap<>(Map.of(table.primaryKeyName(), table.primaryKey()));
        table.localIndexes().stream()
                .filter(Index::isUnique)
                .forEach(index -> columnsByName.put(index.name(), index.getColumns()));
        columnsByName.forEach((name, columns) -> {
            if (mapping.columnByField().containsAll(columns)) {
                uniqueKeys.add(new UniqueKey(name, Ints.toArray(columns), new LongOpenHashBigSet()));
            }
        });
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
                    checkUniqueKeys(row.lineNumber(), converter.convert(row));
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
