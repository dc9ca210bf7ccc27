package io.lockstep.gateway.write;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.query.RowSources;
import io.lockstep.gateway.session.LoopShare;
import io.lockstep.gateway.session.Session;
import io.lockstep.pgwire.SessionMemory;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.executor.RowPage;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Sorts the rows of a bulk write by shard key value, and keeps the order within each value. It is the input of a query's sort,
 * which spills to disk. That sorts fragments of length-prefixed rows: consecutive rows of one value share a fragment, and a
 * wide row takes several, so that the sort reserves no memory for wide rows.
 */
final class RowSorter implements RowSource {
    private static final int UNITS_PER_FRAGMENT = 1000;
    private static final int MAX_FRAGMENT_BYTES = 16 << 10;
    private static final int MAX_PAGE_BYTES = 128 << 10;
    private static final List<ResultColumn> COLUMNS = List.of(
            ResultColumn.of("shard_key", SqlType.BYTEA),
            ResultColumn.of("fragment_index", SqlType.BIGINT),
            ResultColumn.of("bytes", SqlType.BYTEA),
            ResultColumn.of("ends_row", SqlType.BOOLEAN));
    private static final Plan PLAN = new Plan.Sort(
            new Plan.SystemScan("bulk_rows", Plans.getOrdinals(COLUMNS.size()), COLUMNS),
            List.of(SortKey.ascending(0), SortKey.ascending(1)));

    /** Receives the sorted fragments. The next call waits for the result. */
    interface FragmentConsumer {
        LoopFuture<Void> accept(byte[] shardKey, byte[] bytes, boolean endsRow);
    }

    private final Session session;
    private final int maxFragmentBytes;
    private final ByteWriter fragment = new ByteWriter();
    private final SessionMemory.Allocation memory;
    private final RowSource sortedRows;

    /** Completes with the first page of {@link #sortedRows}, whose request drives the sort. */
    private final LoopFuture<RowPage> firstPage = new LoopFuture<>();

    private LoopFuture<Consumer<RowPage>> pageRequest = new LoopFuture<>();
    private List<Object[]> pageRows = new ArrayList<>();
    private long pageBytes;
    private long fragmentCount;
    private byte[] fragmentKey = {};

    RowSorter(Session session) {
        this.session = session;
        this.maxFragmentBytes =
                Math.min(MAX_FRAGMENT_BYTES, session.lane().resources().tuning().bulkBatchBytes());
        this.memory = session.connection().memory().createAllocation("the rows of a write");
        this.sortedRows = RowSources.executeOver(session, PLAN, this);
        sortedRows.fetch(firstPage::complete, this::fail);
    }

    /** Wait for the result before adding the next row. */
    LoopFuture<Void> addRow(byte[] shardKey, byte[] row, int offset, int length) {
        if (fragment.size() > 0
                && (fragment.size() + length > maxFragmentBytes || !Arrays.equals(shardKey, fragmentKey))) {
            finishFragment(/* endsRow= */ true);
        }
        fragmentKey = shardKey;
        fragment.writeVarInt(length);
        if (length > MAX_PAGE_BYTES) {
            memory.forceResize(length);
        }
        int copiedBytes = 0;
        for (; length - copiedBytes > MAX_FRAGMENT_BYTES; copiedBytes += MAX_FRAGMENT_BYTES) {
            fragment.writeBytes(row, offset + copiedBytes, MAX_FRAGMENT_BYTES);
            finishFragment(/* endsRow= */ false);
        }
        fragment.writeBytes(row, offset + copiedBytes, length - copiedBytes);
        return pageBytes >= MAX_PAGE_BYTES
                        || pageRows.size()
                                >= session.lane().resources().tuning().executorPageRows()
                ? deliverPage(false)
                : LoopFuture.DONE;
    }

    /** Ends the input, which must have a row. */
    LoopFuture<Void> drainFragments(FragmentConsumer consumer) {
        finishFragment(/* endsRow= */ true);
        memory.release();
        LoopShare loopShare = new LoopShare(session);
        Function<List<Object[]>, LoopFuture<Void>> pageConsumer = rows -> Futures.forEach(
                rows,
                row -> consumer.accept((byte[]) row[0], (byte[]) row[2], (Boolean) row[3])
                        .thenCompose(_ -> loopShare.finishStep(UNITS_PER_FRAGMENT)));
        return deliverPage(true)
                .thenCompose(_ -> awaitResult(firstPage))
                .thenCompose(page -> pageConsumer
                        .apply(page.rows())
                        .thenCompose(_ -> page.isLast()
                                ? LoopFuture.DONE
                                : RowSources.forEachPage(session, sortedRows, pageConsumer)));
    }

    /** Releases the memory and the temporary file of an unfinished sort. */
    void discardRows() {
        sortedRows.close();
        memory.release();
    }

    @Override
    public void fetch(Consumer<RowPage> onPage, Consumer<SqlError> onError) {
        // The statement must not resume within a slice of the sort.
        session.lane().loop().execute(() -> {
            if (!pageRequest.isDone()) {
                pageRequest.complete(onPage);
            }
        });
    }

    private void finishFragment(boolean endsRow) {
        pageRows.add(new Object[] {fragmentKey, fragmentCount++, fragment.toByteArray(), endsRow});
        pageBytes += fragmentKey.length + fragment.size();
        fragment.reset();
    }

    private LoopFuture<Void> deliverPage(boolean isLast) {
        return awaitResult(pageRequest).thenAccept(onPage -> {
            RowPage page = new RowPage(pageRows, isLast);
            pageRows = new ArrayList<>();
            pageBytes = 0;
            pageRequest = new LoopFuture<>();
            onPage.accept(page);
        });
    }

    private <T> LoopFuture<T> awaitResult(LoopFuture<T> result) {
        return session.cancellation().awaitCompletion(result).thenCompose(_ -> result);
    }

    private void fail(SqlError error) {
        SqlException failure = new SqlException(error);
        firstPage.completeExceptionally(failure);
        LoopFuture<Consumer<RowPage>> pendingRequest = pageRequest;
        pageRequest = LoopFuture.failedFuture(failure);
        if (!pendingRequest.isDone()) {
            pendingRequest.completeExceptionally(failure);
        }
    }
}
