package io.lockstep.view.replica;

import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.stream.StreamSubscriber;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.rpc.RpcEndpoint;

/**
 * What the replicas of one node share.
 *
 * @param requestStep schedules a call of {@link ViewReplica#step} on every replica
 */
public record ReplicaContext(
        NodeRuntime runtime,
        ClusterView cluster,
        RpcEndpoint rpc,
        StreamSubscriber subscriber,

        MemoryBudget memory,
        CutHistory history,
        Runnable requestStep) {
    EventLoop loop() {
        return rpc.endpoint().loop();
    }
}
