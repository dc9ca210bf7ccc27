package io.lockstep.jdbc;

import com.google.common.reflect.AbstractInvocationHandler;
import java.lang.reflect.Method;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Implements pgjdbc's interfaces by forwarding to the primary connection, whose own token lacks the routed statements. */
final class UnwrappedConnection extends AbstractInvocationHandler {
    private final NodeConnections connections;

    UnwrappedConnection(NodeConnections connections) {
        this.connections = connections;
    }

    @Override
    protected @Nullable Object handleInvocation(Object proxy, Method method, @Nullable Object[] arguments)
            throws SQLException {
        return switch (method.getName()) {
            case "getParameterStatus" -> collectStatuses().get(String.valueOf(arguments[0]));
            case "getParameterStatuses" -> collectStatuses();
            default -> new Invocation(method, arguments).applyTo(connections.getPrimary().connection);
        };
    }

    private Map<String, String> collectStatuses() throws SQLException {
        NodeConnection primary = connections.getPrimary();
        Map<String, String> statuses = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        statuses.putAll(primary.connection.getParameterStatuses());
        statuses.put(NodeConnection.TOKEN_PARAMETER, primary.collectCompleteToken());
        return Collections.unmodifiableMap(statuses);
    }
}
