package io.lockstep.gateway.statement;

import com.google.common.collect.Maps;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.gateway.session.Transaction;
import io.lockstep.pgwire.BindMessage;
import io.lockstep.pgwire.FormatCodes;
import io.lockstep.pgwire.SessionMemory;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.work.WorkInterruption;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.plan.SessionCommand;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.Values;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The prepared statements and portals of one session. The empty name denotes the unnamed ones. */
public final class StatementRegistry {
    private static final int MAX_STATEMENT_COUNT = 10_000;
    private static final long MAX_STATEMENT_TEXT_LENGTH = 16 << 20;
    private static final int MAX_PORTAL_COUNT = 256;

    /** An unnamed statement of this size is not counted, which keeps the shared pool off its path. */
    private static final long MAX_UNCOUNTED_BYTES = 32 << 10;

    private final Session session;
    private final StatementCache cache;
    private final SessionMemory memory;
    private final LazyTransaction transaction;
    private final WorkMeter meter = WorkMeter.getCurrent();
    private final Map<String, PreparedStatement> statements = new Object2ObjectOpenHashMap<>(0);
    private final Map<String, Portal> portals = new LinkedHashMap<>();
    private @Nullable PreparedStatement unnamedStatement;
    private @Nullable Portal unnamedPortal;
    private @Nullable Portal reusablePortal;
    private boolean isUnnamedStatementCounted;
    private boolean isUnnamedPortalCounted;
    private long textLength;
    private long nextPortalNumber;
    private long firstUncommittedPortalNumber;
    private boolean mayHaveUnstartedPortals;

    public StatementRegistry(Session session, StatementCache cache) {
        this.session = session;
        this.cache = cache;
        this.memory = session.connection().memory();
        this.transaction = new LazyTransaction(session.transaction());
        session.transaction().setFinishListener(this::finishTransaction);
    }

    LazyTransaction transaction() {
        return transaction;
    }

    /** Parses {@code sql}. It charges the work meter, and may run off the loop. */
    public ParsedStatement parse(String sql, List<SqlType> declaredTypes) {
        return cache.parse(sql, declaredTypes);
    }

    public LoopFuture<ParsedStatement> startParsing(String sql, List<SqlType> declaredTypes) {
        ParsedStatement cached = cache.find(sql, declaredTypes);
        if (cached != null) {
            return LoopFuture.completedFuture(cached);
        }
        long textBytes = Values.estimateValueBytes(sql);
        memory.reserve(textBytes, "the text of a statement");
        return SessionWork.compute(session, () -> parse(sql, declaredTypes))
                .whenComplete((_, _) -> memory.release(textBytes));
    }

    /** Prepares {@code parsed} once this node has every schema change that has returned, or that the session's token may reflect. */
    public LoopFuture<PreparedStatement> prepareWhenCurrent(ParsedStatement parsed) {
        if (session.hasCurrentSchema() || session.coordinator().isFailed()) {
            return prepareAtToken(parsed);
        }
        return prepare(parsed)
                .handleCompose((statement, failure) ->
                        failure == null && !statement.compiled().needsCurrentSchema()
                                ? LoopFuture.completedFuture(statement)
                                : session.awaitLease().thenCompose(_ -> prepareAtToken(parsed)));
    }

    private LoopFuture<PreparedStatement> prepareAtToken(ParsedStatement parsed) {
        LoopFuture<PreparedStatement> attempt = prepare(parsed);
        if (!session.token().isAheadOfNode()) {
            return attempt;
        }
        // A session must be able to replace a token that this node never reaches.
        return attempt.handle((statement, failure) ->
                        failure != null || statement.compiled().accessesRows())
                .thenCompose(
                        mustWait -> mustWait ? session.token().awaitNode().thenCompose(_ -> prepare(parsed)) : attempt);
    }

    public LoopFuture<PreparedStatement> prepare(ParsedStatement parsed) {
        Catalog catalog = session.transaction().getCatalog();
        if (parsed.findCompiled(session, catalog) == null) {
            // Compilation fixes the transaction's timestamp.
            transaction.start();
        }
        LoopFuture<CompiledStatement> compiled = parsed.compile(session, catalog);
        if (session.coordinator().isFailed()) {
            compiled =
                    compiled.exceptionallyCompose(_ -> LoopFuture.failedFuture(new SqlException(Transaction.FAILED)));
        }
        return compiled.thenApply(result -> createStatement(parsed, result));
    }

    private PreparedStatement createStatement(ParsedStatement parsed, CompiledStatement compiled) {
        List<ResultColumn> columns = switch (compiled.command()) {
            case SessionCommand.Show show -> SessionCommands.describeShow(show.name());
            case SessionCommand.Fetch fetch
            when !fetch.isMove() -> getPortal(fetch.cursorName()).statement().columns();
            case Command.Execute execute
            when getStatement(execute.name()).returnsRows() ->
                getStatement(execute.name()).columns();
            default -> compiled.bound().columns();
        };
        PreparedStatement statement = new PreparedStatement(parsed, compiled, columns);
        if (!compiled.isEmpty()) {
            statement.checkTransactionState(session);
        }
        return statement;
    }

    public void addStatement(String name, PreparedStatement statement) {
        if (name.isEmpty()) {
            closeStatement(name);
            isUnnamedStatementCounted = retainStatement(name, statement, 0);
            unnamedStatement = statement;
            return;
        }
        if (statements.containsKey(name)) {
            throw new SqlException(
                    SqlState.DUPLICATE_PREPARED_STATEMENT, "prepared statement \"" + name + "\" already exists");
        }
        if (statements.size() >= MAX_STATEMENT_COUNT
                || textLength + statement.parsed().textLength() > MAX_STATEMENT_TEXT_LENGTH) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a session can prepare at most " + MAX_STATEMENT_COUNT + " statements with "
                            + MAX_STATEMENT_TEXT_LENGTH + " characters in total");
        }
        retainStatement(name, statement, name.length());
        statement.markColumnsKnown();
        statements.put(name, statement);
        textLength += statement.parsed().textLength();
    }

    public PreparedStatement getStatement(String name) {
        PreparedStatement statement = name.isEmpty() ? unnamedStatement : statements.get(name);
        if (statement == null) {
            throw new SqlException(
                    SqlState.INVALID_SQL_STATEMENT_NAME, "prepared statement \"" + name + "\" does not exist");
        }
        return statement;
    }

    public void closeStatement(String name) {
        if (name.isEmpty()) {
            if (unnamedStatement != null && isUnnamedStatementCounted) {
                unnamedStatement.parsed().release();
            }
            unnamedStatement = null;
        }
        PreparedStatement removed = statements.remove(name);
        if (removed != null) {
            textLength -= removed.parsed().textLength();
            removed.parsed().release();
            memory.release(name.length());
        }
    }

    /** Creates the portal of {@code message}, off the loop if its parameters are costly. */
    public LoopFuture<Void> bindPortal(BindMessage message) {
        PreparedStatement statement = getStatement(message.statementName());
        ZoneId timeZone = session.settings().timeZone();
        Portal portal = message.portalName().isEmpty() ? recycleUnnamedPortal() : new Portal();
        if (tryBindWithinBudget(portal, statement, message, timeZone)) {
            statement.setLastFormats(portal.formats());
            addPortal(message.portalName(), portal);
            return LoopFuture.DONE;
        }
        BindMessage detached = message.detach();
        memory.reserve(detached.valueBytes(), "parameters");
        return SessionWork.computeOffLoop(
                        session, () -> new Portal().bind(statement, detached, timeZone, FormatCodes.TEXT))
                .whenComplete((_, _) -> memory.release(detached.valueBytes()))
                .thenAccept(bound -> addPortal(detached.portalName(), bound));
    }

    private Portal recycleUnnamedPortal() {
        closePortal("");
        Portal portal = reusablePortal == null ? new Portal() : reusablePortal;
        reusablePortal = null;
        return portal;
    }

    private boolean tryBindWithinBudget(
            Portal portal, PreparedStatement statement, BindMessage message, ZoneId timeZone) {
        long previousLimit = meter.startBudget();
        try {
            portal.bind(statement, message, timeZone, statement.getLastFormats());
            return true;
        } catch (WorkInterruption _) {
            return false;
        } finally {
            meter.endBudget(previousLimit);
        }
    }

    public void addPortal(String name, Portal portal) {
        portal.statement().checkTransactionState(session);
        if (name.isEmpty()) {
            closePortal(name);
            isUnnamedPortalCounted = retainStatement(name, portal.statement(), portal.parameterBytes());
            unnamedPortal = portal;
        } else if (portals.size() >= MAX_PORTAL_COUNT) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a session can have at most " + MAX_PORTAL_COUNT + " open cursors");
        } else if (portals.containsKey(name)) {
            throw new SqlException(SqlState.DUPLICATE_CURSOR, "cursor \"" + name + "\" already exists");
        } else {
            retainStatement(name, portal.statement(), name.length() + portal.parameterBytes());
            portals.put(name, portal);
            portal.setSequenceNumber(nextPortalNumber++);
            mayHaveUnstartedPortals |= !portal.hasStarted();
        }
    }

    public Portal getPortal(String name) {
        Portal portal = name.isEmpty() ? unnamedPortal : portals.get(name);
        if (portal == null) {
            throw new SqlException(SqlState.INVALID_CURSOR_NAME, "cursor \"" + name + "\" does not exist");
        }
        return portal;
    }

    public void closePortal(String name) {
        Portal portal = name.isEmpty() ? unnamedPortal : portals.remove(name);
        if (name.isEmpty()) {
            unnamedPortal = null;
        }
        if (portal != null) {
            portal.close();
            memory.release(name.length() + portal.parameterBytes());
            if (!name.isEmpty() || isUnnamedPortalCounted) {
                portal.statement().parsed().release();
            }
            if (name.isEmpty()) {
                reusablePortal = portal;
            }
        }
    }

    public void closePortals(boolean includesHoldable) {
        closePortal("");
        if (!portals.isEmpty()) {
            closeNamedPortals(portal -> includesHoldable || !portal.isHoldable());
        }
    }

    /** Returns the action of a rollback to this point, which closes the portals that may hold rows written since. */
    Runnable createSavepoint() {
        long firstNumber = nextPortalNumber;
        return () -> closeNamedPortals(portal -> portal.getSequenceNumber() >= firstNumber);
    }

    public boolean mayHaveUnstartedPortals() {
        return mayHaveUnstartedPortals;
    }

    /** Returns the named portals of plain reads that are bound and have not started. The caller starts them. */
    List<Portal> takeUnstartedPortals() {
        mayHaveUnstartedPortals = false;
        return portals.values().stream()
                .filter(portal ->
                        !portal.hasStarted() && portal.statement().compiled().isPlainRead())
                .toList();
    }

    private void finishTransaction(boolean isCommitted) {
        closePortals(false);
        if (!isCommitted) {
            closeNamedPortals(portal -> portal.getSequenceNumber() >= firstUncommittedPortalNumber);
        }
        firstUncommittedPortalNumber = nextPortalNumber;
    }

    private void closeNamedPortals(Predicate<Portal> filter) {
        List.copyOf(Maps.filterValues(portals, filter::test).keySet()).forEach(this::closePortal);
    }

    /** Call it between requests: a statement that closes its own portal, as COMMIT does, still uses it. */
    void clearReusablePortal() {
        if (reusablePortal != null) {
            reusablePortal.clear();
        }
    }

    void closeNamedStatements() {
        List.copyOf(statements.keySet()).forEach(this::closeStatement);
    }

    public void close() {
        closePortals(true);
        closeNamedStatements();
        closeStatement("");
    }

    /** Reserves {@code holderBytes} for the holder called {@code name}, and returns whether it has to release the statement. */
    private boolean retainStatement(String name, PreparedStatement statement, long holderBytes) {
        memory.reserve(holderBytes, "parameters");
        if (name.isEmpty() && statement.parsed().estimateBytes() <= MAX_UNCOUNTED_BYTES) {
            return false;
        }
        try {
            statement.parsed().retain(memory, StatementCache.estimateBytes(statements.size(), textLength));
            return true;
        } catch (SqlException e) {
            memory.release(holderBytes);
            throw e;
        }
    }
}
