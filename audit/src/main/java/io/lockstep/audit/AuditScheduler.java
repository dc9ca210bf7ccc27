package io.lockstep.audit;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Maps;
import io.lockstep.protocol.audit.AuditPlacement;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.Dataflow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** The continuous audit. One node coordinates it, and takes one relation at a time. */
final class AuditScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(AuditScheduler.class);
    private static final long PASS_INTERVAL_NANOS = SECONDS.toNanos(20);

    /** Without a write or a restart, only a hardware fault can change the outcome of a pass. */
    private static final long IDLE_PASS_INTERVAL_NANOS = HOURS.toNanos(1);

    /** A rebuild, a failover or an overload fails single passes, which needs no operator. */
    private static final int FAILED_PASSES_BEFORE_WARNING = 3;

    private final AuditContext context;
    private @Nullable ClusterState verifiedState;
    private long verifiedAtNanos;
    private int consecutiveFailedPassCount;
    private boolean isPassClean;

    /** What changes with every write, rebuild, replica move and restart. */
    private record ClusterState(
            long cutNumber, Map<Long, List<List<Integer>>> replicasByDataflow, Map<Integer, ClusterNode> nodes) {}

    AuditScheduler(AuditContext context) {
        this.context = context;
    }

    void schedulePass() {
        context.loop().schedule(PASS_INTERVAL_NANOS, this::runPass);
    }

    private void runPass() {
        ClusterMetadata metadata = context.cluster().metadata();
        ClusterState state = new ClusterState(
                context.cluster().latestCut().number(),
                Maps.transformValues(metadata.dataflows(), Dataflow::viewNodeIds),
                metadata.nodes());
        if (!isCoordinator()
                || (state.equals(verifiedState)
                        && context.loop().nowNanos() - verifiedAtNanos < IDLE_PASS_INTERVAL_NANOS)) {
            schedulePass();
            return;
        }
        List<Integer> relationIds = new ArrayList<>(AuditPlacement.listRelationIds(metadata));
        // With a fixed order, a node that restarts often would never reach the last relations.
        Collections.shuffle(relationIds, context.loop().random());
        isPassClean = true;
        Steps.runSequentially(relationIds, this::auditRelation, () -> finishPass(state));
    }

    private void finishPass(ClusterState state) {
        verifiedState = isPassClean ? state : null;
        verifiedAtNanos = context.loop().nowNanos();
        consecutiveFailedPassCount = isPassClean ? 0 : consecutiveFailedPassCount + 1;
        schedulePass();
    }

    private boolean isCoordinator() {
        return context.cluster().isConnected()
                && AuditPlacement.listViewNodeIds(context.cluster().metadata())
                                .indexOf(context.runtime().nodeId())
                        == 0;
    }

    private void auditRelation(int relationId, Runnable onDone) {
        if (!isCoordinator()) {
            isPassClean = false;
            context.loop().execute(onDone);
            return;
        }
        RelationAudit.start(
                context,
                relationId,
                AuditMode.BACKGROUND,
                audit -> {
                    isPassClean &= audit.detail().isEmpty();
                    onDone.run();
                },
                error -> {
                    isPassClean = false;
                    boolean isExpected = RelationAudit.isTransient(error)
                            && consecutiveFailedPassCount < FAILED_PASSES_BEFORE_WARNING;
                    LOG.atLevel(isExpected ? Level.DEBUG : Level.WARN)
                            .log(
                                    "Could not audit relation {}: {} (SQLSTATE {})",
                                    relationId,
                                    error.message(),
                                    error.sqlState());
                    onDone.run();
                });
    }
}
