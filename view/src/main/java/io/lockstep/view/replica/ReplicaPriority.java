package io.lockstep.view.replica;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Dataflow;
import java.util.stream.Stream;

/** The order in which replicas fail when a node cannot hold all of them. */
enum ReplicaPriority {
    /** It serves only old cuts. */
    RETIRED,
    /** Its dataflow cannot continue, and must not keep the memory that its replacement needs. */
    UNDER_REPAIR,
    /** Its failure only fails a statement, or delays an automatic rebuild. */
    BUILDING,
    ACTIVE;

    static ReplicaPriority forDataflow(ClusterView cluster, long dataflowId) {
        ClusterMetadata metadata = cluster.metadata();
        Dataflow dataflow = metadata.dataflows().get(dataflowId);
        if (dataflow == null) {
            return RETIRED;
        }
        return switch (dataflow.state()) {
            case RETIRED -> RETIRED;
            case BUILDING -> BUILDING;
            case ACTIVE -> {
                boolean hasFailed = cluster.viewBacklog().failures().containsKey(dataflowId)
                        || hasLostPartition(metadata, dataflow);
                yield hasFailed && metadata.dataflows().isBeingReplaced(dataflow) ? UNDER_REPAIR : ACTIVE;
            }
        };
    }

    private static boolean hasLostPartition(ClusterMetadata metadata, Dataflow dataflow) {
        return Stream.concat(dataflow.projectorNodeIds().stream(), dataflow.viewNodeIds().stream())
                .anyMatch(nodeIds -> nodeIds.stream().noneMatch(metadata::isLive));
    }
}
