package io.lockstep.replication.host;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import io.lockstep.replication.EntryView;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.replication.ReplicationHost;
import io.lockstep.replication.ReplicationOptions;
import io.lockstep.replication.StateMachine;
import io.lockstep.replication.StoredLog;
import io.lockstep.replication.raft.DiskHealth;
import io.lockstep.replication.raft.EntryChannel;
import io.lockstep.replication.raft.RaftMessage;
import io.lockstep.replication.raft.RaftMessage.RecoveryQuery;
import io.lockstep.replication.raft.RaftTiming;
import io.lockstep.replication.raft.ReplicaState;
import io.lockstep.replication.wal.WriteAheadLog;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.Network;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.PacingPolicy;
import io.lockstep.runtime.codec.ByteReader;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the Raft groups of one lane. Events only mark a group as changed; one pass at the end of the loop
 * iteration then applies entries, sends one message to each peer and starts one fsync.
 */
public final class RaftHost implements ReplicationHost {
    private static final Logger LOG = LoggerFactory.getLogger(RaftHost.class);

    private static final int MAX_CONCURRENT_SNAPSHOT_INSTALLS = 4;

    private final Address address;
    private final EventLoop loop;
    private final Network network;
    private final ReplicationOptions options;
    private final WriteAheadLog wal;
    private final RecoveryFile recoveryFile;
    private final long processId;
    private final Endpoint endpoint;
    private final Outbox outbox;
    private final Int2ObjectMap<HostedGroup> groups = new Int2ObjectLinkedOpenHashMap<>();
    private final Map<Integer, Long> voterTerms = new ConcurrentHashMap<>();
    private final Queue<HostedGroup> changedGroups = new ArrayDeque<>();
    private final SetMultimap<Integer, Integer> unansweredSenderIdsByGroupId = TreeMultimap.create();
    private final IntSet joiningGroupIds = new IntOpenHashSet();
    private final Semaphore snapshotPermits = new Semaphore(MAX_CONCURRENT_SNAPSHOT_INSTALLS);
    private final Queue<Runnable> roundStartTasks = new ArrayDeque<>();
    private final LoadMeter load = new LoadMeter();
    private final ProposalSampler sampler;
    private final EntryView proposalView = new EntryView();
    private final GroupCommitScheduler scheduler;
    private PacingPolicy pacingPolicy = PacingPolicy.forCluster(1, 1);
    private boolean passScheduled;
    private @Nullable Cancellable passTimer;
    private long passTimerNanos;
    private volatile boolean recoveryFinished;
    private volatile boolean resigning;
    private volatile boolean resigned;
    private volatile boolean isDiskImpaired;
    private volatile boolean caughtUp = true;

    private RaftHost(NodeRuntime runtime, Address address, ReplicationOptions options, PeerLanes peerLanes) {
        this.address = address;
        this.loop = runtime.loop(address.lane());
        this.network = runtime.network();
        this.options = options;
        this.wal = WriteAheadLog.open(runtime, address.lane(), options);
        this.recoveryFile = new RecoveryFile(runtime, address.lane(), this::onRecoveryRecordDurable);
        this.processId = loop.random().nextLong(1, Long.MAX_VALUE);
        this.scheduler = new GroupCommitScheduler(loop.nowNanos());
        this.sampler = new ProposalSampler(loop, runtime.metrics());
        this.endpoint = runtime.network().bind(address, this::onMessage);
        this.outbox = new Outbox(endpoint, peerLanes, scheduler::round);
    }

    /**
     * Replays the write-ahead log, which blocks, and binds {@code address}. Call it before the loops run.
     *
     * @throws UncheckedIOException if the log cannot be read
     */
    public static RaftHost open(NodeRuntime runtime, Address address, ReplicationOptions options, PeerLanes peerLanes) {
        if (options.acceptDataLoss()) {
            LOG.error(
                    "UNSAFE: accepting the loss of acknowledged writes, and removing nodes {} from every group",
                    options.lostNodeIds());
        }
        RaftHost host = new RaftHost(runtime, address, options, peerLanes);
        host.wal.setIdleListener(host::schedulePass);
        host.network
                .getPeerHealth()
                .addStopListener(host.loop, () -> host.groups.values().forEach(HostedGroup::onPeerStopped));
        host.loop.execute(host::tick);
        return host;
    }

    @Override
    public ReplicatedGroup addGroup(
            int groupId,
            List<Integer> knownVoters,
            List<Integer> requiredNodeIds,
            LogPosition appliedPosition,
            StateMachine stateMachine) {
        checkState(!groups.containsKey(groupId), "group %s is already added", groupId);
        HostedGroup group = new HostedGroup(
                this,
                wal.openGroup(groupId),
                recoveryFile.openGroup(groupId),
                knownVoters,
                appliedPosition,
                stateMachine);
        groups.put(groupId, group);
        if (recoveryFinished && !knownVoters.contains(nodeId())) {
            joiningGroupIds.add(groupId);
        } else {
            caughtUp = false;
        }
        boolean isForced = options.acceptDataLoss() && !recoveryFinished;
        group.start(isForced || group.isSoleMember() ? requiredNodeIds : List.of());
        return group;
    }

    @Override
    public void removeGroup(int groupId) {
        HostedGroup group = groups.remove(groupId);
        if (group != null) {
            group.close();
        }
        joiningGroupIds.remove(groupId);
        wal.removeGroup(groupId);
        schedulePass();
    }

    @Override
    public @Nullable ReplicatedGroup findGroup(int groupId) {
        return groups.get(groupId);
    }

    @Override
    public long getVoterTerm(int groupId) {
        return voterTerms.getOrDefault(groupId, 0L);
    }

    void publishVoterTerm(int groupId, long term) {
        voterTerms.put(groupId, term);
    }

    @Override
    public List<Integer> listStoredGroupIds() {
        return wal.listGroupIds();
    }

    @Override
    public List<StoredLog> listStoredLogs() {
        return wal.listGroupIds().stream()
                .map(wal::openGroup)
                .filter(log -> log.lastIndex() > 0)
                .map(log -> new StoredLog(
                        log.groupId(), log.lastPosition(), requireNonNull(log.findMembership(log.lastIndex()))))
                .toList();
    }

    @Override
    public List<Integer> pollUnansweredQueries(int groupId) {
        return List.copyOf(unansweredSenderIdsByGroupId.removeAll(groupId));
    }

    @Override
    public boolean hasWriteCapacity() {
        return wal.hasWriteCapacity();
    }

    @Override
    public boolean isDiskAlmostFull() {
        return wal.isDiskAlmostFull();
    }

    @Override
    public boolean isDiskImpaired() {
        return isDiskImpaired;
    }

    @Override
    public void finishRecovery() {
        recoveryFinished = true;
    }

    @Override
    public void resign() {
        resigning = true;
    }

    @Override
    public boolean hasResigned() {
        return resigned;
    }

    @Override
    public boolean isCaughtUp() {
        return caughtUp;
    }

    @Override
    public void scheduleBeforeRound(long delayNanos, Runnable task) {
        long earliestDelayNanos = delayNanos - scheduler.intervalNanos() / 2;
        if (earliestDelayNanos > 0) {
            loop.schedule(earliestDelayNanos, () -> runAtRoundStart(task));
        } else {
            runAtRoundStart(task);
        }
    }

    @Override
    public void setPacingPolicy(PacingPolicy policy) {
        pacingPolicy = policy;
    }

    /** Takes the first proposal of {@code group} since the last round. */
    void onProposed(HostedGroup group, long index) {
        sampler.onProposed(group, index);
        runAtRoundStart(group::releaseProposals);
    }

    private void runAtRoundStart(Runnable task) {
        roundStartTasks.add(task);
        schedulePass();
    }

    @Override
    public int lane() {
        return address.lane();
    }

    int nodeId() {
        return address.nodeId();
    }

    long getProcessId() {
        return processId;
    }

    /** Returns the nodes that a group which is added now must remove. */
    List<Integer> getLostNodeIds() {
        return recoveryFinished ? List.of() : options.lostNodeIds();
    }

    Network network() {
        return network;
    }

    RandomGenerator random() {
        return loop.random();
    }

    ReplicationOptions options() {
        return options;
    }

    EntryView proposalView() {
        return proposalView;
    }

    Semaphore snapshotPermits() {
        return snapshotPermits;
    }

    void send(int destinationId, ReplicaState sender, RaftMessage message) {
        outbox.add(destinationId, sender.listTokens(), message);
        schedulePass();
    }

    EntryChannel getEntryChannel(int destinationId, int groupId) {
        return outbox.getBatcher(destinationId, groupId);
    }

    void enqueueChangedGroup(HostedGroup group) {
        changedGroups.add(group);
        schedulePass();
    }

    private void onRecoveryRecordDurable(int groupId) {
        HostedGroup group = groups.get(groupId);
        if (group != null) {
            group.answerHeldQueries();
        }
    }

    private void onMessage(Address sender, Message message) {
        switch (message) {
            case EntryBatch batch -> appendEntries(sender, batch);
            case EntryBatch.Acknowledgement acknowledgement -> outbox.onAcknowledgement(sender, acknowledgement);
            case RaftBatch batch -> dispatchMessages(sender, batch);
            default -> throw new IllegalArgumentException("unexpected message " + message.getClass());
        }
    }

    /** The groups need no pass for these entries: they apply them once a heartbeat has brought the commit index. */
    private void appendEntries(Address sender, EntryBatch batch) {
        ByteReader input = new ByteReader(batch.entries());
        EntryView entry = new EntryView();
        IntList refusedOrdinals = new IntArrayList();
        int entryCount = 0;
        for (; input.hasRemaining(); entryCount++) {
            HostedGroup group = groups.get(EntryBatch.readEntry(input, entry));
            if (group == null || !group.tryAppendNext(sender.nodeId(), entry)) {
                refusedOrdinals.add(entryCount);
            }
        }
        var acknowledgement = new EntryBatch.Acknowledgement(batch.sequence(), refusedOrdinals.toIntArray(), processId);
        if (refusedOrdinals.size() == entryCount) {
            endpoint.send(sender, acknowledgement);
        } else {
            wal.runAfterNextSync(() -> endpoint.send(sender, acknowledgement));
            scheduler.recordEntries(sender, batch.round(), loop.nowNanos());
            schedulePass();
        }
    }

    private void dispatchMessages(Address sender, RaftBatch batch) {
        boolean hasEntries = false;
        for (RaftMessage message : batch.messages()) {
            hasEntries |= message instanceof RaftMessage.Append append
                    && !append.entries().isEmpty();
            HostedGroup group = groups.get(message.groupId());
            if (group != null) {
                group.onMessage(
                        sender.nodeId(), batch.tokensByGroupId().getOrDefault(message.groupId(), List.of()), message);
            } else if (message instanceof RecoveryQuery) {
                unansweredSenderIdsByGroupId.put(message.groupId(), sender.nodeId());
            }
        }
        if (hasEntries) {
            scheduler.recordEntries(sender, batch.round(), loop.nowNanos());
        }
    }

    /** All groups tick together, so their heartbeats share one message per peer. */
    private void tick() {
        if (resigning) {
            groups.values().forEach(HostedGroup::resign);
            resigned = groups.values().stream().allMatch(HostedGroup::hasResigned);
        }
        wal.tick();
        DiskHealth diskHealth = wal.getDiskHealth();
        isDiskImpaired = diskHealth == DiskHealth.SLOW || diskHealth == DiskHealth.STALLED;
        List.copyOf(groups.values()).forEach(HostedGroup::tick);
        joiningGroupIds.removeIf(groupId -> groups.get(groupId).isCaughtUp());
        caughtUp = groups.keySet()
                .intStream()
                .allMatch(groupId -> groups.get(groupId).isCaughtUp() || joiningGroupIds.contains(groupId));
        outbox.tick();
        load.recordTick(wal.appendedEntryCount(), loop.cpuNanos());
        scheduler.setInterval(pacingPolicy.stretchRoundInterval(
                pacingPolicy.computeRoundIntervalNanos(load.entriesPerSecond(), load.utilization()),
                sampler.getMeanCommitNanos()));
        schedulePass();
        loop.schedule(RaftTiming.TICK_NANOS, this::tick);
    }

    private void schedulePass() {
        if (!passScheduled) {
            passScheduled = true;
            loop.executeAfterEvents(this::runPass);
        }
    }

    private void runPass() {
        long nowNanos = loop.nowNanos();
        if (needsRound() && scheduler.computeRoundDelayNanos(nowNanos) == 0) {
            scheduler.startRound(nowNanos);
            sampler.onRoundStarted(nowNanos);
            while (!roundStartTasks.isEmpty()) {
                roundStartTasks.remove().run();
            }
        }
        for (int remaining = changedGroups.size(); remaining > 0; remaining--) {
            changedGroups.remove().processChanges();
        }
        outbox.flush();
        sampler.onPassFinished(nowNanos);
        syncIfDue(nowNanos);
        if (changedGroups.isEmpty()) {
            passScheduled = false;
        } else {
            loop.execute(this::runPass);
        }
    }

    private boolean needsRound() {
        return !roundStartTasks.isEmpty() || wal.hasUnwrittenRecords();
    }

    /** The end of a running fsync causes another pass. */
    private void syncIfDue(long nowNanos) {
        if (scheduler.isSyncPending()) {
            long delayNanos = scheduler.computeSyncDelayNanos(nowNanos);
            if (delayNanos > 0) {
                schedulePassAt(nowNanos + delayNanos);
                return;
            } else if (wal.flush()) {
                scheduler.recordSync(nowNanos);
            }
        }
        if (needsRound() && !scheduler.isSyncPending()) {
            schedulePassAt(nowNanos + scheduler.computeRoundDelayNanos(nowNanos));
        }
    }

    private void schedulePassAt(long deadlineNanos) {
        if (passTimer != null) {
            if (passTimerNanos == deadlineNanos) {
                return;
            }
            passTimer.cancel();
        }
        passTimerNanos = deadlineNanos;
        passTimer = loop.schedule(Math.max(0, deadlineNanos - loop.nowNanos()), () -> {
            passTimer = null;
            schedulePass();
        });
    }
}
