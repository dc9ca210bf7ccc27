package io.lockstep.controller.recovery;

import com.google.common.collect.Streams;
import io.lockstep.controller.state.ControllerRecord;
import io.lockstep.controller.state.ControllerState;
import io.lockstep.sql.analyzer.TimeZoneSearch;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.CatalogUndo;
import io.lockstep.sql.catalog.CheckConstraint;
import io.lockstep.sql.catalog.Table;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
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
        List<ControllerRecord.TentativeChange> tentativeChanges =
                state.recordStore().list(ControllerRecord.TentativeChange.class).stream()
                        .filter(change -> isLogCurrent
                                && state.recordStore().find(ControllerRecord.Build.class, change.key()) == null)
                        .toList();
        Set<StoredSchema> schemas = new LinkedHashSet<>();
        for (int shardId = 0; shardId < state.metadata().shardCount(); shardId++) {
            survivors.findSchemaOfBestLog(shardId).ifPresent(schemas::add);
        }
        List<CatalogObject> weakenedTables = new ArrayList<>();
        for (Table table : catalog.tables()) {
            Table weakened = removeUncheckedConstraints(catalog, table, tentativeChanges, schemas);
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
            Catalog catalog,
            Table table,
            List<ControllerRecord.TentativeChange> tentativeChanges,
            Set<StoredSchema> schemas) {
        Table result = table;
        for (ControllerRecord.TentativeChange change : tentativeChanges) {
            if (change.altersTable(table.id())) {
                result = CatalogUndo.removeAddedConstraints(
                        change.before().getTable(table.id()), change.after().getTable(table.id()), result);
            }
        }
        for (StoredSchema schema : schemas) {
            Table checked = schema.findCheckedTable(table.id());
            if (checked == null || checked.revision() >= table.revision()) {
                continue;
            }
            boolean isRebound =
                    schema.catalog().featureVersion() != catalog.featureVersion() || hasWiderColumn(checked, table);
            result = CatalogUndo.removeAddedConstraints(
                    isRebound ? includeReboundChecks(checked, table) : checked, table, result);
        }
        return result;
    }

    private static boolean hasWiderColumn(Table checked, Table current) {
        return Streams.zip(
                        checked.columns().stream(),
                        current.columns().stream(),
                        (before, after) -> before.type().equals(after.type()))
                .anyMatch(isEqual -> !isEqual);
    }

    /** An upgrade or a wider column type binds a check again, which changes its condition and still admits the same rows. */
    static Table includeReboundChecks(Table checked, Table current) {
        List<CheckConstraint> checks = new ArrayList<>(checked.checks());
        current.checks().stream()
                .filter(check -> check.source() != null
                        && checked.checks().stream()
                                .anyMatch(other -> other.name().equals(check.name())
                                        && Objects.equals(other.source(), check.source())
                                        && TimeZoneSearch.haveEqualTimestamps(other.condition(), check.condition())))
                .forEach(checks::add);
        return new Table(
                checked.id(),
                checked.storageId(),
                checked.revision(),
                checked.name(),
                checked.columns(),
                checked.primaryKeyName(),
                checked.primaryKey(),
                checks,
                checked.foreignKeys(),
                checked.localIndexes(),
                checked.isFollowed());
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
