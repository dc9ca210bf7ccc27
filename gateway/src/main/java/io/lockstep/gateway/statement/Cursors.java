package io.lockstep.gateway.statement;

import static java.util.Objects.requireNonNull;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.feed.ChangeFeed;
import io.lockstep.gateway.query.RowSources;
import io.lockstep.gateway.query.StatementContext;
import io.lockstep.gateway.schema.TableLocks;
import io.lockstep.gateway.session.CutCoverage;
import io.lockstep.gateway.session.Session;
import io.lockstep.pgwire.FormatCodes;
import io.lockstep.pgwire.copy.CopyEncoder;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.TableLock;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.CopyOptions;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.plan.SessionCommand;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import java.util.List;

/** The statements that consume a query other than by sending all its rows: cursors and {@code COPY TO}. */
final class Cursors {
    private static final ByteKey NULL_KEY = new ByteKey(KeyCodec.encodeValue(null));

    private Cursors() {}

    /** Starts the query of {@code statement}, after queueing the lock of FOR UPDATE, which travels with its read. */
    static LoopFuture<RowSource> openQuery(Session session, CompiledStatement statement, Portal portal) {
        WritePlan.Lock lock =
                requireNonNull(CompiledStatement.findQuery(statement.command())).lock();
        if (lock == null) {
            return statement.getQuery().open(session, portal.parameters().decode());
        }
        return new StatementContext(session, portal.parameters().decode())
                .evaluateShardKey(ExpressionCompiler.compile(lock.shardKey()))
                .thenCompose(key -> {
                    if (!key.equals(NULL_KEY)) {
                        var _ = session.transaction().addKey(key);
                    }
                    return statement
                            .getQuery()
                            .open(session, portal.parameters().decode());
                });
    }

    static LoopFuture<Void> declare(
            Session session,
            StatementRegistry registry,
            CompiledStatement statement,
            Command.DeclareCursor command,
            Portal declaration) {
        if (!command.isHoldable()) {
            session.coordinator().checkInBlock("DECLARE CURSOR");
        }
        LoopFuture<RowSource> source = openQuery(session, statement, declaration);
        // Reading later would outlive the transaction's cut, or see the transaction's later writes.
        if (command.isHoldable() || statement.getQuery().isKeyedRead(session)) {
            source = source.thenCompose(rows -> RowSources.collectRows(session, rows))
                    .thenApply(rows -> RowSources.holdRows(session, rows));
        }
        Portal cursor = new Portal(
                declaration
                        .statement()
                        .withColumns(requireNonNull(command.query().columns())),
                declaration.parameters().decode(),
                FormatCodes.TEXT);
        if (command.isHoldable()) {
            cursor.markHoldable();
        }
        return source.thenAccept(rows -> {
            cursor.setCursor(new ResultCursor(rows, command.query().tag()));
            try {
                registry.addPortal(command.name(), cursor);
            } catch (SqlException e) {
                cursor.close();
                throw e;
            }
        });
    }

    static LoopFuture<Void> fetch(Session session, Portal cursor, SessionCommand.Fetch command, Portal destination) {
        ResultCursor rows = cursor.cursor();
        if (rows == null
                || (!command.isMove()
                        && !destination
                                .statement()
                                .columns()
                                .equals(cursor.statement().columns()))) {
            throw new SqlException(
                    SqlState.INVALID_CURSOR_STATE,
                    "cursor \"" + command.cursorName()
                            + "\" has not started, or has other columns than were described");
        }
        return rows.sendRows(
                        session,
                        command.rowCount(),
                        command.isMove() ? (_, _) -> {} : destination.createRowEncoder(session))
                // Planning FETCH again would not restart the cursor's query.
                .exceptionallyCompose(failure -> LoopFuture.failedFuture(
                        Futures.isError(failure, ShardResult.STALE_PLAN)
                                ? new SqlException(
                                        SqlState.SNAPSHOT_TOO_OLD,
                                        "snapshot too old: a relation of cursor \"" + command.cursorName()
                                                + "\" has been replaced")
                                : failure))
                .thenAccept(rowCount ->
                        CommandTags.writeCompletion(session.output(), command.isMove() ? "MOVE" : "FETCH", rowCount));
    }

    static LoopFuture<Void> subscribe(Session session, Portal portal, Catalog catalog, Command.Subscribe command) {
        session.coordinator().checkOutsideBlock("SUBSCRIBE");
        TableLocks tableLocks = session.schema().tableLocks();
        TableLock conflict = tableLocks.findConflict(
                catalog, lock -> command.relationIds().stream().anyMatch(id -> lock.blocksFeed(catalog, id)));
        if (conflict != null) {
            // The statement is bound again, because a rollback may give the name back to another relation.
            return tableLocks
                    .awaitRelease(conflict)
                    .thenCompose(_ -> LoopFuture.failedFuture(new SqlException(ShardResult.STALE_PLAN)));
        }
        return session.token()
                .awaitReadCut(CutCoverage.READ_CONSISTENCY)
                .thenCompose(_ -> session.token().confirmSchema(catalog.version()))
                .thenCompose(_ -> {
                    ChangeFeed feed = new ChangeFeed(session, catalog, command);
                    return copyOut(session, portal, command.options(), feed.getColumns(), feed);
                });
    }

    static LoopFuture<Void> copyOut(
            Session session, Portal portal, CopyOptions options, List<ResultColumn> columns, RowSource source) {
        ResultCursor rows = new ResultCursor(source, "COPY");
        portal.setCursor(rows);
        CopyEncoder encoder =
                new CopyEncoder(options, columns, session.settings().timeZone());
        session.recordProgress();
        encoder.writeStart(session.output());
        return rows.sendRows(session, ResultCursor.ALL_ROWS, encoder::writeRow).thenAccept(rowCount -> {
            encoder.writeEnd(session.output(), rowCount);
            CommandTags.writeCompletion(session.output(), rows.command(), rowCount);
        });
    }
}
