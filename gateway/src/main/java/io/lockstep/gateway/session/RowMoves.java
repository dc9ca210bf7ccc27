package io.lockstep.gateway.session;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.catalog.TableLock;
import io.lockstep.sql.catalog.UndoRecord;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.WritePlan;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Detects writes that copy data into a table or column that a rollback discards, and remove it from one that it keeps. */
final class RowMoves {
    private final Set<Integer> copiedTableIds = new HashSet<>();
    private final Set<Integer> reducedTableIds = new HashSet<>();
    private boolean hasCopiedView;

    /** Records a write to {@code table} that reads {@code scans}, by the transaction that holds {@code lock}. */
    void recordWrite(
            Catalog catalog,
            TableLock lock,
            Table table,
            WritePlan write,
            List<WritePlan.Assignment> assignments,
            List<Plan.Scan> scans) {
        UndoRecord undo = requireNonNull(lock.undo());
        if (undo.discardsRows(table)) {
            recordCopy(scans);
            return;
        }
        List<TableColumn> keptColumns = undo.changedIds().contains(table.id()) && !assignments.isEmpty()
                ? catalog.revertProvisional(List.of(lock)).getTable(table.id()).columns()
                : table.columns();
        Predicate<WritePlan.Assignment> isKept = assignment -> assignment.column() < keptColumns.size()
                && !keptColumns.get(assignment.column()).isDropped();
        if (!assignments.stream().allMatch(isKept)) {
            copiedTableIds.add(table.id());
            recordCopy(scans);
        }
        if (write instanceof WritePlan.Delete) {
            // A deletion can cascade.
            ShardPlan.listRelatedTables(catalog, table.id()).forEach(related -> reducedTableIds.add(related.id()));
        } else if (assignments.stream().anyMatch(isKept)) {
            reducedTableIds.add(table.id());
        }
    }

    boolean hasMovedData() {
        return hasCopiedView ? !reducedTableIds.isEmpty() : !Collections.disjoint(copiedTableIds, reducedTableIds);
    }

    private void recordCopy(List<Plan.Scan> scans) {
        for (Plan.Scan scan : scans) {
            hasCopiedView |= scan instanceof Plan.ViewScan;
            if (scan instanceof Plan.TableScan source) {
                copiedTableIds.add(source.table().id());
            }
        }
    }
}
