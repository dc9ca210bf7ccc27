package io.lockstep.projector.operator;

import io.lockstep.projector.state.StateLoader;
import io.lockstep.projector.state.StateTable;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What the operators of a stage need from their scheduler. */
public interface StepContext {
    SqlError KEY_TOO_LONG = new SqlError(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "an index key or join key of the view exceeds the limit of " + ChangeFormat.MAX_KEY_BYTES
                            + " bytes")
            .withHint("A view without a declared index is indexed by its first column.");

    /** Receives weighted error rows. */
    interface ErrorSink {
        void accept(SqlError error, long weight);
    }

    /** Counts one unit of work, and returns true if the operator must return {@code PENDING} instead of doing it. */
    boolean shouldYield();

    /** Returns the meter of the event loop. */
    WorkMeter getWorkMeter();

    /** Returns whether this step produces the initial content. */
    boolean isInitialStep();

    FanOutPolicy getFanOutPolicy();

    /** Emits a weighted error row in place of a row whose expression failed. */
    void emitError(SqlError error, long weight);

    /** Makes {@link #emitError} call {@code sink}, and returns the previous sink, which the caller restores. */
    ErrorSink redirectErrors(ErrorSink sink);

    /** Creates a loader whose completion runs another slice. */
    StateLoader createLoader(List<StateTable> tables);

    /** Like {@link #emitError}, for a row whose key exceeds {@link ChangeFormat#MAX_KEY_BYTES}. */
    void emitLongKeyError(long weight);

    /** Creates a buffer for rows that are held between slices. Stages wait or fail if theirs take too much memory together. */
    ByteWriter createBuffer();

    /** Counts bytes that were read or copied. A slice ends after about a megabyte. */
    void countBytes(long byteCount);

    /** Counts a row or key that is about to be built, and fails the dataflow if it is too large for this node. */
    void countValue(String description, long byteCount);

    /** Like {@link #countValue}, without counting. Thread-safe. */
    void checkValueSize(String description, long byteCount);

    /**
     * Runs {@code work} off the loop, then one callback and another slice. Any failure but a {@link SqlException}, such
     * as a lack of memory, may differ between replicas, so it fails the dataflow.
     */
    <T> void startComputation(Supplier<T> work, Consumer<T> onSuccess, Consumer<SqlException> onError);
}
