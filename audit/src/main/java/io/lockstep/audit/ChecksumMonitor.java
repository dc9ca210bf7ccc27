package io.lockstep.audit;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.lockstep.protocol.audit.AuditJob;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.audit.AuditPlacement;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.view.ReplicaChecksum;
import io.lockstep.protocol.view.ReplicaId;
import io.lockstep.runtime.Cancellable;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Compares what each view replica has applied with the row images in the shards' logs. In each round the replicas report a
 * checksum at a cut of their choice, and the shard nodes compute what the cuts since the previous report must have added.
 * Only this class keeps state, and losing it skips one round. See journal/design/table-checksums.md.
 */
final class ChecksumMonitor {
    static final String METRIC = "lockstep.audit.checksums";

    private static final long ROUND_INTERVAL_NANOS = SECONDS.toNanos(2);

    /** Older cuts are left to the audit, so that a replica that catches up cannot delay the comparison of the others. */
    private static final long MAX_CUT_AGE_NANOS = SECONDS.toNanos(40);

    /** A round that waits this long for a shard node is repeated. */
    private static final long ROUND_TIMEOUT_NANOS = SECONDS.toNanos(15);

    /** The first worker of a node may coordinate the audits. */
    private static final int WORKER_ORDINAL = 1;

    private record TimedCut(long nanos, long cut) {}

    private record Comparison(ReplicaChecksum before, ReplicaChecksum after) {
        AuditJob.ChecksumInterval toInterval() {
            return new AuditJob.ChecksumInterval(
                    after.replica().dataflowId(), after.replica().partition(), before.cut(), after.cut());
        }
    }

    private final AuditContext context;
    private final Consumer<AuditMessage.ReportMismatch> onMismatch;
    private final Counter equalCounter;
    private final Counter differentCounter;
    private final Counter skippedCounter;
    private final Map<ReplicaId, ReplicaChecksum> baselines = new HashMap<>();

    /** The latest cut at the start of each recent round. */
    private final Deque<TimedCut> recentCuts = new ArrayDeque<>();

    /** An idle cluster needs no further round once every replica has been compared at its latest cut. */
    private long settledCut = -1;

    private long settledMetadataVersion;

    ChecksumMonitor(AuditContext context, Consumer<AuditMessage.ReportMismatch> onMismatch) {
        this.context = context;
        this.onMismatch = onMismatch;
        equalCounter = context.runtime().metrics().counter(METRIC, "outcome", "equal");
        differentCounter = context.runtime().metrics().counter(METRIC, "outcome", "different");
        skippedCounter = context.runtime().metrics().counter(METRIC, "outcome", "skipped");
    }

    void scheduleRound() {
        context.loop().schedule(ROUND_INTERVAL_NANOS, this::startRound);
    }

    private void startRound() {
        long latestCut = context.cluster().latestCut().number();
        ClusterMetadata metadata = context.cluster().metadata();
        recentCuts.add(new TimedCut(context.loop().nowNanos(), latestCut));
        recentCuts.removeIf(recent -> context.loop().nowNanos() - recent.nanos() > MAX_CUT_AGE_NANOS);
        if (!context.isCoordinator()) {
            baselines.clear();
            settledCut = -1;
            scheduleRound();
        } else if (latestCut == settledCut && metadata.version() == settledMetadataVersion) {
            scheduleRound();
        } else {
            new Round(latestCut, metadata).fetchChecksums();
        }
    }

    private final class Round {
        private final long latestCut;
        private final ClusterMetadata metadata;
        private final List<Comparison> comparisons = new ArrayList<>();
        private final List<Cancellable> operations = new ArrayList<>();
        private boolean isSettled = true;
        private boolean isFinished;

        Round(long latestCut, ClusterMetadata metadata) {
            this.latestCut = latestCut;
            this.metadata = metadata;
        }

        void fetchChecksums() {
            baselines.keySet().removeIf(replica -> !isActive(replica));
            List<ClusterNode> nodes = AuditPlacement.listRelationIds(metadata).isEmpty()
                    ? List.of()
                    : metadata.nodes().values().stream()
                            .filter(node -> node.isLive() && node.hasRole(Role.VIEW))
                            .toList();
            Steps.runConcurrently(
                    nodes,
                    (node, onDone) -> context.replicas()
                            .fetchChecksums(node.nodeId(), ROUND_INTERVAL_NANOS / 2, checksums -> {
                                isSettled &= checksums != null;
                                if (checksums != null) {
                                    checksums.forEach(this::addChecksum);
                                }
                                onDone.run();
                            }),
                    this::sumChanges);
        }

        private boolean isActive(ReplicaId replica) {
            Dataflow dataflow = metadata.dataflows().get(replica.dataflowId());
            return dataflow != null && dataflow.state() == Dataflow.State.ACTIVE;
        }

        private void addChecksum(ReplicaChecksum checksum) {
            if (!isActive(checksum.replica())) {
                return;
            }
            isSettled &= checksum.cut() >= latestCut;
            ReplicaChecksum baseline = checksum.cut() == ReplicaChecksum.NO_CUT
                    ? null
                    : baselines.putIfAbsent(checksum.replica(), checksum);
            if (baseline == null || (baseline.epoch() == checksum.epoch() && baseline.cut() >= checksum.cut())) {
                return;
            }
            if (baseline.epoch() == checksum.epoch()
                    && baseline.cut() >= recentCuts.getFirst().cut()) {
                comparisons.add(new Comparison(baseline, checksum));
            } else {
                skippedCounter.increment();
                baselines.put(checksum.replica(), checksum);
            }
        }

        private void sumChanges() {
            Map<AuditJob.ChecksumInterval, Integer> indexesByInterval = new LinkedHashMap<>();
            comparisons.forEach(
                    comparison -> indexesByInterval.putIfAbsent(comparison.toInterval(), indexesByInterval.size()));
            List<AuditJob.ChecksumInterval> intervals = List.copyOf(indexesByInterval.keySet());
            long[] sums = new long[intervals.size()];
            long[] skippedRowCounts = new long[intervals.size()];
            ListMultimap<Integer, Integer> shardIdsByNodeId = assignShards();
            operations.add(context.loop().schedule(ROUND_TIMEOUT_NANOS, this::finishRound));
            Steps.runConcurrently(
                    intervals.isEmpty() ? List.of() : List.copyOf(shardIdsByNodeId.keySet()),
                    (nodeId, onDone) -> operations.add(context.workers()
                            .runJob(
                                    AuditPlacement.getWorker(nodeId, WORKER_ORDINAL),
                                    new AuditJob.SumChanges(List.copyOf(shardIdsByNodeId.get(nodeId)), intervals),
                                    _ -> {},
                                    outcome -> {
                                        var summed = (AuditMessage.ChangesSummed) outcome;
                                        for (int index = 0; index < sums.length; index++) {
                                            sums[index] += summed.sums()[index];
                                            skippedRowCounts[index] += summed.skippedRowCounts()[index];
                                        }
                                        onDone.run();
                                    },
                                    _ -> finishRound())),
                    () -> {
                        for (Comparison comparison : comparisons) {
                            int index = indexesByInterval.getOrDefault(comparison.toInterval(), -1);
                            compareSums(comparison, sums[index], skippedRowCounts[index] > 0);
                        }
                        settledCut = isSettled ? latestCut : -1;
                        settledMetadataVersion = metadata.version();
                        finishRound();
                    });
        }

        /** A stream comes from the leader, so on that node it does not cross the network. */
        private ListMultimap<Integer, Integer> assignShards() {
            ListMultimap<Integer, Integer> shardIdsByNodeId =
                    MultimapBuilder.treeKeys().arrayListValues().build();
            for (GroupPlacement shard : metadata.shards()) {
                int nodeId = metadata.isLive(shard.leaderId())
                        ? shard.leaderId()
                        : shard.hostNodeIds().stream()
                                .filter(metadata::isLive)
                                .findFirst()
                                .orElse(context.runtime().nodeId());
                shardIdsByNodeId.put(nodeId, shard.groupId());
            }
            return shardIdsByNodeId;
        }

        private void compareSums(Comparison comparison, long expectedSum, boolean hasSkippedRows) {
            ReplicaChecksum after = comparison.after();
            ReplicaId replica = after.replica();
            baselines.put(replica, after);
            if (hasSkippedRows) {
                skippedCounter.increment();
            } else if (after.sum() - comparison.before().sum() == expectedSum) {
                equalCounter.increment();
            } else {
                differentCounter.increment();
                onMismatch.accept(new AuditMessage.ReportMismatch(
                        replica.dataflowId(),
                        after.cut(),
                        "node %d, generation %d, partition %d: the rows applied in cuts %d to %d differ from the changes of the tables"
                                .formatted(
                                        replica.nodeId(),
                                        replica.dataflowId(),
                                        replica.partition(),
                                        comparison.before().cut() + 1,
                                        after.cut())));
            }
        }

        /** An unfinished round keeps its baselines, so the next one includes its cuts. */
        private void finishRound() {
            if (!isFinished) {
                isFinished = true;
                operations.forEach(Cancellable::cancel);
                scheduleRound();
            }
        }
    }
}
