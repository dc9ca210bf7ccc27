package io.lockstep.jdbc;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.Iterator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;

/** The token of all connections that form one session. Thread-safe. */
final class SharedToken {
    private final AtomicReference<SessionToken> token = new AtomicReference<>(SessionToken.EMPTY);

    /** Connections on which the application can write without a call to this driver, for example with the COPY API. */
    private final Set<NodeConnection> exposedConnections = ConcurrentHashMap.newKeySet();

    /** Returns a token that covers every statement that has returned on any of the connections. */
    SessionToken collectCurrent() throws SQLException {
        for (Iterator<NodeConnection> connections = exposedConnections.iterator(); connections.hasNext(); ) {
            NodeConnection exposed = connections.next();
            boolean isClosed = exposed.connection.isClosed();
            exposed.collectToken();
            if (isClosed) {
                connections.remove();
            }
        }
        return requireNonNull(token.get());
    }

    void addExposedConnection(NodeConnection connection) {
        exposedConnections.add(connection);
    }

    /** See {@link SessionToken#mergeReported}. */
    void mergeReported(SessionToken reported, SessionToken seen) {
        token.updateAndGet(current -> current.mergeReported(reported, seen));
    }
}
