package io.lockstep.sql.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Table;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The constraints that a write can affect and that its shard cannot enforce: global unique indexes, foreign keys to unique columns, and
 * those whose actions the gateway runs. For these tables the shard reports the rows that it has changed. See docs/constraints.md.
 *
 * @param tablesById the written table, and those to which the shard cascades a deletion, if they have such constraints
 */
public record GlobalConstraints(Map<Integer, ReportedTable> tablesById) {
    /** A foreign key of the table {@code childTableId}. */
    public record Reference(int childTableId, ForeignKey key) {}

    /** The {@code references} are to this table, and the {@code uniqueReferences} are from it. */
    public record ReportedTable(
            List<Integer> primaryKey,
            List<Index> indexes,
            List<Reference> references,
            List<ForeignKey> uniqueReferences) {
        /** Returns the ordinals of the columns that a report has, in its order. */
        public List<Integer> listColumns() {
            return Streams.concat(
                            Stream.of(primaryKey),
                            indexes.stream().map(Index::getColumns),
                            references.stream().map(reference -> reference.key.uniqueColumns()),
                            uniqueReferences.stream().map(ForeignKey::columns))
                    .flatMap(List::stream)
                    .distinct()
                    .toList();
        }
    }

    /** {@code tables} must include the written table, and all that reference it directly or indirectly. */
    public static GlobalConstraints find(List<Table> tables, WritePlan write) {
        Map<Integer, Table> definitionsById = Maps.uniqueIndex(tables, Table::id);
        ListMultimap<Integer, Reference> referencesByParentId = ArrayListMultimap.create();
        tables.stream()
                .filter(Table::hasPrimaryKey)
                .forEach(child -> child.foreignKeys()
                        .forEach(key -> referencesByParentId.put(key.parentTableId(), new Reference(child.id(), key))));
        boolean isMove = write instanceof WritePlan.Delete delete && delete.isMove();
        boolean isDeletion = write instanceof WritePlan.Delete && !isMove;
        Predicate<Reference> isRunByShard = reference -> !isMove
                && reference.key.isActionRunByShard(
                        requireNonNull(definitionsById.get(reference.childTableId)), isDeletion);
        Traverser<Integer> cascades = Traverser.forGraph(id -> referencesByParentId.get(id).stream()
                .filter(isRunByShard.and(
                        reference -> reference.key.getAction(isDeletion).changesChildren()))
                .map(Reference::childTableId)
                .toList());
        Map<Integer, ReportedTable> reported = new TreeMap<>();
        for (int tableId : cascades.breadthFirst(write.tableId())) {
            Table table = requireNonNull(definitionsById.get(tableId));
            boolean removesKeys =
                    write instanceof WritePlan.Delete || write.mayChangeColumns(table, table.primaryKey());
            List<Index> indexes = table.listGlobalIndexes().stream()
                    .filter(index -> removesKeys
                            || write instanceof WritePlan.Insert
                            || write.mayChangeColumns(table, index.getColumns()))
                    .toList();
            List<Reference> references = referencesByParentId.get(tableId).stream()
                    .filter(reference -> !isRunByShard.test(reference)
                            && (write instanceof WritePlan.Delete
                                    || write.mayChangeColumns(table, reference.key.listParentColumns(table))))
                    .toList();
            List<ForeignKey> uniqueReferences = table.foreignKeys().stream()
                    .filter(key -> !key.referencesPrimaryKey()
                            && (isMove
                                    || write instanceof WritePlan.Insert
                                    || write.mayChangeColumns(table, key.columns())))
                    .toList();
            if (!indexes.isEmpty() || !references.isEmpty() || !uniqueReferences.isEmpty()) {
                reported.put(tableId, new ReportedTable(table.primaryKey(), indexes, references, uniqueReferences));
            }
        }
        return new GlobalConstraints(reported);
    }

    public boolean isEmpty() {
        return tablesById.isEmpty();
    }
}
