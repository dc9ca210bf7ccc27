package io.lockstep.sql.executor;

import io.lockstep.runtime.Disk;
import io.lockstep.runtime.EventLoop;
import java.util.concurrent.Executor;

/**
 * The loop that runs an execution, the disk that it spills to, and the memory that it shares with others.
 *
 * @param sliceExecutor runs each slice as a task of {@code loop}, and may delay it to limit CPU use
 */
public record ExecutionResources(EventLoop loop, Disk disk, MemoryPool memory, Executor sliceExecutor) {
    public ExecutionResources(EventLoop loop, Disk disk, MemoryPool memory) {
        this(loop, disk, memory, loop);
    }
}
