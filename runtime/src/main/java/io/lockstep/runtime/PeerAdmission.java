package io.lockstep.runtime;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which authenticated processes may exchange messages with this one: none of another cluster, and no machine
 * that has been replaced. Both sides decide alike from two {@link Introduction}s, and the one at fault stops. Thread-safe.
 */
public final class PeerAdmission {
    /** The cluster id of a node that has not learned one. */
    public static final long NO_CLUSTER = 0;

    /** States that version {@code metadataVersion} of the cluster's metadata has a node at {@code peerAddress}. */
    public record Registration(String peerAddress, long metadataVersion) {
        boolean supersedes(@Nullable Registration other) {
            return other != null && metadataVersion > other.metadataVersion && !peerAddress.equals(other.peerAddress);
        }
    }

    /**
     * What a process tells a peer before any message.
     *
     * @param sender null unless the sender's data directory has joined the cluster from its present address
     * @param receiver the latest registration of the receiver's node id that the sender knows
     */
    public record Introduction(
            long clusterId,
            @Nullable Registration sender,
            @Nullable Registration receiver) {}

    private final int nodeId;
    private final Map<Integer, Registration> registrations = new HashMap<>();
    private final Map<Integer, Long> clusterIdsBySeedId = new LinkedHashMap<>();
    private List<Integer> seedIds = List.of();
    private Consumer<String> onRefused = _ -> {};
    private Runnable changeListener = () -> {};
    private BiConsumer<Integer, String> moveListener = (_, _) -> {};
    private long clusterId = NO_CLUSTER;

    PeerAdmission(int nodeId) {
        this.nodeId = nodeId;
    }

    /** {@code refusalHandler} gets the reason if this process is the one that must stop. */
    public synchronized void configure(List<Integer> seedNodeIds, Consumer<String> refusalHandler) {
        seedIds = seedNodeIds;
        onRefused = refusalHandler;
    }

    /** {@code listener} runs whenever {@link #findRefusalReason} may have changed for a peer that was admitted. */
    public synchronized void setChangeListener(Runnable listener) {
        changeListener = listener;
    }

    /** {@code listener} gets the id and the new address of a node whose registered address changes. */
    public synchronized void setMoveListener(BiConsumer<Integer, String> listener) {
        moveListener = listener;
    }

    /** Sets the cluster of this process, unless it has one. */
    public synchronized void adoptClusterId(long id) {
        if (clusterId == NO_CLUSTER) {
            clusterId = id;
            changeListener.run();
        }
    }

    /** The {@code registration} of this node's own id must be that of this data directory. */
    public synchronized void recordRegistration(int registeredNodeId, Registration registration) {
        Registration previous = registrations.put(registeredNodeId, registration);
        if (registration.supersedes(previous)) {
            moveListener.accept(registeredNodeId, registration.peerAddress());
        }
        if (previous == null || registration.supersedes(previous)) {
            changeListener.run();
        }
    }

    public synchronized Introduction createIntroduction(int peerId) {
        return new Introduction(clusterId, registrations.get(nodeId), registrations.get(peerId));
    }

    /**
     * Stops this process if {@code peer} shows that it is replaced, or that most of its seeds are of another cluster.
     *
     * @param isAtKnownAddress whether the peer is at the address that this process has for {@code peerId}
     */
    public synchronized void receiveIntroduction(int peerId, Introduction peer, boolean isAtKnownAddress) {
        if (isAtKnownAddress && seedIds.contains(peerId)) {
            clusterIdsBySeedId.compute(peerId, (_, _) -> peer.clusterId() == NO_CLUSTER ? null : peer.clusterId());
        }
        if (peer.clusterId() == clusterId) {
            if (peer.receiver() != null && peer.receiver().supersedes(registrations.get(nodeId))) {
                onRefused.accept(describeReplacement(nodeId, peer.receiver().peerAddress()));
            }
        } else if (clusterId != NO_CLUSTER
                && Collections.frequency(clusterIdsBySeedId.values(), peer.clusterId()) > seedIds.size() / 2) {
            onRefused.accept(describeForeignDirectory(clusterId, peer.clusterId()));
        }
    }

    /** Returns why no message may be exchanged with {@code peer}, or null if it is admitted. */
    public synchronized @Nullable String findRefusalReason(int peerId, Introduction peer) {
        // An empty node keeps to the first cluster that it meets, so that it cannot carry one cluster's log to another.
        long expectedClusterId = clusterId != NO_CLUSTER
                ? clusterId
                : clusterIdsBySeedId.values().stream().findFirst().orElse(peer.clusterId());
        if (peer.clusterId() != NO_CLUSTER && peer.clusterId() != expectedClusterId) {
            return "node %s belongs to cluster %x, not %x".formatted(peerId, peer.clusterId(), expectedClusterId);
        }
        Registration registration = registrations.get(peerId);
        return registration != null && registration.supersedes(peer.sender())
                ? describeReplacement(peerId, registration.peerAddress())
                : null;
    }

    public static String describeReplacement(int replacedNodeId, String replacementAddress) {
        return "node %s was replaced by the process at %s; keep the old machine off, or empty its data directory"
                .formatted(replacedNodeId, replacementAddress);
    }

    public static String describeForeignDirectory(long directoryClusterId, long seedClusterId) {
        return "the data directory belongs to cluster %x, but the seeds belong to cluster %x"
                .formatted(directoryClusterId, seedClusterId);
    }
}
