package io.lockstep.bench.workload;

import io.lockstep.bench.report.Measure;
import io.lockstep.bench.wire.PipelinedConnection;
import io.lockstep.bench.wire.ResultRow;

/** A request that needs no data, and so no other node. */
public final class Probe implements Operation {
    @Override
    public Measure measure() {
        return Measure.PROBE;
    }

    @Override
    public long routingKey() {
        return 0;
    }

    @Override
    public void send(PipelinedConnection connection) {
        Query.PROBE.send(connection);
    }

    @Override
    public void onRow(ResultRow row, SessionChecker session) {
        if (row.getLong(0) != 1) {
            session.reportViolation("SELECT 1 returned " + row.getLong(0));
        }
    }
}
