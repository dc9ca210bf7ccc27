package io.lockstep.gateway.session;

import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.WritePlan;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The ordinals of the columns that a statement reads, also through views. */
public record ReadFootprint(Map<Storage, BitSet> columnsByStorage) {
    static final ReadFootprint EMPTY = new ReadFootprint(Map.of());

    /** The rows of a table. A TRUNCATE replaces {@code storageId}. */
    public record Storage(int tableId, int storageId) {
        Storage(Table table) {
            this(table.id(), table.storageId());
        }
    }

    public static ReadFootprint create(Catalog catalog, Plan plan) {
        Map<Storage, BitSet> columnsByStorage = new HashMap<>();
        addScannedColumns(catalog, plan, columnsByStorage, new HashSet<>());
        return new ReadFootprint(columnsByStorage);
    }

    /** Returns the data from before {@code write} that its RETURNING list shows. */
    public static ReadFootprint createForReturning(Catalog catalog, WritePlan write) {
        if (write.returning().isEmpty() || write instanceof WritePlan.Insert) {
            return EMPTY;
        }
        BitSet columns = new BitSet();
        write.returning().forEach(value -> columns.or(Expressions.getReferencedColumns(value)));
        if (write instanceof WritePlan.Update update) {
            update.assignments().forEach(assignment -> columns.clear(assignment.column()));
        }
        return new ReadFootprint(Map.of(new Storage(catalog.getTable(write.tableId())), columns));
    }

    private static void addScannedColumns(
            Catalog catalog, Plan plan, Map<Storage, BitSet> columnsByStorage, Set<Integer> visitedViewIds) {
        for (Plan.Scan scan : Plans.getScans(plan)) {
            if (scan instanceof Plan.TableScan(Table table, List<Integer> columns)) {
                BitSet scannedColumns = columnsByStorage.computeIfAbsent(new Storage(table), _ -> new BitSet());
                columns.forEach(scannedColumns::set);
            } else if (scan instanceof Plan.ViewScan view && visitedViewIds.add(view.viewId())) {
                addScannedColumns(catalog, catalog.getView(view.viewId()).plan(), columnsByStorage, visitedViewIds);
            }
        }
    }
}
