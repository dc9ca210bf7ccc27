package io.lockstep.audit;

import java.util.function.LongSupplier;

/** How fast a pass runs and how much it finds out. */
sealed interface AuditMode {
    /** Runs on all cores that clients leave, and names the differing rows. */
    record Detailed() implements AuditMode {}

    /**
     * Takes long, so it releases the view replicas' old versions as soon as it has their digests, and cannot name the
     * differing rows. It hands a difference over to {@code verifications}.
     *
     * @param rowsPerSecond the current pace of each node
     */
    record Background(LongSupplier rowsPerSecond, VerifyQueue verifications) implements AuditMode {}

    default boolean isBackground() {
        return this instanceof Background;
    }

    /** Returns the buckets of all partitions together. More buckets only locate a difference more precisely. */
    default int getMaxBucketCount() {
        return isBackground() ? 1 << 10 : 1 << 16;
    }
}
