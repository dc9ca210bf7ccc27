package io.lockstep.gateway.statement;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.query.ConstraintCheck;
import io.lockstep.gateway.session.Session;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.CatalogUndo;
import io.lockstep.sql.catalog.Namespace;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs an ALTER TABLE that replaces a hidden key by a primary key. The key decides the shard of each row, and so the statement
 * empties the table. Ordinary statements of the same transaction save the rows before it and insert them again, which also checks them
 * against the new definition. A failure or a crash therefore restores the old table.
 */
final class PrimaryKeyChange {
    private static final SqlError HAS_ROWS = new SqlError(SqlState.INTERNAL_ERROR, "the table has rows");

    private final Session session;
    private final StatementRegistry registry;
    private final Function<PreparedStatement, LoopFuture<Void>> executor;
    private final int tableId;
    private final String localName;

    PrimaryKeyChange(
            Session session,
            StatementRegistry registry,
            Table table,
            Function<PreparedStatement, LoopFuture<Void>> executor) {
        this.session = session;
        this.registry = registry;
        this.executor = executor;
        tableId = table.id();
        localName = getNamespace().getLocalName(table.name());
    }

    /** Returns the table whose hidden key {@code change} replaces, unless it is so new that it cannot have rows. */
    static @Nullable Table findTable(Session session, Catalog catalog, @Nullable CatalogChange change) {
        return switch (change) {
            case CatalogChange.AlterTable(Table altered, var _)
            when CatalogUndo.gainsPrimaryKey(catalog.getTable(altered.id()), altered)
                    && !session.schema().isUnpublished(altered.id()) -> catalog.getTable(altered.id());
            case CatalogChange.Batch batch ->
                batch.changes().stream()
                        .map(step -> findTable(session, catalog, step))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
            case null, default -> null;
        };
    }

    LoopFuture<Void> execute(PreparedStatement alteration) {
        // Once a rename is published, no shard accepts another session's write until this transaction ends.
        return renameTable("lockstep_locked_" + tableId)
                .thenCompose(_ -> session.schema().hasUnpublishedChanges()
                        ? session.schema().getChanges().publishProvisionally()
                        : LoopFuture.DONE)
                .thenCompose(_ -> checkForRows())
                .thenCompose(hasRows -> hasRows
                        ? moveRows(alteration)
                        : renameTable(localName).thenCompose(_ -> executor.apply(alteration)));
    }

    private LoopFuture<Boolean> checkForRows() {
        Plan rows = new Plan.TableScan(getTable(), getTable().primaryKey());
        Command.RowCheck check =
                new Command.RowCheck(new Plan.Limit(rows, new Expression.Literal(1L, SqlType.BIGINT), null), HAS_ROWS);
        return ConstraintCheck.checkRows(session, check, /* readsOwnWrites= */ true)
                .handleCompose((_, failure) -> failure == null || Futures.isError(failure, HAS_ROWS)
                        ? LoopFuture.completedFuture(failure != null)
                        : LoopFuture.failedFuture(failure));
    }

    private LoopFuture<Void> moveRows(PreparedStatement alteration) {
        Table original = getTable();
        List<Integer> columns = original.getVisibleColumns();
        String copyName = getNamespace()
                .formatQualifiedName(getNamespace().toSiblingName(original.name(), "lockstep_rows_" + tableId));
        return executeSql("CREATE TABLE %s (%s)"
                        .formatted(
                                copyName,
                                joinColumns(
                                        columns,
                                        column -> "c" + column + " "
                                                + getNamespace()
                                                        .formatType(original.columns()
                                                                .get(column)
                                                                .type()))))
                .thenCompose(_ -> executeSql("INSERT INTO %s SELECT * FROM %s".formatted(copyName, formatTableName())))
                .thenCompose(_ -> renameTable(localName))
                .thenCompose(_ -> executor.apply(alteration))
                .thenCompose(_ -> {
                    Table altered = getTable();
                    List<Integer> kept = columns.stream()
                            .filter(altered.getVisibleColumns()::contains)
                            .toList();
                    return executeSql("INSERT INTO %s %s OVERRIDING SYSTEM VALUE SELECT %s FROM %s"
                            .formatted(
                                    formatTableName(),
                                    kept.isEmpty()
                                            ? ""
                                            : "("
                                                    + joinColumns(
                                                            kept,
                                                            column -> Identifiers.quote(altered.columns()
                                                                    .get(column)
                                                                    .name()))
                                                    + ")",
                                    joinColumns(kept, column -> "c" + column),
                                    copyName));
                })
                .thenCompose(_ -> executeSql("DROP TABLE " + copyName));
    }

    private LoopFuture<Void> renameTable(String newName) {
        return executeSql("ALTER TABLE " + formatTableName() + " RENAME TO " + Identifiers.quote(newName));
    }

    private LoopFuture<Void> executeSql(String sql) {
        return registry.startParsing(sql, List.of())
                .thenCompose(registry::prepare)
                .thenCompose(executor);
    }

    private Table getTable() {
        return session.transaction().getCatalog().getTable(tableId);
    }

    private Namespace getNamespace() {
        return Namespace.create(session.transaction().getCatalog(), session.getSearchPath());
    }

    private String formatTableName() {
        return getNamespace().formatQualifiedName(getTable().name());
    }

    private static String joinColumns(List<Integer> columns, Function<Integer, String> formatter) {
        return columns.stream().map(formatter).collect(Collectors.joining(", "));
    }
}
