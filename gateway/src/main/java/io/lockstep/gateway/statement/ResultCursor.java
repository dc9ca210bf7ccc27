package io.lockstep.gateway.statement;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.Session;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.executor.RowPage;
import io.lockstep.sql.executor.RowSource;
import java.util.Collections;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Sends the rows of a source to the client in portions, no faster than the client reads them. */
final class ResultCursor {
    static final long ALL_ROWS = Long.MAX_VALUE;

    private final RowSource source;
    private final String command;
    private Iterator<Object[]> page = Collections.emptyIterator();
    private boolean isLastPage;
    private boolean hasFailed;
    private long sentRowCount;

    /** Creates a cursor. {@code command} is the tag of the statement that produces the rows. */
    ResultCursor(RowSource source, String command) {
        this.source = source;
        this.command = command;
    }

    String command() {
        return command;
    }

    /** Passes up to {@code maxRowCount} rows to {@code sink}, and returns their number. */
    CompletableFuture<Long> sendRows(Session session, long maxRowCount, Consumer<Object[]> sink) {
        if (hasFailed) {
            throw new SqlException(SqlState.INVALID_CURSOR_STATE, "the cursor has failed earlier");
        }
        sentRowCount = 0;
        return Futures.repeatWhile(() -> sentRowCount < maxRowCount && (page.hasNext() || !isLastPage), () -> {
                    if (!page.hasNext()) {
                        return session.<RowPage>call(source::fetch).thenAccept(this::setPage);
                    }
                    while (sentRowCount < maxRowCount
                            && page.hasNext()
                            && !session.connection().output().isFull()) {
                        session.recordProgress();
                        sink.accept(page.next());
                        sentRowCount++;
                    }
                    return session.drainOutputIfFull();
                })
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        hasFailed = true;
                        close();
                    }
                })
                .thenApply(_ -> sentRowCount);
    }

    void close() {
        source.close();
    }

    private void setPage(RowPage next) {
        page = next.rows().iterator();
        isLastPage = next.isLast();
        if (isLastPage) {
            source.close();
        }
    }
}
