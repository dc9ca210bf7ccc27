package io.lockstep.controller.agent;

import io.lockstep.controller.feed.FeedMessage.Commit;
import io.lockstep.controller.feed.NodeSpeed;
import io.lockstep.controller.feed.NodeStatus;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.MutableClusterView;
import io.lockstep.protocol.cluster.PrepareStatus;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.cluster.ShardLane;
import io.lockstep.protocol.cluster.StatusReporter;
import io.lockstep.replication.ReplicationHost;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Collects the status of the local roles, and passes committed shard positions to the reporter of their lane. */
final class NodeReporter implements StatusReporter {
    private final List<Supplier<List<ReplicaProgress>>> progressSources = new CopyOnWriteArrayList<>();
    private final List<BooleanSupplier> caughtUpConditions = new CopyOnWriteArrayList<>();
    private final List<BooleanSupplier> recoveryConditions = new CopyOnWriteArrayList<>();
    private final Endpoint endpoint;
    private final EventLoop loop;
    private final MutableClusterView view;
    private final List<GroupReporter> groupReporters;
    private final List<ReplicationHost> replicationHosts;
    private final CatchUpTracker catchUp;
    private LongSupplier unstoredCutCounter = () -> 0;
    private long statusSequence;
    private long reportedCutNumber = -1;
    private long cutReportNanos;

    /** Takes the node's replication hosts in the order of their shard lanes. */
    NodeReporter(
            Endpoint endpoint, NodeRuntime runtime, MutableClusterView view, List<ReplicationHost> replicationHosts) {
        this.endpoint = endpoint;
        this.loop = endpoint.loop();
        this.view = view;
        this.replicationHosts = replicationHosts;
        this.catchUp = new CatchUpTracker(loop.nowNanos());
        this.groupReporters = replicationHosts.stream()
                .map(host -> new GroupReporter(runtime, view, host))
                .toList();
        replicationHosts.forEach(host -> addCaughtUpCondition(host::isCaughtUp));
    }

    @Override
    public void reportCommit(
            int shardId, long term, long index, long bulkEntryCount, long catalogVersion, PrepareStatus prepares) {
        groupReporters
                .get(ShardLane.ofShard(shardId, groupReporters.size()).index())
                .reportCommit(shardId, term, index, bulkEntryCount, catalogVersion, prepares);
    }

    /** Passes the positions of the shards whose leadership by this node a quorum confirms after this call. */
    void confirmCommits(Consumer<List<Commit>> onConfirmed) {
        List<List<Commit>> commitsByLane = new ArrayList<>();
        for (GroupReporter reporter : groupReporters) {
            reporter.confirmCommits(commits -> loop.execute(() -> {
                commitsByLane.add(commits);
                if (commitsByLane.size() == groupReporters.size()) {
                    onConfirmed.accept(
                            commitsByLane.stream().flatMap(List::stream).toList());
                }
            }));
        }
    }

    void checkApplied(Cut cut, Consumer<Boolean> onResult) {
        if (groupReporters.isEmpty()) {
            onResult.accept(true);
        }
        List<Boolean> resultsByLane = new ArrayList<>();
        for (GroupReporter reporter : groupReporters) {
            reporter.checkApplied(
                    cut,
                    hasApplied -> loop.execute(() -> {
                        resultsByLane.add(hasApplied);
                        if (resultsByLane.size() == groupReporters.size()) {
                            onResult.accept(!resultsByLane.contains(false));
                        }
                    }));
        }
    }

    @Override
    public void addProgressSource(Supplier<List<ReplicaProgress>> source) {
        progressSources.add(source);
    }

    @Override
    public void addCaughtUpCondition(BooleanSupplier condition) {
        caughtUpConditions.add(condition);
    }

    @Override
    public void addRecoveryCondition(BooleanSupplier condition) {
        recoveryConditions.add(condition);
    }

    void setUnstoredCutCounter(LongSupplier counter) {
        unstoredCutCounter = counter;
    }

    boolean isCaughtUp() {
        return catchUp.isCaughtUp(loop.nowNanos()) && haveRolesRecovered();
    }

    private boolean haveRolesRecovered() {
        return caughtUpConditions.stream().allMatch(BooleanSupplier::getAsBoolean);
    }

    NodeStatus createCompleteStatus(long incarnation, NodeSpeed speed) {
        catchUp.update(
                loop.nowNanos(),
                view.isConnected(),
                haveRolesRecovered() && recoveryConditions.stream().allMatch(BooleanSupplier::getAsBoolean),
                view.latestCut().number(),
                groupReporters.stream()
                        .mapToLong(GroupReporter::getAppliedCutNumber)
                        .min()
                        .orElse(Long.MAX_VALUE),
                () -> view.computeLagMicros(findOldestAppliedCut(
                        replica -> !view.viewBacklog().farBehindIds().contains(replica.dataflowId()))));
        return createStatus(incarnation, speed, /* isComplete= */ true, this::listProgress);
    }

    /** Returns a status with only what a schema change waits for. */
    NodeStatus createBuildStatus(long incarnation, NodeSpeed speed, Set<Long> buildingIds) {
        return createStatus(
                incarnation,
                speed,
                /* isComplete= */ false,
                () -> buildingIds.isEmpty()
                        ? List.of()
                        : listProgress().stream()
                                .filter(replica -> buildingIds.contains(replica.dataflowId()))
                                .toList());
    }

    private NodeStatus createStatus(
            long incarnation, NodeSpeed speed, boolean isComplete, Supplier<List<ReplicaProgress>> replicas) {
        long cutNumber = view.latestCut().number();
        if (cutNumber != reportedCutNumber) {
            reportedCutNumber = cutNumber;
            cutReportNanos = loop.nowNanos();
        }
        return new NodeStatus(
                endpoint.address().nodeId(),
                incarnation,
                ++statusSequence,
                isCaughtUp(),
                cutNumber,
                isComplete,
                replicas.get(),
                speed,
                replicationHosts.stream().anyMatch(ReplicationHost::isDiskImpaired),
                unstoredCutCounter.getAsLong(),
                view.isLeaseReleased(),
                (loop.nowNanos() - cutReportNanos) / 1_000_000);
    }

    /** Returns the age of the oldest cut that a local replica of an active view has not applied. Thread-safe. */
    double computeViewLagSeconds() {
        long latestNumber = view.latestCut().number();
        long appliedNumber = findOldestAppliedCut(replica -> replica.role() == Role.VIEW);
        // If that cut is no longer in memory, the oldest one that is gives a lower bound.
        for (long number = Math.max(appliedNumber, latestNumber - MutableClusterView.RECENT_CUT_COUNT) + 1;
                number <= latestNumber;
                number++) {
            Cut cut = view.findCut(number);
            if (cut != null) {
                return Math.max(0, loop.wallClockMicros() - cut.timeMicros()) / 1e6;
            }
        }
        return 0;
    }

    /** Considers the initialized local replicas of active dataflows that have not failed. */
    private long findOldestAppliedCut(Predicate<ReplicaProgress> isSelected) {
        long latestNumber = view.latestCut().number();
        long appliedNumber = latestNumber;
        for (ReplicaProgress replica : listProgress()) {
            Dataflow dataflow = view.metadata().dataflows().get(replica.dataflowId());
            if (isSelected.test(replica)
                    && replica.appliedCut() != ReplicaProgress.NO_CUT
                    && dataflow != null
                    && dataflow.isReadableAt(latestNumber)
                    && !view.viewBacklog().failures().containsKey(dataflow.id())) {
                appliedNumber = Math.min(appliedNumber, replica.appliedCut());
            }
        }
        return appliedNumber;
    }

    List<ReplicaProgress> listProgress() {
        return progressSources.stream().flatMap(source -> source.get().stream()).toList();
    }
}
