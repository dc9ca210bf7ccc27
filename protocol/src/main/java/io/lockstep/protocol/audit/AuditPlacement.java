package io.lockstep.protocol.audit;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.runtime.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Spreads relations over audit workers. Nodes may briefly disagree, which only repeats or delays an audit. */
public final class AuditPlacement {
    /** Every node has a worker on this many lanes, from the lane of {@link Service#AUDIT} on. */
    public static final int WORKERS_PER_NODE = 4;

    private AuditPlacement() {}

    /** Returns the sorted ids of the views, and of the tables with an index that a dataflow maintains. */
    public static List<Integer> listRelationIds(ClusterMetadata metadata) {
        return metadata.dataflows().values().stream()
                .filter(dataflow -> dataflow.state() == Dataflow.State.ACTIVE
                        && !dataflow.definition().isChangeFeed())
                .map(dataflow -> dataflow.definition().relationId())
                .distinct()
                .sorted()
                .toList();
    }

    /**
     * Returns the live view nodes. The first one coordinates the continuous audit. That costs a few messages per second
     * for each replica, and a busy view node, unlike a projector, delays no other node.
     */
    public static List<Integer> listViewNodeIds(ClusterMetadata metadata) {
        return metadata.nodes().values().stream()
                .filter(node -> node.isLive() && node.hasRole(Role.VIEW))
                .map(ClusterNode::nodeId)
                .toList();
    }

    /** Returns the worker that coordinates an audit of {@code relationId} on demand, or null if there is none. */
    static @Nullable Address findCoordinator(ClusterMetadata metadata, int relationId) {
        List<Integer> nodeIds = listViewNodeIds(metadata);
        int ordinal = Math.max(0, listRelationIds(metadata).indexOf(relationId));
        return nodeIds.isEmpty() ? null : getWorker(nodeIds.get(ordinal % nodeIds.size()), ordinal / nodeIds.size());
    }

    /** Returns the worker of {@code nodeId} with the index {@code ordinal}, modulo their number. */
    public static Address getWorker(int nodeId, long ordinal) {
        return Service.AUDIT.addressOn(nodeId, Service.AUDIT.lane() + Math.floorMod(ordinal, WORKERS_PER_NODE));
    }
}
