package io.lockstep.audit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.lockstep.protocol.audit.AuditJob;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.cluster.ClusterMetadata;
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

    /** How long a detailed audit waits for a replica on a live node to catch up. */
    private static final long CATCH_UP_TIMEOUT_NANOS = MINUTES.toNanos(1);

    private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);

    private static final long BACKGROUND_STORAGE_PAUSE_NANOS = MILLISECONDS.toNanos(50);

    private final AuditContext context;
    private final DataflowDefinition definition;
    private final ReplicaId replica;
    private final long cut;
    private final long startNanos;
    private final RowDifference difference = new RowDifference();
    private final BitSet sampledBuckets = new BitSet();
    private @Nullable RowDigests digests;
    private @Nullable SqlError error;
    private Cancellable digestStep = Cancellable.NONE;
    private @Nullable String storageDifference;
    private List<Integer> differingBuckets = List.of();

    ReplicaCheck(AuditContext context, DataflowDefinition definition, ReplicaId replica, long cut) {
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

    void fetchDigests(int bucketCount, AuditMode mode, Runnable onDone) {
        if (!context.cluster().metadata().isLive(replica.nodeId())) {
            createErrorHandler(onDone).accept(new SqlError(SqlState.CANNOT_CONNECT_NOW, "the node is down"));
            return;
        }
        digestStep = context.workers()
                .runJob(
                        mode.getWorker(replica.nodeId(), definition.id() + replica.partition()),
                        new AuditJob.DigestReplica(
                                replica, definition.plan().types().size(), cut, bucketCount, mode.isBackground()),
                        AuditMessage.Digested.class,
                        result -> {
                            digests = RowDigests.createEmpty(bucketCount);
                            digests.addEncoded(result.digests());
                            onDone.run();
                        },
                        cause -> {
                            if (mode == AuditMode.DETAILED && mayCatchUp(cause)) {
                                digestStep = context.loop()
                                        .schedule(RETRY_DELAY_NANOS, () -> fetchDigests(bucketCount, mode, onDone));
                            } else {
                                createErrorHandler(onDone).accept(cause);
                            }
                        });
    }

    void cancelDigests() {
        digestStep.cancel();
    }

    private boolean mayCatchUp(SqlError cause) {
        boolean isTransient = cause.sqlState().equals(SqlState.LOCK_NOT_AVAILABLE)
                || cause.sqlState().equals(SqlState.CANNOT_CONNECT_NOW);
        return isTransient && isAssignedToLiveNode() && context.loop().nowNanos() - startNanos < CATCH_UP_TIMEOUT_NANOS;
    }

    private boolean isAssignedToLiveNode() {
        ClusterMetadata metadata = context.cluster().metadata();
        Dataflow dataflow = metadata.dataflows().get(replica.dataflowId());
        return dataflow != null
                && dataflow.state() == Dataflow.State.ACTIVE
                && dataflow.viewNodeIds().get(replica.partition()).contains(replica.nodeId())
                && metadata.isLive(replica.nodeId());
    }

    /** Returns whether the replica was not compared although its node is live. */
    boolean isIncomplete() {
        return error != null && context.cluster().metadata().isLive(replica.nodeId());
    }

    /** Returns the error of a read that exceeded a limit, which a retry would exceed again. */
    @Nullable
    SqlError getLimitError() {
        return error != null && ReplicaFailures.isLimitExceeded(error) ? error : null;
    }

    void verifyStorage(AuditMode mode, Runnable onDone) {
        if (error != null) {
            onDone.run();
            return;
        }
        context.replicas()
                .verifyStorage(
                        replica,
                        mode.isBackground() ? BACKGROUND_STORAGE_PAUSE_NANOS : 0,
                        found -> {
                            storageDifference = found.orElse(null);
                            onDone.run();
                        },
                        createErrorHandler(onDone));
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
            long rowCount = Math.max(
                    expected.rowCounts()[bucket], requireNonNull(digests).rowCounts()[bucket]);
            if (sampleRowCount + rowCount <= MAX_SAMPLE_ROWS) {
                buckets.add(bucket);
                sampleRowCount += rowCount;
            }
        }
        context.replicas()
                .readBucketRows(
                        replica,
                        definition.plan().types().size(),
                        cut,
                        new RowEncoding.BucketRows(expected.rowCounts().length, buckets),
                        MAX_SAMPLE_ROWS,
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
        if (error != null) {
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
