package io.lockstep.projector;

import io.lockstep.projector.input.ShardInputs;
import io.lockstep.projector.stage.StageServices;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.stream.StreamSubscriber;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.rpc.RpcEndpoint;
import java.util.List;
import java.util.function.Consumer;

/** The collaborators that the replicas of one {@link ProjectorWorker} share. */
record ProjectorServices(
        ClusterView cluster,
        RpcEndpoint rpc,
        StageServices stages,
        ShardInputs shardInputs,
        StreamSubscriber subscriber,
        MemoryPool downloads,
        Consumer<Exception> onStoreFailure) {
    EventLoop loop() {
        return rpc.endpoint().loop();
    }

    int nodeId() {
        return rpc.endpoint().address().nodeId();
    }

    List<Integer> getReplicaNodeIds(long dataflowId, int partition) {
        return cluster.metadata().getProjectorNodeIds(dataflowId, partition);
    }
}
