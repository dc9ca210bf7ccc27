package io.lockstep.shard.leader;

import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.shard.Fence;
import io.lockstep.protocol.shard.ResponseSender;
import io.lockstep.protocol.shard.ShardClient;
import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.replication.ReplicationHost;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.PeerHealth;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.shard.execution.EntryEncoder;
import io.lockstep.shard.execution.Execution;
import io.lockstep.shard.execution.WriteSet;
import io.lockstep.shard.state.ShardStore;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** What the shard leaders of one lane share: caches, the admission limit and the way to the network. */
public final class LeaderServices {
    private static final long MIN_PLAN_CACHE_BYTES = 1 << 20;
    private static final long MAX_PLAN_CACHE_BYTES = 64 << 20;
    private static final long MIN_RETAINED_RESULT_BYTES = 1 << 20;

    /** Holds the 256 small requests that one statement has in flight, which all wait while the log pauses. */
    private static final long MIN_ADMITTED_BYTES = 320 << 10;

    private static final int MAX_OFF_LOOP_REQUESTS = 4096;
    private static final int MAX_SPARE_COUNT = 16;

    final EventLoop loop;
    final PeerHealth peerHealth;
    final Endpoint endpoint;
    final ResponseSender responses;
    final ClusterView cluster;
    final ShardStore store;

    final MemoryPool writeSets;
    final MemoryPool openTransactions;

    /** Makes the reserve aware of active requests beyond the admission limit, which admits one of any size. */
    private final MemoryReservation excessRequestMemory;

    final ReadBudget readBudget;
    final PlanCache plans;
    final RetainedResults retainedResults;
    final ShardClient otherShards;
    final ReferenceChecker references;
    final Counter commitCounter;
    final Counter overloadCounter;
    final Counter offLoopCounter;
    final LeaderRows.Scratch rowScratch = new LeaderRows.Scratch();
    final EntryEncoder entryEncoder = new EntryEncoder();
    final ByteWriter requestRecord = new ByteWriter();
    final ByteCache rowCache;
    KeyFilter keyFilter;

    /** How many key filters have been replaced because they were full. */
    int fullFilterCount;

    int startedLeaderCount;
    int leaderCount;
    int offLoopRequestCount;
    private long activeRequestBytes;

    /** The unapplied entries of small requests, which may write rows far larger than themselves. */
    long smallRequestProposalBytes;

    /** What the small open transactions of this lane hold in {@link #openTransactions}. */
    long smallTransactionBytes;

    private final ReplicationHost replication;
    private final long memoryBytes;
    private final RandomGenerator secretRandom;
    private final List<Execution> spareExecutions = new ArrayList<>();
    private final List<WriteSet> spareWriteSets = new ArrayList<>();

    /** Active requests get a third of {@code memoryBytes}. The key filter and the caches of rows, references, results and {@link ParentKeyCache} each get a sixth. */
    public LeaderServices(
            NodeRuntime runtime,
            Endpoint endpoint,
            ClusterView cluster,
            ShardStore store,
            ReplicationHost replication,
            LeaderMemory pools,
            long memoryBytes) {
        this.loop = endpoint.loop();
        this.peerHealth = runtime.network().getPeerHealth();
        this.secretRandom = runtime.secretRandom();
        this.endpoint = endpoint;
        this.responses = new ResponseSender(endpoint);
        this.cluster = cluster;
        this.store = store;
        this.writeSets = pools.writeSets();
        this.openTransactions = pools.openTransactions();
        this.excessRequestMemory = writeSets
                .createOversizeSibling("shard_requests", memoryBytes / 3, /* copyCount= */ 1)
                .createReservation();
        this.replication = replication;
        this.memoryBytes = memoryBytes;
        this.plans = new PlanCache(Math.clamp(memoryBytes / 6, MIN_PLAN_CACHE_BYTES, MAX_PLAN_CACHE_BYTES));
        this.retainedResults = new RetainedResults(Math.max(memoryBytes / 6, MIN_RETAINED_RESULT_BYTES));
        this.rowCache = new ByteCache(memoryBytes / 6);
        this.keyFilter = new KeyFilter(memoryBytes / 6);
        this.readBudget = new ReadBudget(loop);
        this.otherShards = new ShardClient(runtime, replication.lane(), cluster);
        this.references = new ReferenceChecker(loop, cluster, otherShards, memoryBytes / 6, runtime.metrics());
        this.commitCounter = runtime.metrics().counter("lockstep.shard.commits");
        this.overloadCounter = runtime.metrics().counter("lockstep.shard.overload.refusals");
        this.offLoopCounter = runtime.metrics().counter("lockstep.shard.off.loop.requests");
    }

    long getParentKeyCacheBytesPerLeader() {
        return memoryBytes / 6 / Math.max(1, leaderCount);
    }

    /** Keys cannot be removed from a filter, so only a new one is free of deleted rows and of other leaders' shards. */
    void replaceKeyFilterIfFull() {
        if (keyFilter.isFull()) {
            keyFilter = new KeyFilter(memoryBytes / 6);
            fullFilterCount++;
        }
    }

    /** Follows the end of {@code fences} in the log of any replica of this lane, which may lead later. */
    public void forgetParentKeys(List<Fence> fences) {
        references.forgetKeys(fences);
    }

    /** Follows a snapshot that has skipped the end of a fence. */
    public void forgetAllParentKeys() {
        references.forgetAllKeys();
    }

    /** Returns a reservation for the open prepare entries of one replica, leader or not. */
    public MemoryReservation createPrepareReservation() {
        return openTransactions.createReservation();
    }

    Execution takeExecution() {
        return spareExecutions.isEmpty() ? new Execution(secretRandom) : spareExecutions.removeLast();
    }

    /** Nothing may use {@code execution} afterwards, so an aborted request, which may still be running, does not call this. */
    void recycleExecution(Execution execution) {
        execution.clear();
        if (spareExecutions.size() < MAX_SPARE_COUNT) {
            spareExecutions.add(execution);
        }
    }

    WriteSet takeWriteSet() {
        return spareWriteSets.isEmpty() ? new WriteSet() : spareWriteSets.removeLast();
    }

    /** Has the same condition as {@link #recycleExecution}. */
    void recycleWriteSet(WriteSet writeSet) {
        if (writeSet.clearForReuse() && spareWriteSets.size() < MAX_SPARE_COUNT) {
            spareWriteSets.add(writeSet);
        }
    }

    /** Returns the limit for one write set with its results. Alone, it may exceed the pool. */
    long getMaxWriteSetHeapBytes() {
        return writeSets.getCapacityBytes() * 9 / 4;
    }

    /** Returns whether small transactions may hold {@code growthBytes} more although their pool is full. */
    boolean hasSmallTransactionAllowance(long growthBytes) {
        return smallTransactionBytes + growthBytes <= memoryBytes / 3;
    }

    void addActiveRequestBytes(long byteCount) {
        activeRequestBytes += byteCount;
        excessRequestMemory.forceResize(activeRequestBytes > memoryBytes / 3 ? activeRequestBytes : 0);
    }

    /** Large requests get half of the admission limit, so that a bulk load cannot exclude transactions. */
    boolean hasCapacity(ActiveRequest request) {
        return activeRequestBytes
                        < (request.isLarge() ? memoryBytes / 6 : Math.max(memoryBytes / 3, MIN_ADMITTED_BYTES))
                && offLoopRequestCount < MAX_OFF_LOOP_REQUESTS
                && (!request.takesLocks()
                        || (replication.hasWriteCapacity() && smallRequestProposalBytes < memoryBytes / 3))
                && !(request.isLarge() && writeSets.getReservedBytes() > getMaxWriteSetHeapBytes());
    }

    /** A leader with free space must not exhaust the reserve of the followers on which a later deletion depends. */
    boolean isDiskAlmostFull(int shardId) {
        ReplicatedGroup group = replication.findGroup(shardId);
        return replication.isDiskAlmostFull() || (group != null && group.isQuorumDiskFull());
    }
}
