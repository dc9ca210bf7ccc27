package io.lockstep.gateway.frontend;

import io.lockstep.gateway.activity.QueryText;
import io.lockstep.gateway.activity.SessionActivity;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.settings.Setting;
import io.lockstep.gateway.statement.Portal;
import io.lockstep.gateway.statement.PreparedStatement;
import io.lockstep.gateway.statement.StatementCache;
import io.lockstep.gateway.statement.StatementExecutor;
import io.lockstep.gateway.statement.StatementRegistry;
import io.lockstep.gateway.transaction.PartialCommits;
import io.lockstep.gateway.transaction.TransactionCoordinator;
import io.lockstep.pgwire.BackendMessages;
import io.lockstep.pgwire.BindMessage;
import io.lockstep.pgwire.FormatCodes;
import io.lockstep.pgwire.FrontendHandler;
import io.lockstep.pgwire.PgConnection;
import io.lockstep.protocol.activity.SessionStatus;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Grant;
import io.lockstep.sql.catalog.Namespace;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects the protocol messages of one client to its session. A step that completes synchronously costs nothing extra;
 * any other suspends the connection until it completes.
 */
final class ClientHandler implements FrontendHandler {
    private static final SqlError CANCELLED =
            new SqlError(SqlState.QUERY_CANCELED, "canceling statement due to user request");
    private static final SqlError TIMED_OUT =
            new SqlError(SqlState.QUERY_CANCELED, "canceling statement due to statement timeout");
    private static final SqlError DISCONNECTED = new SqlError(SqlState.CONNECTION_FAILURE, "connection to client lost");
    private static final SqlError SHUTTING_DOWN =
            new SqlError(SqlState.ADMIN_SHUTDOWN, "terminating connection because the node is shutting down");
    private static final SqlError TERMINATED =
            new SqlError(SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command");
    private static final SqlError TERMINATED_IN_DOUBT = new SqlError(
            SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
            "terminating connection due to administrator command; the transaction may have committed");
    private static final SqlError IDLE_TOO_LONG = new SqlError(
            SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT, "terminating connection due to idle-in-transaction timeout");

    /** Queued writes keep the names of later statements, which no pool counts once those are closed. */
    private static final int MAX_DEFERRED_NAME_LENGTH = 128;

    private final Session session;
    private final SessionActivity activity;
    private final PgConnection connection;
    private final StatementRegistry registry;
    private final StatementExecutor executor;
    private final Runnable closeListener;
    private final Consumer<@Nullable Throwable> stepCallback = this::finishStep;
    private final Runnable timerRestart = this::restartStatementTimer;
    private Cancellable statementTimer = Cancellable.NONE;
    private Cancellable idleTimer = Cancellable.NONE;
    private boolean isRunning;
    private boolean isDisconnected;

    ClientHandler(Session session, StatementCache cache, Runnable closeListener) {
        this.session = session;
        this.activity = session.activity();
        this.connection = session.connection();
        this.registry = new StatementRegistry(session, cache);
        this.executor = new StatementExecutor(session, registry);
        this.closeListener = closeListener;
    }

    /** Handles a cancel request. Thread-safe. */
    void cancelStatement() {
        session.lane().loop().execute(() -> {
            if (isRunning) {
                session.cancellation().cancel(CANCELLED);
            }
        });
    }

    /** Ends the session, and with it its statement and locks. Thread-safe. */
    void terminate() {
        session.lane().loop().execute(() -> {
            if (!isDisconnected) {
                connection.terminate(executor.mayCommitUnacknowledged() ? TERMINATED_IN_DOUBT : TERMINATED);
            }
        });
    }

    /** Thread-safe. */
    String getUserName() {
        return session.user();
    }

    SessionStatus describeSession() {
        TransactionCoordinator coordinator = session.coordinator();
        SessionStatus.State state = isRunning
                ? SessionStatus.State.ACTIVE
                : coordinator.isFailed()
                        ? SessionStatus.State.IDLE_IN_FAILED_TRANSACTION
                        : activity.getTransactionStartMicros() != 0
                                ? SessionStatus.State.IDLE_IN_TRANSACTION
                                : SessionStatus.State.IDLE;
        return new SessionStatus(
                session.lane().runtime().nodeId(),
                session.processId(),
                session.user(),
                QueryText.truncate(session.settings().get(Setting.APPLICATION_NAME)),
                connection.findClientAddress(),
                state,
                activity.getQuery(),
                activity.getSessionStartMicros(),
                activity.getTransactionStartMicros(),
                activity.getQueryStartMicros(),
                activity.getStateChangeMicros(),
                List.copyOf(coordinator.rows().getUsedTableIds()),
                session.streamHeldLocks().toList(),
                activity.listAwaitedLocks());
    }

    /** Ends the session, and with it its statement and locks, if its user has been dropped. */
    void terminateIfUserDropped() {
        if (!isDisconnected && !session.hasPrivilege(Privilege.NONE)) {
            connection.terminate(new SqlError(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                    "terminating connection because user \"" + session.user() + "\" was dropped"));
        }
    }

    /** Closes the connection as soon as it has no running request and no open transaction. Thread-safe. */
    void terminateWhenIdle() {
        session.lane()
                .loop()
                .execute(() -> connection.setIdleListener(() -> {
                    if (!session.coordinator().isInBlock()) {
                        connection.terminate(SHUTTING_DOWN);
                    }
                }));
    }

    @Override
    public void onQuery(String sql) {
        cancelIdleTimer();
        activity.setQuery(sql);
        registry.closeStatement("");
        SimpleQuery query = new SimpleQuery(session, registry, executor, timerRestart);
        LoopFuture<Void> outcome = executor.flushWrites()
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        connection.attributeErrorToExecute();
                    }
                })
                .thenCompose(
                        _ -> registry.mayHaveUnstartedPortals() ? executor.startBoundPortals(null) : LoopFuture.DONE)
                .thenCompose(_ -> query.execute(sql));
        runStep(outcome.thenCompose(_ -> finishRequest()));
    }

    @Override
    public void onParse(String statementName, String sql, int[] parameterTypeOids) {
        cancelIdleTimer();
        activity.setQuery(sql);
        if (statementName.isEmpty()) {
            registry.closeStatement("");
        }
        runStep(registry.startParsing(sql, resolveTypes(parameterTypeOids))
                .thenCompose(registry::prepareWhenCurrent)
                .thenAccept(statement -> {
                    registry.addStatement(statementName, statement);
                    executor.addUndoAction(() -> registry.closeStatement(statementName));
                    BackendMessages.writeParseComplete(session.output());
                })
                .thenCompose(_ ->
                        statementName.length() > MAX_DEFERRED_NAME_LENGTH ? executor.flushWrites() : LoopFuture.DONE));
    }

    @Override
    public void onBind(BindMessage message) {
        cancelIdleTimer();
        if (executor.tryRefuseRequest(message.statementName())) {
            return;
        }
        LoopFuture<Void> binding = registry.bindPortal(message);
        if (binding.hasSucceeded()) {
            writeBindComplete();
            runStep(binding);
        } else {
            runStep(binding.thenRun(this::writeBindComplete));
        }
    }

    @Override
    public void onDescribeStatement(String statementName) {
        PreparedStatement statement = registry.getStatement(statementName);
        BackendMessages.writeParameterDescription(session.output(), statement.parameterTypes());
        statement.describeResult(session.output(), FormatCodes.TEXT);
        statement.markColumnsKnown();
        runStep(LoopFuture.DONE);
    }

    @Override
    public void onDescribePortal(String portalName) {
        registry.getPortal(portalName).describeResult(session);
        runStep(LoopFuture.DONE);
    }

    @Override
    public void onExecute(String portalName, int maxRowCount) {
        cancelIdleTimer();
        Portal portal = registry.getPortal(portalName);
        portal.recordExecution(session);
        runStep(
                registry.mayHaveUnstartedPortals()
                        ? executor.startBoundPortals(portal).thenCompose(_ -> executor.execute(portal, maxRowCount))
                        : executor.execute(portal, maxRowCount));
    }

    @Override
    public void onCloseStatement(String statementName) {
        registry.closeStatement(statementName);
        BackendMessages.writeCloseComplete(session.output());
        runStep(LoopFuture.DONE);
    }

    @Override
    public void onClosePortal(String portalName) {
        registry.closePortal(portalName);
        BackendMessages.writeCloseComplete(session.output());
        runStep(LoopFuture.DONE);
    }

    @Override
    public void onFlush() {
        session.sequenceValues().discardRequestRanges();
        runStep(executor.flushWrites().thenRun(connection.output()::requestFlush));
    }

    @Override
    public void onSync() {
        cancelIdleTimer();
        runStep(
                registry.mayHaveUnstartedPortals() && session.coordinator().isInBlock()
                        ? executor.startBoundPortals(null).thenCompose(_ -> finishRequest())
                        : finishRequest());
    }

    @Override
    public void onError(Throwable failure) {
        // The writes before the failed message have to run first: their replies, or their own error, come before it.
        awaitStep(executor.flushWrites()
                .handle((_, earlier) -> PartialCommits.chooseError(
                        earlier == null ? null : Futures.toSqlError(earlier), Futures.toSqlError(failure)))
                .thenCompose(this::reportError));
    }

    @Override
    public void onDisconnect() {
        isDisconnected = true;
        if (isRunning) {
            session.cancellation().cancel(DISCONNECTED);
        } else {
            // A write may close the connection in the middle of a statement.
            session.lane().loop().execute(() -> {
                if (isRunning) {
                    session.cancellation().cancel(DISCONNECTED);
                } else {
                    releaseSession();
                }
            });
        }
    }

    void sendReadyForQuery() {
        char status = executor.finishRequest();
        session.sequenceValues().discardRequestRanges();
        activity.endRequest(status != 'I');
        ByteWriter out = session.output();
        session.parameters().reportChanges(out);
        BackendMessages.writeReadyForQuery(out, status);
        connection.output().requestFlush();
        long timeoutNanos = session.settings().idleInTransactionTimeoutNanos();
        if (timeoutNanos > 0 && status != 'I') {
            cancelIdleTimer();
            idleTimer = session.lane().loop().schedule(timeoutNanos, () -> connection.terminate(IDLE_TOO_LONG));
        }
    }

    private void writeBindComplete() {
        BackendMessages.writeBindComplete(session.output());
    }

    private LoopFuture<Void> finishRequest() {
        LoopFuture<Void> outcome = executor.sync();
        if (!outcome.hasSucceeded()) {
            return outcome.thenRun(this::sendReadyForQuery);
        }
        sendReadyForQuery();
        return outcome;
    }

    private LoopFuture<Void> reportError(SqlError cause) {
        SqlError error = removeSchemas(hideUnreadableRow(session.transaction().describeFailure(cause)));
        session.lane().resources().metrics().countError(error.sqlState());
        boolean endsRequest = connection.sendError(error);
        return session.coordinator().abort().thenRun(() -> {
            if (endsRequest) {
                sendReadyForQuery();
            }
        });
    }

    /** Applications compare these fields with the names that they have declared. */
    private SqlError removeSchemas(SqlError error) {
        Namespace namespace = new Namespace(session.lane().cluster().metadata().catalog(), List.of());
        SqlError result = error.table() == null ? error : error.withTable(namespace.getLocalName(error.table()));
        return error.constraint() == null ? result : result.withConstraint(namespace.getLocalName(error.constraint()));
    }

    /** The detail of a constraint violation quotes a row, which a user who may only write must not see. */
    private SqlError hideUnreadableRow(SqlError error) {
        if (error.table() == null || session.hasPrivilege(Privilege.READ)) {
            return error;
        }
        Table table = session.lane().cluster().metadata().catalog().findTable(error.table());
        return table != null && session.isAllowed(new Grant(table.id(), Grant.Operation.SELECT))
                ? error
                : error.withDetail(null);
    }

    private void runStep(LoopFuture<Void> step) {
        awaitStep(
                step.hasSucceeded()
                        ? executor.flushWritesIfFull()
                        : step.thenCompose(_ -> executor.flushWritesIfFull()));
    }

    private void awaitStep(LoopFuture<Void> step) {
        if (step.hasSucceeded()) {
            activity.endStep();
            return;
        }
        activity.beginWait();
        isRunning = true;
        connection.suspend();
        restartStatementTimer();
        Futures.addCallback(step, stepCallback);
    }

    /** A step that has not waited yet gets its timer when it does. */
    private void restartStatementTimer() {
        statementTimer.cancel();
        long timeoutNanos = session.settings().statementTimeoutNanos();
        statementTimer = timeoutNanos == 0 || !isRunning
                ? Cancellable.NONE
                : session.lane()
                        .loop()
                        .schedule(timeoutNanos, () -> session.cancellation().cancel(TIMED_OUT));
    }

    private void finishStep(@Nullable Throwable failure) {
        statementTimer.cancel();
        isRunning = false;
        activity.endStep();
        if (failure != null) {
            onError(failure);
        }
        if (isRunning) {
            return;
        }
        session.cancellation().reset();
        if (isDisconnected) {
            releaseSession();
        } else {
            connection.resume();
        }
    }

    private void cancelIdleTimer() {
        idleTimer.cancel();
        idleTimer = Cancellable.NONE;
    }

    private void releaseSession() {
        cancelIdleTimer();
        registry.close();
        var _ = session.coordinator().rollBack();
        var _ = session.getAdvisoryLocks().releaseSessionLocks();
        closeListener.run();
    }

    private static List<SqlType> resolveTypes(int[] typeOids) {
        List<SqlType> types = new ArrayList<>(typeOids.length);
        for (int oid : typeOids) {
            // The type of an enum parameter follows from its use.
            SqlType type = oid >= Catalog.FIRST_ID ? SqlType.UNKNOWN : SqlType.findByOid(oid);
            if (type == null) {
                throw SqlException.unsupported("the parameter type with OID " + oid);
            }
            types.add(type);
        }
        return types;
    }
}
