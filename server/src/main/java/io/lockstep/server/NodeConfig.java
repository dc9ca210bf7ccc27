package io.lockstep.server;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.replication.ReplicationOptions;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.sql.catalog.Catalog;
import java.util.List;

/**
 * What the roles of one node need to know. The cluster's shape and the catalog count only when it first forms.
 *
 * @param seedIds the initial voters of the controller
 * @param initialNodeCount how many nodes must have registered before shards are placed
 * @param initialCatalog holds the first user
 * @param survivingNodeIds see {@link io.lockstep.controller.agent.ClusterBootstrap}
 */
public record NodeConfig(
        NodeDescriptor descriptor,
        List<Integer> seedIds,
        int initialNodeCount,
        ClusterSettings initialSettings,
        Catalog initialCatalog,
        MemoryPlan.Shares memory,
        ReplicationOptions replication,
        List<Integer> survivingNodeIds,
        TuningConfig tuning) {
    NodeConfig withShardLaneCount(int count) {
        return new NodeConfig(
                descriptor.withShardLaneCount(count),
                seedIds,
                initialNodeCount,
                initialSettings,
                initialCatalog,
                memory,
                replication,
                survivingNodeIds,
                tuning);
    }

    public boolean hasRole(Role role) {
        return descriptor.roles().contains(role);
    }
}
