package io.lockstep.controller.feed;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.runtime.Disk;
import io.lockstep.storage.RecordFiles;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What every node stores about its cluster, to find the controller again and to never join another cluster. */
public record ClusterIdentity(
        long clusterId, int nodeId, List<Integer> controllerVoters, List<NodeDescriptor> controllerHosts) {
    private static final String DIRECTORY = "cluster";
    private static final String FILE_NAME = "identity";

    static ClusterIdentity create(int nodeId, ClusterMetadata metadata) {
        List<NodeDescriptor> hosts = metadata.controller().hostNodeIds().stream()
                .map(hostId -> requireNonNull(metadata.nodes().get(hostId)).descriptor())
                .toList();
        return new ClusterIdentity(
                metadata.clusterId(), nodeId, metadata.controller().voters(), hosts);
    }

    public static @Nullable ClusterIdentity load(Disk disk) throws IOException {
        return RecordFiles.read(disk, DIRECTORY, FILE_NAME, ClusterIdentity.class);
    }

    ClusterIdentity save(Disk disk) throws IOException {
        RecordFiles.write(disk, DIRECTORY + "/" + FILE_NAME, ClusterIdentity.class, this);
        return this;
    }
}
