package io.lockstep.gateway.statement;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.pgwire.OutputBuffer;
import io.lockstep.pgwire.SessionMemory;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.work.WorkInterruption;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.executor.RowPage;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.type.ValueCosts;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Sends the rows of a source to the client in portions, no faster than the client reads them. */
final class ResultCursor {
    static final long ALL_ROWS = Long.MAX_VALUE;

    private static final RowPage NO_ROWS = new RowPage(List.of(), false);
    private static final int MAX_OFF_LOOP_BYTES = 256 << 10;

    private RowSource source;
    private final String command;
    private RowPage page = NO_ROWS;
    private int rowIndex;
    private Runnable pageMemoryRelease = () -> {};
    private boolean isLastPage;
    private boolean hasFailed;
    private @Nullable Throwable unreportedFailure;
    private boolean hasFilledOutput;
    private long sentRowCount;

    private record EncodedRows(ByteWriter messages, int rowCount) {}

    /** May be called again for the same rows after a {@link WorkInterruption}. */
    @FunctionalInterface
    interface RowEncoder {
        void writeRow(ByteWriter messages, Object[] row, boolean isFirstRow);
    }

    /** Creates a cursor. {@code command} is the tag of the statement that produces the rows. */
    ResultCursor(RowSource source, String command) {
        this.source = source;
        this.command = command;
    }

    /** Creates the cursor of a query that has failed before the client asked for its rows. */
    static ResultCursor ofFailure(Throwable failure) {
        ResultCursor cursor = new ResultCursor(RowSource.of(List.of()), "SELECT");
        cursor.hasFailed = true;
        cursor.unreportedFailure = failure;
        return cursor;
    }

    String command() {
        return command;
    }

    LoopFuture<Long> sendRows(Session session, long maxRowCount, BiConsumer<ByteWriter, Object[]> encoder) {
        return sendRows(session, maxRowCount, (messages, row, _) -> encoder.accept(messages, row));
    }

    /** Sends up to {@code maxRowCount} rows, and returns their number. {@code encoder} may run off the loop. */
    LoopFuture<Long> sendRows(Session session, long maxRowCount, RowEncoder encoder) {
        Throwable startFailure = unreportedFailure;
        if (startFailure != null) {
            unreportedFailure = null;
            return LoopFuture.failedFuture(startFailure);
        }
        if (hasFailed) {
            throw new SqlException(SqlState.INVALID_CURSOR_STATE, "the cursor has failed earlier");
        }
        sentRowCount = 0;
        return Futures.repeatWhile(
                        () -> sentRowCount < maxRowCount
                                && (rowIndex < page.rows().size() || !isLastPage),
                        () -> rowIndex < page.rows().size()
                                ? sendPage(session, maxRowCount, encoder)
                                : fetchPage(session))
                .whenComplete((_, failure) -> closeOnFailure(failure))
                .thenApply(_ -> {
                    session.activity().addRows(sentRowCount);
                    return sentRowCount;
                });
    }

    /** Fixes the snapshot, which a read of one view chooses only with its first page. */
    LoopFuture<Void> fetchFirstPage(Session session) {
        return fetchPage(session).whenComplete((_, failure) -> closeOnFailure(failure));
    }

    void close() {
        releasePage();
        closeSource();
    }

    private LoopFuture<Void> fetchPage(Session session) {
        return session.<RowPage>call(source::fetch)
                .thenAccept(next -> setPage(session.connection().memory(), next));
    }

    private void closeOnFailure(@Nullable Throwable failure) {
        if (failure != null) {
            hasFailed = true;
            close();
        }
    }

    /** A portal outlives its result, and a closed source may still refer to rows that no pool counts. */
    private void closeSource() {
        source.close();
        source = RowSource.of(List.of());
    }

    /** Sends at least one row of the page, and stops when the output is full or the work budget is used up. */
    private LoopFuture<Void> sendPage(Session session, long maxRowCount, RowEncoder encoder) {
        if (hasFilledOutput) {
            session.connection().checkOutputCapacity();
        }
        session.recordProgress();
        OutputBuffer output = session.connection().output();
        RowPage rows = page;
        int startIndex = rowIndex;
        int endIndex = startIndex
                + (int) Math.min(maxRowCount - sentRowCount, rows.rows().size() - startIndex);
        int rowCount = encodeWithinBudget(output, endIndex, encoder);
        advance(rowCount);
        hasFilledOutput = output.isFull() || rowCount == 0;
        if (startIndex + rowCount == endIndex) {
            return session.drainOutputIfFull();
        }
        if (rowCount > 0 || output.isFull()) {
            return session.drainOutputIfFull().thenCompose(_ -> session.yieldLoop());
        }
        boolean startsResult = sentRowCount == 0;
        return SessionWork.computeOffLoop(
                        session, () -> encodeOffLoop(rows, startIndex, endIndex, startsResult, encoder))
                .thenCompose(encoded -> {
                    advance(encoded.rowCount());
                    session.connection().memory().checkRoom(encoded.messages().size(), "a row of the result");
                    output.appendMessages(
                            encoded.messages().array(), encoded.messages().size());
                    return session.drainOutputIfFull();
                });
    }

    /** Returns the number of rows written. */
    private int encodeWithinBudget(OutputBuffer output, int endIndex, RowEncoder encoder) {
        WorkMeter meter = WorkMeter.getCurrent();
        ByteWriter messages = output.writer();
        int completeBytes = messages.size();
        int index = rowIndex;
        long previousLimit = meter.startBudget();
        try {
            for (; index < endIndex && !output.isFull(); index++) {
                encodeRow(page, index, sentRowCount == 0 && index == rowIndex, encoder, messages);
                completeBytes = messages.size();
            }
        } catch (WorkInterruption _) {
            messages.setSize(completeBytes);
        } finally {
            meter.endBudget(previousLimit);
        }
        return index - rowIndex;
    }

    private static EncodedRows encodeOffLoop(
            RowPage rows, int startIndex, int endIndex, boolean startsResult, RowEncoder encoder) {
        ByteWriter messages = new ByteWriter();
        int index = startIndex;
        for (; index < endIndex && messages.size() < MAX_OFF_LOOP_BYTES; index++) {
            WorkMeter.getCurrent().startStep();
            encodeRow(rows, index, startsResult && index == startIndex, encoder, messages);
        }
        return new EncodedRows(messages, index - startIndex);
    }

    private static void encodeRow(
            RowPage rows, int index, boolean isFirstRow, RowEncoder encoder, ByteWriter messages) {
        Object[] row = rows.decodeRow(index);
        ValueCosts.chargeRow(row);
        encoder.writeRow(messages, row, isFirstRow);
    }

    private void advance(int rowCount) {
        sentRowCount += rowCount;
        rowIndex += rowCount;
        if (rowIndex >= page.rows().size()) {
            releasePage();
        }
    }

    private void setPage(SessionMemory memory, RowPage next) {
        isLastPage = next.isLast();
        if (isLastPage) {
            closeSource();
        }
        long pageBytes = next.estimateBytes();
        memory.reserve(pageBytes, "a page of the result");
        page = next;
        pageMemoryRelease = () -> memory.release(pageBytes);
        advance(0);
    }

    private void releasePage() {
        pageMemoryRelease.run();
        pageMemoryRelease = () -> {};
        page = NO_ROWS;
        rowIndex = 0;
    }
}
