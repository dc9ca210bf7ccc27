package io.lockstep.sql.executor;

import io.lockstep.runtime.Disk;
import io.lockstep.runtime.EventLoop;

/** The loop that runs an execution, the disk that it spills to, and the memory that it shares with others. */
public record ExecutionResources(EventLoop loop, Disk disk, MemoryPool memory) {}
