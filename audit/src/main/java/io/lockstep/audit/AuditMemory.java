package io.lockstep.audit;

import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.memory.MemoryPool;
import io.micrometer.core.instrument.MeterRegistry;

/**
 * The pools that all audits of a node share. An audit waits for them in the order of the fields, and for {@link #workers}
 * in the order of the nodes, so no audits wait for each other in a cycle.
 */
final class AuditMemory {
    /** More buckets than fit in this size would only locate differences more precisely. */
    private static final long MAX_DIGEST_BYTES_PER_AUDIT = 16 << 20;

    /** The digests that the coordinators of audits on demand collect. */
    final MemoryPool coordinators;
    /** The digests of replicas, while they are computed. */
    final MemoryPool replicas;
    /** The scan pages, exchange buffers and digests of reference queries. */
    final MemoryPool workers;
    /** The sorts and hash tables of reference queries, which spill beyond it. */
    final MemoryPool operators;

    AuditMemory(long totalBytes, NodeRuntime runtime) {
        MeterRegistry metrics = runtime.metrics();
        coordinators = new MemoryPool("audit_coordinators", totalBytes * 14 / 100).registerMetrics(metrics);
        replicas = new MemoryPool("audit_replicas", totalBytes * 6 / 100).registerMetrics(metrics);
        // An audit of wide rows takes the whole pool, and holds several rows.
        workers = runtime.largeArrays()
                .getPool()
                .createOversizeSibling("audit_workers", totalBytes * 35 / 100, /* copyCount= */ 3)
                .registerMetrics(metrics);
        operators = new MemoryPool("audit_operators", totalBytes * 45 / 100).registerMetrics(metrics);
    }

    /** Returns the size of all digests of one audit, whatever the number of its indexes and replicas. */
    long getDigestBytesPerAudit() {
        return Math.min(MAX_DIGEST_BYTES_PER_AUDIT, coordinators.getCapacityBytes() / 3);
    }
}
