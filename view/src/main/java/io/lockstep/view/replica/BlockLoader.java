package io.lockstep.view.replica;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.view.durability.ReplicaStore;
import io.lockstep.view.table.BlockTable;
import io.lockstep.view.table.DiskBlock;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.LoadedBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Brings evicted blocks of one replica back into memory: those that its writer needs, and after a restart all that fit. */
final class BlockLoader {
    private static final int PRELOAD_SLICE_BLOCKS = 1024;
    /** Reading this many blocks from the page cache keeps the event loop for about a millisecond. */
    private static final int MAX_CACHED_READS = 512;

    private final ReplicaContext context;
    private final ReplicaStore store;
    private final IndexTables tables;
    private final ReplicaTasks tasks;
    /** Visits the tables after the spine, and then all. */
    private BlockSweep preloadSweep = BlockSweep.startAfterSpine();

    private boolean isPreloadingLookups = true;
    private boolean isLoading;
    private boolean isPreloading;

    BlockLoader(ReplicaContext context, ReplicaStore store, IndexTables tables, ReplicaTasks tasks) {
        this.context = context;
        this.store = store;
        this.tables = tables;
        this.tasks = tasks;
    }

    /** Returns whether the writer waits for missing blocks. */
    boolean isLoading() {
        return isLoading;
    }

    /**
     * Loads the blocks that the tables miss, if any. Nothing is evicted before {@code onLoaded} has run, which
     * guarantees progress.
     */
    void startLoadingMissingBlocks(Runnable onLoaded) {
        if (tables.getMissingBlocks().isEmpty()) {
            return;
        }
        List<DiskBlock> blocks = takeMissingBlocks();
        if (blocks.size() <= MAX_CACHED_READS) {
            blocks.removeIf(this::tryInstallCached);
        }
        if (blocks.isEmpty()) {
            tasks.runGuarded(onLoaded);
            return;
        }
        isLoading = true;
        startReading(blocks, loaded -> {
            isLoading = false;
            installBlocks(blocks, loaded);
            onLoaded.run();
        });
    }

    /**
     * Loads missing blocks one by one: {@code minBytes} of them, and more while the cache has room. Blocks. The caller is
     * the writer of the tables.
     */
    void loadMissingBlocks(long minBytes) {
        long loadedBytes = 0;
        for (DiskBlock block : takeMissingBlocks()) {
            if (loadedBytes >= minBytes && context.memory().isExhausted()) {
                return;
            }
            installBlocks(List.of(block), store.loadBlocks(List.of(block)));
            loadedBytes += getLength(block);
        }
    }

    boolean isPreloadingLookups() {
        return isPreloadingLookups;
    }

    /**
     * Loads the next slice of all blocks, so that reads after a restart do not have to load each one. A page needs one chunk
     * but twenty buckets, so the lookups of all replicas precede the spines, which may not fit.
     */
    void preloadSlice() {
        if (isPreloadingLookups && !isPreloading && preloadSweep.isFinished(tables)) {
            isPreloadingLookups = false;
            preloadSweep = new BlockSweep(0);
        }
        if (!isPreloading
                && !preloadSweep.isFinished(tables)
                && (isPreloadingLookups || !context.memory().isPreloadingLookups())) {
            long position = preloadSweep.getPosition();
            List<DiskBlock> blocks =
                    preloadSweep.collect(tables, PRELOAD_SLICE_BLOCKS, BlockTable::findEvicted, this::getLength);
            isPreloading = true;
            startReading(blocks, loaded -> {
                isPreloading = false;
                if (tasks.areTablesOffLoop()) {
                    // Keeping the blocks until the batch ends would keep their heap too.
                    preloadSweep = new BlockSweep(position);
                } else {
                    installBlocks(blocks, loaded);
                }
            });
        }
    }

    private void startReading(List<DiskBlock> blocks, Consumer<List<LoadedBlock>> onRead) {
        long byteCount = blocks.stream().mapToLong(this::getLength).sum();
        tasks.runBlocking(context.heap().tasks, byteCount, () -> store.loadBlocks(blocks), onRead);
    }

    private int getLength(DiskBlock block) {
        return store.getBlockLength(block.diskId());
    }

    private List<DiskBlock> takeMissingBlocks() {
        List<DiskBlock> blocks = new ArrayList<>(tables.getMissingBlocks());
        tables.getMissingBlocks().clear();
        return blocks;
    }

    private boolean tryInstallCached(DiskBlock block) {
        byte[] bytes = store.readCachedBlock(block.diskId());
        if (bytes != null) {
            new LoadedBlock(block, bytes).install();
        }
        return bytes != null;
    }

    private static void installBlocks(List<DiskBlock> requested, List<LoadedBlock> loaded) {
        loaded.forEach(LoadedBlock::install);
        if (loaded.size() < requested.size()) {
            for (DiskBlock block : requested) {
                checkState(
                        !block.equals(block.table().findEvicted(block.id())),
                        "stored block %s is missing",
                        block.diskId());
            }
        }
    }
}
