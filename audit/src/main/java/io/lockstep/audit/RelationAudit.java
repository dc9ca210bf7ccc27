package io.lockstep.audit;

import io.lockstep.protocol.audit.AuditStatus;
import io.lockstep.protocol.cluster.AuditRecord;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.ReplicaFailures;
import io.lockstep.runtime.Cancellable;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.CatalogObject;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Audits every dataflow of one relation at one cut.
 *
 * <ol>
 *   <li>Digests the reference query and, meanwhile, every replica. Each replica also compares its disk with its memory.
 *   <li>Compares each replica that does not have the cut with a sibling, at a later cut.
 *   <li>If digests differ, reads the differing buckets from the replicas.
 *   <li>Starts the repair, which discards the rows of those replicas.
 *   <li>Runs the reference query again to name the differing rows, and records the result.
 * </ol>
 *
 * <p>A background audit skips steps 2, 3 and 5, and hands a difference over to a detailed audit at a new cut.
 */
final class RelationAudit {
    static final String OUTCOME_METRIC = "lockstep.audits";

    private static final Logger LOG = LoggerFactory.getLogger(RelationAudit.class);

    /**
     * What the audits of several relations at {@code cut} share.
     *
     * @param digestBytes the size of all digests of one relation
     */
    record SharedResources(
            PassWorkers workers,
            Cut cut,
            ReferenceRun reference,
            SharedPin tablePin,
            SharedPin viewPin,
            long digestBytes) {}

    private final AuditContext context;
    private final int relationId;
    private final AuditMode mode;
    private final ReferenceRun reference;
    private final Consumer<AuditRecord> onFinished;
    private final Consumer<SqlError> onError;
    private final Cut cut;
    private final String relationName;
    private final List<DataflowAudit> dataflows;
    private final List<Dataflow> skippingDataflows;
    private final Cancellable tablePin;
    private final Cancellable viewPin;
    private Cancellable detailedAudit = Cancellable.NONE;
    private boolean isStopped;

    RelationAudit(
            AuditContext context,
            int relationId,
            SharedResources shared,
            Consumer<AuditRecord> onFinished,
            Consumer<SqlError> onError) {
        this.context = context;
        this.relationId = relationId;
        this.mode = shared.workers().getMode();
        this.reference = shared.reference();
        this.onFinished = onFinished;
        this.onError = onError;
        this.cut = shared.cut();
        ClusterMetadata metadata = context.cluster().metadata();
        CatalogObject relation = metadata.catalog().findRelation(relationId);
        relationName = relation == null ? Integer.toString(relationId) : relation.name();
        List<Dataflow> readable = metadata.dataflows().listByRelation(relationId).stream()
                .filter(dataflow -> !dataflow.definition().isChangeFeed() && dataflow.isReadableAt(cut.number()))
                .toList();
        skippingDataflows = readable.stream()
                .filter(dataflow -> AuditCutChoice.skipsCut(dataflow, cut))
                .toList();
        // A shared table counts as an index without rows, so that its storage is verified. The row count comes from the
        // last.
        List<Dataflow> audited = Stream.concat(
                        readable.stream()
                                .flatMap(user -> metadata.dataflows().listUsedBy(user).stream())
                                .distinct()
                                .filter(table -> table.isReadableAt(cut.number())),
                        readable.stream())
                .toList();
        long digestBytes = shared.digestBytes() / Math.max(1, audited.size());
        dataflows = audited.stream()
                .filter(dataflow -> !AuditCutChoice.skipsCut(dataflow, cut))
                .map(dataflow -> new DataflowAudit(context, dataflow, cut, shared.workers(), digestBytes))
                .toList();
        tablePin = shared.tablePin().addHolder();
        viewPin = shared.viewPin().addHolder();
    }

    /** Returns whether an audit at a later cut may succeed after {@code error}. */
    static boolean isTransient(SqlError error) {
        return error.sqlState().equals(SqlState.CANNOT_CONNECT_NOW)
                || error.sqlState().equals(SqlState.SNAPSHOT_TOO_OLD);
    }

    AuditStatus.Progress getProgress() {
        return dataflows.stream()
                .flatMap(DataflowAudit::listProgress)
                .reduce(new AuditStatus.Progress(mode.isBackground(), 0, 0, 0), AuditStatus.Progress::add);
    }

    /** Adds the queries of the relation to the shared {@link ReferenceRun}, which the caller starts afterwards. */
    void start() {
        Map<Long, SqlError> failures = context.cluster().viewBacklog().failures();
        for (ReplicaCheck check : listChecks()) {
            SqlError failure = failures.get(check.replica().dataflowId());
            if (failure != null && ReplicaFailures.isLimitExceeded(failure)) {
                fail(new SqlError(
                        failure.sqlState(), "\"" + relationName + "\" cannot be maintained: " + failure.message()));
                return;
            }
        }
        Runnable onSideDone = Steps.createCountdown(2, guardStep(this::compareDigests));
        Steps.runConcurrently(
                dataflows,
                (dataflow, onDone) -> dataflow.computeExpectedDigests(reference, onDone, this::fail),
                onSideDone);
        Steps.runConcurrently(dataflows, DataflowAudit::checkReplicas, () -> {
            if (mode.isBackground()) {
                viewPin.cancel();
            }
            onSideDone.run();
        });
    }

    private void compareDigests() {
        dataflows.forEach(DataflowAudit::compareDigests);
        boolean hasDifferingRows = listChecks().stream().anyMatch(ReplicaCheck::hasDifferingRows);
        if (mode instanceof AuditMode.Background background && hasDifferingRows) {
            detailedAudit = background
                    .verifications()
                    .verifyRelation(relationId, this::onDetailedAuditFinished, _ -> repairAndFinish());
        } else if (mode.isBackground()) {
            repairAndFinish();
        } else if (listChecks().stream().anyMatch(ReplicaCheck::needsRepair)) {
            Steps.runConcurrently(dataflows, DataflowAudit::fetchSamples, this::repairAndFinish);
        } else {
            Steps.runConcurrently(dataflows, DataflowAudit::compareWithSiblings, this::repairAndFinish);
        }
    }

    private void onDetailedAuditFinished(AuditRecord audit) {
        if (audit.mismatchCount() == 0) {
            // Later writes have hidden the difference, but its cause may remain.
            repairAndFinish();
        } else {
            stop();
            onFinished.accept(audit);
        }
    }

    /** Repairs a known difference even if the audit has been cancelled. */
    private void repairAndFinish() {
        Repairs.start(
                context,
                relationId,
                listChecks(),
                guardStep(() -> Steps.runSequentially(dataflows, DataflowAudit::completeSamples, this::finish)));
    }

    private void finish() {
        AuditFindings findings = new AuditFindings();
        dataflows.forEach(dataflow -> dataflow.reportTo(findings));
        skippingDataflows.forEach(dataflow -> findings.addFinding(
                0, "generation " + dataflow.id() + ": not compared, because it lags and skips this cut"));
        if (findings.getMismatchCount() > 0) {
            LOG.error(
                    "{} has {} differing rows at cut {}; see lockstep.audits",
                    relationName,
                    findings.getMismatchCount(),
                    cut.number());
        } else if (!isComplete()) {
            fail(createIncompleteError().withDetail(findings.getDetail()));
            return;
        }
        stop();
        countOutcome(findings.getMismatchCount() == 0 ? "equal" : "different");
        AuditRecord audit = findings.toRecord(
                relationId, relationName, cut.number(), context.loop().wallClockMicros());
        context.controller().recordAudit(audit).addCallback((_, failure) -> {
            if (failure != null) {
                LOG.warn("Could not record the audit of {}: {}", relationName, failure.getMessage());
            }
            onFinished.accept(audit);
        });
    }

    private boolean isComplete() {
        return !dataflows.isEmpty()
                && dataflows.stream().allMatch(DataflowAudit::coversAllPartitions)
                && (mode.isBackground()
                        || (skippingDataflows.isEmpty()
                                && listChecks().stream().noneMatch(ReplicaCheck::isIncomplete)));
    }

    private SqlError createIncompleteError() {
        for (ReplicaCheck check : listChecks()) {
            SqlError cause = check.getLimitError();
            if (cause != null) {
                return new SqlError(cause.sqlState(), "\"" + relationName + "\" cannot be read: " + cause.message());
            }
        }
        // Computing the view again would not help a replica that has had minutes to catch up.
        return new SqlError(
                listChecks().stream().anyMatch(ReplicaCheck::hasTimedOut)
                        ? SqlState.LOCK_NOT_AVAILABLE
                        : SqlState.CANNOT_CONNECT_NOW,
                "not all replicas of \"" + relationName + "\" are readable at cut " + cut.number());
    }

    private void fail(SqlError error) {
        stop();
        countOutcome("failed");
        onError.accept(error);
    }

    void stop() {
        isStopped = true;
        detailedAudit.cancel();
        dataflows.forEach(DataflowAudit::cancel);
        tablePin.cancel();
        viewPin.cancel();
    }

    private Runnable guardStep(Runnable step) {
        return () -> {
            if (!isStopped) {
                step.run();
            }
        };
    }

    private List<ReplicaCheck> listChecks() {
        return dataflows.stream()
                .flatMap(dataflow -> dataflow.getChecks().stream())
                .toList();
    }

    private void countOutcome(String outcome) {
        context.runtime().metrics().counter(OUTCOME_METRIC, "outcome", outcome).increment();
    }
}
