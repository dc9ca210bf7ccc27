package io.lockstep.audit;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Maps;
import io.lockstep.protocol.audit.AuditPlacement;
import io.lockstep.protocol.cluster.AuditRecord;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.sql.SqlError;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The continuous audit. The coordinator runs one paced pass over all relations at a time. */
final class AuditScheduler implements AuditPass.Listener {
    private static final long PASS_INTERVAL_NANOS = SECONDS.toNanos(20);

    private final AuditContext context;
    private final AuditMonitor monitor;
    private final AuditMode mode;
    private final PassPace pace = new PassPace();
    private @Nullable ClusterState verifiedState;
    private long verifiedAtNanos;
    private boolean isPassClean;

    /** What changes with every write, rebuild, replica move and restart. */
    private record ClusterState(
            long cutNumber, Map<Long, List<List<Integer>>> replicasByDataflow, Map<Integer, ClusterNode> nodes) {}

    AuditScheduler(AuditContext context, AuditMonitor monitor, VerifyQueue verifications) {
        this.context = context;
        this.monitor = monitor;
        this.mode = new AuditMode.Background(
                () -> pace.updateRate(context.loop().nowNanos(), context.getTargetPassNanos()), verifications);
    }

    void schedulePass() {
        context.loop().schedule(PASS_INTERVAL_NANOS, this::runPass);
    }

    @Override
    public void onFinished(int relationId, AuditRecord audit) {
        isPassClean &= audit.detail().isEmpty();
    }

    @Override
    public void onError(int relationId, SqlError error) {
        isPassClean = false;
    }

    private void runPass() {
        ClusterMetadata metadata = context.cluster().metadata();
        ClusterState state = new ClusterState(
                context.cluster().latestCut().number(),
                Maps.transformValues(metadata.dataflows(), Dataflow::viewNodeIds),
                metadata.nodes());
        // Without a write or a restart, only a hardware fault can change the outcome of a pass.
        boolean isResting = state.equals(verifiedState)
                && context.loop().nowNanos() - verifiedAtNanos < context.getTargetPassNanos() - PASS_INTERVAL_NANOS;
        List<Integer> relationIds = AuditPlacement.listRelationIds(metadata);
        if (!context.isCoordinator() || isResting || relationIds.isEmpty()) {
            schedulePass();
            return;
        }
        isPassClean = true;
        pace.startPass(context.loop().nowNanos(), context.getTargetPassNanos());
        monitor.startPass(mode, relationIds, this, () -> finishPass(state));
    }

    private void finishPass(ClusterState state) {
        verifiedState = isPassClean ? state : null;
        verifiedAtNanos = context.loop().nowNanos();
        pace.finishPass(verifiedAtNanos, context.getTargetPassNanos());
        schedulePass();
    }
}
