package io.lockstep.bench.workload;

import io.lockstep.bench.report.Measure;
import io.lockstep.bench.wire.PipelinedConnection;
import io.lockstep.bench.wire.ResultRow;

/** One read or one write transaction, with the checks of its answer. */
public interface Operation {
    Measure measure();

    /** Returns the shard key of a write, or the partition key of a read. */
    long routingKey();

    /** Buffers the statements, without the final Sync. */
    void send(PipelinedConnection connection);

    void onRow(ResultRow row, SessionChecker session);

    /** Checks the whole answer. It is not called after an error. */
    default void onSuccess(SessionChecker session) {}
}
