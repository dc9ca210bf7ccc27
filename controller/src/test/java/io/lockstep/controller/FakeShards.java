package io.lockstep.controller;

import com.google.common.primitives.Longs;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.PrepareStatus;
import io.lockstep.protocol.cluster.StatusReporter;
import io.lockstep.replication.EntryView;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.replication.ReplicationHost;
import io.lockstep.replication.SnapshotReader;
import io.lockstep.replication.SnapshotWriter;
import io.lockstep.replication.StateMachine;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.PacingPolicy;
import java.util.Arrays;

/** Real Raft groups without table state, hosted according to the placement as the shard role does. */
final class FakeShards {
    private final int nodeId;
    private final ReplicationHost replication;
    private final ClusterView cluster;
    private final StatusReporter reporter;
    private long catalogVersion;

    FakeShards(NodeRuntime runtime, ReplicationHost replication, ControllerHost host) {
        this.nodeId = runtime.nodeId();
        this.replication = replication;
        this.cluster = host.clusterView();
        this.reporter = host.statusReporter();
        followMetadata();
        cluster.addMetadataListener(runtime.loop(0), this::followMetadata);
    }

    long tryWrite(int shardId) {
        return tryWrite(shardId, Long.BYTES);
    }

    /** Proposes one entry if this node leads {@code shardId}, and returns its index, or 0. */
    long tryWrite(int shardId, int byteCount) {
        ReplicatedGroup group = replication.findGroup(shardId);
        return group != null && group.isLeader()
                ? group.propose(Arrays.copyOf(Longs.toByteArray(catalogVersion), byteCount))
                        .index()
                : 0;
    }

    private void followMetadata() {
        ClusterMetadata metadata = cluster.metadata();
        boolean catalogChanged = catalogVersion != metadata.catalog().version();
        catalogVersion = metadata.catalog().version();
        for (GroupPlacement shard : metadata.shards()) {
            if (!shard.hostNodeIds().contains(nodeId)) {
                replication.removeGroup(shard.groupId());
            } else if (replication.findGroup(shard.groupId()) == null) {
                replication.addGroup(shard.groupId(), shard.voters(), LogPosition.ZERO, new Shard(shard.groupId()));
            } else if (catalogChanged) {
                tryWrite(shard.groupId());
            }
        }
    }

    /** Never reports a durable index, so its log is never truncated and it needs no snapshots. */
    private final class Shard implements StateMachine {
        private final int shardId;
        private boolean leading;
        private long bulkEntryCount;

        Shard(int shardId) {
            this.shardId = shardId;
        }

        @Override
        public void apply(EntryView entry) {
            bulkEntryCount = PacingPolicy.countBulkEntries(bulkEntryCount, entry.length());
            if (leading && entry.isCommand()) {
                reporter.reportCommit(
                        shardId,
                        entry.term(),
                        entry.index(),
                        bulkEntryCount,
                        Longs.fromByteArray(entry.toPayload()),
                        PrepareStatus.NONE);
            }
        }

        @Override
        public void onLeadershipGained(long term) {
            leading = true;
            tryWrite(shardId);
        }

        @Override
        public void onLeadershipLost() {
            leading = false;
        }

        @Override
        public SnapshotReader openSnapshot() {
            throw new AssertionError("the log of shard " + shardId + " was truncated");
        }

        @Override
        public SnapshotWriter installSnapshot(LogPosition position) {
            throw new AssertionError("the log of shard " + shardId + " was truncated");
        }
    }
}
