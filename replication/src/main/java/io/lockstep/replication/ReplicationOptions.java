package io.lockstep.replication;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/**
 * The sizes of a node's shared log, and the operator's override of the restart rule.
 *
 * @param cacheBytes memory for recent entries
 * @param segmentBytes must far exceed 40 bytes per group, which each segment deletion writes
 * @param minRetainedBytes how much log is kept even if nothing needs it, so that a restarted peer needs no snapshot
 * @param maxRetainedBytes the size above which retention indexes and lagging followers no longer hold the log
 * @param acceptDataLoss whether a corrupt log counts as complete
 * @param lostNodeIds nodes that are removed from every group without a quorum; requires {@code acceptDataLoss}
 */
public record ReplicationOptions(
        long cacheBytes,
        int segmentBytes,
        long minRetainedBytes,
        long maxRetainedBytes,
        boolean acceptDataLoss,
        List<Integer> lostNodeIds) {
    private static final int MAX_SEGMENT_BYTES = 32 << 20;
    private static final int MIN_RETAINED_SEGMENTS = 8;

    /** The in-memory index costs 12 bytes per retained entry, about 1/16 of a typical entry. */
    private static final int RETAINED_BYTES_PER_MEMORY_BYTE = 16;

    public ReplicationOptions {
        checkArgument(acceptDataLoss || lostNodeIds.isEmpty(), "lostNodeIds %s requires acceptDataLoss", lostNodeIds);
        lostNodeIds = List.copyOf(lostNodeIds);
    }

    public static ReplicationOptions forMemoryBudget(long memoryBytes) {
        int segmentBytes = (int) Math.min(memoryBytes / 4, MAX_SEGMENT_BYTES);
        return new ReplicationOptions(
                segmentBytes,
                segmentBytes,
                (long) MIN_RETAINED_SEGMENTS * segmentBytes,
                RETAINED_BYTES_PER_MEMORY_BYTE * memoryBytes,
                false,
                List.of());
    }

    /** Returns the options for each of {@code logCount} logs that share these sizes. */
    public ReplicationOptions divideAmong(int logCount) {
        return new ReplicationOptions(
                cacheBytes / logCount,
                segmentBytes / logCount,
                minRetainedBytes / logCount,
                maxRetainedBytes / logCount,
                acceptDataLoss,
                lostNodeIds);
    }

    /**
     * Returns options under which each group continues from the best log among the surviving nodes. Writes that only
     * {@code lostNodeIds}, or only corrupt logs, held are lost although they were acknowledged.
     */
    public ReplicationOptions withUnsafeAcceptDataLoss(List<Integer> lostNodeIds) {
        return new ReplicationOptions(cacheBytes, segmentBytes, minRetainedBytes, maxRetainedBytes, true, lostNodeIds);
    }
}
