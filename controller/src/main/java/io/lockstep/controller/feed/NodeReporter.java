package io.lockstep.controller.feed;

import io.lockstep.controller.feed.FeedMessage.Commit;
import io.lockstep.controller.feed.FeedMessage.Leadership;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.MutableClusterView;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.cluster.StatusReporter;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Collects the status of the local roles, and sends committed shard positions to the controller. */
final class NodeReporter implements StatusReporter {
    /** More reports per cut lower the delay of a commit, at the price of messages to the controller. */
    private static final int REPORTS_PER_CUT = 3;

    private final List<Supplier<List<ReplicaProgress>>> progressSources = new CopyOnWriteArrayList<>();
    private final List<BooleanSupplier> caughtUpConditions = new CopyOnWriteArrayList<>();
    private final Endpoint endpoint;
    private final EventLoop loop;
    private final ClusterView view;
    private final GroupAgent groups;
    private final CatchUpTracker catchUp;
    private final Commit[] commits;
    private final BitSet unsentShards = new BitSet();
    private boolean leadershipsUnsent;
    private boolean flushScheduled;
    private long nextFlushNanos;
    private long statusSequence;
    private int controllerLeaderId;

    NodeReporter(Endpoint endpoint, ClusterView view, GroupAgent groups) {
        this.endpoint = endpoint;
        this.loop = endpoint.loop();
        this.view = view;
        this.groups = groups;
        this.catchUp = new CatchUpTracker(loop.nowNanos());
        this.commits = new Commit[view.metadata().shardCount()];
        this.nextFlushNanos = loop.nowNanos();
        this.controllerLeaderId = view.metadata().controller().leaderId();
        Arrays.setAll(commits, shardId -> new Commit(shardId, 0, 0, 0));
        view.addMetadataListener(loop, this::followControllerLeader);
    }

    @Override
    public void reportCommit(int shardId, long term, long index, long catalogVersion) {
        leadershipsUnsent |= term != commits[shardId].term();
        commits[shardId] = new Commit(shardId, term, index, catalogVersion);
        unsentShards.set(shardId);
        scheduleFlush();
    }

    @Override
    public void addProgressSource(Supplier<List<ReplicaProgress>> source) {
        progressSources.add(source);
    }

    @Override
    public void addCaughtUpCondition(BooleanSupplier condition) {
        caughtUpConditions.add(condition);
    }

    boolean isCaughtUp() {
        return catchUp.isCaughtUp() && haveRolesRecovered();
    }

    private boolean haveRolesRecovered() {
        return caughtUpConditions.stream().allMatch(BooleanSupplier::getAsBoolean);
    }

    NodeStatus createStatus(long incarnation) {
        catchUp.update(
                loop.nowNanos(),
                view.isConnected(),
                haveRolesRecovered(),
                () -> view.computeLagMicros(
                        Math.min(findOldestAppliedCut(Role.PROJECTOR), findOldestAppliedCut(Role.VIEW))));
        long cutNumber = view.latestCut().number();
        return new NodeStatus(
                endpoint.address().nodeId(), incarnation, ++statusSequence, isCaughtUp(), cutNumber, listProgress());
    }

    /** Returns the age of the oldest cut that a local replica of an active view has not applied. Thread-safe. */
    double computeViewLagSeconds() {
        long latestNumber = view.latestCut().number();
        long appliedNumber = findOldestAppliedCut(Role.VIEW);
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

    /** Considers the initialized local replicas of active dataflows. */
    private long findOldestAppliedCut(Role role) {
        long latestNumber = view.latestCut().number();
        long appliedNumber = latestNumber;
        for (ReplicaProgress replica : listProgress()) {
            Dataflow dataflow = view.metadata().dataflows().get(replica.dataflowId());
            if (replica.role() == role
                    && replica.appliedCut() != ReplicaProgress.NO_CUT
                    && dataflow != null
                    && dataflow.isReadableAt(latestNumber)) {
                appliedNumber = Math.min(appliedNumber, replica.appliedCut());
            }
        }
        return appliedNumber;
    }

    private List<ReplicaProgress> listProgress() {
        return progressSources.stream().flatMap(source -> source.get().stream()).toList();
    }

    /** Repeats what a lost message or a new controller leader may lack. */
    void resendReports() {
        groups.applyPlacement();
        Cut cut = view.latestCut();
        for (Commit commit : commits) {
            if (!cut.covers(commit.shardId(), commit.index()) || groups.findLedGroup(commit.shardId()) != null) {
                unsentShards.set(commit.shardId());
            }
        }
        leadershipsUnsent = true;
        scheduleFlush();
    }

    private void followControllerLeader() {
        if (controllerLeaderId != view.metadata().controller().leaderId()) {
            controllerLeaderId = view.metadata().controller().leaderId();
            resendReports();
        }
    }

    private void scheduleFlush() {
        if (flushScheduled) {
            return;
        }
        flushScheduled = true;
        long delayNanos = nextFlushNanos - loop.nowNanos();
        if (delayNanos <= 0 || controllerLeaderId == endpoint.address().nodeId()) {
            loop.executeAfterEvents(this::flush);
        } else {
            loop.schedule(delayNanos, this::flush);
        }
    }

    private void flush() {
        List<Commit> unsent = new ArrayList<>(unsentShards.cardinality());
        for (int shardId = unsentShards.nextSetBit(0); shardId >= 0; shardId = unsentShards.nextSetBit(shardId + 1)) {
            unsent.add(commits[shardId]);
        }
        List<Leadership> leaderships = leadershipsUnsent ? groups.listLeaderships() : List.of();
        unsentShards.clear();
        leadershipsUnsent = false;
        flushScheduled = false;
        if (unsent.isEmpty() && leaderships.isEmpty()) {
            return;
        }
        ClusterMetadata metadata = view.metadata();
        endpoint.send(
                Service.CONTROLLER.addressOn(controllerLeaderId),
                new FeedMessage.GroupReport(metadata.clusterId(), unsent, leaderships));
        Cut cut = view.latestCut();
        long intervalNanos = CutPacing.computeIntervalNanos(metadata, view.findCut(cut.number() - 1), cut);
        nextFlushNanos = loop.nowNanos() + intervalNanos / REPORTS_PER_CUT;
    }
}
