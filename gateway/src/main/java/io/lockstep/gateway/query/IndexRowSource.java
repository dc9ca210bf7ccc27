package io.lockstep.gateway.query;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.token.Token;
import io.lockstep.pgwire.SessionMemory;
import io.lockstep.protocol.view.CutPreference;
import io.lockstep.protocol.view.LagPolicy;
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
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the key ranges of an index in their order, and prefetches those on other nodes. Without a given cut, the first
 * page chooses the cut of all the others.
 *
 * <p>A page counts from its arrival: in {@link WideRowMemory} if it has a wide row, and otherwise in the session's memory.
 * One that has to wait for memory is dropped, and read again.
 */
final class IndexRowSource implements RowSource {
    private static final int INITIAL_PAGE_BYTES = 512;
    private static final int MAX_HELD_PAGES = 64;
    private static final int MAX_HELD_BYTES = 16 * 1024;
    private static final int MAX_PREFETCHED_RANGES = 8;
    private static final int MAX_PAGES_PER_TASK = 8;
    /** A page ends with the row that exceeds its 256 KiB. */
    private static final int MAX_NARROW_PAGE_BYTES = 2 * WideRowMemory.MAX_NARROW_ROW_BYTES;

    private final StatementContext context;
    private final Session session;
    private final IndexAccess access;
    private final PreparedRead read;
    private final @Nullable PortableContext portableContext;
    private final ArrayDeque<Cursor> cursors = new ArrayDeque<>();
    private final PageRequestSlot request = new PageRequestSlot();
    private final long rowLimitPerRange;
    private final CutPreference preference;
    private final long minimumCut;

    /** A small result is held until every range has answered, so that the query can restart if its cut has expired. */
    private final ByteWriter rowBuffer = new ByteWriter(INITIAL_PAGE_BYTES);

    private int heldPageCount;
    private boolean isStarted;
    private boolean mayPrefetch = true;
    private long reservedBytes;
    /** The part of {@link #reservedBytes} that the executor has used up by its next request. */
    private long takenBytes;

    private long cut;
    private Cancellable pin = Cancellable.NONE;

    /** Creates a source at exactly {@code cut}, or, if it is {@link Token#NO_CUT}, at any from {@code minimumCut} on that covers the token. */
    IndexRowSource(StatementContext context, IndexAccess access, long cut, long minimumCut) {
        this.context = context;
        this.session = context.session();
        this.access = access;
        this.cut = cut;
        this.minimumCut = Math.max(minimumCut, access.dataflow().activeFromCut());
        this.read = access.prepareStoredRowRead(session.lane().views());
        this.preference = session.recentIndexes()
                .recordRead(
                        access.dataflow().id(),
                        access.isForwardedFrom(session.lane().runtime().nodeId()));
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
        releaseMemory(takenBytes);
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
        session.recentIndexes().recordWaitEnd();
        releaseMemory(reservedBytes);
    }

    private void releaseMemory(long byteCount) {
        session.connection().memory().release(byteCount);
        reservedBytes -= byteCount;
        takenBytes = 0;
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
        List<Object[]> rows = PackedRows.decodeLazily(rowBuffer.toByteArray(), RowCodec::decode);
        rowBuffer.resetAndTrim(WideRowMemory.MAX_NARROW_ROW_BYTES);
        heldPageCount = 0;
        request.deliverPage(new RowPage(rows, cursors.isEmpty()));
    }

    /** Moves pages into {@link #rowBuffer}. Returns false if it continues later. */
    private boolean collectPages() {
        int pageCount = 0;
        while (!cursors.isEmpty() && heldPageCount < MAX_HELD_PAGES && rowBuffer.size() < MAX_HELD_BYTES) {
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
        boolean prefetches = cut != Token.NO_CUT
                && mayPrefetch
                && !session.connection().memory().isScarce(0);
        Iterables.limit(cursors, prefetches ? MAX_PREFETCHED_RANGES : 1).forEach(Cursor::startRead);
    }

    /** The unread part of one key range in one partition. */
    private final class Cursor {
        private final int partition;
        private final KeyRange range;
        private @Nullable ReadRequest continuation;
        private @Nullable LoopFuture<Page> startedRead;
        private boolean isAwaitingMemory;

        Cursor(int partition, KeyRange range) {
            this.partition = partition;
            this.range = range;
        }

        /** Appends the next page to {@link #rowBuffer}, or returns null if that has to wait for {@link #startRead}. */
        @Nullable
        Page takePage() {
            if (isAwaitingMemory) {
                return null;
            }
            if (startedRead != null && !startedRead.hasSucceeded()) {
                if (startedRead.failure() instanceof SqlException error) {
                    throw error;
                }
                return null;
            }
            int offset = rowBuffer.size();
            Page page = startedRead == null
                    ? read.tryRead(createRequest(), preference, rowBuffer)
                    : startedRead.resultNow();
            if (page != null && !tryAdmitPage(rowBuffer.size() - offset)) {
                byte[] earlierRows = Arrays.copyOf(rowBuffer.array(), offset);
                rowBuffer.resetAndTrim(MAX_HELD_BYTES);
                rowBuffer.writeBytes(earlierRows);
                return null;
            }
            if (page != null) {
                rowBuffer.writeBytes(page.rows());
                int pageBytes = rowBuffer.size() - offset;
                takenBytes += pageBytes <= MAX_NARROW_PAGE_BYTES ? pageBytes : 0;
                continuation = page.next();
                startedRead = null;
            }
            return page;
        }

        void startRead() {
            if (startedRead == null && !isAwaitingMemory) {
                startedRead = read.read(
                        createRequest(),
                        preference,
                        session.settings().waitTimeoutNanos(),
                        session.chooseLagPolicy(LagPolicy.WAIT));
                startedRead.addCallback((page, failure) -> {
                    try {
                        if (failure == null && !tryAdmitPage(page.rows().length)) {
                            startedRead = null;
                        }
                    } catch (SqlException e) {
                        startedRead = LoopFuture.failedFuture(e);
                    }
                    deliverPage();
                });
            }
        }

        /** Returns whether a page may be kept. Throws 53200 if the query needs it now, and the session has no memory for it. */
        private boolean tryAdmitPage(int pageBytes) {
            SessionMemory memory = session.connection().memory();
            boolean isWide = pageBytes > MAX_NARROW_PAGE_BYTES;
            if (equals(cursors.peekFirst())) {
                if (isWide) {
                    return tryAdmitWidePage(pageBytes);
                }
                memory.reserve(pageBytes, "a page of a view");
            } else if (isWide || memory.isScarce(pageBytes) || !memory.tryReserve(pageBytes)) {
                mayPrefetch = false;
                return false;
            }
            reservedBytes += pageBytes;
            return true;
        }

        /** Starts to wait for the memory if it returns false. */
        private boolean tryAdmitWidePage(int pageBytes) {
            WideRowMemory memory = context.getWideRowMemory();
            if (memory.tryAdmitRow(pageBytes)) {
                return true;
            }
            isAwaitingMemory = true;
            memory.awaitAdmission(
                    pageBytes,
                    () -> {
                        isAwaitingMemory = false;
                        session.lane().loop().execute(IndexRowSource.this::deliverPage);
                    },
                    request::fail);
            return false;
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
            long requestedCut = isExact ? cut : Math.max(session.token().minimumCut(), minimumCut);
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
