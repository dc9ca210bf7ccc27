package io.lockstep.cli.node;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.ReadFreshness;
import picocli.CommandLine.Option;

/** The settings with which a cluster first forms. */
public final class ClusterShapeOptions {
    @Option(names = "--shards", paramLabel = "N", description = "Shards of a new cluster.")
    private int shardCount = ClusterSettings.DEFAULT.shardCount();

    @Option(
            names = "--view-partitions",
            paramLabel = "N",
            description = "Partitions of each view index; 0 derives them from the nodes.")
    private int viewPartitions = ClusterSettings.DEFAULT.viewPartitions();

    @Option(
            names = "--view-replicas",
            paramLabel = "N",
            description = "Replicas of each view partition; 0 uses all view nodes.")
    private int viewReplicas = ClusterSettings.DEFAULT.viewReplicas();

    @Option(
            names = "--projector-partitions",
            paramLabel = "N",
            description = "Partitions of view maintenance; 0 derives them from the nodes.")
    private int projectorPartitions = ClusterSettings.DEFAULT.projectorPartitions();

    @Option(
            names = "--dead-node-timeout-seconds",
            paramLabel = "N",
            description = "How long a node may be down before its replicas are replaced.")
    private int deadNodeTimeoutSeconds = ClusterSettings.DEFAULT.deadNodeTimeoutSeconds();

    @Option(
            names = "--read-consistency",
            paramLabel = "latest|session",
            description = "Whether reads see every acknowledged write, or only those of their session and its tokens.")
    private String readConsistency = "latest";

    public ClusterSettings toSettings() {
        return new ClusterSettings(
                        shardCount,
                        ClusterSettings.DEFAULT.replicationFactor(),
                        viewPartitions,
                        viewReplicas,
                        projectorPartitions,
                        ClusterSettings.DEFAULT.projectorReplicas(),
                        deadNodeTimeoutSeconds)
                .withFreshness(
                        ReadFreshness.parseConsistency(readConsistency)
                                ? ReadFreshness.INITIAL_LATEST
                                : ReadFreshness.SESSION);
    }
}
