package io.lockstep.server;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.replication.ReplicationOptions;
import io.lockstep.sql.catalog.Catalog;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the roles of one node need to know. The cluster's shape and the catalog count only when it first forms.
 *
 * @param seedIds the initial voters of the controller
 * @param initialNodeCount how many nodes must have registered before shards are placed
 * @param initialCatalog holds the first user
 * @param heapBytes the heap that the roles share
 */
public record NodeConfig(
        NodeDescriptor descriptor,
        List<Integer> seedIds,
        int initialNodeCount,
        ClusterSettings initialSettings,
        Catalog initialCatalog,
        long heapBytes,
        ReplicationOptions replication) {
    NodeConfig withShardLaneCount(int count) {
        return new NodeConfig(
                descriptor.withShardLaneCount(count),
                seedIds,
                initialNodeCount,
                initialSettings,
                initialCatalog,
                heapBytes,
                replication);
    }

    public boolean hasRole(Role role) {
        return descriptor.roles().contains(role);
    }

    /** Returns the heap that {@code role} may keep. The rest is for the shared log, the audit and the collector. */
    public long getMemoryBudget(Role role) {
        int totalWeight = Stream.concat(descriptor.roles().stream(), Stream.of(role, Role.GATEWAY))
                .distinct()
                .mapToInt(NodeConfig::getMemoryWeight)
                .sum();
        return heapBytes * 60 / 100 * getMemoryWeight(role) / totalWeight;
    }

    private static int getMemoryWeight(Role role) {
        return switch (role) {
            case CONTROLLER -> 2;
            case SHARD -> 18;
            case PROJECTOR -> 15;
            case VIEW -> 55;
            case GATEWAY -> 10;
        };
    }
}
