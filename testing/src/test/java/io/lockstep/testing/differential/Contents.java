package io.lockstep.testing.differential;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.lockstep.testing.differential.Outcome.Result;
import io.lockstep.testing.differential.Outcome.Row;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rows of some relations, by relation name. */
record Contents(Map<String, List<Row>> rowsByRelation) {
    static final Contents EMPTY = new Contents(Map.of());

    static Contents read(StatementClient client, List<Relation> relations) throws SQLException {
        Map<String, List<Row>> rows = new LinkedHashMap<>();
        if (!relations.isEmpty()) {
            String sql = relations.stream()
                    .map(relation -> "SELECT " + relation.formatStar() + " FROM " + relation.name())
                    .collect(Collectors.joining("; "));
            for (Result result : client.execute(new Request(sql, List.of(List.of()), true, null))
                    .requireSuccess()
                    .results()) {
                // Generators draw from these rows, so their order must not depend on timing.
                rows.put(
                        relations.get(rows.size()).name(),
                        result.rows().stream()
                                .sorted(Comparator.comparingInt(Row::hashCode))
                                .toList());
            }
        }
        return new Contents(rows);
    }

    Contents merge(Contents other) {
        Map<String, List<Row>> rows = new LinkedHashMap<>(rowsByRelation);
        rows.putAll(other.rowsByRelation);
        return new Contents(rows);
    }

    List<Row> getRows(String relationName) {
        return rowsByRelation.getOrDefault(relationName, List.of());
    }

    /** Returns the rows that {@code other} lacks, counting duplicates, and omits the relations without any. */
    Contents subtract(Contents other) {
        Map<String, List<Row>> difference = new LinkedHashMap<>();
        rowsByRelation.forEach((name, rows) -> {
            Multiset<String> otherRows = HashMultiset.create(Lists.transform(other.getRows(name), Row::formatValues));
            for (Row row : rows) {
                if (!otherRows.remove(row.formatValues())) {
                    difference.computeIfAbsent(name, _ -> new ArrayList<>()).add(row);
                }
            }
        });
        return new Contents(difference);
    }

    /** Returns the shard key values under which the tables here differ from {@code other}, which may have dropped ones. */
    Set<String> findDifferingShardKeys(Contents other) {
        return Stream.of(subtract(other), other.subtract(this))
                .flatMap(difference -> difference.rowsByRelation.entrySet().stream())
                .filter(table -> rowsByRelation.containsKey(table.getKey()))
                .flatMap(table -> table.getValue().stream())
                .map(row -> row.getValue("k0"))
                .collect(Collectors.toSet());
    }

    /** Returns the statements that insert the rows of {@code tables}. */
    List<String> formatInserts(List<Relation> tables) {
        return tables.stream()
                .filter(table -> !getRows(table.name()).isEmpty())
                .map(table -> "INSERT INTO %s (%s) VALUES %s"
                        .formatted(
                                table.name(),
                                TypedSql.joinSql(table.columns()),
                                String.join(", ", Lists.transform(getRows(table.name()), Row::formatValues))))
                .toList();
    }
}
