package io.lockstep.controller.leader;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.controller.leader.state.NodeTracker;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.protocol.cluster.ClusterNode;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells a restart from a second machine under the same address. Only one process runs on a data directory, so a process
 * with data is a duplicate if the registered one keeps reporting. One without data is a replacement.
 */
final class DuplicateProcessDetector {
    /** Several heartbeat intervals. */
    private static final long MIN_SILENCE_NANOS = SECONDS.toNanos(1);

    /** Longer than the heartbeats of a process that has exited can be under way. */
    private static final long MAX_OVERLAP_NANOS = SECONDS.toNanos(10);

    enum Verdict {
        SUCCESSOR,
        UNDECIDED,
        DUPLICATE
    }

    private record Overlap(long incarnation, long startNanos) {}

    private final Map<Integer, Overlap> overlapsByNodeId = new HashMap<>();
    private final UncommittedState uncommitted;
    private final NodeTracker nodes;

    DuplicateProcessDetector(UncommittedState uncommitted, NodeTracker nodes) {
        this.uncommitted = uncommitted;
        this.nodes = nodes;
    }

    Verdict classifyJoin(FeedMessage.Join join) {
        int nodeId = join.descriptor().nodeId();
        ClusterNode registered = uncommitted.metadata().findNode(nodeId);
        if (join.clusterId() == 0
                || registered == null
                || registered.incarnation() == join.incarnation()
                || !registered
                        .descriptor()
                        .peerAddress()
                        .equals(join.descriptor().peerAddress())
                || nodes.findStatus(nodeId) == null
                || nodes.getSilenceNanos(nodeId) >= MIN_SILENCE_NANOS) {
            return Verdict.SUCCESSOR;
        }
        long nowNanos = uncommitted.loop().nowNanos();
        Overlap overlap = overlapsByNodeId.get(nodeId);
        if (overlap == null || overlap.incarnation() != join.incarnation()) {
            overlap = new Overlap(join.incarnation(), nowNanos);
            overlapsByNodeId.put(nodeId, overlap);
        }
        return nowNanos - overlap.startNanos() > MAX_OVERLAP_NANOS ? Verdict.DUPLICATE : Verdict.UNDECIDED;
    }
}
