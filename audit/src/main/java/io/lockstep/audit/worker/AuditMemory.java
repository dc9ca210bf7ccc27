package io.lockstep.audit.worker;

import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.memory.MemoryPool;
import io.micrometer.core.instrument.MeterRegistry;

/** The pools that all audits of a node share. A job reserves once, and then waits for no other job. A background
 * job may take an hour, so it has pools of its own. */
public final class AuditMemory {
    /** So many audits on demand run at a time, besides the continuous one. */
    private static final int MAX_CONCURRENT_PASSES = 3;

    private final MemoryPool coordinators;
    private final MemoryPool workers;
    private final MemoryPool backgroundWorkers;
    private final MemoryPool operators;
    private final MemoryPool backgroundOperators;
    /** The last rows of finished exchanges, which spill beyond it. */
    final MemoryPool exchanges;

    /** The log entries that exceed the window of their stream, and the prepare entries, while their checksum is computed. */
    final MemoryPool checksumEntries;

    final MemoryPool checksumPrepares;

    public AuditMemory(long totalBytes, NodeRuntime runtime) {
        MeterRegistry metrics = runtime.metrics();
        coordinators = new MemoryPool("audit_coordinators", totalBytes * 14 / 100).registerMetrics(metrics);
        workers = createWorkerPool("audit_workers", totalBytes * 27 / 100, runtime);
        backgroundWorkers = createWorkerPool("audit_background_workers", totalBytes * 8 / 100, runtime);
        operators = new MemoryPool("audit_operators", totalBytes * 29 / 100).registerMetrics(metrics);
        backgroundOperators =
                new MemoryPool("audit_background_operators", totalBytes * 12 / 100).registerMetrics(metrics);
        exchanges = new MemoryPool("audit_exchanges", totalBytes * 6 / 100).registerMetrics(metrics);
        checksumEntries = createOversizePool("audit_checksum_entries", totalBytes * 3 / 100, 1, runtime);
        checksumPrepares = new MemoryPool("audit_checksum_prepares", totalBytes / 100).registerMetrics(metrics);
    }

    /** Returns the pool of the digests that passes on demand collect. */
    public MemoryPool getCoordinatorPool() {
        return coordinators;
    }

    /** Returns the size of all digests of one pass, whatever the number of its indexes and replicas. */
    public long getDigestBytesPerPass() {
        return coordinators.getCapacityBytes() / MAX_CONCURRENT_PASSES;
    }

    /** Returns the least input for which a job is divided: about what its buffers hold, and at most a few milliseconds of work. */
    public long getMinSplitBytes() {
        return Math.clamp(workers.getCapacityBytes() / 32, 1, 2 << 20);
    }

    /** Returns the pool of the pages, buffers and digests of running jobs. */
    MemoryPool getWorkerPool(boolean isBackground) {
        return isBackground ? backgroundWorkers : workers;
    }

    /** Returns the pool of the sorts and hash tables of fragments, which spill beyond it. */
    MemoryPool getOperatorPool(boolean isBackground) {
        return isBackground ? backgroundOperators : operators;
    }

    /** A job with wide rows takes the whole pool, and holds several rows. */
    private static MemoryPool createWorkerPool(String name, long capacityBytes, NodeRuntime runtime) {
        return createOversizePool(name, capacityBytes, /* copyCount= */ 3, runtime);
    }

    private static MemoryPool createOversizePool(String name, long capacityBytes, int copyCount, NodeRuntime runtime) {
        return runtime.largeArrays()
                .getPool()
                .createOversizeSibling(name, capacityBytes, copyCount)
                .registerMetrics(runtime.metrics());
    }
}
