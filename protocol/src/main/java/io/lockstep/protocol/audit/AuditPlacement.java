package io.lockstep.protocol.audit;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.runtime.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Locates the audit workers. Nodes may briefly disagree, which only repeats or delays an audit. */
public final class AuditPlacement {
    /** Every node has a worker on this many lanes, from the lane of {@link Service#AUDIT} on. */
    public static final int WORKERS_PER_NODE = 4;

    private AuditPlacement() {}

    /** Returns the sorted ids of the views, and of the tables with an index that a dataflow maintains. */
    public static List<Integer> listRelationIds(ClusterMetadata metadata) {
        return metadata.dataflows().values().stream()
                .filter(dataflow -> dataflow.state() == Dataflow.State.ACTIVE
                        && dataflow.definition().maintainsIndex())
                .map(dataflow -> dataflow.definition().relationId())
                .distinct()
                .sorted()
                .toList();
    }

    /**
     * Returns the worker that coordinates all audits, on the first live view node, or null if there is none. That costs
     * a few messages per second for each running job, and a busy view node, unlike a projector, delays no other node.
     */
    public static @Nullable Address findCoordinator(ClusterMetadata metadata) {
        return metadata.nodes().values().stream()
                .filter(node -> node.isLive() && node.hasRole(Role.VIEW))
                .findFirst()
                .map(node -> getWorker(node.nodeId(), 0))
                .orElse(null);
    }

    /** Returns the worker of {@code nodeId} with the index {@code ordinal}, modulo their number. */
    public static Address getWorker(int nodeId, long ordinal) {
        return Service.AUDIT.addressOn(nodeId, Service.AUDIT.lane() + Math.floorMod(ordinal, WORKERS_PER_NODE));
    }
}
