package io.lockstep.controller.state;

import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.CatalogUndo;
import io.lockstep.sql.catalog.Table;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the catalog of a forced recovery: the newest that a survivor has, without the constraints
 * that may not hold for the surviving rows.
 */
final class CatalogRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogRecovery.class);

    private CatalogRecovery() {}

    static Catalog recoverCatalog(ControllerState state, Survivors survivors) {
        Catalog logged = state.metadata().catalog();
        Catalog stored = survivors.findNewestCatalog();
        // The controller's log may end with another change of the same version, which never committed.
        boolean isLogCurrent = stored == null
                || stored.version() < logged.version()
                || (stored.version() == logged.version()
                        && stored.listChangedIds(logged).isEmpty());
        Catalog catalog = stored == null || isLogCurrent ? logged : stored;
        List<LedgerRecord.TentativeChange> tentativeChanges =
                state.ledger().list(LedgerRecord.TentativeChange.class).stream()
                        .filter(change ->
                                isLogCurrent && state.ledger().find(LedgerRecord.Build.class, change.key()) == null)
                        .toList();
        List<StoredSchema> schemas = survivors.listSchemasOfBestLogs();
        List<CatalogObject> weakenedTables = new ArrayList<>();
        for (Table table : catalog.tables()) {
            Table weakened = removeUncheckedConstraints(table, tentativeChanges, schemas);
            if (!weakened.equals(table)) {
                LOG.warn(
                        "The forced recovery removes {} from table {}, because its surviving rows were not checked against them",
                        describeRemovals(table, weakened),
                        table.name());
                weakenedTables.add(weakened);
            }
        }
        return catalog.withDefinitions(weakenedTables);
    }

    private static Table removeUncheckedConstraints(
            Table table, List<LedgerRecord.TentativeChange> tentativeChanges, List<StoredSchema> schemas) {
        Table result = table;
        for (LedgerRecord.TentativeChange change : tentativeChanges) {
            if (change.altersTable(table.id())) {
                result = CatalogUndo.removeAddedConstraints(
                        change.before().getTable(table.id()), change.after().getTable(table.id()), result);
            }
        }
        for (StoredSchema schema : schemas) {
            Table checked = schema.findCheckedTable(table.id());
            if (checked != null && checked.revision() < table.revision()) {
                result = CatalogUndo.removeAddedConstraints(checked, table, result);
            }
        }
        return result;
    }

    private static List<String> describeRemovals(Table table, Table weakened) {
        List<String> names = listConstraintNames(table);
        names.removeAll(listConstraintNames(weakened));
        return names;
    }

    private static List<String> listConstraintNames(Table table) {
        List<String> names = new ArrayList<>();
        table.checks().forEach(check -> names.add(check.name()));
        table.foreignKeys().forEach(key -> names.add(key.name()));
        table.localIndexes().forEach(index -> names.add(index.name()));
        table.columns().stream()
                .filter(column -> column.isNotNull())
                .forEach(column -> names.add(column.name() + " NOT NULL"));
        return names;
    }
}
