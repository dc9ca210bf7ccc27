package io.lockstep.protocol.cluster;

import com.google.common.net.HostAndPort;
import io.lockstep.runtime.VersionRange;
import io.lockstep.sql.catalog.FeatureVersion;
import java.util.List;
import java.util.Objects;

/**
 * What a node announces about itself. Addresses are {@code host:port}.
 *
 * @param zone the failure zone; replicas of the same data are placed in different zones where possible
 * @param shardLaneCount see {@link ShardLane}
 * @param memoryBytes the memory limit of the process, or 0 if it is unknown
 * @param featureVersions the {@link FeatureVersion}s under which the process can run
 * @param sidecarNumber 0, unless the node is a gateway beside an application, which has a random id and is forgotten when
 *     it ends. The controller gives each of those the lowest positive number that is free.
 */
public record NodeDescriptor(
        int nodeId,
        List<Role> roles,
        String zone,
        String peerAddress,
        String sqlAddress,
        String httpAddress,
        int shardLaneCount,
        long memoryBytes,
        VersionRange featureVersions,
        int sidecarNumber) {
    public NodeDescriptor {
        // Release 0.3.0 stored no versions.
        featureVersions = Objects.requireNonNullElse(featureVersions, new VersionRange(0, 0));
    }

    public NodeDescriptor(
            int nodeId, List<Role> roles, String zone, String peerAddress, String sqlAddress, String httpAddress) {
        this(nodeId, roles, zone, peerAddress, sqlAddress, httpAddress, 1);
    }

    public NodeDescriptor(
            int nodeId,
            List<Role> roles,
            String zone,
            String peerAddress,
            String sqlAddress,
            String httpAddress,
            int shardLaneCount) {
        this(nodeId, roles, zone, peerAddress, sqlAddress, httpAddress, shardLaneCount, 0, FeatureVersion.SUPPORTED);
    }

    public NodeDescriptor(
            int nodeId,
            List<Role> roles,
            String zone,
            String peerAddress,
            String sqlAddress,
            String httpAddress,
            int shardLaneCount,
            long memoryBytes,
            VersionRange featureVersions) {
        this(
                nodeId,
                roles,
                zone,
                peerAddress,
                sqlAddress,
                httpAddress,
                shardLaneCount,
                memoryBytes,
                featureVersions,
                0);
    }

    /** Its SQL and HTTP addresses have port 0, because only its own machine can reach them. */
    public static NodeDescriptor createSidecar(int nodeId, String host, int peerPort, long memoryBytes) {
        String privateAddress = HostAndPort.fromParts(host, 0).toString();
        return new NodeDescriptor(
                nodeId,
                List.of(Role.GATEWAY),
                /* zone= */ "",
                HostAndPort.fromParts(host, peerPort).toString(),
                privateAddress,
                privateAddress,
                /* shardLaneCount= */ 1,
                memoryBytes,
                FeatureVersion.SUPPORTED,
                /* sidecarNumber= */ 1);
    }

    public boolean isSidecar() {
        return sidecarNumber > 0;
    }

    public NodeDescriptor withSidecarNumber(int number) {
        return new NodeDescriptor(
                nodeId,
                roles,
                zone,
                peerAddress,
                sqlAddress,
                httpAddress,
                shardLaneCount,
                memoryBytes,
                featureVersions,
                number);
    }

    /** Returns whether the node may hold a Raft log, and so data that cannot be recomputed. */
    public boolean storesReplicas() {
        return roles.contains(Role.CONTROLLER) || roles.contains(Role.SHARD);
    }

    public NodeDescriptor withShardLaneCount(int count) {
        return new NodeDescriptor(
                nodeId,
                roles,
                zone,
                peerAddress,
                sqlAddress,
                httpAddress,
                count,
                memoryBytes,
                featureVersions,
                sidecarNumber);
    }
}
