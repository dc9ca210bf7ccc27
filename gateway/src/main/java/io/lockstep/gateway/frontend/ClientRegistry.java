package io.lockstep.gateway.frontend;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** The sessions of a node by process id, for cancel requests and the connection limit. Thread-safe. */
public final class ClientRegistry {
    private static final int MAX_SESSION_COUNT = 20_000;

    private record Entry(int secretKey, ClientHandler handler) {}

    private final Map<Integer, Entry> clients = new ConcurrentHashMap<>();
    private final AtomicInteger lastProcessId = new AtomicInteger();

    private volatile boolean isShuttingDown;

    /** Refuses new sessions, and closes each existing one between two transactions. */
    public void shutDown() {
        isShuttingDown = true;
        clients.values().forEach(entry -> entry.handler.terminateWhenIdle());
    }

    public int size() {
        return clients.size();
    }

    int allocateProcessId() {
        if (isShuttingDown) {
            throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "the node is shutting down");
        }
        if (clients.size() >= MAX_SESSION_COUNT) {
            throw new SqlException(
                    SqlState.TOO_MANY_CONNECTIONS, "too many clients: a node serves at most " + MAX_SESSION_COUNT);
        }
        int processId;
        do {
            processId = lastProcessId.incrementAndGet() & Integer.MAX_VALUE;
        } while (clients.containsKey(processId));
        return processId;
    }

    void add(int processId, int secretKey, ClientHandler handler) {
        clients.put(processId, new Entry(secretKey, handler));
        if (isShuttingDown) {
            handler.terminateWhenIdle();
        }
    }

    void remove(int processId) {
        clients.remove(processId);
    }

    void cancelStatement(int processId, int secretKey) {
        Entry entry = clients.get(processId);
        if (entry != null && entry.secretKey == secretKey) {
            entry.handler.cancelStatement();
        }
    }
}
