package io.lockstep.controller.leader;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.controller.leader.state.NodeTracker;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.state.ControllerRecord.AdvisoryLock;
import io.lockstep.controller.state.ControllerRecord.Session;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The advisory locks that client sessions own, and their release when a gateway disappears. */
final class SessionResources {
    private static final long OWNER_TIMEOUT_NANOS = SECONDS.toNanos(30);
    private static final long MAX_UNRECORDED_SILENCE_NANOS = SECONDS.toNanos(1);
    private static final int MAX_LOCKS = 10_000;

    private final UncommittedState uncommitted;
    private final NodeTracker nodes;

    /** A node can request a lock before its first heartbeat after a partition, so the timeout starts at the grant. */
    private final Map<AdvisoryLock, Long> recentGrantNanos = new HashMap<>();

    SessionResources(UncommittedState uncommitted, NodeTracker nodes) {
        this.uncommitted = uncommitted;
        this.nodes = nodes;
    }

    /** Requires that the request came from the registered process of {@code nodeId}. */
    Session identifySession(int nodeId, long sessionId) {
        ClusterNode node = requireNonNull(uncommitted.metadata().findNode(nodeId));
        return new Session(nodeId, node.incarnation(), sessionId);
    }

    boolean tryLock(AdvisoryLock requested) {
        List<AdvisoryLock> locks = uncommitted.recordStore().list(AdvisoryLock.class);
        for (AdvisoryLock held : locks) {
            if (held.name().equals(requested.name())
                    && !held.owner().equals(requested.owner())
                    && !(held.shared() && requested.shared())) {
                return false;
            }
        }
        checkLimit(locks.size(), MAX_LOCKS, "advisory locks");
        uncommitted.put(requested);
        if (nodes.getSilenceNanos(requested.owner().nodeId()) > MAX_UNRECORDED_SILENCE_NANOS) {
            recentGrantNanos.put(requested, uncommitted.loop().nowNanos());
        }
        return true;
    }

    void releaseOrphans() {
        recentGrantNanos
                .values()
                .removeIf(grantNanos -> uncommitted.loop().nowNanos() - grantNanos > OWNER_TIMEOUT_NANOS);
        for (AdvisoryLock lock : uncommitted.recordStore().list(AdvisoryLock.class)) {
            if (isOrphaned(lock.owner()) && !(recentGrantNanos.containsKey(lock) && isRegistered(lock.owner()))) {
                uncommitted.remove(lock);
            }
        }
    }

    boolean isOrphaned(Session owner) {
        return !isRegistered(owner) || nodes.getSilenceNanos(owner.nodeId()) > OWNER_TIMEOUT_NANOS;
    }

    private boolean isRegistered(Session owner) {
        return nodes.isRegistered(owner.nodeId(), owner.incarnation());
    }

    static void checkLimit(int count, int limit, String resource) {
        if (count >= limit) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_RESOURCES, "the cluster has reached its limit of " + limit + " " + resource);
        }
    }
}
