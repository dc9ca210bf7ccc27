package io.lockstep.audit;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.cluster.AuditRecord;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.cluster.DataflowMap;
import io.lockstep.sql.catalog.CatalogObject;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reacts to a checksum that differs between a projector and a consumer, or between the shards and a view replica. It starts an audit, which names and
 * quarantines any wrong rows. If that finds none, the projector's state may still be wrong, so it rebuilds the relation.
 */
final class MismatchHandler {
    private static final Logger LOG = LoggerFactory.getLogger(MismatchHandler.class);

    private static final long RETRY_DELAY_NANOS = MINUTES.toNanos(1);

    private final AuditContext context;
    private final VerifyQueue verifications;

    /** Consumers repeat their report every few seconds, for as long as the dataflow exists. */
    private final Set<Long> handledDataflowIds = new HashSet<>();

    MismatchHandler(AuditContext context, VerifyQueue verifications) {
        this.context = context;
        this.verifications = verifications;
    }

    /** A dataflow that is still being built is handled when a later report finds it active. */
    void onMismatch(AuditMessage.ReportMismatch report) {
        DataflowMap dataflows = context.cluster().metadata().dataflows();
        handledDataflowIds.retainAll(dataflows.keySet());
        Dataflow dataflow = dataflows.get(report.dataflowId());
        if (dataflow != null && dataflow.definition().isShared()) {
            dataflows.listUsers(dataflow).forEach(user -> handleMismatch(user, report));
        } else if (dataflow != null) {
            handleMismatch(dataflow, report);
        }
    }

    private void handleMismatch(Dataflow dataflow, AuditMessage.ReportMismatch report) {
        if (dataflow.state() != Dataflow.State.ACTIVE || !handledDataflowIds.add(dataflow.id())) {
            return;
        }
        DataflowDefinition definition = dataflow.definition();
        LOG.error("A checksum of {} differs: {}", definition.relationName(), report.description());
        if (definition.isChangeFeed()) {
            countDifference();
            return;
        }
        verifications.verifyRelation(
                definition.relationId(),
                audit -> {
                    if (audit.mismatchCount() == 0) {
                        recordAndRebuild(definition, report, audit.rowCount());
                    }
                },
                _ -> recordAndRebuild(definition, report, 0));
    }

    private void recordAndRebuild(DataflowDefinition definition, AuditMessage.ReportMismatch report, long rowCount) {
        ClusterMetadata metadata = context.cluster().metadata();
        CatalogObject relation = metadata.catalog().findRelation(definition.relationId());
        countDifference();
        if (relation == null) {
            return;
        }
        var record = new AuditRecord(
                relation.name(),
                report.cut(),
                rowCount,
                1,
                context.loop().wallClockMicros(),
                report.description(),
                relation.id());
        context.controller()
                .recordAudit(record)
                .thenCompose(_ -> context.controller().rebuild(relation.id()).effectiveCut())
                .addCallbacks(cut -> LOG.info("Relation {} is repaired from cut {}", relation.id(), cut), failure -> {
                    LOG.warn("Could not rebuild relation {}: {}", relation.id(), failure.getMessage());
                    context.loop().schedule(RETRY_DELAY_NANOS, () -> handledDataflowIds.remove(definition.id()));
                });
    }

    private void countDifference() {
        context.runtime()
                .metrics()
                .counter(RelationAudit.OUTCOME_METRIC, "outcome", "different")
                .increment();
    }
}
