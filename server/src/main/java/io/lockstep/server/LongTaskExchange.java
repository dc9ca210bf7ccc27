package io.lockstep.server;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.work.BusyLoop;
import io.lockstep.runtime.work.LongTask;
import io.lockstep.runtime.work.TaskOwner;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tells the other replicas of this node's groups that an event loop is busy, so that they wait for it, and which request is
 * blocking it, so that its resend does not block the next leader.
 */
final class LongTaskExchange {
    private final NodeRuntime runtime;
    private final ClusterView cluster;

    private LongTaskExchange(NodeRuntime runtime, ClusterView cluster) {
        this.runtime = runtime;
        this.cluster = cluster;
    }

    static void start(NodeRuntime runtime, ClusterView cluster) {
        var exchange = new LongTaskExchange(runtime, cluster);
        for (int lane = 0; lane < runtime.loopCount(); lane++) {
            Endpoint endpoint =
                    runtime.network().bind(Service.WATCHDOG.addressOn(runtime.nodeId(), lane), exchange::onMessage);
            runtime.loop(lane).taskTracker().setLongTaskListener(task -> exchange.sendTask(endpoint, task));
            runtime.loop(lane).taskTracker().setBusyLoopListener(() -> exchange.sendBusyLoop(endpoint));
        }
    }

    private void onMessage(Address sender, Message message) {
        if (message instanceof LongTask task) {
            recordTask(task);
        } else {
            runtime.network().getPeerHealth().recordSlowTransfer(sender.nodeId());
        }
    }

    private void sendBusyLoop(Endpoint endpoint) {
        ClusterMetadata metadata = cluster.metadata();
        Stream.concat(Stream.of(metadata.controller()), metadata.shards().stream())
                .map(GroupPlacement::hostNodeIds)
                .filter(hostIds -> hostIds.contains(runtime.nodeId()))
                .flatMap(List::stream)
                .distinct()
                .filter(nodeId -> nodeId != runtime.nodeId())
                .forEach(nodeId -> endpoint.send(Service.WATCHDOG.addressOn(nodeId), new BusyLoop()));
    }

    private void sendTask(Endpoint endpoint, LongTask task) {
        ClusterMetadata metadata = cluster.metadata();

        List<Integer> replicaIds = switch (task.owner()) {
            case TaskOwner.ShardRequest request ->
                metadata.shards().get(request.shardId()).hostNodeIds();
            case TaskOwner.ControllerRequest _ -> metadata.controller().hostNodeIds();
            // The replicas of a projector evaluate a row at the same time.
            case TaskOwner.Index _ -> List.of();
        };
        replicaIds.stream()
                .filter(nodeId -> nodeId != runtime.nodeId())
                .forEach(nodeId -> endpoint.send(Service.WATCHDOG.addressOn(nodeId), task));
    }

    private void recordTask(LongTask task) {
        EventLoop loop = runtime.loop(
                task.owner() instanceof TaskOwner.ShardRequest request
                        ? cluster.metadata().getShardLane(runtime.nodeId(), request.shardId())
                        : Service.CONTROLLER.lane());
        loop.execute(() -> loop.taskTracker().recordPeerTask(task, loop.nowNanos()));
    }
}
