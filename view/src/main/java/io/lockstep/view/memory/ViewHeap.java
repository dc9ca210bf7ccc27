package io.lockstep.view.memory;

import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.memory.MemoryPool;

/**
 * Divides the heap of the view role among its kinds of work. Each pool is shared by all replicas of the node. No work
 * waits for a pool while it holds a part of that pool which only its own completion would release.
 */
public final class ViewHeap {
    /** Frames, from when they are taken from a stream or a log until they are applied and logged. */
    public final MemoryPool frames;
    /** The same for frames with a wide row, so that the other views do not wait behind them. */
    public final MemoryPool wideFrames;
    /** Single blocking calls: loading blocks, opening a checkpoint and verifying blocks. */
    public final MemoryPool tasks;

    /** Separate from {@link #tasks}, because an append keeps its memory for as long as the disk is full. */
    public final MemoryPool logAppends;

    public final MemoryPool checkpoints;
    public final MemoryPool downloads;
    /** Reads that need the disk. */
    public final MemoryPool diskReads;
    /** Reads of rows that are too wide for an event loop. */
    public final MemoryPool wideReads;
    /** Blocks that reads have loaded, on their way into the cache. */
    public final MemoryPool offeredBlocks;

    private final long totalBytes;
    private final NodeRuntime runtime;

    public ViewHeap(long totalBytes, NodeRuntime runtime) {
        this.totalBytes = totalBytes;
        this.runtime = runtime;
        frames = createPool("view_frames", 28);
        wideFrames = createWidePool("view_wide_frames", 10);
        tasks = createPool("view_tasks", 8);
        logAppends = createPool("view_log_appends", 4);
        checkpoints = createPool("view_checkpoints", 15);
        downloads = createPool("view_downloads", 7);
        diskReads = createPool("view_disk_reads", 11);
        wideReads = createWidePool("view_wide_reads", 15);
        offeredBlocks = createPool("view_offered_blocks", 2);
    }

    public long getTotalBytes() {
        return totalBytes;
    }

    private MemoryPool createPool(String name, int percent) {
        return new MemoryPool(name, totalBytes * percent / 100).registerMetrics(runtime.metrics());
    }

    private MemoryPool createWidePool(String name, int percent) {
        return runtime.largeArrays()
                .getPool()
                .createOversizeSibling(name, totalBytes * percent / 100, /* copyCount= */ 1)
                .registerMetrics(runtime.metrics());
    }
}
