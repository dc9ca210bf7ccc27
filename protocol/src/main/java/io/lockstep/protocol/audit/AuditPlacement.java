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

    /** Returns the worker of {@code relationId} on a live projector node, or null if there is no such node. */
    public static @Nullable Address findWorker(ClusterMetadata metadata, int relationId) {
        List<ClusterNode> nodes = metadata.nodes().values().stream()
                .filter(node -> node.isLive() && node.hasRole(Role.PROJECTOR))
                .toList();
        if (nodes.isEmpty()) {
            return null;
        }
        int ordinal = Math.max(0, listRelationIds(metadata).indexOf(relationId));
        return Service.AUDIT.addressOn(
                nodes.get(ordinal % nodes.size()).nodeId(),
                Service.AUDIT.lane() + ordinal / nodes.size() % WORKERS_PER_NODE);
    }
}
