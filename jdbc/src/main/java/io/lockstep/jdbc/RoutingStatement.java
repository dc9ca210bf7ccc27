package io.lockstep.jdbc;

import com.google.common.reflect.AbstractInvocationHandler;
import io.lockstep.jdbc.balancing.NodeLatency;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Implements the JDBC statement interfaces. A statement on the primary connection receives and validates every call;
 * an execution on another node, or one that carries the token, uses a temporary copy.
 */
final class RoutingStatement extends AbstractInvocationHandler {
    private static final String STATEMENT_START = "(^|;|\\*/|--.*\\R)\\s*";

    /** A false positive only disables routing for the connection. */
    private static final Pattern CHANGES_SESSION = Pattern.compile(
            STATEMENT_START + "(set\\s+(?!\\s|local\\b|transaction\\b)|reset\\b|discard\\b|prepare\\b|declare\\b)"
                    + "|set_config|advisory_lock|local\\s+\"?lockstep\"?\\.\"?(token|session)",
            Pattern.CASE_INSENSITIVE);

    private static final Pattern SETS_TOKEN =
            Pattern.compile("lockstep\"?\\.\"?(token|session)|set_config\\s*\\(\\s*\\?", Pattern.CASE_INSENSITIVE);

    /** A false positive only disables routing for the statement. */
    private static final Pattern CONTROLS_TRANSACTION =
            Pattern.compile(STATEMENT_START + "(begin|start|commit|end|rollback|abort)\\b", Pattern.CASE_INSENSITIVE);

    private static final Set<String> RESULT_METHODS = Set.of(
            "getResultSet",
            "getUpdateCount",
            "getLargeUpdateCount",
            "getMoreResults",
            "getGeneratedKeys",
            "getWarnings",
            "clearWarnings",
            "cancel");
    private static final Pattern SINGLE_SELECT =
            Pattern.compile("\\s*+(/\\*[^*]*+\\*/\\s*+)?select\\b(?![^;]*setval)[^;]*;?\\s*", Pattern.CASE_INSENSITIVE);
    private static final int MAX_ATTEMPTS = 3;

    private final Connection owner;
    private final NodeConnections connections;
    private final Topology topology;
    private final StatementRecording recording;
    private NodeConnection baseNode;
    private Statement base;
    /** The statement of the last execution. Another thread may cancel it. */
    private volatile Statement current;

    private boolean pinsPrimary;

    // About the SQL of a plain statement's batch.
    private boolean batchSetsToken;
    private boolean batchNeedsAutoCommit;

    /** The newest result set of pgjdbc, with its wrapper. */
    private Map.@Nullable Entry<ResultSet, Object> lastResult;

    /** The token that the server session had when the current attempt was sent, or null until then. */
    private @Nullable String tokenBeforeAttempt;

    RoutingStatement(Connection owner, NodeConnections connections, Topology topology, Invocation creation)
            throws SQLException {
        this.owner = owner;
        this.connections = connections;
        this.topology = topology;
        recording = new StatementRecording(creation);
        baseNode = connections.getPrimary();
        base = recording.createOn(baseNode.connection);
        current = base;
        setPinned(!recording.isRepeatable() || recording.isUpdatable());
        if (recording.isUpdatable()) {
            baseNode.markExposed();
        }
    }

    @Override
    protected @Nullable Object handleInvocation(Object proxy, Method method, @Nullable Object[] arguments)
            throws SQLException {
        var call = new Invocation(method, arguments);
        if (call.isUnwrappingTo(proxy)) {
            return proxy;
        }
        Object result = handleCall(call);
        return result instanceof ResultSet rows ? wrapResultSet(rows, (Statement) proxy) : result;
    }

    /** Repeated calls return the same object, as pgjdbc's do. */
    private Object wrapResultSet(ResultSet rows, Statement proxy) {
        if (lastResult == null || !lastResult.getKey().equals(rows)) {
            lastResult = Map.entry(rows, OwnedResult.wrap(rows, owner, proxy));
        }
        return lastResult.getValue();
    }

    private Object handleCall(Invocation call) throws SQLException {
        String name = call.getName();
        if (RESULT_METHODS.contains(name)) {
            return call.applyTo(current);
        }
        if (name.equals("close") || base.isClosed()) {
            setPinned(false);
            switchTo(base);
            return call.applyTo(base);
        }
        if (name.equals("getConnection")) {
            return owner;
        }
        followPrimary();
        if (name.startsWith("execute")) {
            return name.endsWith("Batch") ? executeBatch(call) : execute(call);
        }
        if (name.equals("addBatch") && call.arguments().length > 0) {
            String sql = String.valueOf(call.arguments()[0]);
            detectSessionState(sql);
            batchSetsToken |= SETS_TOKEN.matcher(sql).find();
            batchNeedsAutoCommit |= !AtomicBatch.accepts(sql);
        }
        if (name.equals("unwrap")) {
            baseNode.markExposed();
        }
        Object result = call.applyTo(base);
        recordCall(call);
        return result;
    }

    private void recordCall(Invocation call) throws SQLException {
        recording.record(call);
        batchSetsToken &= recording.getBatchSize() > 0;
        batchNeedsAutoCommit &= recording.getBatchSize() > 0;
        setPinned(!recording.isRepeatable() || recording.isUpdatable());
    }

    private void setPinned(boolean isPinned) {
        connections.changePinCount(Boolean.compare(isPinned, pinsPrimary));
        pinsPrimary = isPinned;
    }

    /** Moves to the current primary. A statement that cannot move pins it, and after a failover fails on the old one. */
    private void followPrimary() throws SQLException {
        if (!baseNode.equals(connections.getPrimary()) && recording.isRepeatable()) {
            Statement previous = base;
            base = recording.createOn(connections.getPrimary().connection);
            baseNode = connections.getPrimary();
            if (recording.isUpdatable()) {
                baseNode.markExposed();
            }
            // The last execution's results stay readable until the next one.
            if (!previous.equals(current)) {
                previous.close();
            }
        }
    }

    private Object executeBatch(Invocation call) throws SQLException {
        try {
            // Sending the token for an empty batch would start a transaction.
            return recording.getBatchSize() == 0 && recording.isRepeatable() ? call.applyTo(base) : execute(call);
        } finally {
            recordCall(call);
            base.clearBatch();
        }
    }

    private boolean needsAtomicBatch(NodeConnection node, Invocation call) throws SQLException {
        return call.getName().endsWith("Batch")
                && recording.getBatchSize() > 1
                && node.connection.getAutoCommit()
                && !node.isInTransaction()
                && !batchNeedsAutoCommit
                && (recording.getSql().isEmpty() || AtomicBatch.accepts(recording.getSql()))
                // pgjdbc would begin a read-only transaction, although it permits writes in auto-commit mode.
                && !node.connection.isReadOnly();
    }

    private Object executeAtomicBatch(NodeConnection node, Invocation call) throws SQLException {
        if (!node.isPerKey()) {
            return AtomicBatch.execute(node.connection, current, call);
        }
        return new PerKeyBatch(node.connection, topology, recording).execute(current, call, () -> {
            switchTo(recording.createOn(node.connection));
            return current;
        });
    }

    private Object execute(Invocation call) throws SQLException {
        String sql = call.arguments().length > 0 ? (String) call.arguments()[0] : recording.getSql();
        boolean isStateless = connections.canRoute();
        boolean isRoutable = isStateless
                && !recording.getSql().isEmpty()
                && call.arguments().length == 0
                && recording.isRepeatable()
                && !recording.isUpdatable();
        Route route = isRoutable ? topology.findRoute(sql).orElse(null) : null;
        for (int attempt = 1; ; attempt++) {
            NodeConnection node = isStateless ? selectValidNode(route) : baseNode;
            if (route == null) {
                node = connections.selectPositionSource(sql, node);
            }
            connections.checkCluster();
            tokenBeforeAttempt = null;
            Object result;
            try {
                if (isStateless && !connections.isAutoCommit()) {
                    topology.refreshAddresses(node.connection);
                }
                result = route != null && route.readsView()
                        ? executeViewRead(node, call, sql)
                        : executeAndCollectToken(node, call, sql, route != null);
            } catch (SQLException failure) {
                if (!node.connection.isClosed()) {
                    connections.closeIfOutcomeUnknown(failure);
                    throw failure;
                }
                boolean mayCommit = mayHaveCommitted(node, sql, failure);
                // A routed statement contains no COMMIT, so the transaction that it started has had no effect.
                boolean isRecoverable =
                        isStateless && (connections.isAutoCommit() ? !mayCommit || isShutdown(failure) : route != null);
                boolean hasRecovered = isRecoverable && connections.recoverFrom(node);
                if (!hasRecovered) {
                    // An abandoned write could otherwise commit after the connection's later ones.
                    connections.closeAll();
                }
                if (mayCommit && (isShutdown(failure) || (isStateless && connections.isAutoCommit()))) {
                    throw new SQLException(
                            "lost the connection to " + node.address + "; the outcome of the statement is unknown",
                            "08007",
                            failure);
                }
                if (!hasRecovered || attempt == MAX_ATTEMPTS || !recording.isRepeatable()) {
                    throw failure;
                }
                continue;
            }
            if (isStateless && route == null && !connections.hasSessionState()) {
                refreshTopology(
                        node, isRoutable && !CONTROLS_TRANSACTION.matcher(sql).find() ? sql : null);
            }
            return result;
        }
    }

    /** pgjdbc divides batches and long SQL into several requests. Each one that commits reports a new token. */
    private boolean mayHaveCommitted(NodeConnection node, String sql, SQLException failure) {
        return tokenBeforeAttempt != null
                && !SINGLE_SELECT.matcher(sql).matches()
                && !(isShutdown(failure) && tokenBeforeAttempt.equals(node.getReportedToken()));
    }

    /** A node that shuts down closes a session only between two requests, outside of a transaction. */
    private static boolean isShutdown(SQLException failure) {
        return "57P01".equals(failure.getSQLState());
    }

    /** Each further round has dropped a broken socket, and a new one needs no validation. */
    private NodeConnection selectValidNode(@Nullable Route route) throws SQLException {
        NodeConnection node = selectNode(route);
        while (!node.validateIfIdle()) {
            if (!connections.recoverFrom(node)) {
                throw new SQLException(
                        "lost the connection to " + node.address + ", and no other node accepts one", "08006");
            }
            if (!recording.isRepeatable()) {
                throw new SQLException(
                        "lost the connection to " + node.address + " before the statement was sent; create it again",
                        "08006");
            }
            node = selectNode(route);
        }
        return node;
    }

    /** A transaction runs at the leader of the shard that its first statement names, and otherwise at the default node. */
    private NodeConnection selectNode(@Nullable Route route) throws SQLException {
        boolean isAutoCommit = connections.isAutoCommit();
        List<Integer> nodeIds = route == null || (route.readsView() && !isAutoCommit)
                ? List.of()
                : route.selectNodes(recording.findParameter(route.parameterIndex()));
        connections.movePrimary(isAutoCommit ? List.of() : nodeIds);
        followPrimary();
        return isAutoCommit && route != null ? connections.selectConnection(nodeIds, baseNode) : baseNode;
    }

    private Object executeViewRead(NodeConnection node, Invocation call, String sql) throws SQLException {
        NodeLatency latency = topology.getLatency(node.address);
        long startNanos = System.nanoTime();
        latency.recordStart(startNanos);
        try {
            return executeAndCollectToken(node, call, sql, true);
        } finally {
            latency.recordEnd(startNanos, System.nanoTime());
        }
    }

    private Object executeAndCollectToken(NodeConnection node, Invocation call, String sql, boolean hasRoute)
            throws SQLException {
        node.startStatement();
        try {
            SessionToken prefixToken =
                    (isSingleExecution(call) && recording.acceptsTokenPrefix() && node.acceptsTokenPrefix())
                            ? node.findMissingToken()
                            : null;
            if (prefixToken == null) {
                node.sendMissingToken();
            }
            connections.sequences.sendValues(node, sql);
            if (prefixToken != null) {
                return executeWithToken(node, call, prefixToken);
            }
            switchTo(node.equals(baseNode) ? base : recording.createOn(node.connection));
            tokenBeforeAttempt = node.getReportedToken();
            return needsAtomicBatch(node, call) ? executeAtomicBatch(node, call) : call.applyTo(current);
        } finally {
            // Only SQL that has passed this test gets a route.
            if (!hasRoute) {
                detectSessionState(sql);
            }
            if (batchSetsToken && call.getName().endsWith("Batch")) {
                node.forgetSentTokens();
                node.markTokenSetByApplication();
            }
            node.finishStatement();
            connections.sequences.collectValues(node);
        }
    }

    private Object executeWithToken(NodeConnection node, Invocation call, SessionToken token) throws SQLException {
        PreparedStatement statement = recording.createWithToken(node.connection, token);
        switchTo(statement);
        tokenBeforeAttempt = node.getReportedToken();
        statement.execute();
        node.markSent(token);
        boolean hasRows = statement.getMoreResults();
        if (call.getName().equals("execute")) {
            return hasRows;
        }
        if (hasRows != call.getName().equals("executeQuery")) {
            throw new SQLException(
                    call.getName() + " cannot run a statement that returns " + (hasRows ? "rows" : "no rows"),
                    hasRows ? "0100E" : "02000");
        }
        if (hasRows) {
            return statement.getResultSet();
        }
        return call.getName().equals("executeUpdate")
                ? (Object) statement.getUpdateCount()
                : (Object) statement.getLargeUpdateCount();
    }

    /** The application's statement has completed, so a failure here matters only if it ends a transaction. */
    private void refreshTopology(NodeConnection node, @Nullable String routableSql) throws SQLException {
        boolean isInTransaction = node.isInTransaction();
        try {
            if (routableSql != null) {
                topology.refreshRoute(routableSql, node.connection);
            }
            if (!isInTransaction) {
                topology.refreshAddresses(node.connection);
            }
        } catch (SQLException failure) {
            if (isInTransaction) {
                throw failure;
            }
            if (node.connection.isClosed()) {
                connections.recoverFrom(node);
            }
        }
    }

    private void detectSessionState(String sql) {
        if (CHANGES_SESSION.matcher(sql).find()) {
            connections.markSessionState();
            if (SETS_TOKEN.matcher(sql).find()) {
                connections.getPrimary().markTokenSetByApplication();
            }
        }
    }

    private void switchTo(Statement next) throws SQLException {
        Statement previous = current;
        current = next;
        if (!previous.equals(base)) {
            previous.close();
        }
    }

    private static boolean isSingleExecution(Invocation call) {
        return call.method().getDeclaringClass() == PreparedStatement.class;
    }
}
