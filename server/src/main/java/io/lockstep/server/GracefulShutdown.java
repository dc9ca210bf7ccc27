package io.lockstep.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Maps;
import io.lockstep.gateway.Gateway;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.replication.ReplicationHost;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a planned stop invisible to the clients of other nodes. The node hands over its leaderships, closes its sessions
 * between transactions, releases its lease, and keeps serving its peers while they move away. Nothing is saved: the next start recovers as
 * from a crash.
 */
final class GracefulShutdown {
    static final Duration TIMEOUT = Duration.ofSeconds(5);

    private static final Logger LOG = LoggerFactory.getLogger(GracefulShutdown.class);
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

    /** Lets peers learn that this node is not up and leads nothing, and move their reads and subscriptions. */
    private static final long REROUTING_NANOS = MILLISECONDS.toNanos(1200);

    /** Lets the release of the lease reach the controller, also through a relay. */
    private static final long LEASE_RELEASE_NANOS = MILLISECONDS.toNanos(300);

    private final int nodeId;
    private final EventLoop loop;
    private final ClusterView cluster;
    private final List<ReplicationHost> replicationHosts;
    private final Gateway gateway;
    private final Runnable releaseLease;
    private final Runnable onFinished;
    private final long startNanos;
    private long lastInServiceNanos;
    private boolean isLeaseReleased;
    private long leaseReleaseNanos;

    private GracefulShutdown(
            NodeRuntime runtime,
            ClusterView cluster,
            List<ReplicationHost> replicationHosts,
            Gateway gateway,
            Runnable releaseLease,
            Runnable onFinished) {
        this.nodeId = runtime.nodeId();
        this.loop = runtime.loop(0);
        this.cluster = cluster;
        this.replicationHosts = replicationHosts;
        this.gateway = gateway;
        this.releaseLease = releaseLease;
        this.onFinished = onFinished;
        this.startNanos = loop.nowNanos();
        this.lastInServiceNanos = startNanos;
    }

    /** Thread-safe. The node must already report that it has not caught up. */
    static void start(
            NodeRuntime runtime,
            ClusterView cluster,
            List<ReplicationHost> replicationHosts,
            Gateway gateway,
            Runnable releaseLease,
            Runnable onFinished) {
        LOG.info("Node {} is shutting down", runtime.nodeId());
        replicationHosts.forEach(ReplicationHost::resign);
        gateway.shutDown();
        runtime.loop(0)
                .execute(() -> new GracefulShutdown(
                                runtime, cluster, replicationHosts, gateway, releaseLease, onFinished)
                        .checkProgress());
    }

    private void checkProgress() {
        long nowNanos = loop.nowNanos();
        Set<Integer> upNodeIds =
                Maps.filterValues(cluster.metadata().nodes(), ClusterNode::isUp).keySet();
        boolean hasResigned = replicationHosts.stream().allMatch(ReplicationHost::hasResigned);
        if (!hasResigned || upNodeIds.contains(nodeId)) {
            lastInServiceNanos = nowNanos;
        }
        boolean hasSessions = gateway.getSessionCount() > 0;
        if (!isLeaseReleased && (!hasSessions || nowNanos - startNanos >= TIMEOUT.toNanos() - LEASE_RELEASE_NANOS)) {
            isLeaseReleased = true;
            leaseReleaseNanos = nowNanos;
            releaseLease.run();
        }
        boolean havePeersMoved = upNodeIds.isEmpty()
                || !cluster.isConnected()
                || (nowNanos - lastInServiceNanos >= REROUTING_NANOS
                        && nowNanos - leaseReleaseNanos >= LEASE_RELEASE_NANOS);
        if (hasResigned && havePeersMoved && !hasSessions) {
            LOG.info("Node {} has shut down in {} ms", nodeId, NANOSECONDS.toMillis(nowNanos - startNanos));
            onFinished.run();
        } else if (nowNanos - startNanos >= TIMEOUT.toNanos()) {
            LOG.warn(
                    "Node {} stops after the shutdown timeout of {} s, with {} open sessions and {} leaderships to hand over",
                    nodeId,
                    TIMEOUT.toSeconds(),
                    gateway.getSessionCount(),
                    hasResigned ? "no" : "some");
            onFinished.run();
        } else {
            loop.schedule(POLL_INTERVAL_NANOS, this::checkProgress);
        }
    }
}
