package io.lockstep.controller.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.controller.agent.ClusterBootstrap;
import io.lockstep.controller.feed.ClusterIdentity;
import io.lockstep.controller.state.CutChain;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.ReplicationHost;
import io.lockstep.replication.StoredLog;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.rpc.RpcEndpoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The first step of a forced recovery. This node's controller log may be stale, so it asks every node that is not lost
 * for its logs and for the nodes that it knows, until no further node is named. It also answers such requests.
 */
public final class SurvivorDiscovery {
    private static final Logger LOG = LoggerFactory.getLogger(SurvivorDiscovery.class);
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(200);
    private static final long REQUEST_TIMEOUT_NANOS = SECONDS.toNanos(5);
    private static final int POLLS_PER_WARNING = 50;

    /** {@code controllerPosition} is the end of the sender's controller log. */
    public record InventoryRequest(LogPosition controllerPosition) implements Message {}

    /**
     * What one node stores.
     *
     * @param knownNodes the nodes in version {@code metadataVersion} of the metadata
     * @param omitsRequester whether the node has continued without a log that the requester stores
     */
    record Inventory(
            NodeDescriptor node,
            List<StoredLog> logs,
            @Nullable StoredSchema schema,
            long metadataVersion,
            long historyNumber,
            List<NodeDescriptor> knownNodes,
            boolean omitsRequester)
            implements Message {}

    private final NodeRuntime runtime;
    private final RpcEndpoint rpc;
    private final List<ReplicationHost> replicationHosts;
    private final ClusterBootstrap bootstrap;
    private final NodeDescriptor descriptor;
    private final @Nullable ClusterIdentity identity;
    private final Survivors survivors = new Survivors();
    private final Set<Integer> requiredNodeIds = new TreeSet<>();
    private @Nullable Inventory newestInventory;
    private @Nullable Consumer<Survivors> onDiscovered;
    private boolean isPolling;
    private boolean hasFinished;
    private boolean isFinal;
    private long pollCount;

    public SurvivorDiscovery(
            NodeRuntime runtime,
            RpcEndpoint rpc,
            List<ReplicationHost> replicationHosts,
            ClusterBootstrap bootstrap,
            NodeDescriptor descriptor,
            @Nullable ClusterIdentity identity) {
        this.runtime = runtime;
        this.rpc = rpc;
        this.replicationHosts = replicationHosts;
        this.bootstrap = bootstrap;
        this.descriptor = descriptor;
        this.identity = identity;
        requiredNodeIds.add(runtime.nodeId());
        requiredNodeIds.addAll(bootstrap.survivingNodeIds());
    }

    /**
     * Runs {@code callback} once all survivors have answered, {@code extraNodes} included, or at once in a
     * normal start. A later call replaces a callback that has not run.
     */
    public void discoverSurvivors(Collection<ClusterNode> extraNodes, Consumer<Survivors> callback) {
        if (!bootstrap.acceptDataLoss()) {
            callback.accept(survivors);
            return;
        }
        for (ClusterNode node : extraNodes) {
            if (!node.descriptor().isSidecar()) {
                requiredNodeIds.add(node.nodeId());
                setPeerAddress(node.descriptor());
            }
        }
        onDiscovered = callback;
        finishIfComplete();
        if (!isPolling) {
            pollMissingNodes();
        }
    }

    /** Includes a node that has contacted this one in every discovery that has not finished. */
    public void addNode(int nodeId) {
        requiredNodeIds.add(nodeId);
    }

    /** Signals that the shards have been placed according to the survivors so far. */
    public void markFinal() {
        isFinal = true;
    }

    /** {@code metadata} is the latest that this node has, and {@code hasJoined} says whether it is from the feed. */
    public void answerRequest(
            int requesterId,
            InventoryRequest request,
            @Nullable ClusterMetadata metadata,
            @Nullable StoredSchema schema,
            boolean hasJoined,
            Consumer<Message> responder) {
        addNode(requesterId);
        boolean isTooLate = isFinal
                || (hasFinished
                        && !survivors
                                .getBestPosition(GroupPlacement.CONTROLLER_GROUP_ID)
                                .isAtLeast(request.controllerPosition()));
        boolean omitsRequester = isTooLate && !hasJoined && !survivors.contains(requesterId);
        collectLogs(
                0,
                new ArrayList<>(),
                logs -> responder.accept(
                        metadata == null
                                ? new Inventory(descriptor, logs, schema, 0, 0, List.of(), omitsRequester)
                                : new Inventory(
                                        descriptor,
                                        logs,
                                        schema,
                                        metadata.version(),
                                        CutChain.getHistoryNumber(metadata),
                                        metadata.nodes().values().stream()
                                                .map(ClusterNode::descriptor)
                                                .filter(node -> !node.isSidecar())
                                                .toList(),
                                        omitsRequester)));
    }

    /** Visits the lane of each host from {@code hostIndex} on, and returns to this one. */
    private void collectLogs(int hostIndex, List<StoredLog> logs, Consumer<List<StoredLog>> onCollected) {
        if (hostIndex == replicationHosts.size()) {
            rpc.endpoint().loop().execute(() -> onCollected.accept(logs));
            return;
        }
        ReplicationHost host = replicationHosts.get(hostIndex);
        runtime.loop(host.lane()).execute(() -> {
            logs.addAll(host.listStoredLogs());
            collectLogs(hostIndex + 1, logs, onCollected);
        });
    }

    private void pollMissingNodes() {
        isPolling = onDiscovered != null;
        if (!isPolling) {
            return;
        }
        Set<Integer> missingIds = listMissingNodeIds();
        if (++pollCount % POLLS_PER_WARNING == 0) {
            LOG.warn("The forced recovery waits for nodes {}; start them, or name them as lost", missingIds);
        }
        var request = new InventoryRequest(replicationHosts.getFirst().listStoredLogs().stream()
                .filter(log -> log.groupId() == GroupPlacement.CONTROLLER_GROUP_ID)
                .map(StoredLog::lastPosition)
                .findAny()
                .orElse(LogPosition.ZERO));
        for (int nodeId : missingIds) {
            var _ = rpc.call(
                    Service.CONTROLLER.addressOn(nodeId),
                    request,
                    REQUEST_TIMEOUT_NANOS,
                    response -> onInventory((Inventory) response),
                    () -> {});
        }
        rpc.endpoint().loop().schedule(POLL_INTERVAL_NANOS, this::pollMissingNodes);
    }

    /** Ends the discovery, because a leader has admitted this node. */
    public void cancel() {
        onDiscovered = null;
    }

    private void onInventory(Inventory inventory) {
        if (onDiscovered == null) {
            return;
        }
        if (isOmittedBy(inventory)) {
            runtime.halt(new IllegalStateException(HistoryRestart.describeOmittedNode(runtime.nodeId())));
            return;
        }
        survivors.add(inventory.node(), inventory.logs(), inventory.schema());
        if (newestInventory == null || inventory.metadataVersion() > newestInventory.metadataVersion()) {
            newestInventory = inventory;
            inventory.knownNodes().forEach(this::setPeerAddress);
        }
        finishIfComplete();
    }

    private boolean isOmittedBy(Inventory inventory) {
        return identity != null
                && (inventory.omitsRequester()
                        || (inventory.historyNumber() > identity.historyNumber()
                                && inventory.knownNodes().stream()
                                        .noneMatch(node -> node.nodeId() == runtime.nodeId())));
    }

    private void finishIfComplete() {
        Consumer<Survivors> callback = onDiscovered;
        if (callback != null && listMissingNodeIds().isEmpty()) {
            onDiscovered = null;
            hasFinished = true;
            callback.accept(survivors);
        }
    }

    private Set<Integer> listMissingNodeIds() {
        Set<Integer> nodeIds = new TreeSet<>(requiredNodeIds);
        nodeIds.addAll(survivors.listMemberIds());
        if (newestInventory == null || newestInventory.knownNodes().isEmpty()) {
            nodeIds.addAll(bootstrap.seedIds());
        } else {
            newestInventory.knownNodes().forEach(node -> nodeIds.add(node.nodeId()));
        }
        nodeIds.removeIf(
                nodeId -> survivors.contains(nodeId) || bootstrap.lostNodeIds().contains(nodeId));
        return nodeIds;
    }

    /** The address of a seed, or of a node that has answered, is more recent than a stored one. */
    private void setPeerAddress(NodeDescriptor node) {
        if (!bootstrap.seedIds().contains(node.nodeId()) && !survivors.contains(node.nodeId())) {
            runtime.network().setPeerAddress(node.nodeId(), node.peerAddress());
        }
    }
}
