package io.lockstep.cli.csv;

import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Table;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The foreign keys of a table to itself, under which the order of a file's rows matters. */
record SelfReferences(Table table, List<ForeignKey> foreignKeys) {
    static SelfReferences fromTable(Table table) {
        return new SelfReferences(
                table,
                table.foreignKeys().stream()
                        .filter(key -> key.parentTableId() == table.id())
                        .toList());
    }

    /** Divides {@code rows} into statements, because a parent under another shard key value must have committed. */
    List<List<CsvFile.Row>> splitAtReferences(List<CsvFile.Row> rows, RowConverter converter) {
        List<ForeignKey> remoteKeys =
                foreignKeys.stream().filter(key -> !key.isLocal(table)).toList();
        if (remoteKeys.isEmpty()) {
            return List.of(rows);
        }
        List<List<CsvFile.Row>> parts = new ArrayList<>();
        Set<ByteKey> uncommittedKeys = new HashSet<>();
        int startIndex = 0;
        for (int index = 0; index < rows.size(); index++) {
            Object[] values = converter.convert(rows.get(index));
            if (remoteKeys.stream()
                    .anyMatch(key -> !hasSameShardKey(values, key)
                            && uncommittedKeys.contains(encodeKey(values, key.columns())))) {
                parts.add(rows.subList(startIndex, index));
                startIndex = index;
                uncommittedKeys.clear();
            }
            if (table.primaryKey().stream().allMatch(column -> values[column] != null)) {
                uncommittedKeys.add(encodeKey(values, table.primaryKey()));
            }
        }
        parts.add(rows.subList(startIndex, rows.size()));
        return parts;
    }

    private boolean hasSameShardKey(Object[] values, ForeignKey key) {
        return encodeKey(values, key.columns().subList(0, 1))
                .equals(encodeKey(values, List.of(table.getShardKeyColumn())));
    }

    private static ByteKey encodeKey(Object[] values, List<Integer> columns) {
        return new ByteKey(KeyCodec.encodeColumns(
                values, columns.stream().mapToInt(Integer::intValue).toArray()));
    }
}
