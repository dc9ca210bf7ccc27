package io.lockstep.controller.agent;

import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.WriteRate;

/**
 * Limits the leadership transfers that a node starts. Each pauses a shard's writes for a round trip, and a node that has
 * restarted leads with cold caches and uncompiled code, so under load it gets its shards back one at a time.
 */
final class TransferPacer {
    private static final int MAX_TRANSFERS_PER_PASS = 8;
    private static final int PASSES_PER_BUSY_TRANSFER = 10;

    private final WriteRate writeRate = new WriteRate();
    private int passCount;

    /** Returns how many transfers the pass that starts now may make. A node that is not responsive never pauses. */
    int startPass(Cut latestCut, boolean isResponsive) {
        writeRate.recordCut(latestCut, ClusterFeed.HEARTBEAT_INTERVAL_NANOS);
        if (!writeRate.isHigh() || !isResponsive) {
            return MAX_TRANSFERS_PER_PASS;
        }
        return ++passCount % PASSES_PER_BUSY_TRANSFER == 0 ? 1 : 0;
    }
}
