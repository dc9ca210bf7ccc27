package io.lockstep.gateway.statement;

import com.google.common.collect.Maps;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.Transaction;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.plan.SessionCommand;
import io.lockstep.sql.type.SqlType;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The prepared statements and portals of one session. The empty name denotes the unnamed ones. */
public final class StatementRegistry {
    private static final int MAX_STATEMENT_COUNT = 10_000;
    private static final long MAX_STATEMENT_TEXT_LENGTH = 16 << 20;
    private static final int MAX_PORTAL_COUNT = 256;

    private final Session session;
    private final StatementCache cache;
    private final Map<String, PreparedStatement> statements = new HashMap<>();
    private final Map<String, Portal> portals = new LinkedHashMap<>();
    private @Nullable PreparedStatement unnamedStatement;
    private @Nullable Portal unnamedPortal;
    private long textLength;

    public StatementRegistry(Session session, StatementCache cache) {
        this.session = session;
        this.cache = cache;
        session.transaction().setFinishListener(() -> closePortals(false));
    }

    public ParsedStatement parse(String sql, List<SqlType> declaredTypes) {
        return cache.parse(sql, declaredTypes);
    }

    /** Prepares {@code parsed} once this node has every schema change that the session's token may reflect. */
    public CompletableFuture<PreparedStatement> prepareWhenCurrent(ParsedStatement parsed) {
        CompletableFuture<PreparedStatement> attempt =
                Futures.call(() -> CompletableFuture.completedFuture(prepare(parsed)));
        // A session must be able to replace a token that this node never reaches.
        boolean mustWait = session.token().isAheadOfNode()
                && (!Futures.hasSucceeded(attempt)
                        || attempt.resultNow().compiled().accessesRows());
        return mustWait ? session.token().awaitNode().thenApply(_ -> prepare(parsed)) : attempt;
    }

    public PreparedStatement prepare(ParsedStatement parsed) {
        CompiledStatement compiled;
        try {
            compiled = parsed.compile(session, session.transaction().getCatalog());
        } catch (SqlException e) {
            throw session.transaction().isFailed() ? new SqlException(Transaction.FAILED) : e;
        }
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
            statement.checkTransactionState(session.transaction());
        }
        return statement;
    }

    public void addStatement(String name, PreparedStatement statement) {
        if (name.isEmpty()) {
            unnamedStatement = statement;
            return;
        }
        if (statements.containsKey(name)) {
            throw new SqlException(
                    SqlState.DUPLICATE_PREPARED_STATEMENT, "prepared statement \"" + name + "\" already exists");
        }
        if (statements.size() >= MAX_STATEMENT_COUNT
                || textLength + statement.textLength() > MAX_STATEMENT_TEXT_LENGTH) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a session can prepare at most " + MAX_STATEMENT_COUNT + " statements with "
                            + MAX_STATEMENT_TEXT_LENGTH + " characters in total");
        }
        statements.put(name, statement);
        textLength += statement.textLength();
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
            unnamedStatement = null;
        }
        PreparedStatement removed = statements.remove(name);
        if (removed != null) {
            textLength -= removed.textLength();
        }
    }

    public void addPortal(String name, Portal portal) {
        portal.statement().checkTransactionState(session.transaction());
        if (name.isEmpty()) {
            closePortal(name);
            unnamedPortal = portal;
        } else if (portals.size() >= MAX_PORTAL_COUNT) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a session can have at most " + MAX_PORTAL_COUNT + " open cursors");
        } else if (portals.putIfAbsent(name, portal) != null) {
            throw new SqlException(SqlState.DUPLICATE_CURSOR, "cursor \"" + name + "\" already exists");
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
        }
    }

    public void closePortals(boolean includesHoldable) {
        closePortal("");
        if (!portals.isEmpty()) {
            List.copyOf(Maps.filterValues(portals, portal -> includesHoldable || !portal.isHoldable())
                            .keySet())
                    .forEach(this::closePortal);
        }
    }

    void closeNamedStatements() {
        statements.clear();
        textLength = 0;
    }
}
