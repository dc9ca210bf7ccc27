package io.lockstep.gateway.query;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.token.Token;
import io.lockstep.protocol.view.Page;
import io.lockstep.protocol.view.PreparedRead;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.executor.PageRequestSlot;
import io.lockstep.sql.executor.RowPage;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.executor.WideRowMemory;
import io.lockstep.sql.function.PortableContext;
import io.lockstep.sql.plan.KeyRange;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRows;
import io.lockstep.storage.RowCodec;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the key ranges of an index in their order, and prefetches those on other nodes. Without a given cut, the first
 * page chooses the cut of all the others.
 */
final class IndexRowSource implements RowSource {
    private static final int INITIAL_PAGE_BYTES = 512;
    private static final int MAX_HELD_PAGES = 64;
    private static final int MAX_HELD_BYTES = 16 * 1024;
    private static final int MAX_PREFETCHED_RANGES = 8;
    private static final int MAX_PAGES_PER_TASK = 8;

    private final Session session;
    private final IndexAccess access;
    private final PreparedRead read;
    private final @Nullable PortableContext portableContext;
    private final ArrayDeque<Cursor> cursors = new ArrayDeque<>();
    private final PageRequestSlot request = new PageRequestSlot();
    private final long rowLimitPerRange;

    /** A small result is held until every range has answered, so that the query can restart if its cut has expired. */
    private final ByteWriter heldRows = new ByteWriter(INITIAL_PAGE_BYTES);

    private int heldPageCount;
    private boolean isStarted;
    private long cut;
    private Cancellable pin = Cancellable.NONE;

    /** Creates a source at exactly {@code cut}, or at any cut that covers the token if it is {@link Token#NO_CUT}. */
    IndexRowSource(StatementContext context, IndexAccess access, long cut) {
        this.session = context.session();
        this.access = access;
        this.cut = cut;
        this.read = access.prepareStoredRowRead(session.lane().views());
        this.portableContext = access.captureContext(context);
        this.rowLimitPerRange = !access.isFilterPushed() || access.path().needsSort()
                ? ReadRequest.NO_LIMIT
                : LongMath.saturatedAdd(access.evaluateLimit(context), access.evaluateOffset(context));
        for (KeyRange range : access.evaluateRanges(context)) {
            if (range.partitionKey() != null) {
                cursors.add(
                        new Cursor(KeyCodec.partitionOfValue(range.partitionKey(), access.partitionCount()), range));
            } else {
                IntStream.range(0, access.partitionCount())
                        .forEach(partition -> cursors.add(new Cursor(partition, range)));
            }
        }
    }

    @Override
    public void fetch(Consumer<RowPage> onPage, Consumer<SqlError> onError) {
        request.setCallbacks(onPage, onError);
        // The executor's slices count returned rows, so they do not limit a scan whose filter drops most rows.
        if (isStarted) {
            session.lane().loop().execute(this::deliverPage);
        } else {
            isStarted = true;
            deliverPage();
        }
    }

    @Override
    public void close() {
        request.cancel();
        cursors.forEach(Cursor::cancelRead);
        pin.cancel();
    }

    private void deliverPage() {
        if (!request.isWaiting()) {
            return;
        }
        try {
            if (!collectPages()) {
                return;
            }
        } catch (SqlException e) {
            request.fail(e.error());
            return;
        }
        List<Object[]> rows = PackedRows.decodeLazily(heldRows.toByteArray(), RowCodec::decode);
        heldRows.resetAndTrim(WideRowMemory.MAX_NARROW_ROW_BYTES);
        heldPageCount = 0;
        request.deliverPage(new RowPage(rows, cursors.isEmpty()));
    }

    /** Moves pages into {@link #heldRows}. Returns false if it continues later. */
    private boolean collectPages() {
        int pageCount = 0;
        while (!cursors.isEmpty() && heldPageCount < MAX_HELD_PAGES && heldRows.size() < MAX_HELD_BYTES) {
            if (++pageCount > MAX_PAGES_PER_TASK) {
                session.lane().loop().execute(this::deliverPage);
                return false;
            }
            Page page = cursors.getFirst().takePage();
            if (page == null) {
                prefetchRanges();
                return false;
            }
            heldPageCount++;
            if (page.next() == null) {
                cursors.removeFirst();
            } else {
                // A full page is enough work for one task.
                pageCount = MAX_PAGES_PER_TASK;
            }
            if (cut == Token.NO_CUT) {
                cut = page.cut();
                session.token().addReadCut(cut);
                pin = cursors.isEmpty()
                        ? Cancellable.NONE
                        : session.lane().views().pinCut(cut);
            }
        }
        return true;
    }

    private void prefetchRanges() {
        Iterables.limit(cursors, cut == Token.NO_CUT ? 1 : MAX_PREFETCHED_RANGES)
                .forEach(Cursor::startRead);
    }

    /** The unread part of one key range in one partition. */
    private final class Cursor {
        private final int partition;
        private final KeyRange range;
        private @Nullable ReadRequest continuation;
        private @Nullable LoopFuture<Page> startedRead;

        Cursor(int partition, KeyRange range) {
            this.partition = partition;
            this.range = range;
        }

        /** Appends the next page to {@link #heldRows}, or returns null if that has to wait for {@link #startRead}. */
        @Nullable
        Page takePage() {
            if (startedRead != null && !startedRead.hasSucceeded()) {
                if (startedRead.failure() instanceof SqlException error) {
                    throw error;
                }
                return null;
            }
            Page page = startedRead == null ? read.tryRead(createRequest(), heldRows) : startedRead.resultNow();
            if (page != null) {
                heldRows.writeBytes(page.rows());
                continuation = page.next();
                startedRead = null;
            }
            return page;
        }

        void startRead() {
            if (startedRead == null) {
                startedRead = read.read(createRequest(), session.settings().waitTimeoutNanos());
                startedRead.addCallback((_, _) -> deliverPage());
            }
        }

        void cancelRead() {
            if (startedRead != null) {
                startedRead.cancel();
            }
        }

        private ReadRequest createRequest() {
            if (continuation != null) {
                return continuation;
            }
            boolean isExact = cut != Token.NO_CUT;
            long requestedCut = isExact
                    ? cut
                    : Math.max(session.token().minimumCut(), access.dataflow().activeFromCut());
            return new ReadRequest(
                    partition,
                    range.start(),
                    range.end(),
                    access.path().isBackward(),
                    0,
                    rowLimitPerRange,
                    requestedCut,
                    isExact,
                    portableContext);
        }
    }
}
