package io.lockstep.audit;

import io.lockstep.runtime.EventLoop;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.executor.RowPage;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.type.Values;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Handles the pages of a query execution that have a wide row. Such a row ends its page. */
final class WideRows {
    /** The widest row that an event loop converts, and that a job computes unless it is exclusive. */
    private static final int MAX_NARROW_ROW_BYTES = 1 << 20;

    private static final SqlError REFUSAL =
            new SqlError(SqlState.OUT_OF_MEMORY, "a row is too wide for an audit that shares its node");

    private WideRows() {}

    /** Passes each row to {@code consumer}, on another thread if one is wide. The callbacks run on {@code loop}. */
    static void consumePage(
            EventLoop loop, RowPage page, Consumer<Object[]> consumer, Runnable onDone, Consumer<SqlError> onError) {
        Runnable consumeRows = () -> page.rows().forEach(consumer);
        Consumer<Throwable> onFailure =
                cause -> onError.accept(SqlException.convertFailure(cause, "cannot convert a row"));
        if (hasWideRow(page)) {
            loop.runBlocking(Executors.callable(consumeRows, true), _ -> onDone.run(), onFailure::accept);
            return;
        }
        try {
            consumeRows.run();
        } catch (RuntimeException e) {
            onFailure.accept(e);
            return;
        }
        onDone.run();
    }

    /** Returns a source that fails with 53200 at the first wide row of {@code input}. */
    static RowSource refuseIn(RowSource input) {
        return new RowSource() {
            @Override
            public void fetch(Consumer<RowPage> onPage, Consumer<SqlError> onError) {
                input.fetch(
                        page -> {
                            if (hasWideRow(page)) {
                                onError.accept(REFUSAL);
                            } else {
                                onPage.accept(page);
                            }
                        },
                        onError);
            }

            @Override
            public void close() {
                input.close();
            }
        };
    }

    private static boolean hasWideRow(RowPage page) {
        return !page.rows().isEmpty() && Values.estimateRowBytes(page.rows().getLast()) > MAX_NARROW_ROW_BYTES;
    }
}
