package io.lockstep.audit.worker;

import io.lockstep.sql.SqlError;
import io.lockstep.sql.executor.ColumnDecoder;
import io.lockstep.sql.executor.PageRequestSlot;
import io.lockstep.sql.executor.RowPage;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.storage.PackedRows;
import io.lockstep.storage.RowCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** Passes the pages of one scan to several readers. The fastest is at most a few pages ahead of the slowest. */
final class SharedScan {
    static final int MAX_BUFFERED_PAGES = 4;

    private final RowSource source;
    private final int columnCount;
    private final List<Reader> readers = new ArrayList<>();
    private boolean isFetching;
    private boolean hasEnded;

    /** {@code source} returns the packed rows of a shard, of {@code columnCount} values. */
    SharedScan(RowSource source, int columnCount) {
        this.source = source;
        this.columnCount = columnCount;
    }

    /** Adds a reader, before any has fetched a page. Each must read to the end or be closed. */
    Reader addReader() {
        Reader reader = new Reader();
        readers.add(reader);
        return reader;
    }

    private void fetchIfThereIsRoom() {
        if (!isFetching
                && !hasEnded
                && !readers.isEmpty()
                && readers.stream().allMatch(reader -> reader.pages.size() < MAX_BUFFERED_PAGES)) {
            isFetching = true;
            source.fetch(this::onPage, error -> List.copyOf(readers).forEach(reader -> reader.request.fail(error)));
        }
    }

    private void onPage(RowPage page) {
        isFetching = false;
        hasEnded = page.isLast();
        readers.forEach(reader -> reader.pages.add(page));
        List.copyOf(readers).forEach(Reader::deliverPage);
    }

    /** One fragment's position in the scan. */
    final class Reader implements RowSource {
        private final Queue<RowPage> pages = new ArrayDeque<>();
        private final PageRequestSlot request = new PageRequestSlot();
        private PackedRows.RowDecoder<Object[]> decoder = RowCodec::decode;

        /** Leaves null the columns that {@code query} does not reference. */
        void decodeOnlyColumnsOf(ScanQuery query) {
            BitSet columns =
                    Expressions.addReferencedColumns(Expressions.getReferencedColumns(query.filter()), query.outputs());
            decoder = new ColumnDecoder(columns.stream().boxed().toList(), new Object[columnCount])::decodeRow;
        }

        @Override
        public void fetch(Consumer<RowPage> onPage, Consumer<SqlError> onError) {
            request.setCallbacks(onPage, onError);
            deliverPage();
        }

        @Override
        public void close() {
            request.cancel();
            pages.clear();
            if (readers.remove(this) && readers.isEmpty()) {
                source.close();
            }
            fetchIfThereIsRoom();
        }

        private void deliverPage() {
            RowPage page = request.isWaiting() ? pages.poll() : null;
            if (page != null) {
                request.deliverPage(
                        page.rows() instanceof PackedRows.LazyList<?> packed
                                ? new RowPage(packed.withDecoder(decoder), page.isLast())
                                : page);
            }
            fetchIfThereIsRoom();
        }
    }
}
