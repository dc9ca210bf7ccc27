package io.lockstep.audit;

import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.view.ReplicaId;
import io.lockstep.protocol.view.RowDigests;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlError;
import io.lockstep.storage.KeyCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The state and the steps of a {@link RelationAudit} for one dataflow. */
final class DataflowAudit {
    private static final int TOTAL_BUCKET_COUNT = 1 << 16;
    private static final int MAX_SAMPLED_REPLICAS = 3;

    private final AuditContext context;
    private final DataflowDefinition definition;
    private final Cut cut;
    private final AuditMode mode;
    private final int bucketCount;
    private final List<RowDigests> expectedByPartition = new ArrayList<>();
    private final List<ReplicaCheck> checks = new ArrayList<>();
    private final ByteWriter scratch = new ByteWriter();
    private Cancellable query = Cancellable.NONE;
    private long rowCount;
    private boolean isSampleComplete;

    DataflowAudit(AuditContext context, Dataflow dataflow, Cut cut, AuditMode mode) {
        this.context = context;
        this.definition = dataflow.definition();
        this.cut = cut;
        this.mode = mode;
        bucketCount = TOTAL_BUCKET_COUNT / definition.viewPartitions();
        for (int partition = 0; partition < definition.viewPartitions(); partition++) {
            expectedByPartition.add(RowDigests.createEmpty(bucketCount));
            for (int nodeId : dataflow.viewNodeIds().get(partition)) {
                checks.add(new ReplicaCheck(
                        context, definition, new ReplicaId(definition.id(), partition, nodeId), cut.number()));
            }
        }
    }

    void fetchReplicaDigests(Runnable onDone) {
        Steps.runConcurrently(checks, (check, onChecked) -> check.fetchDigests(bucketCount, mode, onChecked), onDone);
    }

    void verifyReplicaStorage(Runnable onDone) {
        Steps.runConcurrently(checks, (check, onChecked) -> check.verifyStorage(mode, onChecked), onDone);
    }

    void computeExpectedDigests(Runnable onDone, Consumer<SqlError> onError) {
        query = ReferenceQuery.start(
                context,
                definition.plan(),
                cut,
                mode,
                row -> {
                    expectedByPartition.get(getPartition(row)).addRowHash(RowDigests.hashRow(row, scratch));
                    rowCount++;
                },
                onDone,
                onError);
    }

    void compareDigests() {
        checks.forEach(check ->
                check.compareDigests(expectedByPartition.get(check.replica().partition())));
    }

    void fetchSamples(Runnable onDone) {
        Steps.runConcurrently(
                listSampledChecks(),
                (check, onFetched) -> check.fetchSample(
                        expectedByPartition.get(check.replica().partition()), onFetched),
                onDone);
    }

    /** Subtracts the expected rows from the samples. If that fails, the differing buckets are still reported. */
    void completeSamples(Runnable onDone) {
        List<ReplicaCheck> sampled = listSampledChecks();
        if (sampled.isEmpty()) {
            onDone.run();
            return;
        }
        query = ReferenceQuery.start(
                context,
                definition.plan(),
                cut,
                mode,
                row -> {
                    int bucket = RowDigests.getBucket(RowDigests.hashRow(row, scratch), bucketCount);
                    int partition = getPartition(row);
                    sampled.forEach(check -> check.addExpectedRow(row, partition, bucket));
                },
                () -> {
                    isSampleComplete = true;
                    onDone.run();
                },
                _ -> onDone.run());
    }

    List<ReplicaCheck> getChecks() {
        return checks;
    }

    /** Returns whether at least one replica of every partition was compared. */
    boolean coversAllPartitions() {
        return checks.stream()
                        .filter(ReplicaCheck::hasDigests)
                        .map(check -> check.replica().partition())
                        .distinct()
                        .count()
                == definition.viewPartitions();
    }

    void reportTo(AuditFindings findings) {
        findings.setRowCount(rowCount);
        checks.forEach(check -> check.reportTo(findings, isSampleComplete));
    }

    void cancel() {
        query.cancel();
    }

    private List<ReplicaCheck> listSampledChecks() {
        return checks.stream()
                .filter(ReplicaCheck::hasDifferingRows)
                .limit(mode == AuditMode.DETAILED ? MAX_SAMPLED_REPLICAS : 0)
                .toList();
    }

    private int getPartition(Object[] row) {
        return definition.viewPartitions() == 1
                ? 0
                : KeyCodec.partitionOfValue(row[definition.keys().getFirst().column()], definition.viewPartitions());
    }
}
