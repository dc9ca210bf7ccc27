package io.lockstep.projector.input;

import io.lockstep.runtime.memory.MemoryPool;

/**
 * The pools for what the projectors of a node receive from the shards. They are separate, because a stage that holds
 * memory of one may wait for the next.
 *
 * @param entries log entries that exceed the window of their stream
 * @param cuts the changes of cuts; the rest of a cut is spilled
 * @param spilledPages spilled changes that a stage is processing
 * @param scanPages the pages of initial scans
 * @param wideScanPages those among them that have wide rows
 * @param mergedChanges the rows that lagging stages hold back within a span of merged cuts
 */
public record InputMemory(
        MemoryPool entries,
        MemoryPool cuts,
        MemoryPool spilledPages,
        MemoryPool scanPages,
        MemoryPool wideScanPages,
        MemoryPool mergedChanges) {}
