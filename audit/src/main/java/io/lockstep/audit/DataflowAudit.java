package io.lockstep.audit;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.lockstep.audit.plan.ReferencePlan;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.audit.AuditStatus;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.view.ReplicaId;
import io.lockstep.protocol.view.RowDigests;
import io.lockstep.runtime.Cancellable;
import io.lockstep.sql.SqlError;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state and the steps of a {@link RelationAudit} for one dataflow. */
final class DataflowAudit {
    private static final int MAX_SAMPLED_REPLICAS = 3;

    private final AuditContext context;
    private final DataflowDefinition definition;
    private final Cut cut;
    private final PassWorkers workers;
    private final int partitionCount;
    private final int bucketCount;

    private final List<ReplicaCheck> checks = new ArrayList<>();
    private final RowDigests expected;
    private ReferenceRun.@Nullable Request query;
    private final List<Cancellable> siblingComparisons = new ArrayList<>();
    private boolean isSampleComplete;

    DataflowAudit(AuditContext context, Dataflow dataflow, Cut cut, PassWorkers workers, long digestBytes) {
        this.context = context;
        this.cut = cut;
        this.workers = workers;
        definition = dataflow.definition();
        partitionCount = definition.viewPartitions();
        int digestCount = partitionCount
                + dataflow.viewNodeIds().stream().mapToInt(List::size).sum();
        bucketCount = Math.clamp(
                digestBytes / RowDigests.BYTES_PER_BUCKET / digestCount,
                1,
                workers.getMode().getMaxBucketCount() / partitionCount);
        expected = RowDigests.createEmpty(bucketCount * partitionCount);
        for (int partition = 0; partition < partitionCount; partition++) {
            for (int nodeId : dataflow.viewNodeIds().get(partition)) {
                checks.add(new ReplicaCheck(
                        context, workers, definition, new ReplicaId(definition.id(), partition, nodeId), cut.number()));
            }
        }
    }

    void checkReplicas(Runnable onDone) {
        Steps.runConcurrently(checks, (check, onChecked) -> check.runJob(bucketCount, onChecked), onDone);
    }

    void computeExpectedDigests(ReferenceRun reference, Runnable onDone, Consumer<SqlError> onError) {
        if (definition.isShared()) {
            // It has no rows of its own. Those of its table are compared through its users.
            onDone.run();
            return;
        }
        query = reference.addQuery(
                new ReferencePlan.Query(definition, bucketCount, List.of()),
                result -> expected.addEncoded(result.digests()),
                onDone,
                onError);
    }

    /** Compares the replicas that could not be read at the cut with siblings that were. No replica has differed. */
    void compareWithSiblings(Runnable onDone) {
        Steps.runConcurrently(
                checks.stream().filter(ReplicaCheck::mayBeReadableLater).toList(),
                (check, onCompared) -> checks.stream()
                        .filter(sibling -> sibling.hasDigests()
                                && sibling.replica().partition()
                                        == check.replica().partition())
                        .findFirst()
                        .ifPresentOrElse(
                                sibling -> siblingComparisons.add(
                                        SiblingComparison.start(context, check, sibling, onCompared)),
                                onCompared),
                onDone);
    }

    Stream<AuditStatus.Progress> listProgress() {
        return Stream.concat(
                checks.stream().map(ReplicaCheck::getProgress), query == null ? Stream.empty() : query.listProgress());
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
        ReferenceRun reference = new ReferenceRun(context, workers, cut);
        query = reference.addQuery(
                new ReferencePlan.Query(definition, bucketCount, List.copyOf(checksByBucket.keySet())),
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
        reference.start();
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
        Optional.ofNullable(query).ifPresent(Cancellable::cancel);
        checks.forEach(ReplicaCheck::cancelJob);
        siblingComparisons.forEach(Cancellable::cancel);
    }

    private List<ReplicaCheck> listSampledChecks() {
        return checks.stream()
                .filter(ReplicaCheck::hasDifferingRows)
                .limit(workers.getMode().isBackground() ? 0 : MAX_SAMPLED_REPLICAS)
                .toList();
    }

    private RowDigests getExpectedDigests(ReplicaCheck check) {
        return expected.copyBuckets(getFirstBucket(check), bucketCount);
    }

    private int getFirstBucket(ReplicaCheck check) {
        return check.replica().partition() * bucketCount;
    }
}
