package io.lockstep.cli.csv;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Table;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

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
            if (hasPrimaryKey(values)) {
                uncommittedKeys.add(encodeKey(values, table.primaryKey()));
            }
        }
        parts.add(rows.subList(startIndex, rows.size()));
        return parts;
    }

    /** Returns whether the rows have one shard key value, under which either may reference the other. */
    boolean mayReferenceEachOther(CsvFile.Row first, CsvFile.Row second, RowConverter converter) {
        List<Integer> shardKey = List.of(table.getShardKeyColumn());
        return !foreignKeys.isEmpty()
                && encodeKey(converter.convert(first), shardKey).equals(encodeKey(converter.convert(second), shardKey));
    }

    /** Moves each parent before its first child, for statements of one row. All other rows keep their order. */
    List<CsvFile.Row> sortParentsFirst(List<CsvFile.Row> rows, RowConverter converter) {
        if (foreignKeys.isEmpty()) {
            return rows;
        }
        List<Object[]> values = rows.stream().map(converter::convert).toList();
        List<Integer> indexes = IntStream.range(0, rows.size()).boxed().toList();
        Map<ByteKey, Integer> indexesByKey = new HashMap<>();
        for (int index : indexes) {
            if (hasPrimaryKey(values.get(index))) {
                indexesByKey.putIfAbsent(encodeKey(values.get(index), table.primaryKey()), index);
            }
        }
        Traverser<Integer> parents = Traverser.forGraph(index -> foreignKeys.stream()
                .map(key -> indexesByKey.get(encodeKey(values.get(index), key.columns())))
                .filter(Objects::nonNull)
                .toList());
        return Streams.stream(parents.depthFirstPostOrder(indexes))
                .map(rows::get)
                .toList();
    }

    private boolean hasPrimaryKey(Object[] values) {
        return table.primaryKey().stream().allMatch(column -> values[column] != null);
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
