package io.lockstep.audit;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.audit.AuditClient;
import io.lockstep.protocol.audit.AuditPlacement;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.ControllerClient;
import io.lockstep.protocol.shard.ShardScanner;
import io.lockstep.protocol.view.LocalViews;
import io.lockstep.protocol.view.client.RoutingViewClient;
import io.lockstep.protocol.view.client.ViewAuditClient;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.rpc.RpcEndpoint;
import java.util.List;

/** The audit of one node: its workers, and the scheduler of the continuous audit. */
public final class AuditHost {
    private static final double BACKGROUND_CPU_SHARE = 0.015;

    private AuditHost() {}

    public static void start(NodeRuntime runtime, ClusterView cluster, long memoryBytes) {
        AuditMemory memory = new AuditMemory(memoryBytes, runtime);
        // Prometheus detects the first difference only if it has scraped the counter at zero.
        for (String outcome : List.of("equal", "different", "failed")) {
            runtime.metrics().counter(RelationAudit.OUTCOME_METRIC, "outcome", outcome);
        }
        for (int i = 0; i < AuditPlacement.WORKERS_PER_NODE; i++) {
            int lane = Service.AUDIT.lane() + i;
            EventLoop loop = runtime.loop(lane);
            loop.execute(() -> {
                AuditContext context = new AuditContext(
                        runtime,
                        Service.AUDIT.addressOn(runtime.nodeId(), lane),
                        loop,
                        new ThrottledExecutor(loop, () -> BACKGROUND_CPU_SHARE),
                        new ThrottledExecutor(
                                loop, new AdaptiveCpuShare(loop, runtime.loop(Service.SHARD.lane()))::getShare),
                        cluster,
                        new ControllerClient(runtime, lane, cluster),
                        new ShardScanner(runtime, lane, cluster),
                        new RoutingViewClient(runtime, lane, cluster, LocalViews.NONE),
                        new ViewAuditClient(runtime, lane),
                        new AuditClient(runtime, lane, cluster),
                        memory);
                RpcEndpoint.bind(runtime.network(), context.address(), new AuditWorker(context));
                if (lane == Service.AUDIT.lane()) {
                    new AuditScheduler(context).schedulePass();
                }
            });
        }
    }
}
