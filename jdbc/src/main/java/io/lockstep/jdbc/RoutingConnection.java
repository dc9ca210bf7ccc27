package io.lockstep.jdbc;

import static java.util.Objects.requireNonNull;

import com.google.common.reflect.AbstractInvocationHandler;
import com.google.common.reflect.Reflection;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;

/** Implements {@link Connection} by forwarding to {@link NodeConnections}. */
final class RoutingConnection extends AbstractInvocationHandler {
    private final NodeConnections connections;
    private final Topology topology;

    private RoutingConnection(NodeConnections connections, Topology topology) {
        this.connections = connections;
        this.topology = topology;
    }

    static Connection open(NodeConnections connections, Topology topology) {
        return Reflection.newProxy(Connection.class, new RoutingConnection(connections, topology));
    }

    @Override
    protected @Nullable Object handleInvocation(Object proxy, Method method, @Nullable Object[] arguments)
            throws SQLException {
        var call = new Invocation(method, arguments);
        switch (call.getName()) {
            case "createStatement", "prepareStatement", "prepareCall" -> {
                return Reflection.newProxy(
                        method.getReturnType(), new RoutingStatement((Connection) proxy, connections, topology, call));
            }
            case "close", "abort" -> connections.closeAll(call);
            case "setAutoCommit" -> connections.setAutoCommit(Boolean.TRUE.equals(arguments[0]));
            case "unwrap" -> {
                connections.changePinCount(1);
                connections.getPrimary().markExposed();
                return ((Class<?>) requireNonNull(arguments[0])).isAssignableFrom(BaseConnection.class)
                        ? Reflection.newProxy(
                                BaseConnection.class, new UnwrappedConnection((Connection) proxy, connections))
                        : callPrimary(call);
            }
            default -> {
                if (!call.getName().startsWith("set") || method.getReturnType() != void.class) {
                    return OwnedResult.wrap(callPrimary(call), (Connection) proxy, null);
                }
                connections.applySetting(call);
            }
        }
        return null;
    }

    private Object callPrimary(Invocation call) throws SQLException {
        NodeConnection primary = connections.getPrimary();
        try {
            return call.applyTo(primary.connection);
        } catch (SQLException failure) {
            connections.closeIfOutcomeUnknown(failure);
            throw failure;
        } finally {
            // A pool calls isClosed from other threads.
            if (!call.getName().equals("isClosed")) {
                primary.collectToken();
            }
        }
    }
}
