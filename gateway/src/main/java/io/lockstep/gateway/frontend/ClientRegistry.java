package io.lockstep.gateway.frontend;

import io.lockstep.protocol.activity.ActivityClient;
import io.lockstep.protocol.activity.ActivityMessage;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterView;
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
    private final AtomicInteger lastSessionId = new AtomicInteger();
    private final ClusterView cluster;
    private final int nodeId;
    private volatile int firstProcessId;

    private volatile boolean isShuttingDown;

    public ClientRegistry(ClusterView cluster, int nodeId) {
        this.cluster = cluster;
        this.nodeId = nodeId;
    }

    /** Refuses new sessions, and closes each existing one between two transactions. */
    public void shutDown() {
        isShuttingDown = true;
        clients.values().forEach(entry -> entry.handler.terminateWhenIdle());
    }

    public int size() {
        return clients.size();
    }

    /** Returns a number that no open session has, and that recurs far more rarely than its process id. */
    int allocateSessionId() {
        if (isShuttingDown) {
            throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "the node is shutting down");
        }
        if (clients.size() >= MAX_SESSION_COUNT) {
            throw new SqlException(
                    SqlState.TOO_MANY_CONNECTIONS, "too many clients: a node serves at most " + MAX_SESSION_COUNT);
        }
        // A sidecar gets another range if it joins again.
        ClusterNode node = cluster.metadata().nodes().get(nodeId);
        if (node != null) {
            firstProcessId = ActivityClient.getFirstProcessId(node.descriptor());
        }
        int sessionId;
        do {
            sessionId = lastSessionId.incrementAndGet() & Integer.MAX_VALUE;
        } while (clients.containsKey(getProcessId(sessionId)));
        return sessionId;
    }

    /** Returns the id by which the clients of all nodes name the session {@code sessionId}. */
    int getProcessId(int sessionId) {
        return firstProcessId + 1 + sessionId % (ActivityClient.PROCESS_IDS_PER_NODE - 1);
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

    ActivityMessage.SignalResult deliverSignal(ActivityMessage.Signal signal) {
        Entry entry = clients.get(signal.processId());
        if (entry == null) {
            return new ActivityMessage.SignalResult(/* isFound= */ false, /* isPermitted= */ false);
        }
        boolean isPermitted = (signal.secretKey() == null || signal.secretKey() == entry.secretKey)
                && (signal.userName() == null || signal.userName().equals(entry.handler.getUserName()));
        if (isPermitted && signal.terminates()) {
            entry.handler.terminate();
        } else if (isPermitted) {
            entry.handler.cancelStatement();
        }
        return new ActivityMessage.SignalResult(/* isFound= */ true, isPermitted);
    }
}
