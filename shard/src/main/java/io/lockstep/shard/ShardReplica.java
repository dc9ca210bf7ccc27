package io.lockstep.shard;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.StatusReporter;
import io.lockstep.protocol.shard.EntryFormat;
import io.lockstep.protocol.shard.EntryKind;
import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.shard.ShardMessage.LeaderStatus;
import io.lockstep.protocol.shard.ShardMessage.Request;
import io.lockstep.replication.EntryView;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.replication.ReplicationHost;
import io.lockstep.replication.SnapshotReader;
import io.lockstep.replication.SnapshotWriter;
import io.lockstep.replication.StateMachine;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.PacingPolicy;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.shard.leader.LeaderServices;
import io.lockstep.shard.leader.ResponseCache;
import io.lockstep.shard.leader.ShardLeader;
import io.lockstep.shard.scan.ScanService;
import io.lockstep.shard.scan.TableEdgeCache;
import io.lockstep.shard.scan.UndoBudget;
import io.lockstep.shard.state.AppliedState;
import io.lockstep.shard.state.DroppedDataCleaner;
import io.lockstep.shard.state.ShardStore;
import io.lockstep.shard.state.SnapshotExport;
import io.lockstep.shard.state.SnapshotImport;
import io.lockstep.shard.state.StateWriter;
import io.lockstep.shard.stream.ChangeStream;
import io.lockstep.shard.stream.StreamOutbox;
import io.lockstep.sql.catalog.Catalog;
import java.util.LinkedHashSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One replica of one shard: connects its Raft group to its state, its streams, its scans and, at times, its leader. */
final class ShardReplica implements StateMachine {

    private static final int MAX_LEADER_SUBSCRIBERS = 256;

    /** Five minutes, after which open transactions no longer keep the leadership on a node that is being drained. */
    private static final int MAX_DRAIN_DELAY_TICKS = 600;

    /** What the replicas of a lane share. */
    record Context(
            int nodeId,
            Endpoint endpoint,
            ClusterView cluster,
            ShardStore store,
            StateWriter writer,
            LeaderServices leaderServices,
            StreamOutbox outbox,
            UndoBudget undoBudget,
            TableEdgeCache tableEdges,
            Consumer<ShardReplica> publishScheduler) {}

    private final Context context;
    private final int shardId;
    private final ReplicatedGroup group;
    private final ChangeStream stream;
    private final ScanService scans;
    private final LogRetention retention = new LogRetention();
    private final MemoryReservation prepareMemory;
    private AppliedState state;

    /** The latest clients that found this replica not leading. They learn of its leadership without polling. */
    private final LinkedHashSet<Address> leaderSubscribers = new LinkedHashSet<>();

    private @Nullable ShardLeader leader;
    private final ResponseCache responses = new ResponseCache();
    private boolean publishScheduled;
    private long bulkEntryCount;

    /** No version in the log is higher, unless {@link #canAppend} has seen it stored. */
    private long uncheckedCatalogVersion;

    private long cleanedCatalogVersion;
    private boolean cleanupScheduled;
    private long drainTicks;

    ShardReplica(Context context, ReplicationHost replication, GroupPlacement placement) {
        EventLoop loop = context.endpoint().loop();
        this.context = context;
        this.shardId = placement.groupId();
        this.state = context.store().takeState(shardId);
        this.prepareMemory = context.leaderServices().createPrepareReservation();
        this.uncheckedCatalogVersion = context.cluster().metadata().catalog().version();
        this.group = replication.addGroup(
                shardId, placement.voters(), placement.hostNodeIds(), state.appliedPosition(), this);
        this.stream = new ChangeStream(loop, group, context.outbox());
        this.scans = new ScanService(
                loop,
                context.store(),
                context.writer(),
                context.undoBudget(),
                context.tableEdges(),
                group,
                () -> state);
        group.setRetentionIndex(1);
    }

    ChangeStream stream() {
        return stream;
    }

    ScanService scans() {
        return scans;
    }

    boolean isCaughtUp() {
        return group.isCaughtUp();
    }

    void onRequest(Address sender, Request request) {
        if (leader != null && leader.term() == request.term()) {
            leader.onRequest(sender, request);
        } else {
            sendLeaderStatus(sender);
        }
    }

    void onCancelRequest(ShardMessage.CancelRequest message) {
        if (leader != null) {
            leader.onCancelRequest(message);
        }
    }

    void sendLeaderStatus(Address client) {
        if (leader == null) {
            leaderSubscribers.addLast(client);
            if (leaderSubscribers.size() > MAX_LEADER_SUBSCRIBERS) {
                leaderSubscribers.removeFirst();
            }
        }
        boolean notReady = leader == null && group.leaderId() == context.nodeId();
        context.endpoint()
                .send(
                        client,
                        new LeaderStatus(
                                shardId, notReady ? ReplicatedGroup.NO_LEADER : group.leaderId(), group.term()));
    }

    @Override
    public void apply(EntryView entry) {
        state.apply(entry);
        bulkEntryCount = PacingPolicy.countBulkEntries(bulkEntryCount, entry.length());
        if (state.getLastFenceIndex() == state.appliedIndex()) {
            context.leaderServices().forgetParentKeys(state.takeEndedFences());
        }
        context.writer().markDirty(state, entry);
        countPrepareMemory();
        if (leader != null) {
            leader.onApplied();
        }
        schedulePublish();
    }

    @Override
    public boolean mayCreateGroup() {
        return context.cluster().latestCut().index(shardId) == 0;
    }

    @Override
    public boolean canApply() {
        return context.writer().hasCapacity();
    }

    @Override
    public boolean canAppend(EntryView entry) {
        boolean isCatalogVersion =
                EntryKind.fromPayload(entry.array(), entry.offset(), entry.length()) == EntryKind.CATALOG_VERSION;
        return context.cluster()
                .storedCatalogVersion()
                .requireVersion(
                        isCatalogVersion
                                ? EntryFormat.decodeCatalogVersion(entry.toPayload())
                                : uncheckedCatalogVersion);
    }

    void onCatalogStored() {
        group.requestRefusedEntries();
    }

    private void countPrepareMemory() {
        if (prepareMemory.getReservedBytes() != state.prepares().getSizeBytes()) {
            prepareMemory.forceResize(state.prepares().getSizeBytes());
        }
    }

    private void schedulePublish() {
        if (!publishScheduled) {
            publishScheduled = true;
            context.publishScheduler().accept(this);
        }
    }

    void sendCommittedEntries() {
        publishScheduled = false;
        stream.sendCommitted();
    }

    void reportPosition(StatusReporter reporter) {
        if (leader == null) {
            return;
        }
        Cut cut = context.cluster().latestCut();
        // The home's entry may already be in the cuts, which cannot list a prepare from before a forced recovery.
        if (state.prepares().isEmpty()
                || state.prepares().listEntries().getFirst().record().historyNumber() == cut.getHistoryNumber()) {
            LogPosition position = state.appliedPosition();
            reporter.reportCommit(
                    shardId,
                    position.term(),
                    position.index(),
                    bulkEntryCount,
                    leader.findSettledCatalogVersion(),
                    state.createPrepareStatus(cut));
        }
    }

    @Override
    public void onLeadershipGained(long term) {
        leader = new ShardLeader(context.leaderServices(), group, state, term, responses);
        leader.advanceCatalog(context.cluster().metadata().catalog().version());
        leader.resumePrepares();
        leaderSubscribers.forEach(this::sendLeaderStatus);
        leaderSubscribers.clear();
        schedulePublish();
    }

    @Override
    public void onLeadershipLost() {
        if (leader != null) {
            uncheckedCatalogVersion = Math.max(uncheckedCatalogVersion, leader.getCatalogVersion());
            leader.close();
            leader = null;
            state.discardProposals();
        }
    }

    @Override
    public boolean allowsLeadershipTransfer() {
        return leader == null || drainTicks > MAX_DRAIN_DELAY_TICKS || leader.canDrainTransactions();
    }

    @Override
    public void prepareLeadershipTransfer(Runnable onPrepared) {
        if (leader == null) {
            onPrepared.run();
        } else {
            leader.drainTransactions(onPrepared);
        }
    }

    @Override
    public SnapshotReader openSnapshot() {
        return new SnapshotExport(context.store(), context.writer(), state);
    }

    @Override
    public SnapshotWriter installSnapshot(LogPosition position) {
        long previousIndex = state.appliedIndex();
        state = new AppliedState(shardId);
        return new SnapshotImport(
                context.endpoint().loop(),
                context.store(),
                context.writer(),
                context.cluster().storedCatalogVersion(),
                shardId,
                installed -> {
                    checkState(
                            installed.appliedPosition().equals(position),
                            "snapshot at %s was announced as %s",
                            installed.appliedPosition(),
                            position);
                    state = installed;
                    if (installed.getLastFenceIndex() > previousIndex) {
                        context.leaderServices().forgetAllParentKeys();
                    }
                });
    }

    void onWritten(AppliedState writtenState) {
        if (writtenState.equals(state)) {
            group.setDurableAppliedIndex(state.writtenIndex());
            countPrepareMemory();
        }
    }

    void advanceCatalog(long version) {
        if (leader != null) {
            leader.advanceCatalog(version);
        }
    }

    void onTick(ClusterMetadata metadata) {
        stream.removeExpiredSubscribers();
        scans.removeExpiredPins();
        if (leader != null) {
            leader.onTick();
            if (!state.prepares().isEmpty()) {
                // A newly received catalog may show that they are not outdated.
                schedulePublish();
            }
        }
        ClusterNode node = metadata.nodes().get(context.nodeId());
        drainTicks = node != null && node.draining() ? drainTicks + 1 : 0;
        scheduleCleanup(metadata.catalog());
        group.setRetentionIndex(
                retention.advanceRetentionIndex(state, metadata.retainedCut().index(shardId)));
        state.commits().removeResolved(shardId, context.cluster().latestCut());
        countPrepareMemory();
    }

    private void scheduleCleanup(Catalog catalog) {
        if (!cleanupScheduled
                && catalog.version() == state.catalogVersion()
                && !state.hasPrepareOfEarlierVersion()
                && catalog.version() > cleanedCatalogVersion) {
            cleanupScheduled = true;
            cleanedCatalogVersion = catalog.version();
            new DroppedDataCleaner(context.endpoint().loop(), context.store(), context.writer())
                    .schedule(state, catalog, () -> cleanupScheduled = false);
        }
    }

    void close() {
        onLeadershipLost();
        stream.close();
        scans.close();
        prepareMemory.release();
    }
}
