package io.lockstep.controller;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.controller.agent.ClusterBootstrap;
import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.controller.leader.ControllerLeader;
import io.lockstep.controller.leader.dataflow.CatalogUpgrade;
import io.lockstep.controller.recovery.HistoryRestart;
import io.lockstep.controller.recovery.SurvivorDiscovery;
import io.lockstep.controller.state.CheckpointStore;
import io.lockstep.controller.state.ControllerEntry;
import io.lockstep.controller.state.ControllerSnapshot;
import io.lockstep.controller.state.ControllerState;
import io.lockstep.controller.state.RecordStore;
import io.lockstep.controller.state.SnapshotTransfer;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.shard.ShardClient;
import io.lockstep.replication.EntryView;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.replication.ReplicationHost;
import io.lockstep.replication.SnapshotReader;
import io.lockstep.replication.SnapshotWriter;
import io.lockstep.replication.StateMachine;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.Network;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.PeerAdmission;
import io.lockstep.runtime.rpc.RpcEndpoint;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This node's replica of the controller's log: it applies entries, checkpoints, and runs the leader while it leads. */
final class ControllerReplica implements StateMachine {
    private static final long CHECKPOINT_INTERVAL_NANOS = SECONDS.toNanos(5);

    private final ReplicationHost replication;
    private final RpcEndpoint rpc;
    private final Network network;
    private final PeerAdmission admission;
    private final ClusterBootstrap bootstrap;
    private final CheckpointStore checkpoints;

    private final SurvivorDiscovery discovery;
    private final CreationMarker creationMarker;
    private LogPosition appliedPosition = LogPosition.ZERO;
    private long lostLeadershipCount;
    private boolean checkpointScheduled;
    private boolean leading;
    private boolean historyRestartPending;
    private @Nullable ControllerState state;
    private @Nullable ReplicatedGroup group;
    private @Nullable ClusterCreator creator;
    private @Nullable ControllerLeader leader;
    private @Nullable ShardClient shards;

    ControllerReplica(
            NodeRuntime runtime,
            ReplicationHost replication,
            RpcEndpoint rpc,
            ClusterBootstrap bootstrap,
            SurvivorDiscovery discovery,
            CreationMarker creationMarker)
            throws IOException {
        this.creationMarker = creationMarker;
        this.discovery = discovery;

        this.replication = replication;
        this.rpc = rpc;
        this.network = runtime.network();
        this.admission = network.getAdmission();
        this.bootstrap = bootstrap;
        this.historyRestartPending = bootstrap.acceptDataLoss();
        this.checkpoints = new CheckpointStore(runtime.disk(), rpc.endpoint().loop());
        ControllerSnapshot snapshot = checkpoints.load();
        if (snapshot != null) {
            restore(snapshot.position(), snapshot);
        }
    }

    /** A forced recovery, or a log without other members, also waits for the replicas on {@code holderIds}. */
    void start(List<Integer> knownVoters, List<Integer> holderIds) {
        if (group == null) {
            group = replication.addGroup(
                    GroupPlacement.CONTROLLER_GROUP_ID, knownVoters, holderIds, appliedPosition, this);
        }
    }

    boolean isStarted() {
        return group != null;
    }

    @Nullable
    ClusterMetadata findMetadata() {
        return state == null ? null : state.metadata();
    }

    List<Integer> pollUnansweredQueries() {
        return replication.pollUnansweredQueries(GroupPlacement.CONTROLLER_GROUP_ID);
    }

    void stop() {
        if (group != null || replication.listStoredGroupIds().contains(GroupPlacement.CONTROLLER_GROUP_ID)) {
            onLeadershipLost();
            replication.removeGroup(GroupPlacement.CONTROLLER_GROUP_ID);
            group = null;
        }
        restore(LogPosition.ZERO, null);
    }

    /** A leader admits nodes only after its own restart of the history, so no other leader must repeat it. */
    void onNodeJoined(ShardClient shardClient) {
        shards = shardClient;
        historyRestartPending = false;
        if (!leading) {
            discovery.cancel();
        }
    }

    /** Returns false, without responding, if this replica does not lead. */
    boolean handleAsLeader(Address sender, Message request, Consumer<Message> responder) {
        if (leader != null) {
            leader.onRequest(sender, request, responder);
            return true;
        }
        if (creator != null && request instanceof FeedMessage.Join join) {
            creator.onJoin(join);
            return true;
        }
        return false;
    }

    @Override
    public boolean mayCreateGroup() {
        return creationMarker.allowsCreation();
    }

    @Override
    public boolean isGroupKnownToExist() {
        return creationMarker.isRetired();
    }

    @Override
    public void apply(EntryView entry) {
        appliedPosition = entry.position();
        scheduleCheckpoint();
        if (!entry.isCommand()) {
            return;
        }
        switch (ControllerEntry.CODEC.decode(entry.toPayload())) {
            case ControllerEntry.CreateCluster(ClusterMetadata metadata) -> {
                checkState(state == null, "entry %s creates the cluster a second time", appliedPosition);
                replaceState(new ControllerState(metadata, List.of()));
            }
            case ControllerEntry.RestartHistory restart ->
                replaceState(new ControllerState(restart.metadata(), restart.records()));
            case ControllerEntry.Update update -> {
                requireNonNull(state).apply(update);
                if (leader != null) {
                    leader.onCommitted(update);
                }
            }
        }
    }

    @Override
    public void onLeadershipGained(long term) {
        ReplicatedGroup ledGroup = requireNonNull(group);
        Consumer<ControllerEntry> log = entry -> ledGroup.propose(ControllerEntry.CODEC.encode(entry));
        leading = true;
        creator = null;
        if (state == null) {
            creator = new ClusterCreator(rpc.endpoint(), bootstrap, log);
        } else if (historyRestartPending) {
            restartHistory(state, log);
        } else if (CatalogUpgrade.isNeeded(state.metadata())) {
            leadAfterUpgrade(state, log);
        } else {
            leader = new ControllerLeader(rpc, network, replication, state, null, () -> shards, log);
        }
    }

    /** The log may name nodes that no survivor's checkpoint has. */
    private void restartHistory(ControllerState committed, Consumer<ControllerEntry> log) {
        long leadership = lostLeadershipCount;
        discovery.discoverSurvivors(committed.metadata().nodes().values(), survivors -> {
            if (leadership == lostLeadershipCount) {
                discovery.markFinal();
                log.accept(HistoryRestart.createEntry(
                        committed, rpc.endpoint().address().nodeId(), bootstrap.lostNodeIds(), survivors));
            }
        });
    }

    /** No entry is proposed while the upgrade is planned, so {@code committed} stays as it is for this leadership. */
    private void leadAfterUpgrade(ControllerState committed, Consumer<ControllerEntry> log) {
        long leadership = lostLeadershipCount;
        ClusterMetadata metadata = committed.metadata();
        RecordStore recordStore = new RecordStore(committed.recordStore().listAll());
        rpc.endpoint()
                .loop()
                .runBlocking(
                        () -> new CatalogUpgrade(metadata, recordStore),
                        upgrade -> {
                            if (leadership == lostLeadershipCount) {
                                leader = new ControllerLeader(
                                        rpc, network, replication, committed, upgrade, () -> shards, log);
                            }
                        },
                        failure -> {
                            throw new IllegalStateException("cannot upgrade the stored catalog", failure);
                        });
    }

    @Override
    public void onLeadershipLost() {
        if (leader != null) {
            leader.close();
        }
        lostLeadershipCount++;
        leading = false;
        leader = null;
        creator = null;
    }

    @Override
    public SnapshotReader openSnapshot() {
        return SnapshotTransfer.openReader(
                rpc.endpoint().loop(), appliedPosition, state == null ? null : state.createSnapshot(appliedPosition));
    }

    @Override
    public SnapshotWriter installSnapshot(LogPosition position) {
        restore(LogPosition.ZERO, null);
        ReplicatedGroup receivingGroup = requireNonNull(group);
        return SnapshotTransfer.openWriter(rpc.endpoint().loop(), (snapshot, onDurable) -> {
            // The replica may have stopped, and started again with an empty log, while the snapshot was decoded.
            if (!receivingGroup.equals(group)) {
                onDurable.run();
                return;
            }
            restore(position, snapshot);
            if (snapshot == null) {
                onDurable.run();
            } else {
                checkpoints.save(snapshot, onDurable);
            }
        });
    }

    private void replaceState(ControllerState newState) {
        state = newState;
        admission.adoptClusterId(newState.metadata().clusterId());
        if (leading) {
            historyRestartPending = false;
            onLeadershipGained(appliedPosition.term());
        }
    }

    private void restore(LogPosition position, @Nullable ControllerSnapshot snapshot) {
        appliedPosition = position;
        state = snapshot == null ? null : new ControllerState(snapshot);
        if (snapshot != null) {
            admission.adoptClusterId(snapshot.metadata().clusterId());
        }
    }

    private void scheduleCheckpoint() {
        if (!checkpointScheduled) {
            checkpointScheduled = true;
            rpc.endpoint().loop().schedule(CHECKPOINT_INTERVAL_NANOS, this::writeCheckpoint);
        }
    }

    private void writeCheckpoint() {
        checkpointScheduled = false;
        ControllerState saved = state;
        LogPosition position = appliedPosition;
        if (!checkpoints.isIdle()) {
            scheduleCheckpoint();
        } else if (saved != null) {
            checkpoints.save(saved.createSnapshot(position), () -> {
                if (group != null && saved.equals(state)) {
                    group.setDurableAppliedIndex(position.index());
                }
            });
        }
    }
}
