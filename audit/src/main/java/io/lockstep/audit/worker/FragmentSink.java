package io.lockstep.audit.worker;

import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.function.Consumer;

/** Receives the rows of one fragment. The loop uses it only between the slices of the fragment's execution. */
interface FragmentSink {
    /** The widest row that a job handles unless it is exclusive. */
    int MAX_NARROW_ROW_BYTES = 1 << 20;

    SqlError WIDE_ROW = new SqlError(SqlState.OUT_OF_MEMORY, "a row is too wide for an audit that shares its node");

    /** Returns false if {@link #flush} must precede the next row. It runs on a background thread. */
    boolean addRow(Object[] row);

    /** Empties the buffers that are full. {@code isLast} follows the last row. */
    void flush(boolean isLast, Runnable onFlushed, Consumer<SqlError> onError);

    /** Returns the result of the fragment, after the last {@link #flush}. */
    AuditMessage finish();
}
