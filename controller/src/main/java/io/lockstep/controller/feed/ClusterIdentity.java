package io.lockstep.controller.feed;

import io.lockstep.controller.state.CutChain;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.runtime.Disk;
import io.lockstep.runtime.PeerAdmission;
import io.lockstep.runtime.PeerAdmission.Registration;
import io.lockstep.runtime.codec.RecordFiles;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What every node stores about its cluster, to find the controller again and to never join another cluster.
 *
 * @param peerAddress the address from which this data directory last joined, or null if an earlier release wrote it
 * @param metadataVersion a version of the metadata that has these addresses
 * @param historyNumber see {@link CutChain#getHistoryNumber}
 */
public record ClusterIdentity(
        long clusterId,
        int nodeId,
        List<Integer> controllerVoters,
        List<NodeDescriptor> controllerHosts,
        @Nullable String peerAddress,
        long metadataVersion,
        long historyNumber) {
    private static final String DIRECTORY = "cluster";
    private static final String FILE_NAME = "identity";

    public static ClusterIdentity create(NodeDescriptor node, ClusterMetadata metadata) {
        return new ClusterIdentity(
                metadata.clusterId(),
                node.nodeId(),
                metadata.controller().voters(),
                metadata.listControllerHosts(),
                node.peerAddress(),
                metadata.version(),
                CutChain.getHistoryNumber(metadata));
    }

    /** Returns whether {@code stored} differs at most in its {@code metadataVersion}, which is not worth a write. */
    public boolean matches(@Nullable ClusterIdentity stored) {
        return stored != null
                && stored.equals(new ClusterIdentity(
                        clusterId,
                        nodeId,
                        controllerVoters,
                        controllerHosts,
                        peerAddress,
                        stored.metadataVersion,
                        historyNumber));
    }

    /** Tells {@code admission} the stored addresses. A directory that has moved to {@code ownAddress} registers anew. */
    public void restoreRegistrations(PeerAdmission admission, String ownAddress) {
        for (NodeDescriptor host : controllerHosts) {
            if (host.nodeId() != nodeId) {
                admission.recordRegistration(host.nodeId(), new Registration(host.peerAddress(), metadataVersion));
            }
        }
        if (ownAddress.equals(peerAddress)) {
            admission.recordRegistration(nodeId, new Registration(ownAddress, metadataVersion));
        }
    }

    public static @Nullable ClusterIdentity load(Disk disk) throws IOException {
        return RecordFiles.read(disk, DIRECTORY, FILE_NAME, ClusterIdentity.class);
    }

    public ClusterIdentity save(Disk disk) throws IOException {
        RecordFiles.write(disk, DIRECTORY + "/" + FILE_NAME, ClusterIdentity.class, this);
        return this;
    }
}
