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
import java.util.List;
import java.util.Objects;

/**
 * The data that a write may copy, and the data that it deletes or overwrites.
 *
 * @param sources what its source and its subqueries scan
 * @param copiesWithinRow whether it is an UPDATE that reads nothing but its target rows
 * @param assignmentInputs for each of {@code assignedColumns}, the columns of the target row that its new value reads
 * @param deletedTableIds the target of a DELETE, and the tables to which that may cascade
 */
public record WriteFootprint(
        ReadFootprint.Storage target,
        boolean insertsRows,
        ReadFootprint sources,
        boolean copiesWithinRow,
        List<Integer> assignedColumns,
        List<BitSet> assignmentInputs,
        List<Integer> deletedTableIds) {

    public static WriteFootprint create(Catalog catalog, Command.Write write) {
        int tableId = write.plan().tableId();
        ReadFootprint.Storage target = new ReadFootprint.Storage(catalog.getTable(tableId));
        if (write.plan() instanceof WritePlan.Delete) {
            List<Integer> relatedIds = ShardPlan.listRelatedTables(catalog, tableId).stream()
                    .map(Table::id)
                    .toList();
            return new WriteFootprint(target, false, ReadFootprint.EMPTY, false, List.of(), List.of(), relatedIds);
        }
        Plan reads = new Plan.Project(
                Objects.requireNonNullElse(write.source(), Plans.SINGLE_ROW), write.computedParameters());
        List<WritePlan.Assignment> assignments = listAssignments(write.plan());
        // The columns of "excluded" follow those of the table, and are no stored data.
        int columnCount = catalog.getTable(tableId).columns().size();
        boolean isInsert = write.plan() instanceof WritePlan.Insert;
        return new WriteFootprint(
                target,
                isInsert,
                ReadFootprint.create(catalog, reads),
                !isInsert
                        && Plans.getScans(reads).size() <= 1
                        && !Plans.containsExpression(reads, Expression.Subquery.class::isInstance),
                assignments.stream().map(WritePlan.Assignment::column).toList(),
                assignments.stream()
                        .map(assignment -> Expressions.getReferencedColumns(assignment.value())
                                .get(0, columnCount))
                        .toList(),
                List.of());
    }

    boolean deletesRows() {
        return !deletedTableIds.isEmpty();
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
