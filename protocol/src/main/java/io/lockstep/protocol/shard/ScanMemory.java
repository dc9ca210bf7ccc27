package io.lockstep.protocol.shard;

import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.sql.executor.WideRowMemory;

/**
 * Where the table scans of one execution count the pages that they have requested or buffered.
 *
 * @param pages limits how far scans read ahead; each scan may always have one small page
 */
public record ScanMemory(MemoryPool pages, WideRowMemory wideRows) {
    /** Returns an instance for a caller that limits the number of its scans itself. */
    public static ScanMemory createUnshared(EventLoop loop) {
        return new ScanMemory(new MemoryPool("scan_pages", Long.MAX_VALUE), WideRowMemory.createUnshared(loop));
    }
}
