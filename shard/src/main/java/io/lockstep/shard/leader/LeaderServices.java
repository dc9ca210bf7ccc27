package io.lockstep.shard.leader;

import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.shard.ResponseSender;
import io.lockstep.protocol.shard.ShardClient;
import io.lockstep.replication.ReplicationHost;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.shard.state.ShardStore;
import io.micrometer.core.instrument.Counter;
import java.util.random.RandomGenerator;

/** What the shard leaders of one lane share: caches, the admission limit and the way to the network. */
public final class LeaderServices {
    private static final long MIN_PLAN_CACHE_BYTES = 1 << 20;
    private static final long MAX_PLAN_CACHE_BYTES = 64 << 20;
    private static final int MAX_OFF_LOOP_REQUESTS = 4096;

    final EventLoop loop;
    final RandomGenerator secretRandom;
    final Endpoint endpoint;
    final ResponseSender responses;
    final ClusterView cluster;
    final ShardStore store;

    final MemoryPool writeSets;
    final MemoryPool openTransactions;
    final ReadBudget readBudget;
    final PlanCache plans;
    final ReferenceChecker references;
    final Counter commitCounter;
    final Counter overloadCounter;
    final Counter offLoopCounter;
    int leaderCount;
    int offLoopRequestCount;
    long activeRequestBytes;

    private final ReplicationHost replication;
    private final long memoryBytes;

    /** Row caches, key filters, the reference cache and active requests each get a quarter of {@code memoryBytes}. */
    public LeaderServices(
            NodeRuntime runtime,
            Endpoint endpoint,
            ClusterView cluster,
            ShardStore store,
            ReplicationHost replication,
            LeaderMemory pools,
            long memoryBytes) {
        this.loop = endpoint.loop();
        this.secretRandom = runtime.secretRandom();
        this.endpoint = endpoint;
        this.responses = new ResponseSender(endpoint);
        this.cluster = cluster;
        this.store = store;
        this.writeSets = pools.writeSets();
        this.openTransactions = pools.openTransactions();
        this.replication = replication;
        this.memoryBytes = memoryBytes;
        this.plans = new PlanCache(Math.clamp(memoryBytes / 8, MIN_PLAN_CACHE_BYTES, MAX_PLAN_CACHE_BYTES));
        this.readBudget = new ReadBudget(loop);
        this.references = new ReferenceChecker(
                loop, cluster, new ShardClient(runtime, replication.lane(), cluster), memoryBytes / 4);
        this.commitCounter = runtime.metrics().counter("lockstep.shard.commits");
        this.overloadCounter = runtime.metrics().counter("lockstep.shard.overload.refusals");
        this.offLoopCounter = runtime.metrics().counter("lockstep.shard.off.loop.requests");
    }

    /** Returns the limit for one leader's row cache, and separately for its key filters. */
    long getCacheBytesPerLeader() {
        return memoryBytes / 4 / Math.max(1, leaderCount);
    }

    /** Returns the limit for one write set with its results. Alone, it may exceed the pool. */
    long getMaxWriteSetHeapBytes() {
        return writeSets.getCapacityBytes() * 9 / 4;
    }

    /** Large requests get half of the admission limit, so that a bulk load cannot exclude transactions. */
    boolean hasCapacity(ActiveRequest request) {
        return activeRequestBytes < memoryBytes / (request.isLarge() ? 8 : 4)
                && offLoopRequestCount < MAX_OFF_LOOP_REQUESTS
                && (!request.takesLocks() || replication.hasWriteCapacity())
                && !(request.isLarge() && writeSets.getReservedBytes() > getMaxWriteSetHeapBytes());
    }
}
