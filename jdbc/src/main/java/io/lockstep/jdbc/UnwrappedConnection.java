package io.lockstep.jdbc;

import com.google.common.reflect.AbstractInvocationHandler;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;
import org.postgresql.copy.CopyOut;

/** Implements pgjdbc's interfaces on the primary connection, whose own token lacks the routed statements. JDBC's calls go to the owner. */
final class UnwrappedConnection extends AbstractInvocationHandler {
    private final Connection owner;
    private final NodeConnections connections;

    UnwrappedConnection(Connection owner, NodeConnections connections) {
        this.owner = owner;
        this.connections = connections;
    }

    @Override
    protected @Nullable Object handleInvocation(Object proxy, Method method, @Nullable Object[] arguments)
            throws SQLException {
        var call = new Invocation(method, arguments);
        if (method.getDeclaringClass().isInstance(owner)) {
            return call.applyTo(owner);
        }
        // After a failover, this is another socket than the one that was unwrapped.
        connections.getPrimary().markExposed();
        return switch (method.getName()) {
            case "getCopyAPI" -> new TokenCopyManager(owner, connections.getPrimary());
            case "getParameterStatus" -> collectStatuses().get(String.valueOf(arguments[0]));
            case "getParameterStatuses" -> collectStatuses();
            default -> call.applyTo(connections.getPrimary().connection);
        };
    }

    private Map<String, String> collectStatuses() throws SQLException {
        NodeConnection primary = connections.getPrimary();
        Map<String, String> statuses = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        statuses.putAll(primary.connection.getParameterStatuses());
        statuses.put(NodeConnection.TOKEN_PARAMETER, primary.collectCompleteToken());
        return Collections.unmodifiableMap(statuses);
    }

    /** pgjdbc's other overloads start their {@code COPY} through these two. */
    private static final class TokenCopyManager extends CopyManager {
        private final Connection owner;
        private final NodeConnection node;

        TokenCopyManager(Connection owner, NodeConnection node) throws SQLException {
            super(node.connection);
            this.owner = owner;
            this.node = node;
        }

        @Override
        public CopyIn copyIn(String sql) throws SQLException {
            sendToken();
            return (CopyIn) OwnedResult.wrap(super.copyIn(sql), owner, null);
        }

        @Override
        public CopyOut copyOut(String sql) throws SQLException {
            sendToken();
            return super.copyOut(sql);
        }

        private void sendToken() throws SQLException {
            node.startStatement();
            try {
                node.sendMissingToken();
            } finally {
                node.finishStatement();
            }
        }
    }
}
