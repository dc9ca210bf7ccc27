package io.lockstep.audit;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.audit.AuditPlacement;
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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Audits every dataflow of one relation at one cut.
 *
 * <ol>
 *   <li>Digests the reference query and, meanwhile, every replica. Each replica also compares its disk with its memory.
 *   <li>If digests differ, reads the differing buckets from the replicas.
 *   <li>Starts the repair, which discards the rows of those replicas.
 *   <li>Runs the reference query again to name the differing rows, and records the result.
 * </ol>
 *
 * <p>A background audit cannot do steps 2 and 4, so it hands a difference over to a detailed audit at a new cut.
 */
final class RelationAudit {
    static final String OUTCOME_METRIC = "lockstep.audits";

    private static final Logger LOG = LoggerFactory.getLogger(RelationAudit.class);

    /** Bounds the TLS handshakes that the coordinator runs at a time. */
    private static final int MAX_CONCURRENT_PINGS = 32;

    private final AuditContext context;
    private final int relationId;
    private final AuditMode mode;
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

    private RelationAudit(
            AuditContext context,
            int relationId,
            Cut cut,
            AuditMode mode,
            Consumer<AuditRecord> onFinished,
            Consumer<SqlError> onError) {
        this.context = context;
        this.relationId = relationId;
        this.mode = mode;
        this.onFinished = onFinished;
        this.onError = onError;
        this.cut = cut;
        ClusterMetadata metadata = context.cluster().metadata();
        CatalogObject relation = metadata.catalog().findRelation(relationId);
        relationName = relation == null ? Integer.toString(relationId) : relation.name();
        List<Dataflow> readable = metadata.dataflows().listByRelation(relationId).stream()
                .filter(dataflow -> !dataflow.definition().isChangeFeed() && dataflow.isReadableAt(cut.number()))
                .toList();
        skippingDataflows = readable.stream()
                .filter(dataflow -> AuditCutChoice.skipsCut(dataflow, cut))
                .toList();
        long digestBytes = context.memory().getDigestBytesPerAudit() / Math.max(1, readable.size());
        dataflows = readable.stream()
                .filter(dataflow -> !AuditCutChoice.skipsCut(dataflow, cut))
                .map(dataflow -> new DataflowAudit(context, dataflow, cut, mode, digestBytes))
                .toList();
        tablePin = context.scanner().pin(cut);
        viewPin = context.views().pinCut(cut.number());
    }

    /**
     * Connects to the view nodes before it chooses the cut. The pin must reach each of them while it still has that cut,
     * and hundreds of new connections take longer.
     */
    static Cancellable start(
            AuditContext context,
            int relationId,
            AuditMode mode,
            Consumer<AuditRecord> onFinished,
            Consumer<SqlError> onError) {
        AtomicBoolean isCancelled = new AtomicBoolean();
        AtomicReference<Cancellable> phase = new AtomicReference<>(() -> isCancelled.set(true));
        List<Integer> nodeIds = AuditPlacement.listViewNodeIds(context.cluster().metadata());
        Consumer<Cut> startAtCut = cut -> {
            if (!isCancelled.get()) {
                RelationAudit audit = new RelationAudit(context, relationId, cut, mode, onFinished, onError);
                context.loop().execute(audit.guardStep(audit::computeDigests));
                phase.set(audit::stop);
            }
        };
        Steps.runBounded(
                nodeIds,
                MAX_CONCURRENT_PINGS,
                context.workers()::pingNode,
                () -> AuditCutChoice.chooseCut(context, relationId, startAtCut));
        return () -> requireNonNull(phase.get()).cancel();
    }

    /** Returns whether an audit at a later cut may succeed after {@code error}. */
    static boolean isTransient(SqlError error) {
        return error.sqlState().equals(SqlState.CANNOT_CONNECT_NOW)
                || error.sqlState().equals(SqlState.SNAPSHOT_TOO_OLD);
    }

    private void computeDigests() {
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
        Steps.runSequentially(
                dataflows, (dataflow, onDone) -> dataflow.computeExpectedDigests(onDone, this::fail), onSideDone);
        Steps.runConcurrently(dataflows, DataflowAudit::fetchReplicaDigests, guardStep(() -> {
            if (mode == AuditMode.BACKGROUND) {
                viewPin.cancel();
            }
            Steps.runSequentially(dataflows, DataflowAudit::verifyReplicaStorage, onSideDone);
        }));
    }

    private void compareDigests() {
        dataflows.forEach(DataflowAudit::compareDigests);
        if (mode == AuditMode.BACKGROUND && listChecks().stream().anyMatch(ReplicaCheck::hasDifferingRows)) {
            detailedAudit = start(
                    context, relationId, AuditMode.DETAILED, this::onDetailedAuditFinished, _ -> repairAndFinish());
        } else {
            Steps.runConcurrently(dataflows, DataflowAudit::fetchSamples, this::repairAndFinish);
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
                && (mode == AuditMode.BACKGROUND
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
        return new SqlError(
                SqlState.CANNOT_CONNECT_NOW,
                "not all replicas of \"" + relationName + "\" are readable at cut " + cut.number());
    }

    private void fail(SqlError error) {
        stop();
        countOutcome("failed");
        onError.accept(error);
    }

    private void stop() {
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
