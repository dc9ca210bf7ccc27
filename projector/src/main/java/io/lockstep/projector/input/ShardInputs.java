package io.lockstep.projector.input;

import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.ControllerClient;
import io.lockstep.protocol.shard.ChangeStreamClient;
import io.lockstep.protocol.shard.CutAssembler;
import io.lockstep.protocol.shard.ShardScanner;
import io.lockstep.runtime.Disk;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.memory.LargeArrays;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One event loop's access to the shards. All stages that keep up on the same shards share one {@link CutReader}, so each log
 * entry is received and parsed once.
 */
public final class ShardInputs {
    private static final Logger LOG = LoggerFactory.getLogger(ShardInputs.class);
    private static final long MIN_WINDOW_BYTES = 2 << 20;
    private static final long MAX_WINDOW_BYTES = 16 << 20;
    /** Every lagging stage may have a reader of its own, with a window of entries and one of cuts. */
    private static final int WINDOWS_PER_BUDGET = 16;

    /** Further readers get smaller windows. */
    private static final int FULL_WINDOW_READER_COUNT = 4;

    private static final int MAX_FREE_LIST_COUNT = 16;

    private final NodeRuntime runtime;
    private final int lane;
    private final InputMemory memory;
    private final long maxWindowBytes;
    private final ClusterView cluster;
    private final Runnable onProgress;
    private final CutAssembler.Context assemblerContext;
    private final ShardScanner scanner;

    private final List<CutReader> readers = new ArrayList<>();
    private final Set<SharedScan> unstartedScans = new LinkedHashSet<>();

    /** By storage id, because successive cuts have similar numbers of changes of a table. */
    private final Long2ObjectLinkedOpenHashMap<ChangeList> freeChangeLists = new Long2ObjectLinkedOpenHashMap<>();

    private long spillFileCount;

    /** Runs {@code onProgress} whenever an input that was unavailable may have arrived. */
    public ShardInputs(
            NodeRuntime runtime,
            int lane,
            ClusterView cluster,
            ControllerClient controller,
            InputMemory memory,
            long memoryBytes,
            Runnable onProgress) {
        this.runtime = runtime;
        this.lane = lane;
        this.memory = memory;
        maxWindowBytes = Math.clamp(memoryBytes / WINDOWS_PER_BUDGET, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        this.cluster = cluster;
        this.onProgress = onProgress;
        var changeStreams = new ChangeStreamClient(runtime, lane, cluster, this::notifyProgress);
        scanner = new ShardScanner(runtime, lane, cluster);
        assemblerContext = new CutAssembler.Context(
                runtime.loop(lane),
                cluster,
                changeStreams,
                controller,
                memory.entries(),
                memory.cuts(),
                this::notifyProgress);
    }

    /** Deletes the spilled cuts of an earlier process. Blocks. */
    public static void deleteSpillFiles(Disk disk) {
        try {
            SpillFile.deleteAll(disk);
        } catch (IOException e) {
            LOG.warn("Cannot delete the spilled cuts of an earlier process", e);
        }
    }

    long maxWindowBytes() {
        return maxWindowBytes * FULL_WINDOW_READER_COUNT / Math.max(FULL_WINDOW_READER_COUNT, readers.size());
    }

    InputMemory memory() {
        return memory;
    }

    LargeArrays largeArrays() {
        return runtime.largeArrays();
    }

    EventLoop loop() {
        return runtime.loop(lane);
    }

    ChangeList takeChangeList(long storageId) {
        ChangeList list = freeChangeLists.remove(storageId);
        return list != null ? list : new ChangeList();
    }

    void recycleChangeList(long storageId, ChangeList list) {
        if (list.isWorthReusing()) {
            list.clear();
            freeChangeLists.put(storageId, list);
        }
        if (freeChangeLists.size() > MAX_FREE_LIST_COUNT) {
            freeChangeLists.removeFirst();
        }
    }

    SpillFile createSpillFile() {
        return new SpillFile(runtime.disk(), lane + "-" + ++spillFileCount);
    }

    ClusterView cluster() {
        return cluster;
    }

    CutAssembler.Context assemblerContext() {
        return assemblerContext;
    }

    ShardScanner scanner() {
        return scanner;
    }

    /** Returns the scans that still accept readers, because their first page has not been distributed. */
    Set<SharedScan> unstartedScans() {
        return unstartedScans;
    }

    void notifyProgress() {
        readers.forEach(CutReader::consumeReservedEntry);
        onProgress.run();
    }

    /** Returns the oldest reader that can serve {@code cutNumber}, so that consumers converge on one reader. */
    CutReader findOrOpenReader(ShardSet shards, long cutNumber) {
        for (CutReader reader : readers) {
            if (reader.canServe(shards, cutNumber)) {
                return reader;
            }
        }
        readers.add(new CutReader(shards, cutNumber, this));
        return readers.getLast();
    }

    void detachConsumer(CutReader reader, CutCursor consumer) {
        if (reader.removeConsumer(consumer)) {
            readers.remove(reader);
        }
    }
}
