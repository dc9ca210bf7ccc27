package io.lockstep.gateway.statement;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.lane.GatewayMetrics;
import io.lockstep.gateway.query.Explainer;
import io.lockstep.gateway.query.HeldPages;
import io.lockstep.gateway.query.RecoverableRead;
import io.lockstep.gateway.query.StatementContext;
import io.lockstep.gateway.query.TableExport;
import io.lockstep.gateway.schema.SchemaPublisher;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.gateway.session.Transaction;
import io.lockstep.gateway.transaction.WriteOutcome;
import io.lockstep.gateway.write.CopyIn;
import io.lockstep.pgwire.BackendMessages;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.ExpressionFactory;
import io.lockstep.sql.function.CastContext;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.plan.SessionCommand;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.ValueCosts;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Executes the portals of one session and writes their results. */
public final class StatementExecutor {

    private static final SqlError OVERLOADED =
            new SqlError(SqlState.INSUFFICIENT_RESOURCES, "the node is overloaded: too many statements are queued");

    /** The row limit that only starts a query. */
    private static final long NO_ROWS = 0;

    private final Session session;
    private final Transaction transaction;
    private final LazyTransaction lazyTransaction;
    private final StatementRegistry registry;
    private final PageReadExecutor pageReads;
    private final DeferredReplies replies;
    private final StatementBinder binder;
    private @Nullable Command previousCommand;

    /** Whether the current request has started a command that can change stored data or commit. */
    private boolean hasStartedChange;

    public StatementExecutor(Session session, StatementRegistry registry) {
        this.session = session;
        this.transaction = session.transaction();
        this.lazyTransaction = registry.transaction();
        this.registry = registry;
        this.pageReads = new PageReadExecutor(session, registry);
        this.replies = new DeferredReplies(session);
        this.binder = new StatementBinder(session, registry, replies, this::dispatchCommand);
    }

    /**
     * Refuses a request under overload before its first Bind is decoded, and returns whether it did. The request has started
     * nothing that would need a rollback, so this costs a small part of a page read.
     */
    public boolean tryRefuseRequest(String statementName) {
        if (!session.connection().isOverloaded()
                || !lazyTransaction.isIdle()
                || registry.mayHaveUnstartedPortals()
                || !registry.getStatement(statementName).compiled().accessesRows()) {
            return false;
        }
        session.lane().resources().metrics().countError(OVERLOADED.sqlState());
        var _ = session.connection().sendError(OVERLOADED);
        return true;
    }

    /** Runs or continues {@code portal}. A {@code maxRowCount} of 0 means no limit. */
    public LoopFuture<Void> execute(Portal portal, int maxRowCount) {
        long rowLimit = maxRowCount == 0 || !portal.statement().returnsRows() ? ResultCursor.ALL_ROWS : maxRowCount;
        portal.statement().checkTransactionState(session);
        if (portal.hasStarted()) {
            lazyTransaction.start();
            return flushWrites().thenCompose(_ -> sendRows(portal, rowLimit));
        }
        // Never BEGIN or SET: statements that are pipelined behind those would run with the wrong meaning.
        if (session.connection().isOverloaded()
                && !lazyTransaction.hasAccessedRows()
                && portal.statement().compiled().accessesRows()) {
            throw new SqlException(OVERLOADED);
        }
        return session.hasCurrentSchema() || !portal.statement().compiled().needsCurrentSchema()
                ? startPortal(portal, rowLimit)
                : session.awaitLease().thenCompose(_ -> startPortal(portal, rowLimit));
    }

    private LoopFuture<Void> startPortal(Portal portal, long rowLimit) {
        Command command = portal.statement().compiled().command();
        portal.markStarted();
        binder.resetRetries();
        session.beginStatement();
        CompiledStatement pageQuery = lazyTransaction.isStarted() || rowLimit != ResultCursor.ALL_ROWS
                ? null
                : pageReads.findStandaloneQuery(portal.statement());
        if (pageQuery != null) {
            previousCommand = pageQuery.command();
            long progress = session.progress();
            return binder.retryIfStale(
                    pageReads.execute(pageQuery, portal),
                    progress,
                    /* followsDdl= */ false,
                    pageQuery,
                    portal,
                    rowLimit);
        }
        boolean joinsQueuedWrites = command instanceof Command.Write || command instanceof SessionCommand.Commit;
        return replies.isEmpty() || joinsQueuedWrites
                ? binder.bindToCatalog(portal, rowLimit)
                : flushWrites().thenCompose(_ -> binder.bindToCatalog(portal, rowLimit));
    }

    /** Runs a statement of the simple protocol, where a write describes its result only if it succeeds. */
    public LoopFuture<Void> describeAndExecute(Portal portal) {
        if (portal.statement().compiled().command() instanceof Command.Write) {
            portal.markUndescribed();
        } else if (portal.statement().returnsRows()) {
            portal.describeResult(session);
        }
        return execute(portal, 0);
    }

    /**
     * Starts the queries of the named portals other than {@code nextPortal}, which runs next anyway. A portal has to return the
     * rows as of its Bind.
     */
    public LoopFuture<Void> startBoundPortals(@Nullable Portal nextPortal) {
        if (nextPortal != null
                && nextPortal.statement().compiled().command() instanceof SessionCommand command
                && (command instanceof SessionCommand.Begin || command instanceof SessionCommand.Rollback)) {
            // Neither changes what a portal reads, and an earlier read could make them fail.
            return LoopFuture.DONE;
        }
        Iterator<Portal> portals = registry.takeUnstartedPortals().iterator();
        return Futures.repeatWhile(
                () -> portals.hasNext() && !session.coordinator().isFailed(), () -> {
                    Portal portal = portals.next();
                    if (portal.equals(nextPortal)) {
                        return LoopFuture.DONE;
                    }
                    portal.markStarted();
                    binder.resetRetries();
                    return flushWrites()
                            .thenCompose(_ -> session.hasCurrentSchema() ? LoopFuture.DONE : session.awaitLease())
                            .thenCompose(_ -> startBoundPortal(portal));
                });
    }

    /** As in PostgreSQL, an expression that fails affects the transaction only if the portal is executed. */
    private LoopFuture<Void> startBoundPortal(Portal portal) {
        lazyTransaction.start();
        return RecoverableRead.execute(session, () -> binder.bindToCatalog(portal, NO_ROWS), failure -> {
            portal.setCursor(ResultCursor.ofFailure(failure));
            return LoopFuture.DONE;
        });
    }

    /** See {@link DeferredReplies#flushWrites}. */
    public LoopFuture<Void> flushWrites() {
        return replies.flushWrites();
    }

    public LoopFuture<Void> flushWritesIfFull() {
        return replies.isFull() ? flushWrites() : LoopFuture.DONE;
    }

    /** Ends a request: commits an implicit transaction, or brings a block up to date. */
    public LoopFuture<Void> sync() {
        if (!lazyTransaction.isStarted()) {
            registry.closePortals(false);
            return LoopFuture.DONE;
        }
        return session.coordinator().isInBlock()
                ? flushWrites()
                : replies.writeAfter(session.coordinator().commit(), true);
    }

    /** Records that the request is answered, and returns the transaction status for ReadyForQuery. */
    public char finishRequest() {
        hasStartedChange = false;
        registry.clearReusablePortal();
        lazyTransaction.finishRequest(
                lazyTransaction.isStarted() && session.coordinator().isInBlock());
        return !lazyTransaction.isStarted() ? 'I' : session.coordinator().isFailed() ? 'E' : 'T';
    }

    /** Returns whether the current request may have committed, or may still do so if its session ends now. */
    public boolean mayCommitUnacknowledged() {
        return hasStartedChange
                && (!session.coordinator().isInBlock() || session.coordinator().isCommitting());
    }

    /** Runs {@code action} if a write before the current message turns out to have failed. */
    public void addUndoAction(Runnable action) {
        replies.addUndoAction(action);
    }

    private LoopFuture<Void> dispatchCommand(CompiledStatement statement, Portal portal, long rowLimit) {
        String tag = statement.bound().tag();
        if (!(statement.command() instanceof SessionCommand)) {
            previousCommand = statement.command();
        }
        if (statement.requiredPrivilege() == Privilege.ADMIN) {
            session.transaction().isolation().releaseImplicitCut();
        }
        hasStartedChange |= canChangeData(statement.command());
        return switch (statement.command()) {
            case Command.Query _ -> executeQuery(statement, portal, rowLimit);
            case Command.Write _ -> executeWrite(statement, portal, rowLimit);
            case SessionCommand.Commit _ -> commit();
            case SessionCommand.Show show
            when rowLimit > 1 && ShownToken.needsCommit(session, show.name()) ->
                finishWrite(portal, tag, new ShownToken(session, show.name()), ResultCursor.ALL_ROWS);
            case SessionCommand.Show show ->
                sendResult(portal, tag, rowLimit, SessionCommands.show(session, show.name(), previousCommand));
            case SessionCommand.Fetch fetch ->
                Cursors.fetch(session, registry.getPortal(fetch.cursorName()), fetch, portal);
            case SessionCommand command -> completeWithTag(tag, SessionCommands.execute(session, registry, command));
            case Command.CopyFrom copy ->
                CopyIn.execute(session, copy, statement.getWrite())
                        .thenCompose(outcome -> finishWrite(portal, tag, outcome, rowLimit));
            case Command.CopyTo copy ->
                Cursors.openQuery(session, statement, portal)
                        .thenCompose(rows -> Cursors.copyOut(session, portal, copy.options(), copy.columns(), rows));
            case Command.DeclareCursor cursor ->
                completeWithTag(tag, Cursors.declare(session, registry, statement, cursor, portal));
            case Command.Explain explain
            when explain.executes() ->
                sendResult(portal, tag, rowLimit, ExplainAnalyze.execute(session, statement, explain, portal));
            case Command.Explain explain ->
                sendResult(
                        portal,
                        tag,
                        rowLimit,
                        LoopFuture.completedFuture(RowSource.of(Explainer.explain(session, explain.statement()))));
            case Command.Execute execute ->
                bindArguments(execute, portal)
                        .thenCompose(target -> binder.bindToCatalog(target, ResultCursor.ALL_ROWS));
            case Command.Export export ->
                Cursors.copyOut(
                        session, portal, export.options(), TableExport.COLUMNS, TableExport.openRows(session, export));
            case Command.Subscribe subscribe -> Cursors.subscribe(session, portal, statement.catalog(), subscribe);
            // IF [NOT] EXISTS may have seen a change that other nodes lack, or have missed one that this node lacks.
            case Command.Ddl ddl
            when ddl.change() == null && !portal.hasAwaitedSchema() -> {
                portal.markSchemaAwaited();
                yield SchemaPublisher.awaitEarlierChanges(session)
                        .thenCompose(_ -> binder.bindToCatalog(portal, rowLimit));
            }
            case Command.Ddl ddl
            when portal.isInternal() -> AdminCommands.changeSchema(session, statement.catalog(), ddl);
            case Command.Ddl ddl ->
                completeWithTag(
                        tag,
                        AdminCommands.checkSkippedActions(session, statement, ddl)
                                .thenCompose(_ -> AdminCommands.changeSchema(session, statement.catalog(), ddl)));
            case Command.RefreshView refresh ->
                completeWithTag(tag, AdminCommands.refreshView(session, refresh.viewId()));
            case Command.DefineUser user ->
                completeWithTag(tag, AdminCommands.defineUser(session, statement.catalog(), user));
            case Command.AlterSystem setting -> completeWithTag(tag, AdminCommands.alterSystem(session, setting));
        };
    }

    private static boolean canChangeData(Command command) {
        return switch (command) {
            case SessionCommand _ -> command instanceof SessionCommand.Commit;
            case Command.Query _,
                    Command.CopyTo _,
                    Command.DeclareCursor _,
                    Command.Export _,
                    Command.Subscribe _,
                    Command.Execute _ -> false;
            default -> true;
        };
    }

    private LoopFuture<Void> executeQuery(CompiledStatement statement, Portal portal, long rowLimit) {
        if (statement.isEmpty()) {
            BackendMessages.writeEmptyQueryResponse(session.output());
            return LoopFuture.DONE;
        }
        if (rowLimit == ResultCursor.ALL_ROWS && pageReads.canExecute(statement)) {
            return pageReads.execute(statement, portal);
        }
        GatewayMetrics.OperationMeter meter =
                session.lane().resources().metrics().reads();
        long startNanos = meter.start(session.lane().loop());
        String tag = statement.bound().tag();
        LoopFuture<Void> outcome =
                rowLimit == ResultCursor.ALL_ROWS && statement.getQuery().isSingleRow()
                        ? statement
                                .getQuery()
                                .evaluateSingleRow(session, portal.parameters().decode())
                                .thenCompose(row -> sendSingleRow(portal, tag, row))
                        : sendResult(
                                portal,
                                tag,
                                rowLimit,
                                Cursors.openQuery(session, statement, portal)
                                        .thenApply(rows -> rowLimit == ResultCursor.ALL_ROWS
                                                        && statement.getQuery().readsStoredRows()
                                                ? new HeldPages(rows)
                                                : rows));
        return outcome.thenRun(() -> meter.finish(session.lane().loop(), startNanos));
    }

    /** A small row, such as that of the {@code set_config} before a token read, needs no cursor. */
    private LoopFuture<Void> sendSingleRow(Portal portal, String tag, Object[] row) {
        boolean isSmall = !portal.statement().hasWidePadding();
        for (Object value : row) {
            isSmall &= ValueCosts.isSmall(value);
        }
        if (!isSmall) {
            return sendResult(
                    portal,
                    tag,
                    ResultCursor.ALL_ROWS,
                    LoopFuture.completedFuture(RowSource.of(List.<Object[]>of(row))));
        }
        portal.createRowEncoder(session).accept(session.output(), row);
        session.activity().addRows(1);
        CommandTags.writeCompletion(session.output(), tag, 1);
        return LoopFuture.DONE;
    }

    private LoopFuture<Void> executeWrite(CompiledStatement statement, Portal portal, long rowLimit) {
        String tag = statement.bound().tag();
        LoopFuture<WriteOutcome> queued = statement.getWrite().execute(session, portal.parameters());
        return queued.hasSucceeded()
                ? finishWrite(portal, tag, queued.resultNow(), rowLimit)
                : queued.thenCompose(outcome -> finishWrite(portal, tag, outcome, rowLimit));
    }

    private LoopFuture<Void> finishWrite(Portal portal, String tag, WriteOutcome outcome, long rowLimit) {
        if (portal.isInternal()) {
            return LoopFuture.DONE;
        }
        if (rowLimit == ResultCursor.ALL_ROWS) {
            replies.add(portal, tag, outcome);
            return LoopFuture.DONE;
        }
        return sendResult(
                portal,
                tag,
                rowLimit,
                replies.writeAfter(session.coordinator().rows().flush(), false)
                        .thenCompose(_ -> SessionWork.compute(session, outcome::decodeReturnedRows))
                        .thenApply(RowSource::of));
    }

    private LoopFuture<Void> commit() {
        if (session.coordinator().isFailed()) {
            return completeWithTag("ROLLBACK", session.coordinator().rollBack());
        }
        SessionCommands.warnIfOutsideBlock(session);
        return completeWithTag(
                "COMMIT", replies.writeAfter(session.coordinator().commit(), false));
    }

    private LoopFuture<Void> sendResult(Portal portal, String tag, long rowLimit, LoopFuture<RowSource> result) {
        return result.thenCompose(rows -> {
            ResultCursor cursor = new ResultCursor(rows, tag);
            portal.setCursor(cursor);
            return rowLimit == NO_ROWS ? cursor.fetchFirstPage(session) : sendRows(portal, rowLimit);
        });
    }

    private LoopFuture<Void> sendRows(Portal portal, long rowLimit) {
        ResultCursor cursor = portal.cursor();
        if (!portal.statement().returnsRows()) {
            throw new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "the portal has already run");
        }
        if (cursor == null) {
            CommandTags.writeCompletion(
                    session.output(), portal.statement().compiled().bound().tag(), 0);
            return LoopFuture.DONE;
        }
        return cursor.sendRows(session, rowLimit, portal.createRowEncoder(session))
                .thenAccept(rowCount -> {
                    if (rowCount == rowLimit) {
                        BackendMessages.writePortalSuspended(session.output());
                    } else {
                        CommandTags.writeCompletion(session.output(), cursor.command(), rowCount);
                    }
                });
    }

    private LoopFuture<Void> completeWithTag(String tag, LoopFuture<?> outcome) {
        return outcome.thenRun(() -> BackendMessages.writeCommandComplete(session.output(), tag));
    }

    private LoopFuture<Portal> bindArguments(Command.Execute execute, Portal caller) {
        PreparedStatement target = registry.getStatement(execute.name());
        List<SqlType> types = target.parameterTypes();
        if (execute.arguments().size() != types.size()) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    "wrong number of parameters for prepared statement \"" + execute.name() + "\"");
        }
        if (target.compiled().command() instanceof Command.Execute) {
            throw SqlException.unsupported("EXECUTE of an EXECUTE statement");
        }
        if (!ResultColumn.haveEqualNamesAndTypes(caller.statement().columns(), target.columns())) {
            throw new SqlException(BackendMessages.CHANGED_RESULT_TYPE);
        }
        StatementContext context =
                new StatementContext(session, caller.parameters().decode());
        ExpressionFactory factory = new ExpressionFactory(context, transaction.getCatalog(), (_, _) -> {});
        return context.runRestartable(() -> context.evaluate(() -> {
            List<Expression> arguments = IntStream.range(0, types.size())
                    .mapToObj(i -> factory.coerce(execute.arguments().get(i), types.get(i), CastContext.ASSIGNMENT))
                    .toList();
            Object[] values = Evaluator.evaluateAll(ExpressionCompiler.compileAll(arguments), new Object[0], context);
            ValueCosts.chargeRow(values);
            return new Portal(target, values, caller.formats());
        }));
    }
}
