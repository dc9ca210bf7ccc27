package io.lockstep.view.replica;

import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.stream.StreamSubscriber;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.view.memory.ViewHeap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * What one replica needs from its node.
 *
 * @param requestStep schedules a call of {@link ViewReplica#step} on this replica
 * @param requestPass the same for every replica
 */
public record ReplicaContext(
        NodeRuntime runtime,
        ClusterView cluster,
        RpcEndpoint rpc,
        StreamSubscriber subscriber,

        MemoryBudget memory,
        ViewHeap heap,
        CutHistory history,
        IdleReplicas idleReplicas,
        Runnable requestStep,
        Runnable requestPass) {
    public ReplicaContext withRequestStep(Runnable value) {
        return new ReplicaContext(
                runtime, cluster, rpc, subscriber, memory, heap, history, idleReplicas, value, requestPass);
    }

    EventLoop loop() {
        return rpc.endpoint().loop();
    }

    /** Like {@link EventLoop#runBlocking}, but holds {@code byteCount} of {@code pool} until the callback has run. */
    <T> void runBlocking(
            MemoryPool pool, long byteCount, Callable<T> work, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
        pool.reserveWhenAvailable(
                byteCount,
                loop(),
                reservation -> loop().runBlocking(
                                work,
                                result -> {
                                    onSuccess.accept(result);
                                    reservation.release();
                                },
                                failure -> {
                                    onFailure.accept(failure);
                                    reservation.release();
                                }));
    }
}
