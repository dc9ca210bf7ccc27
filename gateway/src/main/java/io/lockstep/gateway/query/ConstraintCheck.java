package io.lockstep.gateway.query;

import com.google.common.collect.Lists;
import io.lockstep.gateway.session.CutCoverage;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.Snapshot;
import io.lockstep.gateway.session.TransactionIsolation;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.ChangePreconditions;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import java.util.List;
import java.util.function.Function;

/**
 * Checks all acknowledged rows against a new constraint. Unlike other queries, its plan names the table definitions of
 * one step of a transaction's DDL, which may be older or newer than the published ones.
 */
public final class ConstraintCheck {
    private ConstraintCheck() {}

    /** Fails with the error of {@code check} if a row violates it. {@code readsOwnWrites} adds the uncommitted writes. */
    public static LoopFuture<Void> checkRows(Session session, Command.RowCheck check, boolean readsOwnWrites) {
        return runAttempt(session, check, readsOwnWrites, new ExpiredCuts(session));
    }

    private static LoopFuture<Void> runAttempt(
            Session session, Command.RowCheck check, boolean readsOwnWrites, ExpiredCuts expiredCuts) {
        Catalog catalog = session.lane().cluster().metadata().catalog();
        Plan plan = check.violations();
        List<Table> storedTables = LockedRows.listScannedTables(plan).stream()
                .filter(table -> hasStoredRows(session, catalog, table))
                .toList();
        return readOwnRows(session, catalog, readsOwnWrites ? storedTables : List.of())
                .thenCompose(ownRows -> findViolations(session, plan, storedTables, ownRows))
                .thenAccept(violations -> {
                    if (!violations.isEmpty()) {
                        throw new SqlException(check.error());
                    }
                })
                .exceptionallyCompose(failure -> expiredCuts
                        .awaitNewerState(failure, catalog)
                        .thenCompose(_ -> runAttempt(session, check, readsOwnWrites, expiredCuts)));
    }

    /**
     * Returns false if the transaction's own DDL has created, truncated or dropped {@code table}. Fails with 40001 if another
     * session has replaced its rows in {@code published}.
     */
    private static boolean hasStoredRows(Session session, Catalog published, Table table) {
        boolean hasPrivateCatalog = session.schema().hasUnpublishedChanges();
        // Concurrent DDL may have taken the ids of a table that is new or truncated in unpublished DDL.
        if (hasPrivateCatalog && !hasStorage(session.schema().getChanges().getBaseCatalog(), table)) {
            return false;
        }
        if (!hasStorage(published, table)
                && (!hasPrivateCatalog || hasStorage(session.transaction().getCatalog(), table))) {
            throw ChangePreconditions.createStaleBindingError(table);
        }
        return hasStorage(published, table);
    }

    private static boolean hasStorage(Catalog catalog, Table table) {
        Table stored = catalog.findTable(table.id());
        return stored != null && stored.storageId() == table.storageId();
    }

    /** Reads under the definitions in {@code catalog}, and returns rows with the columns of {@code tables}. */
    private static LoopFuture<LockedRows> readOwnRows(Session session, Catalog catalog, List<Table> tables) {
        return LockedRows.readTables(session, catalog, Lists.transform(tables, table -> catalog.getTable(table.id())))
                .thenApply(rows -> rows.convertColumns(tables));
    }

    private static LoopFuture<List<Object[]>> findViolations(
            Session session, Plan plan, List<Table> storedTables, LockedRows ownRows) {
        Plan storedPlan = replaceUnstoredTables(plan, storedTables);
        TransactionIsolation isolation = session.transaction().isolation();
        Function<Snapshot, RowSource> execution = snapshot -> {
            StatementContext context = new StatementContext(session, new Object[0]);
            ClusterScans scans =
                    new ClusterScans(context, snapshot.catalog(), new ScanCache(storedPlan), snapshot.cut(), ownRows);
            session.token().addCut(snapshot.cut().number());
            RowSource rows = RowSources.addCloseAction(
                    ClusterScans.execute(storedPlan, context, scans), () -> isolation.releaseSnapshot(snapshot));
            return new TableScanLease(
                    rows, session.lane().loop(), session.lane().resources().scanPermits());
        };
        return ownRows.openSource(
                        session,
                        () -> isolation.acquireSnapshot(CutCoverage.ALL_SHARDS).thenApply(execution))
                .thenCompose(rows -> RowSources.collectRows(session, rows));
    }

    /** Concurrent DDL may have given the storage id of an unpublished table to another table. */
    private static Plan replaceUnstoredTables(Plan node, List<Table> storedTables) {
        return node instanceof Plan.TableScan scan && !storedTables.contains(scan.table())
                ? new Plan.Values(List.of(), scan.types())
                : Plans.mapInputs(node, input -> replaceUnstoredTables(input, storedTables));
    }
}
