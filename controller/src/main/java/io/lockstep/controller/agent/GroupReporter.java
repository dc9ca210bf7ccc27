package io.lockstep.controller.agent;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lockstep.controller.feed.CommitList;
import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.controller.feed.FeedMessage.Commit;
import io.lockstep.controller.feed.FeedMessage.Leadership;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.PrepareStatus;
import io.lockstep.replication.ReplicationHost;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.WriteStage;
import io.lockstep.runtime.async.CoalescingTask;
import io.lockstep.runtime.codec.ByteWriter;
import io.micrometer.core.instrument.Timer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends the committed positions and the leaderships of one replication host to the controller, from the host's lane. */
final class GroupReporter {
    private final Endpoint endpoint;
    private final EventLoop loop;
    private final ClusterView view;
    private final GroupAgent groups;
    private final Timer reportTimer;
    private final CoalescingTask flushTask = new CoalescingTask(this::runWhenReportIsDue, this::flush);
    private final ByteWriter encodedCommits = new ByteWriter();

    /** The latest commit, by shard id. */
    private final Commit[] commits;

    private final BitSet unsentShards = new BitSet();
    private boolean leadershipsUnsent;
    private @Nullable SampledCommit sampledCommit;
    private long nextFlushNanos;
    private long cutNumberAtLastFlush;
    private int controllerLeaderId;

    /** Fixed until the replicas have applied it, since under load they may never be at the latest cut. */
    private Cut awaitedCut;

    private volatile long appliedCutNumber;

    /** A commit that cut {@code previousCutNumber} does not cover. */
    private record SampledCommit(int shardId, long index, long previousCutNumber, long timeNanos) {}

    GroupReporter(NodeRuntime runtime, ClusterView view, ReplicationHost replication) {
        this.endpoint = runtime.network().bindEphemeral(replication.lane(), (_, _) -> {});
        this.loop = endpoint.loop();
        this.view = view;
        this.groups = new GroupAgent(endpoint.address().nodeId(), replication, view);
        this.reportTimer = WriteStage.REPORT.registerTimer(runtime.metrics());
        this.commits = new Commit[view.metadata().shardCount()];
        Arrays.setAll(commits, shardId -> new Commit(shardId, 0, 0, 0, 0, PrepareStatus.NONE));
        this.nextFlushNanos = loop.nowNanos();
        this.controllerLeaderId = view.metadata().controller().leaderId();
        this.awaitedCut = view.latestCut();
        view.addMetadataListener(loop, this::followControllerLeader);
        loop.execute(this::tick);
    }

    void reportCommit(
            int shardId, long term, long index, long bulkEntryCount, long catalogVersion, PrepareStatus prepares) {
        leadershipsUnsent |= term != commits[shardId].term();
        commits[shardId] = new Commit(shardId, term, index, bulkEntryCount, catalogVersion, prepares);
        unsentShards.set(shardId);
        if (!flushTask.isScheduled()) {
            sampleReportStage(shardId, index);
        }
        flushTask.schedule();
    }

    /** Completes the previous sample if a cut covers it by now, and starts one with this commit if it is due. */
    private void sampleReportStage(int shardId, long index) {
        Cut cut = view.latestCut();
        SampledCommit sample = sampledCommit;
        if (sample != null && cut.covers(sample.shardId(), sample.index())) {
            sampledCommit = null;
            Cut covering = view.findCut(sample.previousCutNumber() + 1);
            while (covering != null && !covering.covers(sample.shardId(), sample.index())) {
                covering = view.findCut(covering.number() + 1);
            }
            Long arrivalNanos = covering == null ? null : view.cutArrivals().findArrivalNanos(covering.number());
            if (arrivalNanos != null) {
                reportTimer.record(arrivalNanos - sample.timeNanos(), NANOSECONDS);
            }
        }
        if (sampledCommit == null && WriteStage.isSampled(cut.number())) {
            sampledCommit = new SampledCommit(shardId, index, cut.number(), loop.nowNanos());
        }
    }

    /** Thread-safe. The callback runs on the host's lane. */
    void confirmCommits(Consumer<List<Commit>> onConfirmed) {
        // A shard reports the entries that it has applied after the events of the same iteration.
        loop.execute(() -> groups.confirmIndexes(
                indexes -> loop.executeAfterEvents(() -> onConfirmed.accept(listCommitsCovering(indexes)))));
    }

    /** A position may enter a cut only together with its {@link PrepareStatus}, which Raft does not know. */
    private List<Commit> listCommitsCovering(Map<Integer, Long> indexesByShardId) {
        return indexesByShardId.entrySet().stream()
                .filter(confirmed -> commits[confirmed.getKey()].index() >= confirmed.getValue())
                .map(confirmed -> commits[confirmed.getKey()])
                .toList();
    }

    /** Passes whether all shard replicas of this host have applied {@code cut}, on the host's lane. Thread-safe. */
    void checkApplied(Cut cut, Consumer<Boolean> onResult) {
        loop.execute(() -> onResult.accept(groups.hasApplied(cut)));
    }

    /** Returns a recent cut that all shard replicas of this host have applied. Thread-safe. */
    long getAppliedCutNumber() {
        return appliedCutNumber;
    }

    private void tick() {
        loop.schedule(ClusterFeed.HEARTBEAT_INTERVAL_NANOS, this::tick);
        if (groups.hasApplied(awaitedCut)) {
            appliedCutNumber = awaitedCut.number();
            awaitedCut = view.latestCut();
        }
        resendReports();
    }

    /** Repeats what a lost message or a new controller leader may lack. */
    private void resendReports() {
        groups.applyPlacement();
        Cut cut = view.latestCut();
        for (int shardId = 0; shardId < commits.length; shardId++) {
            if (!cut.covers(shardId, commits[shardId].index()) || groups.findLedGroup(shardId) != null) {
                unsentShards.set(shardId);
            }
        }
        leadershipsUnsent = true;
        flushTask.schedule();
    }

    private void followControllerLeader() {
        int leaderId = view.metadata().controller().leaderId();
        if (controllerLeaderId != leaderId) {
            controllerLeaderId = leaderId;
            resendReports();
        }
    }

    private void runWhenReportIsDue(Runnable task) {
        long delayNanos = nextFlushNanos - loop.nowNanos();
        if (delayNanos <= 0 || controllerLeaderId == endpoint.address().nodeId()) {
            loop.executeAfterEvents(task);
        } else {
            loop.schedule(delayNanos, task);
        }
    }

    private void flush() {
        for (int shardId = unsentShards.nextSetBit(0); shardId >= 0; shardId = unsentShards.nextSetBit(shardId + 1)) {
            CommitList.writeCommit(encodedCommits, commits[shardId]);
        }
        List<Leadership> leaderships = leadershipsUnsent ? groups.listLeaderships() : List.of();
        unsentShards.clear();
        leadershipsUnsent = false;
        if (encodedCommits.size() == 0 && leaderships.isEmpty()) {
            return;
        }
        ClusterMetadata metadata = view.metadata();
        endpoint.send(
                Service.CONTROLLER.addressOn(controllerLeaderId),
                new FeedMessage.GroupReport(
                        metadata.clusterId(), new CommitList(encodedCommits.takeBytes()), leaderships));
        Cut cut = view.latestCut();
        Cut previous = view.findCut(cut.number() - 1);
        long entryCount = previous == null ? 0 : cut.countEntries() - previous.countEntries();
        nextFlushNanos = loop.nowNanos()
                + metadata.getPacingPolicy().computeReportDelayNanos(entryCount, cut.number() != cutNumberAtLastFlush);
        cutNumberAtLastFlush = cut.number();
    }
}
