package io.lockstep.controller.agent;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.sql.catalog.Catalog;
import java.util.List;

/**
 * The configuration with which a node finds its cluster, and with which the seeds create a new one.
 *
 * @param seedIds the initial controller voters, whose addresses the network knows
 * @param initialNodeCount how many nodes must register before shards are first placed
 * @param settings used only when the cluster is created
 * @param catalog used only when the cluster is created; it holds the first user
 * @param acceptDataLoss whether an operator has declared that committed log entries may be lost
 * @param lostNodeIds the nodes that the operator has declared permanently lost
 * @param survivingNodeIds nodes that a forced recovery waits for even if no other survivor knows them
 */
public record ClusterBootstrap(
        List<Integer> seedIds,
        int initialNodeCount,
        ClusterSettings settings,
        Catalog catalog,
        boolean acceptDataLoss,
        List<Integer> lostNodeIds,
        List<Integer> survivingNodeIds) {}
