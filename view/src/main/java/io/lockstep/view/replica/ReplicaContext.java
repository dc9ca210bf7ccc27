package io.lockstep.view.replica;

import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.stream.StreamSubscriber;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.storage.StateStore;

/**
 * What the replicas of one node share.
 *
 * @param requestStep schedules a call of {@link ViewReplica#step} on every replica
 * @param onStoreCorrupted reports that {@code store} must be replaced as a whole
 */
public record ReplicaContext(
        NodeRuntime runtime,
        ClusterView cluster,
        RpcEndpoint rpc,
        StreamSubscriber subscriber,
        StateStore store,
        MemoryBudget memory,
        CutHistory history,
        Runnable requestStep,
        Runnable onStoreCorrupted) {
    EventLoop loop() {
        return rpc.endpoint().loop();
    }
}
