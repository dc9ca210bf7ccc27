package io.lockstep.view.replica;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.memory.EpochReclaimer;
import io.lockstep.view.memory.ViewMemory;
import io.lockstep.view.table.BlockTable;
import io.lockstep.view.table.LookupTable;
import io.lockstep.view.table.VersionedTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Keeps the replicas of a node within their memory: it evicts clean blocks, and requests checkpoints of dirty ones. */
public final class MemoryBudget {
    private static final int MIN_SLAB_BYTES = 16 << 10;
    private static final int MAX_SLAB_BYTES = 32 << 20;
    private static final int SLABS_PER_BUDGET = 64;
    private static final long MIN_UNEVICTABLE_LIMIT_BYTES = 4 << 20;

    private static final double EVICTION_THRESHOLD = 0.9;
    private static final double PRELOAD_THRESHOLD = 0.88;
    private static final double MAX_DIRTY_SHARE = 0.35;
    /** Beyond this share of unwritten blocks, a checkpoint in the background may end too late to prevent a stall. */
    private static final double MAX_UNWRITTEN_SHARE = 0.5;
    /** Initial builds displace the blocks of readable replicas from at most this share. */
    private static final double BUILD_SHARE = 0.125;

    private static final int EVICTION_ROUNDS_PER_PASS = 512;
    private static final int MAX_EVICTION_ROUNDS = 16;
    private static final int REPLICAS_PER_EVICTION_ROUND = 16;
    /** Visiting this many blocks takes about a millisecond. */
    private static final int MAX_URGENT_EVICTION_VISITS = 32 << 10;
    /** A lookup bucket is about a sixteenth of a chunk, but costs as much to load again. */
    private static final double BUCKET_CLOCK_SPEED = 0.0625;

    private final long budgetBytes;
    private final Arena arena;
    private final EpochReclaimer reclaimer;
    private final long maxUnevictableBytes;
    private final long metadataBytes;
    private volatile long arenaLimit;
    /** The eviction rounds since the memory was last not exhausted. */
    private int exhaustedRoundCount;

    private int replicaCount = 1;
    private boolean isPreloadingLookups;
    private boolean hasTooManyUnwrittenBlocks;
    private boolean admitsBuilds = true;

    public MemoryBudget(ViewMemory sizes) {
        maxUnevictableBytes = Math.max(MIN_UNEVICTABLE_LIMIT_BYTES, sizes.maxUnevictableBytes());
        metadataBytes = sizes.metadataBytes();
        budgetBytes = sizes.cacheBytes();
        arenaLimit = budgetBytes;
        arena = new Arena(
                Math.clamp(Long.highestOneBit(budgetBytes / SLABS_PER_BUDGET), MIN_SLAB_BYTES, MAX_SLAB_BYTES),
                (long) (EVICTION_THRESHOLD * budgetBytes));
        reclaimer = new EpochReclaimer(arena);
    }

    public EpochReclaimer getReclaimer() {
        return reclaimer;
    }

    /** Returns how many bytes of applied frames a replica may keep on the heap until they are logged. */
    long getFrameBufferBytes() {
        return Math.clamp(budgetBytes / Math.max(32, 8 * replicaCount), 16 << 10, 32 << 20);
    }

    /**
     * Returns how many bytes of frames a replica may apply off the event loop, or 0 if the memory is nearly full. Until
     * that batch ends, its replica evicts nothing and keeps the replaced blocks, up to some thirty times the size of the frames.
     * All replicas may queue this much on the heap at once, so it shrinks with their number.
     */
    long getMaxBatchBytes() {
        long shareBytes = Math.clamp(budgetBytes / 48 / replicaCount, 128 << 10, 4 << 20);
        return canPreload() ? Math.min(budgetBytes / 384, shareBytes) : 0;
    }

    boolean canPreload() {
        return !exceeds(PRELOAD_THRESHOLD);
    }

    /** Returns whether some replica had yet to load its lookups at the last {@link #onTick}. */
    boolean isPreloadingLookups() {
        return isPreloadingLookups;
    }

    /** Returns whether the replicas will soon have to wait for a checkpoint. See journal/design/builds-under-load.md. */
    boolean needsUrgentCheckpoints() {
        return hasTooManyUnwrittenBlocks || exceeds((1 + EVICTION_THRESHOLD) / 2);
    }

    /** Returns false if, at the last {@link #enforce}, initial builds had to stop until a checkpoint completes. */
    public boolean admitsBuilds() {
        return admitsBuilds;
    }

    /** Thread-safe, and approximate off the event loop. */
    public boolean isExhausted() {
        return exceeds(1);
    }

    /** Returns whether the memory is exhausted, and another call of {@link #enforce} may change that. */
    public boolean isEvictionUnfinished() {
        return exhaustedRoundCount > 0 && exhaustedRoundCount < EVICTION_ROUNDS_PER_PASS;
    }

    /** Subtracts the metadata beyond its own budget from the cache's limit, and fails a replica if too much cannot be evicted. */
    public void onTick(List<ReplicaWriter> writers) {
        isPreloadingLookups = writers.stream().anyMatch(ReplicaWriter::isPreloadingLookups);
        long indexBytes = sum(writers, BlockTable::getIndexBytes);
        long totalBytes =
                writers.stream().mapToLong(MemoryBudget::getUnevictableBytes).sum();
        arenaLimit = Math.max(
                budgetBytes / 4 + indexBytes, budgetBytes - Math.max(0, totalBytes - indexBytes - metadataBytes));
        if (totalBytes > maxUnevictableBytes) {
            chooseReplicaToFail(writers, totalBytes - maxUnevictableBytes).fail(createOversizedError(totalBytes));
        }
    }

    /** Returns the largest replica of the lowest priorities that together hold {@code excessBytes}. */
    private static ReplicaWriter chooseReplicaToFail(List<ReplicaWriter> writers, long excessBytes) {
        List<ReplicaWriter> candidates = new ArrayList<>();
        Map<ReplicaPriority, List<ReplicaWriter>> writersByPriority = writers.stream()
                .collect(Collectors.groupingBy(ReplicaWriter::getPriority, TreeMap::new, Collectors.toList()));
        for (List<ReplicaWriter> group : writersByPriority.values()) {
            candidates.addAll(group);
            if (candidates.stream().mapToLong(MemoryBudget::getUnevictableBytes).sum() >= excessBytes) {
                break;
            }
        }
        return Collections.max(candidates, Comparator.comparingLong(MemoryBudget::getUnevictableBytes));
    }

    private static long getUnevictableBytes(ReplicaWriter writer) {
        return writer.getTables().getUnevictableBytes();
    }

    /** Refuses to open a checkpoint whose root record alone exceeds that limit. */
    void checkRootBytes(long rootBytes) {
        if (rootBytes > maxUnevictableBytes) {
            throw createOversizedError(rootBytes);
        }
    }

    /** Frees what it can. Returns false if the replicas must stop applying frames until a checkpoint completes. */
    public boolean enforce(List<ReplicaWriter> writers) {
        replicaCount = Math.max(1, writers.size());
        reclaimer.reclaim();
        exhaustedRoundCount = isExhausted() && !writers.isEmpty() ? exhaustedRoundCount : 0;

        hasTooManyUnwrittenBlocks =
                !canPreload() && sum(writers, BlockTable::getUnwrittenBytes) > MAX_UNWRITTEN_SHARE * arenaLimit;
        List<ReplicaWriter> builds = canPreload()
                ? List.of()
                : writers.stream().filter(ReplicaWriter::isInInitialBuild).toList();
        boolean evictsOnlyBuilds = limitBuilds(builds);
        if (!exceeds(EVICTION_THRESHOLD) || writers.isEmpty()) {
            return true;
        }
        long dirtyBytes = sum(writers, BlockTable::getDirtyBytes);
        boolean needsCheckpoint = dirtyBytes > MAX_DIRTY_SHARE * arenaLimit;
        if (needsCheckpoint) {
            requestLargestCheckpoint(writers);
        }
        long maxRounds = isExhausted() && !needsCheckpoint ? computeUrgentRoundCount(writers) : MAX_EVICTION_ROUNDS;
        long capturedBytes = sum(writers, BlockTable::getReplacedCapturedBytes);
        // A round visits every replica, so many replicas take several rounds at once.
        int stride = Math.clamp(writers.size() / REPLICAS_PER_EVICTION_ROUND, 1, MAX_EVICTION_ROUNDS);
        for (int round = 0; round < maxRounds && needsEviction(capturedBytes); round += stride) {
            evictRounds(evictsOnlyBuilds && !isExhausted() ? builds : writers, stride);
            exhaustedRoundCount = isExhausted() && !needsCheckpoint
                    ? Math.min(exhaustedRoundCount + stride, EVICTION_ROUNDS_PER_PASS)
                    : 0;
        }
        return !isExhausted()
                || !(needsCheckpoint
                        || isEvictionUnfinished()
                        || writers.stream().anyMatch(writer -> writer.isWriting() || writer.isApplyingBatch()));
    }

    /**
     * In a full memory, {@code builds} may keep what they hold or grow to {@link #BUILD_SHARE}. This divides that amount as
     * {@link #enforce} divides the whole memory. Returns whether they have clean blocks beyond their share.
     */
    private boolean limitBuilds(List<ReplicaWriter> builds) {
        long blockBytes = sum(builds, BlockTable::getBlockBytes);
        double limitBytes = Math.max(BUILD_SHARE * arenaLimit, (double) blockBytes);
        admitsBuilds = sum(builds, BlockTable::getUnwrittenBytes) <= EVICTION_THRESHOLD * limitBytes;
        if (sum(builds, BlockTable::getDirtyBytes) > MAX_DIRTY_SHARE * limitBytes) {
            requestLargestCheckpoint(builds);
        }
        return admitsBuilds && blockBytes > BUILD_SHARE * arenaLimit;
    }

    private static void requestLargestCheckpoint(List<ReplicaWriter> writers) {
        Collections.max(
                        writers,
                        Comparator.comparingLong(
                                writer -> writer.getTables().sumOverBlockTables(BlockTable::getDirtyBytes)))
                .requestCheckpoint();
    }

    private static int computeUrgentRoundCount(List<ReplicaWriter> writers) {
        long visitsPerRound = sum(writers, blocks -> 1 + blocks.getIdLimit() / EVICTION_ROUNDS_PER_PASS);
        return Math.clamp(MAX_URGENT_EVICTION_VISITS / visitsPerRound, MAX_EVICTION_ROUNDS, EVICTION_ROUNDS_PER_PASS);
    }

    private SqlException createOversizedError(long byteCount) {
        return new SqlException(
                SqlState.OUT_OF_MEMORY,
                "the directories of this node's view replicas need %d bytes of memory, and the limit is %d; add memory, or view partitions and nodes"
                        .formatted(byteCount, maxUnevictableBytes));
    }

    /** Replaced blocks that only a running checkpoint still holds may use the memory above the threshold. */
    private boolean needsEviction(long replacedCapturedBytes) {
        return isExhausted() || arena.getAllocatedBytes() - replacedCapturedBytes > EVICTION_THRESHOLD * arenaLimit;
    }

    /** Moves the CLOCK hands of all tables together, which approximates one clock over all blocks. */
    private void evictRounds(List<ReplicaWriter> writers, int roundCount) {
        for (ReplicaWriter writer : writers) {
            if (writer.isApplyingBatch()) {
                continue;
            }
            for (VersionedTable table : writer.getTables().listTables()) {
                table.getBlocks()
                        .evict((table instanceof LookupTable && !isExhausted() ? BUCKET_CLOCK_SPEED : 1)
                                * roundCount
                                / EVICTION_ROUNDS_PER_PASS);
            }
        }
        reclaimer.reclaim();
    }

    private boolean exceeds(double share) {
        return arena.getAllocatedBytes() > share * arenaLimit;
    }

    private static long sum(List<ReplicaWriter> writers, ToLongFunction<BlockTable> metric) {
        long total = 0;
        for (ReplicaWriter writer : writers) {
            total += writer.getTables().sumOverBlockTables(metric);
        }
        return total;
    }
}
