package io.lockstep.gateway.session;

import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.WritePlan;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The data that a write may copy, and the data that it deletes or overwrites.
 *
 * @param copiedColumns the ordinals of the columns that it scans, by table id, also through views
 * @param storageIds the storage of those tables and of the target, which a TRUNCATE replaces
 * @param copiesWithinRow whether it is an UPDATE that reads nothing but its target rows
 * @param assignmentInputs for each of {@code assignedColumns}, the columns of the target row that its new value reads
 * @param deletedTableIds the target of a DELETE, and the tables to which that may cascade
 */
public record WriteFootprint(
        int tableId,
        boolean insertsRows,
        Map<Integer, BitSet> copiedColumns,
        Set<Integer> storageIds,
        boolean copiesWithinRow,
        List<Integer> assignedColumns,
        List<BitSet> assignmentInputs,
        List<Integer> deletedTableIds) {

    public static WriteFootprint create(Catalog catalog, Command.Write write) {
        int tableId = write.plan().tableId();
        if (write.plan() instanceof WritePlan.Delete) {
            List<Integer> relatedIds = ShardPlan.listRelatedTables(catalog, tableId).stream()
                    .map(Table::id)
                    .toList();
            return new WriteFootprint(tableId, false, Map.of(), Set.of(), false, List.of(), List.of(), relatedIds);
        }
        Plan reads = new Plan.Project(
                Objects.requireNonNullElse(write.source(), Plans.SINGLE_ROW), write.computedParameters());
        Map<Integer, BitSet> copiedColumns = new HashMap<>();
        addScannedColumns(catalog, reads, copiedColumns, new HashSet<>());
        List<WritePlan.Assignment> assignments = listAssignments(write.plan());
        boolean isInsert = write.plan() instanceof WritePlan.Insert;
        return new WriteFootprint(
                tableId,
                isInsert,
                copiedColumns,
                Stream.concat(Stream.of(tableId), copiedColumns.keySet().stream())
                        .map(id -> catalog.getTable(id).storageId())
                        .collect(Collectors.toSet()),
                !isInsert
                        && Plans.getScans(reads).size() <= 1
                        && !Plans.containsExpression(reads, Expression.Subquery.class::isInstance),
                assignments.stream().map(WritePlan.Assignment::column).toList(),
                assignments.stream()
                        .map(assignment -> Expressions.getReferencedColumns(assignment.value()))
                        .toList(),
                List.of());
    }

    boolean deletesRows() {
        return !deletedTableIds.isEmpty();
    }

    private static void addScannedColumns(
            Catalog catalog, Plan plan, Map<Integer, BitSet> columnsByTableId, Set<Integer> visitedViewIds) {
        for (Plan.Scan scan : Plans.getScans(plan)) {
            if (scan instanceof Plan.TableScan(Table table, List<Integer> columns)) {
                BitSet scannedColumns = columnsByTableId.computeIfAbsent(table.id(), _ -> new BitSet());
                columns.forEach(scannedColumns::set);
            } else if (scan instanceof Plan.ViewScan view && visitedViewIds.add(view.viewId())) {
                addScannedColumns(catalog, catalog.getView(view.viewId()).plan(), columnsByTableId, visitedViewIds);
            }
        }
    }

    private static List<WritePlan.Assignment> listAssignments(WritePlan write) {
        return switch (write) {
            case WritePlan.Update update -> update.assignments();
            case WritePlan.Insert insert
            when insert.onConflict() != null -> insert.onConflict().assignments();
            default -> List.of();
        };
    }
}
