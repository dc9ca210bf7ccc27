package io.lockstep.audit;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.audit.AuditPlacement;
import io.lockstep.runtime.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The continuous audit: passes over the relations that are assigned to this node, one relation at a time. */
final class AuditScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(AuditScheduler.class);
    private static final long PASS_INTERVAL_NANOS = SECONDS.toNanos(20);

    private final AuditContext context;

    AuditScheduler(AuditContext context) {
        this.context = context;
    }

    void schedulePass() {
        context.loop().schedule(PASS_INTERVAL_NANOS, this::runPass);
    }

    private void runPass() {
        List<Integer> relationIds =
                new ArrayList<>(AuditPlacement.listRelationIds(context.cluster().metadata()));
        // With a fixed order, a node that restarts often would never reach the last relations.
        Collections.shuffle(relationIds, context.loop().random());
        Steps.runSequentially(relationIds, this::auditIfAssigned, this::schedulePass);
    }

    private void auditIfAssigned(int relationId, Runnable onDone) {
        Address worker = AuditPlacement.findWorker(context.cluster().metadata(), relationId);
        if (worker == null
                || worker.nodeId() != context.runtime().nodeId()
                || !context.cluster().isConnected()) {
            context.loop().execute(onDone);
            return;
        }
        RelationAudit.start(context, relationId, AuditMode.BACKGROUND, _ -> onDone.run(), error -> {
            LOG.warn("Could not audit relation {}: {} (SQLSTATE {})", relationId, error.message(), error.sqlState());
            onDone.run();
        });
    }
}
