package io.lockstep.sql.executor;

import io.lockstep.runtime.Disk;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.memory.MemoryPool;
import java.util.concurrent.Executor;

/**
 * The loop that runs an execution, the disk that it spills to, and the memory that it shares with others.
 *
 * @param sliceExecutor runs each slice as a task of {@code loop}, and may delay it to limit CPU use
 * @param sliceWorkUnits the row operations of one slice; counting them instead of time keeps a simulation deterministic
 */
public record ExecutionResources(
        EventLoop loop, Disk disk, MemoryPool memory, Executor sliceExecutor, int sliceWorkUnits) {
    /** About half a millisecond. */
    private static final int DEFAULT_SLICE_WORK_UNITS = 2048;

    public ExecutionResources(EventLoop loop, Disk disk, MemoryPool memory) {
        this(loop, disk, memory, loop, DEFAULT_SLICE_WORK_UNITS);
    }
}
