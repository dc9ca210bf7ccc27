package io.lockstep.view;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.view.read.ReadableReplicas;
import io.lockstep.view.replica.CutHistory;
import io.lockstep.view.replica.MemoryBudget;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.IndexTables.Availability;
import io.lockstep.view.table.LoadedBlock;
import io.lockstep.view.table.PartitionKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The state that the view writer shares with other threads. */
final class PublishedReplicas implements ReadableReplicas {
    private static final int BLOCK_OVERHEAD_BYTES = 128;

    private final MemoryPool offeredMemory;

    private final BiConsumer<IndexTables, Exception> onCorruption;
    private final Queue<Collection<LoadedBlock>> offeredBlocks = new ConcurrentLinkedQueue<>();
    private final Multiset<Long> pinnedCuts = ConcurrentHashMultiset.create();
    private volatile Map<PartitionKey, IndexTables> tablesByKey = Map.of();
    private volatile long commonCut;
    private volatile long stableCut;
    private volatile List<LaggingReplica> laggingReplicas = List.of();

    PublishedReplicas(MemoryPool offeredMemory, BiConsumer<IndexTables, Exception> onCorruption) {
        this.offeredMemory = offeredMemory;
        this.onCorruption = onCorruption;
    }

    @Override
    public @Nullable IndexTables findTables(PartitionKey key) {
        return tablesByKey.get(key);
    }

    @Override
    public long getPreferredCut(boolean spansNodes) {
        return spansNodes ? stableCut : commonCut;
    }

    @Override
    public List<LaggingReplica> listLaggingReplicas() {
        return laggingReplicas;
    }

    /** Returns the oldest cut that a read may prefer for a lagging replica, or {@link Long#MAX_VALUE}. */
    long findHeldBackCut() {
        return laggingReplicas.stream()
                .mapToLong(replica -> replica.tables().getPublishedCut())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    @Override
    public Cancellable pinCut(long cut) {
        pinnedCuts.add(cut);
        return () -> pinnedCuts.remove(cut);
    }

    @Override
    public void offerBlocks(Collection<LoadedBlock> blocks) {
        if (offeredMemory.tryReserve(getHeapBytes(blocks))) {
            offeredBlocks.add(blocks);
        }
    }

    @Override
    public void reportCorruption(IndexTables tables, Exception cause) {
        onCorruption.accept(tables, cause);
    }

    void setTables(Map<PartitionKey, IndexTables> value) {
        tablesByKey = value;
    }

    long[] listPinnedCuts() {
        return Longs.toArray(pinnedCuts.elementSet());
    }

    void setPreferredCuts(long newCommonCut, long newStableCut, ClusterView cluster) {
        ClusterMetadata metadata = cluster.metadata();
        List<LaggingReplica> lagging = new ArrayList<>();
        tablesByKey.forEach((key, tables) -> {
            if (tables.getPublishedCut() < newCommonCut
                    && cluster.computeLagMicros(tables.getPublishedCut()) <= CutHistory.MAX_HOLD_BACK_MICROS
                    && isServing(tables, metadata.dataflows().get(key.dataflowId()))) {
                lagging.add(new LaggingReplica(key.dataflowId(), tables));
            }
        });
        // Readers must find a replica in this list before the common cut passes it.
        laggingReplicas = lagging.isEmpty() ? List.of() : lagging;
        commonCut = newCommonCut;
        stableCut = newStableCut;
    }

    /** Caches the blocks that readers have offered, as far as the memory allows. */
    void installOfferedBlocks(MemoryBudget memory) {
        for (Collection<LoadedBlock> blocks = offeredBlocks.poll(); blocks != null; blocks = offeredBlocks.poll()) {
            for (LoadedBlock block : blocks) {
                if (!memory.isExhausted() && !block.source().table().isWriterOffLoop()) {
                    block.install();
                }
            }
            offeredMemory.release(getHeapBytes(blocks));
        }
    }

    private static boolean isServing(IndexTables tables, @Nullable Dataflow dataflow) {
        return dataflow != null
                && dataflow.state() == Dataflow.State.ACTIVE
                && (tables.getAvailability() == Availability.CURRENT
                        || tables.getAvailability() == Availability.LAGGING);
    }

    private static long getHeapBytes(Collection<LoadedBlock> blocks) {
        long byteCount = 0;
        for (LoadedBlock block : blocks) {
            byteCount += BLOCK_OVERHEAD_BYTES + block.bytes().length;
        }
        return byteCount;
    }
}
