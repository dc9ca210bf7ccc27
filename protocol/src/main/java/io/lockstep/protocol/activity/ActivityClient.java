package io.lockstep.protocol.activity;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.runtime.rpc.RpcRequest;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Sends {@link ActivityMessage}s to the gateways of a cluster. Use it on the loop of its lane. */
public final class ActivityClient {
    /** A process id is the node id times this, plus a number that is unique within the node. */
    public static final int PROCESS_IDS_PER_NODE = 100_000;

    private static final int NODE_ID_MODULUS = Integer.MAX_VALUE / PROCESS_IDS_PER_NODE;
    private static final long TIMEOUT_NANOS = SECONDS.toNanos(3);

    private final RpcEndpoint rpc;
    private final ClusterView cluster;
    private final int localNodeId;

    public ActivityClient(NodeRuntime runtime, int lane, ClusterView cluster) {
        this.rpc = RpcEndpoint.bindClient(runtime.network(), lane);
        this.cluster = cluster;
        this.localNodeId = runtime.nodeId();
    }

    /** Sidecars count down from the highest range, because their random ids would collide. */
    public static int getFirstProcessId(NodeDescriptor node) {
        return Math.floorMod(node.isSidecar() ? -node.sidecarNumber() : node.nodeId(), NODE_ID_MODULUS)
                * PROCESS_IDS_PER_NODE;
    }

    /** Sends {@code request} to every live gateway, and returns the ids of the nodes that did not respond. */
    public <R extends Message> LoopFuture<List<Integer>> callAll(RpcRequest<R> request, Consumer<R> onResponse) {
        return call(_ -> true, request, onResponse);
    }

    /** Like {@link #callAll}, for the gateway that assigns the process id of {@code signal}. */
    public LoopFuture<List<Integer>> sendSignal(
            ActivityMessage.Signal signal, Consumer<ActivityMessage.SignalResult> onResponse) {
        int firstProcessId = signal.processId() - signal.processId() % PROCESS_IDS_PER_NODE;
        return call(node -> getFirstProcessId(node) == firstProcessId, signal, onResponse);
    }

    private <R extends Message> LoopFuture<List<Integer>> call(
            Predicate<NodeDescriptor> nodeFilter, RpcRequest<R> request, Consumer<R> onResponse) {
        Set<Integer> silentNodeIds = new TreeSet<>();
        List<LoopFuture<Void>> calls = cluster.metadata().nodes().values().stream()
                .filter(node -> node.hasRole(Role.GATEWAY) && (node.isLive() || node.nodeId() == localNodeId))
                .filter(node -> nodeFilter.test(node.descriptor()))
                .map(ClusterNode::nodeId)
                .map(nodeId -> rpc.call(Service.GATEWAY.addressOn(nodeId), request, TIMEOUT_NANOS)
                        .exceptionally(_ -> {
                            silentNodeIds.add(nodeId);
                            return null;
                        })
                        .thenAccept(response -> Optional.ofNullable(response).ifPresent(onResponse)))
                .toList();
        return LoopFuture.allOf(calls).thenApply(_ -> List.copyOf(silentNodeIds));
    }
}
