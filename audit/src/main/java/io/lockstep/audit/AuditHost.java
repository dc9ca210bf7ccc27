package io.lockstep.audit;

import io.lockstep.audit.worker.AuditMemory;
import io.lockstep.audit.worker.AuditWorker;
import io.lockstep.audit.worker.ChangeSumJobs;
import io.lockstep.audit.worker.RowPacer;
import io.lockstep.audit.worker.RunningJob;
import io.lockstep.audit.worker.WorkerContext;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.audit.AuditClient;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.audit.AuditPlacement;
import io.lockstep.protocol.audit.AuditStatus;
import io.lockstep.protocol.cluster.AuditRecord;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.ControllerClient;
import io.lockstep.protocol.shard.ShardScanner;
import io.lockstep.protocol.view.LocalViews;
import io.lockstep.protocol.view.client.RoutingViewClient;
import io.lockstep.protocol.view.client.ViewAuditClient;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.sql.SqlError;
import io.micrometer.core.instrument.Counter;
import java.util.List;
import java.util.function.Consumer;

/** The audit of one node: its workers, and its coordinator, which is idle on all nodes but one. */
public final class AuditHost {
    private AuditHost() {}

    private record Coordinator(VerifyQueue verifications, AuditMonitor monitor, MismatchHandler mismatches)
            implements AuditWorker.Coordinator {
        @Override
        public RunningJob verifyRelation(int relationId, Consumer<AuditRecord> onFinished, Consumer<SqlError> onError) {
            return verifications.verifyRelation(relationId, onFinished, onError)::cancel;
        }

        @Override
        public List<AuditStatus> listStatuses() {
            return monitor.listStatuses();
        }

        @Override
        public void onMismatch(AuditMessage.ReportMismatch report) {
            mismatches.onMismatch(report);
        }
    }

    public static void start(NodeRuntime runtime, ClusterView cluster, long memoryBytes) {
        AuditMemory memory = new AuditMemory(memoryBytes, runtime);
        // Prometheus detects the first difference only if it has scraped the counter at zero.
        for (String outcome : List.of("equal", "different", "failed")) {
            runtime.metrics().counter(RelationAudit.OUTCOME_METRIC, "outcome", outcome);
        }
        Counter rowCounter = runtime.metrics().counter("lockstep.audit.rows");
        for (int i = 0; i < AuditPlacement.WORKERS_PER_NODE; i++) {
            Address address = AuditPlacement.getWorker(runtime.nodeId(), i);
            int lane = address.lane();
            EventLoop loop = runtime.loop(lane);
            loop.execute(() -> {
                var context = new WorkerContext(
                        runtime,
                        loop,
                        new ShardScanner(runtime, lane, cluster),
                        new ViewAuditClient(runtime, lane),
                        new AuditClient(runtime, lane, cluster),
                        memory,
                        new RowPacer(loop),
                        rowCounter);
                Coordinator coordinator = lane == Service.AUDIT.lane() ? startCoordinator(context, cluster) : null;
                RpcEndpoint.bind(
                        runtime.network(),
                        address,
                        new AuditWorker(context, new ChangeSumJobs(runtime, lane, cluster, memory), coordinator));
            });
        }
    }

    private static Coordinator startCoordinator(WorkerContext worker, ClusterView cluster) {
        NodeRuntime runtime = worker.runtime();
        int lane = Service.AUDIT.lane();
        var context = new AuditContext(
                runtime,
                worker.loop(),
                cluster,
                new ControllerClient(runtime, lane, cluster),
                worker.scanner(),
                new RoutingViewClient(runtime, lane, cluster, LocalViews.NONE),
                worker.replicas(),
                worker.workers(),
                worker.memory());
        AuditMonitor monitor = new AuditMonitor(context);
        VerifyQueue verifications = new VerifyQueue(context, monitor);
        monitor.scheduleRefresh();
        new AuditScheduler(context, monitor, verifications).schedulePass();
        MismatchHandler mismatches = new MismatchHandler(context, verifications);
        new ChecksumMonitor(context, mismatches::onMismatch).scheduleRound();
        return new Coordinator(verifications, monitor, mismatches);
    }
}
