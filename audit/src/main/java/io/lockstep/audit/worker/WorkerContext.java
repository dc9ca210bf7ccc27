package io.lockstep.audit.worker;

import io.lockstep.protocol.audit.AuditClient;
import io.lockstep.protocol.shard.ShardScanner;
import io.lockstep.protocol.view.client.ViewAuditClient;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import io.micrometer.core.instrument.Counter;

/**
 * The collaborators of the jobs on one lane.
 *
 * @param pacer limits the background jobs
 * @param rowCounter counts the rows that the jobs of this node read
 */
public record WorkerContext(
        NodeRuntime runtime,
        EventLoop loop,
        ShardScanner scanner,
        ViewAuditClient replicas,
        AuditClient workers,
        AuditMemory memory,
        RowPacer pacer,
        Counter rowCounter) {

    /** Runs {@code nextStep} once a job that has just read or produced {@code rowCount} rows may continue. */
    void continueAfter(boolean isBackground, long rowCount, Runnable nextStep) {
        if (isBackground) {
            pacer.continueAfter(rowCount, nextStep);
        } else {
            loop.execute(nextStep);
        }
    }
}
