package io.lockstep.controller.feed;

import io.lockstep.controller.feed.FeedMessage.Commit;
import io.lockstep.controller.feed.FeedMessage.Leadership;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.replication.ReplicationHost;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Network;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** Sends the committed positions and the leaderships of one replication host to the controller, from the host's lane. */
final class GroupReporter {
    private final Endpoint endpoint;
    private final EventLoop loop;
    private final ClusterView view;
    private final GroupAgent groups;
    private final Commit[] commits;
    private final BitSet unsentShards = new BitSet();
    private boolean leadershipsUnsent;
    private boolean flushScheduled;
    private long nextFlushNanos;
    private long cutNumberAtLastFlush;
    private int controllerLeaderId;

    GroupReporter(Network network, ClusterView view, ReplicationHost replication) {
        this.endpoint = network.bindEphemeral(replication.lane(), (_, _) -> {});
        this.loop = endpoint.loop();
        this.view = view;
        this.groups = new GroupAgent(endpoint.address().nodeId(), replication, view);
        this.commits = new Commit[view.metadata().shardCount()];
        this.nextFlushNanos = loop.nowNanos();
        this.controllerLeaderId = view.metadata().controller().leaderId();
        Arrays.setAll(commits, shardId -> new Commit(shardId, 0, 0, 0));
        view.addMetadataListener(loop, this::followControllerLeader);
        loop.execute(this::tick);
    }

    void reportCommit(Commit commit) {
        leadershipsUnsent |= commit.term() != commits[commit.shardId()].term();
        commits[commit.shardId()] = commit;
        unsentShards.set(commit.shardId());
        scheduleFlush();
    }

    /** Thread-safe. The callback runs on the host's lane. */
    void confirmCommits(Consumer<List<Commit>> onConfirmed) {
        loop.execute(() -> groups.confirmCommits(onConfirmed));
    }

    private void tick() {
        loop.schedule(ClusterFeed.HEARTBEAT_INTERVAL_NANOS, this::tick);
        resendReports();
    }

    /** Repeats what a lost message or a new controller leader may lack. */
    private void resendReports() {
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
        int leaderId = view.metadata().controller().leaderId();
        if (controllerLeaderId != leaderId) {
            controllerLeaderId = leaderId;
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
        nextFlushNanos = loop.nowNanos()
                + CutPacing.computeReportDelayNanos(intervalNanos, cut.number() != cutNumberAtLastFlush);
        cutNumberAtLastFlush = cut.number();
    }
}
