package io.lockstep.bench.workload;

import io.lockstep.bench.report.Measure;
import io.lockstep.bench.wire.ResultRow;
import org.jspecify.annotations.Nullable;

/** A write transaction that knows which read shows its effect. */
public interface Write extends Operation {
    /** Returns a read of the written key. Call it after the acknowledgement. */
    ReadBack createReadBack(Measure measure, @Nullable String token);

    @Override
    default Measure measure() {
        return Measure.WRITE;
    }

    @Override
    default void onRow(ResultRow row, SessionChecker session) {}
}
