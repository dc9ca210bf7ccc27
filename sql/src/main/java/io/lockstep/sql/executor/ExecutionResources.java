package io.lockstep.sql.executor;

import io.lockstep.runtime.Disk;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.runtime.memory.MemoryPool;
import java.util.concurrent.Executor;

/**
 * The loop that runs an execution, the disk that it spills to, and the memory that it shares with others.
 *
 * @param sliceExecutor runs each slice as a task of {@code loop}, and may delay it to limit CPU use
 * @param sliceWorkUnits the row operations of one slice
 */
public record ExecutionResources(
        EventLoop loop,
        Disk disk,
        MemoryPool memory,
        WideRowMemory wideRows,
        TuningConfig tuning,
        Executor sliceExecutor,
        int sliceWorkUnits) {
    /** Creates resources for a caller that limits by itself how many executions over wide rows run at a time. */
    public ExecutionResources(
            EventLoop loop,
            Disk disk,
            MemoryPool memory,
            TuningConfig tuning,
            Executor sliceExecutor,
            int sliceWorkUnits) {
        this(loop, disk, memory, WideRowMemory.createUnshared(loop), tuning, sliceExecutor, sliceWorkUnits);
    }

    public ExecutionResources(EventLoop loop, Disk disk, MemoryPool memory, TuningConfig tuning) {
        this(loop, disk, memory, tuning, loop, tuning.executorSliceWorkUnits());
    }
}
