package io.lockstep.audit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.lockstep.protocol.audit.AuditJob;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.audit.AuditStatus;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.cluster.ReplicaFailures;
import io.lockstep.protocol.view.ReplicaId;
import io.lockstep.protocol.view.RowDigests;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.protocol.view.SampledRow;
import io.lockstep.runtime.Cancellable;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What one audit has learned about one view replica. */
final class ReplicaCheck {
    /** Bounds the rows that are held in memory to name the differences. */
    private static final int MAX_SAMPLE_ROWS = 20_000;

    /** A sample of one bucket may be larger, as a view of billions of rows has no smaller ones. */
    private static final int MAX_SAMPLED_BUCKET_ROWS = 100_000;

    /** How long a detailed audit waits for a replica on a live node to catch up. */
    private static final long CATCH_UP_TIMEOUT_NANOS = MINUTES.toNanos(1);

    private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);

    private final AuditContext context;
    private final PassWorkers workers;
    private final DataflowDefinition definition;
    private final ReplicaId replica;
    private final long cut;
    private final long startNanos;
    private final RowDifference difference = new RowDifference();
    private final BitSet sampledBuckets = new BitSet();
    private @Nullable RowDigests digests;
    private @Nullable SqlError error;
    private Cancellable jobStep = Cancellable.NONE;
    private @Nullable String storageDifference;
    private List<Integer> differingBuckets = List.of();
    private long rowCount;
    private boolean hasTimedOut;

    ReplicaCheck(
            AuditContext context, PassWorkers workers, DataflowDefinition definition, ReplicaId replica, long cut) {
        this.workers = workers;
        this.context = context;
        this.definition = definition;
        this.replica = replica;
        this.cut = cut;
        this.startNanos = context.loop().nowNanos();
    }

    ReplicaId replica() {
        return replica;
    }

    boolean hasDigests() {
        return digests != null;
    }

    boolean hasDifferingRows() {
        return !differingBuckets.isEmpty();
    }

    boolean needsRepair() {
        return hasDifferingRows() || storageDifference != null;
    }

    int getRelationId() {
        return definition.relationId();
    }

    AuditStatus.Progress getProgress() {
        return new AuditStatus.Progress(
                workers.getMode().isBackground(), digests != null || error != null ? 1 : 0, 1, rowCount);
    }

    /** Returns a new check of the same replica at {@code laterCut}. */
    ReplicaCheck repeatAt(long laterCut) {
        return new ReplicaCheck(context, workers, definition, replica, laterCut);
    }

    /** Makes the replica's node digest its rows and verify its storage. */
    void runJob(int bucketCount, Runnable onDone) {
        if (!context.cluster().metadata().isLive(replica.nodeId())) {
            createErrorHandler(onDone).accept(new SqlError(SqlState.CANNOT_CONNECT_NOW, "the node is down"));
            return;
        }
        boolean isBackground = workers.getMode().isBackground();
        jobStep = context.workers()
                .runJob(
                        workers.leaseWorker(replica.nodeId()),
                        new AuditJob.CheckReplica(
                                replica, definition.plan().types().size(), cut, bucketCount, isBackground),
                        count -> rowCount = count,
                        outcome -> {
                            if (outcome instanceof AuditMessage.ReplicaDamaged(String damage, SqlError scanError)) {
                                storageDifference = damage;
                                createErrorHandler(onDone).accept(scanError);
                                return;
                            }
                            var result = (AuditMessage.ReplicaChecked) outcome;
                            digests = RowDigests.createEmpty(bucketCount);
                            digests.addEncoded(result.digests());
                            storageDifference = result.storageDifference();
                            rowCount = result.rowCount();
                            onDone.run();
                        },
                        cause -> {
                            if (!isBackground && mayCatchUp(cause)) {
                                jobStep = context.loop().schedule(RETRY_DELAY_NANOS, () -> runJob(bucketCount, onDone));
                            } else {
                                createErrorHandler(onDone).accept(cause);
                            }
                        });
    }

    void cancelJob() {
        jobStep.cancel();
    }

    private boolean mayCatchUp(SqlError cause) {
        return isLagOrOutage(cause)
                && isAssignedToLiveNode()
                && context.loop().nowNanos() - startNanos < CATCH_UP_TIMEOUT_NANOS;
    }

    private static boolean isLagOrOutage(SqlError cause) {
        return cause.sqlState().equals(SqlState.LOCK_NOT_AVAILABLE)
                || cause.sqlState().equals(SqlState.CANNOT_CONNECT_NOW);
    }

    /** Returns whether the replica could not be read at the cut, as after a restart or a copy, and still exists. */
    boolean mayBeReadableLater() {
        return error != null
                && (isLagOrOutage(error) || error.sqlState().equals(SqlState.SNAPSHOT_TOO_OLD))
                && isAssignedToLiveNode();
    }

    /**
     * Takes over the result of a later check of this replica, if it has the same rows as {@code laterSiblingCheck}.
     * Otherwise the replica stays incomplete, and another audit finds out which of the two is wrong.
     */
    void acceptIfEqual(ReplicaCheck laterCheck, ReplicaCheck laterSiblingCheck) {
        if (laterCheck.digests != null
                && laterSiblingCheck.digests != null
                && laterCheck
                        .digests
                        .findDifferingBuckets(laterSiblingCheck.digests)
                        .isEmpty()) {
            error = null;
            storageDifference = laterCheck.storageDifference;
        }
    }

    void markTimedOut() {
        hasTimedOut = true;
    }

    boolean hasTimedOut() {
        return hasTimedOut;
    }

    private boolean isAssignedToLiveNode() {
        Dataflow dataflow = findActiveDataflow();
        return dataflow != null
                && isAssignedIn(dataflow)
                && context.cluster().metadata().isLive(replica.nodeId());
    }

    /** A replica that the controller has moved away serves no read, so it needs no comparison. */
    private boolean hasMoved() {
        Dataflow dataflow = findActiveDataflow();
        return dataflow != null && !isAssignedIn(dataflow);
    }

    private boolean isAssignedIn(Dataflow dataflow) {
        return dataflow.viewNodeIds().get(replica.partition()).contains(replica.nodeId());
    }

    private @Nullable Dataflow findActiveDataflow() {
        Dataflow dataflow = context.cluster().metadata().dataflows().get(replica.dataflowId());
        return dataflow != null && dataflow.state() == Dataflow.State.ACTIVE ? dataflow : null;
    }

    /** Returns whether the replica was not compared although it still exists on a live node. */
    boolean isIncomplete() {
        return error != null && !hasMoved() && context.cluster().metadata().isLive(replica.nodeId());
    }

    /** Returns the error of a read that exceeded a limit, which a retry would exceed again. */
    @Nullable
    SqlError getLimitError() {
        return error != null && ReplicaFailures.isLimitExceeded(error) ? error : null;
    }

    void compareDigests(RowDigests expected) {
        if (digests != null) {
            differingBuckets = expected.findDifferingBuckets(digests);
        }
    }

    /** Reads the replica's rows in as many differing buckets as the sample can hold. */
    void fetchSample(RowDigests expected, Runnable onDone) {
        List<Integer> buckets = new ArrayList<>();
        long sampleRowCount = 0;
        for (int bucket : differingBuckets) {
            long bucketRowCount = Math.max(
                    expected.rowCounts()[bucket], requireNonNull(digests).rowCounts()[bucket]);
            if (sampleRowCount + bucketRowCount <= (buckets.isEmpty() ? MAX_SAMPLED_BUCKET_ROWS : MAX_SAMPLE_ROWS)) {
                buckets.add(bucket);
                sampleRowCount += bucketRowCount;
            }
        }
        context.replicas()
                .readBucketRows(
                        replica,
                        definition.plan().types().size(),
                        cut,
                        new RowEncoding.BucketRows(expected.rowCounts().length, buckets),
                        MAX_SAMPLED_BUCKET_ROWS,
                        rows -> {
                            buckets.forEach(sampledBuckets::set);
                            rows.forEach(difference::addActualRow);
                            onDone.run();
                        },
                        createErrorHandler(onDone));
    }

    IntStream getSampledBuckets() {
        return sampledBuckets.stream();
    }

    /** Adds an expected row of a sampled bucket. */
    void addExpectedRow(SampledRow row) {
        difference.addExpectedRow(row);
    }

    /** Reports the findings. {@code isSampleComplete} is whether all expected rows were added. */
    void reportTo(AuditFindings findings, boolean isSampleComplete) {
        String subject = "node " + replica.nodeId() + ", generation " + replica.dataflowId() + ", partition "
                + replica.partition() + ": ";
        if (error != null && !hasMoved()) {
            findings.addFinding(0, subject + "not fully compared: " + error.message());
        }
        if (storageDifference != null) {
            findings.addFinding(1, subject + storageDifference);
        }
        int unsampledBucketCount = differingBuckets.size() - (isSampleComplete ? sampledBuckets.cardinality() : 0);
        if (unsampledBucketCount > 0) {
            findings.addFinding(
                    unsampledBucketCount,
                    subject + "unlisted rows differ in " + unsampledBucketCount + " hash buckets");
        }
        if (isSampleComplete) {
            long unlistedRowCount = difference.countUnlistedRows();
            if (unlistedRowCount > 0) {
                findings.addFinding(unlistedRowCount, subject + unlistedRowCount + " unlisted rows differ");
            }
            for (RowDifference.Entry entry : difference.listEntries()) {
                findings.addFinding(
                        Math.abs(entry.surplus()),
                        subject + entry.describe(definition.plan().types(), definition.keys()));
            }
        }
    }

    private Consumer<SqlError> createErrorHandler(Runnable onDone) {
        return cause -> {
            error = cause;
            onDone.run();
        };
    }
}
