package io.lockstep.audit;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.view.ReplicaId;
import io.lockstep.protocol.view.RowDigests;
import io.lockstep.runtime.Cancellable;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** The state and the steps of a {@link RelationAudit} for one dataflow. */
final class DataflowAudit {
    private static final int MAX_SAMPLED_REPLICAS = 3;

    private final AuditMode mode;
    private final int partitionCount;
    private final int bucketCount;

    private final List<ReplicaCheck> checks = new ArrayList<>();
    private RowDigests expected;
    private Cancellable query = Cancellable.NONE;
    private ReferenceQuery reference;
    private boolean isSampleComplete;

    DataflowAudit(AuditContext context, Dataflow dataflow, Cut cut, AuditMode mode, long digestBytes) {
        DataflowDefinition definition = dataflow.definition();
        this.mode = mode;
        partitionCount = definition.viewPartitions();
        int digestCount = partitionCount
                + dataflow.viewNodeIds().stream().mapToInt(List::size).sum();
        bucketCount = Math.clamp(
                digestBytes / RowDigests.BYTES_PER_BUCKET / digestCount, 1, mode.getMaxBucketCount() / partitionCount);
        reference = new ReferenceQuery(context, definition, cut, bucketCount, mode, false);
        expected = RowDigests.createEmpty(bucketCount * partitionCount);
        for (int partition = 0; partition < partitionCount; partition++) {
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
        query = reference.start(List.of(), result -> expected.addEncoded(result.digests()), onDone, error -> {
            if (error.sqlState().equals(SqlState.OUT_OF_MEMORY) && !reference.isExclusive()) {
                reference = reference.toExclusive();
                expected = RowDigests.createEmpty(bucketCount * partitionCount);
                computeExpectedDigests(onDone, onError);
            } else {
                onError.accept(error);
            }
        });
    }

    void compareDigests() {
        checks.forEach(check -> check.compareDigests(getExpectedDigests(check)));
    }

    void fetchSamples(Runnable onDone) {
        Steps.runConcurrently(
                listSampledChecks(),
                (check, onFetched) -> check.fetchSample(getExpectedDigests(check), onFetched),
                onDone);
    }

    /** Subtracts the expected rows from the samples. If that fails, the differing buckets are still reported. */
    void completeSamples(Runnable onDone) {
        ListMultimap<Integer, ReplicaCheck> checksByBucket = ArrayListMultimap.create();
        for (ReplicaCheck check : listSampledChecks()) {
            check.getSampledBuckets().forEach(bucket -> checksByBucket.put(getFirstBucket(check) + bucket, check));
        }
        if (checksByBucket.isEmpty()) {
            onDone.run();
            return;
        }
        query = reference.start(
                List.copyOf(checksByBucket.keySet()),
                result -> {
                    for (AuditMessage.ExpectedRow sample : result.sampledRows()) {
                        checksByBucket.get(sample.bucket()).forEach(check -> check.addExpectedRow(sample.row()));
                    }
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
                == partitionCount;
    }

    void reportTo(AuditFindings findings) {
        findings.setRowCount(Arrays.stream(expected.rowCounts()).sum());
        checks.forEach(check -> check.reportTo(findings, isSampleComplete));
    }

    void cancel() {
        query.cancel();
        checks.forEach(ReplicaCheck::cancelDigests);
    }

    private List<ReplicaCheck> listSampledChecks() {
        return checks.stream()
                .filter(ReplicaCheck::hasDifferingRows)
                .limit(mode == AuditMode.DETAILED ? MAX_SAMPLED_REPLICAS : 0)
                .toList();
    }

    private RowDigests getExpectedDigests(ReplicaCheck check) {
        return expected.copyBuckets(getFirstBucket(check), bucketCount);
    }

    private int getFirstBucket(ReplicaCheck check) {
        return check.replica().partition() * bucketCount;
    }
}
