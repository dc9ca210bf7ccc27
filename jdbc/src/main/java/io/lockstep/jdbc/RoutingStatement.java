package io.lockstep.jdbc;

import com.google.common.reflect.AbstractInvocationHandler;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Implements the JDBC statement interfaces. A statement on the primary connection receives and validates every call;
 * an execution on another node, or one that carries the token, uses a temporary copy.
 */
final class RoutingStatement extends AbstractInvocationHandler {
    /** A false positive only disables routing for the connection. */
    private static final Pattern CHANGES_SESSION = Pattern.compile(
            "(^|;|\\*/|--.*\\R)\\s*(set\\s+(?!\\s|local\\b|transaction\\b)|reset\\b|discard\\b|prepare\\b|declare\\b)|set_config|advisory_lock",
            Pattern.CASE_INSENSITIVE);

    private static final Set<String> RESULT_METHODS = Set.of(
            "getResultSet",
            "getUpdateCount",
            "getLargeUpdateCount",
            "getMoreResults",
            "getGeneratedKeys",
            "getWarnings",
            "clearWarnings",
            "cancel");
    private static final Pattern SINGLE_SELECT = Pattern.compile("\\s*select\\b[^;]*;?\\s*", Pattern.CASE_INSENSITIVE);
    private static final int MAX_READ_ATTEMPTS = 3;

    private final Connection owner;
    private final NodeConnections connections;
    private final Topology topology;
    private final StatementRecording recording;
    private NodeConnection baseNode;
    private Statement base;
    /** The statement of the last execution. Another thread may cancel it. */
    private volatile Statement current;

    private boolean hasBatch;

    RoutingStatement(Connection owner, NodeConnections connections, Topology topology, Invocation creation)
            throws SQLException {
        this.owner = owner;
        this.connections = connections;
        this.topology = topology;
        recording = new StatementRecording(creation);
        baseNode = connections.getPrimary();
        base = recording.createOn(baseNode.connection);
        current = base;
    }

    @Override
    protected @Nullable Object handleInvocation(Object proxy, Method method, @Nullable Object[] arguments)
            throws SQLException {
        var call = new Invocation(method, arguments);
        String name = call.getName();
        if (RESULT_METHODS.contains(name)) {
            return call.applyTo(current);
        }
        if (name.equals("close") || base.isClosed()) {
            switchTo(base);
            return call.applyTo(base);
        }
        if (name.equals("getConnection")) {
            return owner;
        }
        followPrimary();
        if (name.endsWith("Batch")) {
            hasBatch = name.equals("addBatch");
        }
        if (name.startsWith("execute")) {
            return execute(call);
        }
        if (name.equals("addBatch") && arguments.length > 0) {
            detectSessionState(String.valueOf(arguments[0]));
        }
        Object result = call.applyTo(base);
        recording.record(call);
        return result;
    }

    /** Moves to the new primary connection after a failover. A statement that cannot move fails on the old one. */
    private void followPrimary() throws SQLException {
        if (!baseNode.equals(connections.getPrimary()) && !hasBatch && recording.isRepeatable()) {
            baseNode = connections.getPrimary();
            base = recording.createOn(baseNode.connection);
        }
    }

    private Object execute(Invocation call) throws SQLException {
        String sql = call.arguments().length > 0 ? (String) call.arguments()[0] : recording.getSql();
        boolean isStateless = connections.canRoute();
        boolean isRoutable = isStateless && isSingleExecution(call) && recording.isRepeatable();
        Optional<Route> route = isRoutable ? topology.findRoute(sql) : Optional.empty();
        for (int attempt = 1; ; attempt++) {
            NodeConnection node = route.map(known -> connections.selectConnection(
                            known.selectNodes(recording.findParameter(known.parameterIndex()))))
                    .orElse(baseNode);
            try {
                Object result = executeAndCollectToken(node, call, sql, route.isPresent());
                if (isRoutable && connections.canRoute()) {
                    refreshTopology(sql, node);
                }
                return result;
            } catch (SQLException failure) {
                if (!isStateless || !node.connection.isClosed() || !connections.recoverFrom(node)) {
                    throw failure;
                }
                boolean isRead = SINGLE_SELECT.matcher(sql).matches() && recording.isRepeatable();
                if (!isRead || attempt == MAX_READ_ATTEMPTS) {
                    throw new SQLException(
                            "lost the connection to " + node.address + "; the outcome of the statement is unknown",
                            "08007",
                            failure);
                }
                followPrimary();
            }
        }
    }

    private Object executeAndCollectToken(NodeConnection node, Invocation call, String sql, boolean hasRoute)
            throws SQLException {
        try {
            SessionToken token = node.findMissingToken();
            if (token != null && isSingleExecution(call) && recording.acceptsTokenPrefix()) {
                return executeWithToken(node, call, token);
            }
            node.sendMissingToken();
            switchTo(node.equals(baseNode) ? base : recording.createOn(node.connection));
            return call.applyTo(current);
        } finally {
            // Only SQL that has passed this test gets a route.
            if (!hasRoute) {
                detectSessionState(sql);
            }
            node.collectToken();
        }
    }

    private Object executeWithToken(NodeConnection node, Invocation call, SessionToken token) throws SQLException {
        PreparedStatement statement = recording.createWithToken(node.connection, token);
        switchTo(statement);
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

    /** A failure here is not that of the application's statement, which has completed. */
    private void refreshTopology(String sql, NodeConnection node) throws SQLException {
        try {
            topology.refresh(sql, node.connection);
        } catch (SQLException failure) {
            if (node.connection.isClosed()) {
                connections.recoverFrom(node);
            }
        }
    }

    private void detectSessionState(String sql) {
        if (CHANGES_SESSION.matcher(sql).find()) {
            connections.markSessionState();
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
