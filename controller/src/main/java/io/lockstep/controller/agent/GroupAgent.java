package io.lockstep.controller.agent;

import io.lockstep.controller.feed.FeedMessage.Leadership;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.replication.ReplicationHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Acts for the controller on the Raft groups that one replication host leads. */
final class GroupAgent {
    /** Two nodes whose outdated metadata each shows only itself as down must not exchange their shards constantly. */
    private static final int HANDOVER_INTERVAL_PASSES = 25;

    /** As long as DDL waits for a node to store the catalog. */
    private static final int CATALOG_TIMEOUT_PASSES = 10;

    /** Open transactions survive a short stall of the disk, but are aborted before the held writes time out. */
    private static final int CATALOG_ABORT_PASSES = 3 * CATALOG_TIMEOUT_PASSES;

    private final TransferPacer transferPacer = new TransferPacer();
    private final int nodeId;
    private final ReplicationHost replication;
    private final ClusterView view;
    private long downPassCount;
    private long awaitedCatalogVersion;
    private long catalogWaitPassCount;

    GroupAgent(int nodeId, ReplicationHost replication, ClusterView view) {
        this.nodeId = nodeId;
        this.replication = replication;
        this.view = view;
    }

    @Nullable
    ReplicatedGroup findLedGroup(int groupId) {
        ReplicatedGroup group = replication.findGroup(groupId);
        return group != null && group.isLeader() ? group : null;
    }

    /** Moves memberships and leaderships toward the placement. */
    void applyPlacement() {
        ClusterMetadata metadata = view.metadata();
        if (!view.isConnected()) {
            if (isExcluded(metadata) && downPassCount++ % HANDOVER_INTERVAL_PASSES == 0) {
                handOverShards(metadata, ReplicatedGroup::forceLeadershipTransfer);
            }
            return;
        }
        if (hasCatalogWaitTimedOut()) {
            handOverShards(
                    metadata,
                    catalogWaitPassCount > CATALOG_ABORT_PASSES
                            ? ReplicatedGroup::forceLeadershipTransfer
                            : ReplicatedGroup::transferLeadership);
        }
        int maxTransferCount = transferPacer.startPass(view.latestCut(), metadata.isResponsive(nodeId));
        int transferCount = 0;
        for (GroupPlacement placement : metadata.listGroups()) {
            ReplicatedGroup group = replication.findGroup(placement.groupId());
            if (group == null) {
                continue;
            }
            group.setKnownVoters(placement.voters());
            if (!group.isLeader()) {
                continue;
            }
            group.setTargetVoters(placement.targetVoters());
            if (transferCount < maxTransferCount
                    && hasReachedTarget(group, placement)
                    && shouldTransfer(metadata, placement)
                    && group.transferLeadership(placement.preferredLeaderId())) {
                transferCount++;
            }
        }
    }

    /** Runs once per pass. A leader holds every write whose catalog its node has not stored, so its log shows no failure. */
    private boolean hasCatalogWaitTimedOut() {
        if (view.storedCatalogVersion().requireVersion(awaitedCatalogVersion)) {
            awaitedCatalogVersion = view.storedCatalogVersion().getRequiredVersion();
            catalogWaitPassCount = 0;
        }
        return ++catalogWaitPassCount > CATALOG_TIMEOUT_PASSES;
    }

    /** A node whose lease is suspended stops fetching metadata from its peers, so it may never see itself as down. */
    private boolean isExcluded(ClusterMetadata metadata) {
        ClusterNode node = metadata.nodes().get(nodeId);
        return node == null || !node.isLive() || node.lease().isSuspended();
    }

    private static boolean canLead(@Nullable ClusterNode node) {
        return node != null && node.isUp() && !node.lease().isSuspended();
    }

    /** A node that is down only to the controller keeps its quorums, but no cut would cover its commits. */
    private void handOverShards(ClusterMetadata metadata, BiPredicate<ReplicatedGroup, Integer> transfer) {
        for (GroupPlacement placement : metadata.shards()) {
            ReplicatedGroup group = findLedGroup(placement.groupId());
            if (group == null) {
                continue;
            }
            for (int voterId : group.membership().voters()) {
                if (voterId != nodeId && canLead(metadata.nodes().get(voterId)) && transfer.test(group, voterId)) {
                    break;
                }
            }
        }
    }

    /** Returns whether every shard replica of this host has applied its log up to {@code cut}. */
    boolean hasApplied(Cut cut) {
        for (int shardId = 0; shardId < view.metadata().shardCount(); shardId++) {
            ReplicatedGroup group = replication.findGroup(shardId);
            if (group != null && group.appliedPosition().index() < cut.index(shardId)) {
                return false;
            }
        }
        return true;
    }

    List<Leadership> listLeaderships() {
        List<Leadership> leaderships = new ArrayList<>();
        for (GroupPlacement placement : view.metadata().listGroups()) {
            ReplicatedGroup group = findLedGroup(placement.groupId());
            if (group != null) {
                int reachedVersion =
                        view.isConnected() && hasReachedTarget(group, placement) ? placement.targetVersion() : -1;
                leaderships.add(new Leadership(placement.groupId(), group.term(), reachedVersion));
            }
        }
        return leaderships;
    }

    /** Runs a ReadIndex on every shard that this node leads, and returns the confirmed indexes by shard id. */
    void confirmIndexes(Consumer<Map<Integer, Long>> onConfirmed) {
        Confirmation confirmation = new Confirmation(onConfirmed);
        for (int shardId = 0; shardId < view.metadata().shardCount(); shardId++) {
            ReplicatedGroup group = findLedGroup(shardId);
            if (group != null) {
                group.readIndex(confirmation.addShard(shardId));
            }
        }
        confirmation.countDown();
    }

    private boolean shouldTransfer(ClusterMetadata metadata, GroupPlacement placement) {
        int preferredId = placement.preferredLeaderId();
        return preferredId != nodeId && canLead(metadata.nodes().get(preferredId));
    }

    private static boolean hasReachedTarget(ReplicatedGroup group, GroupPlacement placement) {
        return group.membership().isStable() && group.membership().voters().equals(placement.targetVoters());
    }

    private static final class Confirmation {
        private final Map<Integer, Long> indexesByShardId = new TreeMap<>();
        private final Consumer<Map<Integer, Long>> onComplete;
        private int pendingCount = 1;

        Confirmation(Consumer<Map<Integer, Long>> onComplete) {
            this.onComplete = onComplete;
        }

        ReplicatedGroup.ReadIndexCallback addShard(int shardId) {
            pendingCount++;
            return new ReplicatedGroup.ReadIndexCallback() {
                @Override
                public void onConfirmed(LogPosition position) {
                    indexesByShardId.put(shardId, position.index());
                    countDown();
                }

                @Override
                public void onNotLeader() {
                    countDown();
                }
            };
        }

        void countDown() {
            if (--pendingCount == 0) {
                onComplete.accept(indexesByShardId);
            }
        }
    }
}
