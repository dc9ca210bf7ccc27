package io.lockstep.sql.executor;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.plan.Plan;

/** A compiled join. The rows of each input hold its columns followed by its key values. */
record JoinDefinition(Plan.JoinKind kind, int leftColumnCount, int rightColumnCount, int keyCount, Evaluator residual) {
    /** Returns the key of a row of either input, whose last columns are its key values. */
    byte[] encodeKey(Object[] row, ByteWriter buffer) {
        return Rows.encodeKey(row, row.length - keyCount, row.length, buffer);
    }
}
