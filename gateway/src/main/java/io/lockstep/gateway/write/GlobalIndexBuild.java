package io.lockstep.gateway.write;

import static java.util.Objects.requireNonNull;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.query.PreparedQuery;
import io.lockstep.gateway.query.RowSources;
import io.lockstep.gateway.schema.SchemaPublisher;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.protocol.shard.ConstraintPlan.EntryAction;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.Optimizer;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * Writes the entries of the new global indexes of one table, and so finds its duplicates. Others cannot write the table meanwhile. The
 * entries commit in batches, because a rollback drops them with their index.
 */
public record GlobalIndexBuild(Session session, int tableId) implements SchemaPublisher.Validation {
    /** Returns a build for each table that {@code change} gives a global index, and that may have rows in {@code catalog}. */
    public static List<GlobalIndexBuild> listBuilds(Session session, Catalog catalog, CatalogChange change) {
        if (change instanceof CatalogChange.UserChange) {
            return List.of();
        }
        return catalog.apply(change).listChangedTables(catalog).stream()
                .filter(table -> !table.listGlobalIndexesAddedTo(catalog.findTable(table.id()))
                        .isEmpty())
                .map(table -> new GlobalIndexBuild(session, table.id()))
                .toList();
    }

    @Override
    public LoopFuture<Void> checkRows(boolean readsOwnWrites) {
        return LoopFuture.DONE;
    }

    @Override
    public LoopFuture<Void> checkEnforcedRows(Catalog before, boolean readsOwnWrites) {
        return session.token()
                .awaitNode()
                .thenCompose(_ -> session.transaction()
                        .isolation()
                        .runUnrestricted(() -> InternalStatements.runWithCurrentCatalog(session, catalog -> {
                            Table table = catalog.findTable(tableId);
                            return table == null
                                    ? LoopFuture.DONE
                                    : Futures.forEach(
                                            table.listGlobalIndexesAddedTo(before.findTable(tableId)),
                                            index -> buildIndex(catalog, index));
                        })));
    }

    private LoopFuture<Void> buildIndex(Catalog catalog, Index definition) {
        GlobalIndex index = new GlobalIndex(catalog, definition);
        BatchQueue batches =
                new BatchQueue(session, index.getStatement(EntryAction.CLAIM), new byte[0], /* isHidden= */ true);
        Function<GlobalIndex.Entry, LoopFuture<Void>> addEntry = entry -> batches.addRow(
                entry.lockKey().bytes(),
                entry.packedRow().bytes(),
                0,
                entry.packedRow().bytes().length);
        return new PreparedQuery(catalog, planRows(catalog.getTable(tableId), definition))
                .open(session, new Object[0])
                .thenCompose(source -> RowSources.forEachPage(
                        session,
                        source,
                        rows -> SessionWork.compute(
                                        session,
                                        () -> rows.stream()
                                                .map(index::computeEntry)
                                                .filter(Objects::nonNull)
                                                .toList())
                                .thenCompose(entries -> Futures.forEach(entries, addEntry))))
                .thenCompose(_ -> batches.flush())
                .exceptionallyCompose(failure -> batches.abort(Futures.toSqlError(failure)))
                .exceptionally(failure -> {
                    SqlError error = Futures.toSqlError(failure);
                    throw new SqlException(
                            error.sqlState().equals(SqlState.UNIQUE_VIOLATION)
                                    ? definition
                                            .createDuplicatesError()
                                            .withDetail(requireNonNull(error.detail()))
                                            .withTable(requireNonNull(error.table()))
                                    : error);
                });
    }

    /** Plans the rows of {@code table}, with nulls in the columns that no entry needs. */
    private static Plan planRows(Table table, Index index) {
        Plan scan = Plans.scanTable(table);
        List<Expression> row = new ArrayList<>();
        for (Expression column : Plans.getColumnReferences(scan)) {
            boolean isNeeded = table.primaryKey().contains(row.size())
                    || index.getColumns().contains(row.size());
            row.add(isNeeded ? column : new Expression.Literal(null, column.type()));
        }
        return Optimizer.optimizeQuery(new Plan.Project(scan, row));
    }
}
