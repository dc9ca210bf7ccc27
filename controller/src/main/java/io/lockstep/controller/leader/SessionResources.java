package io.lockstep.controller.leader;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.controller.state.LedgerRecord.AdvisoryLock;
import io.lockstep.controller.state.LedgerRecord.ChangeFeed;
import io.lockstep.controller.state.LedgerRecord.Session;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** The advisory locks and change feeds that client sessions own, and their release when a gateway disappears. */
final class SessionResources {
    private static final long OWNER_TIMEOUT_NANOS = SECONDS.toNanos(30);
    private static final long MAX_UNRECORDED_SILENCE_NANOS = SECONDS.toNanos(1);
    private static final int MAX_LOCKS = 10_000;
    private static final int MAX_CHANGE_FEEDS = 64;

    private final Draft draft;
    private final NodeTracker nodes;

    /** A node can request a lock before its first heartbeat after a partition, so the timeout starts at the grant. */
    private final Map<AdvisoryLock, Long> recentGrantNanos = new HashMap<>();

    SessionResources(Draft draft, NodeTracker nodes) {
        this.draft = draft;
        this.nodes = nodes;
    }

    /** Requires that the request came from the registered process of {@code nodeId}. */
    Session identifySession(int nodeId, long sessionId) {
        ClusterNode node = requireNonNull(draft.metadata().findNode(nodeId));
        return new Session(nodeId, node.incarnation(), sessionId);
    }

    boolean tryLock(AdvisoryLock requested) {
        List<AdvisoryLock> locks = draft.ledger().list(AdvisoryLock.class);
        for (AdvisoryLock held : locks) {
            if (held.name().equals(requested.name())
                    && !held.owner().equals(requested.owner())
                    && !(held.shared() && requested.shared())) {
                return false;
            }
        }
        checkLimit(locks.size(), MAX_LOCKS, "advisory locks");
        draft.put(requested);
        if (nodes.getSilenceNanos(requested.owner().nodeId()) > MAX_UNRECORDED_SILENCE_NANOS) {
            recentGrantNanos.put(requested, draft.loop().nowNanos());
        }
        return true;
    }

    long openChangeFeed(Session owner, LongSupplier dataflowStarter) {
        checkLimit(draft.ledger().list(ChangeFeed.class).size(), MAX_CHANGE_FEEDS, "change feeds");
        long dataflowId = dataflowStarter.getAsLong();
        draft.put(new ChangeFeed(dataflowId, owner));
        return dataflowId;
    }

    void closeChangeFeed(ChangeFeed feed) {
        if (feed.equals(draft.ledger().find(ChangeFeed.class, feed.key()))) {
            draft.remove(feed);
            draft.metadata().removeDataflow(feed.key());
        }
    }

    void closeChangeFeeds(Session owner) {
        draft.ledger().list(ChangeFeed.class).stream()
                .filter(feed -> feed.owner().equals(owner))
                .forEach(this::closeChangeFeed);
    }

    void releaseOrphans() {
        recentGrantNanos.values().removeIf(grantNanos -> draft.loop().nowNanos() - grantNanos > OWNER_TIMEOUT_NANOS);
        for (AdvisoryLock lock : draft.ledger().list(AdvisoryLock.class)) {
            if (isOrphaned(lock.owner()) && !(recentGrantNanos.containsKey(lock) && isRegistered(lock.owner()))) {
                draft.remove(lock);
            }
        }
        for (ChangeFeed feed : draft.ledger().list(ChangeFeed.class)) {
            if (isOrphaned(feed.owner())) {
                closeChangeFeed(feed);
            }
        }
    }

    boolean isOrphaned(Session owner) {
        return !isRegistered(owner) || nodes.getSilenceNanos(owner.nodeId()) > OWNER_TIMEOUT_NANOS;
    }

    private boolean isRegistered(Session owner) {
        return nodes.isRegistered(owner.nodeId(), owner.incarnation());
    }

    private static void checkLimit(int count, int limit, String resource) {
        if (count >= limit) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_RESOURCES, "the cluster has reached its limit of " + limit + " " + resource);
        }
    }
}
