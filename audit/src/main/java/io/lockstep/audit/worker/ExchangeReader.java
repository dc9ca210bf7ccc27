package io.lockstep.audit.worker;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.audit.AuditClient;
import io.lockstep.protocol.audit.AuditJob;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.executor.PageRequestSlot;
import io.lockstep.sql.executor.RowPage;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.storage.PackedRows;
import io.lockstep.storage.RowCodec;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads the segments of one input in order, with several pages in flight. */
final class ExchangeReader implements RowSource {
    private static final int PAGE_BYTES = 128 << 10;

    /** Enough for 400 MB/s at a round trip of 2.5 ms. */
    private static final int MAX_PENDING_PAGES = 8;

    /** Each batch costs a switch between the loop and a background thread. */
    private static final int BATCH_BYTES = 3 * PAGE_BYTES;

    /** The pending pages, and a batch in two copies and with the offsets of its rows. */
    static final long HEAP_BYTES = MAX_PENDING_PAGES * PAGE_BYTES + 3 * BATCH_BYTES;

    private final AuditClient client;
    private final AuditJob.RunFragments job;
    private final IntConsumer onRowsRead;
    private final Consumer<AuditMessage.InputLost> onLost;
    private final Queue<AuditJob.Segment> unrequestedSegments;
    private final Queue<PendingPage> pendingPages = new ArrayDeque<>();
    private final PageRequestSlot request = new PageRequestSlot();
    private final CRC32C checksum = new CRC32C();

    /** Received bytes that start with a row. */
    private final ByteWriter received = new ByteWriter(0);

    private long requestedOffset;

    private static final class PendingPage {
        final AuditJob.Segment segment;
        final boolean endsSegment;
        Cancellable call = Cancellable.NONE;
        byte @Nullable [] bytes;

        PendingPage(AuditJob.Segment segment, boolean endsSegment) {
            this.segment = segment;
            this.endsSegment = endsSegment;
        }
    }

    /** Each of {@code segments} has at least one row. {@code onLost} must close this reader. */
    ExchangeReader(
            AuditClient client,
            AuditJob.RunFragments job,
            List<AuditJob.Segment> segments,
            IntConsumer onRowsRead,
            Consumer<AuditMessage.InputLost> onLost) {
        this.onRowsRead = onRowsRead;
        this.client = client;
        this.job = job;
        this.onLost = onLost;
        this.unrequestedSegments = new ArrayDeque<>(segments);
    }

    @Override
    public void fetch(Consumer<RowPage> onPage, Consumer<SqlError> onError) {
        request.setCallbacks(onPage, onError);
        deliverRows();
    }

    @Override
    public void close() {
        request.cancel();
        unrequestedSegments.clear();
        pendingPages.forEach(page -> page.call.cancel());
        pendingPages.clear();
    }

    private void requestPages() {
        while (pendingPages.size() < MAX_PENDING_PAGES && !unrequestedSegments.isEmpty()) {
            AuditJob.Segment segment = unrequestedSegments.element();
            int length = (int) Math.min(PAGE_BYTES, segment.byteCount() - requestedOffset);
            PendingPage page = new PendingPage(segment, requestedOffset + length == segment.byteCount());
            pendingPages.add(page);
            page.call = client.fetchRows(
                    segment.worker(),
                    new AuditMessage.FetchRows(
                            job.passId(), segment.outputId(), job.partition(), requestedOffset, length),
                    bytes -> {
                        page.bytes = bytes;
                        deliverRows();
                    },
                    error -> onLost.accept(new AuditMessage.InputLost(segment.worker(), error)));
            requestedOffset = page.endsSegment ? 0 : requestedOffset + length;
            if (page.endsSegment) {
                unrequestedSegments.remove();
            }
        }
    }

    private void deliverRows() {
        int rowsEnd = 0;
        while (request.isWaiting()
                && rowsEnd < BATCH_BYTES
                && !pendingPages.isEmpty()
                && pendingPages.element().bytes != null) {
            PendingPage page = pendingPages.remove();
            if (!tryAppendPage(page)) {
                var error = new SqlError(SqlState.IO_ERROR, "a temporary file of the audit is corrupt");
                onLost.accept(new AuditMessage.InputLost(page.segment.worker(), error));
                return;
            }
            rowsEnd = PackedRows.findEndOfCompleteRows(received.array(), rowsEnd, received.size());
            if (received.size() - rowsEnd > FragmentSink.MAX_NARROW_ROW_BYTES && !job.isExclusive()) {
                request.fail(FragmentSink.WIDE_ROW);
            }
        }
        requestPages();
        if (rowsEnd > 0 || pendingPages.isEmpty()) {
            List<Object[]> rows = PackedRows.decodeLazily(takeRows(rowsEnd), RowCodec::decode);
            onRowsRead.accept(rows.size());
            request.deliverPage(new RowPage(rows, pendingPages.isEmpty()));
        }
    }

    /** Returns false if {@code page} completes a segment that has the wrong checksum. */
    private boolean tryAppendPage(PendingPage page) {
        received.writeBytes(requireNonNull(page.bytes));
        checksum.update(page.bytes);
        if (!page.endsSegment) {
            return true;
        }
        int actualChecksum = (int) checksum.getValue();
        checksum.reset();
        return actualChecksum == page.segment.checksum();
    }

    private byte[] takeRows(int rowsEnd) {
        byte[] rows = Arrays.copyOf(received.array(), rowsEnd);
        byte[] incompleteRow = Arrays.copyOfRange(received.array(), rowsEnd, received.size());
        received.resetAndTrim(2 * BATCH_BYTES);
        received.writeBytes(incompleteRow);
        return rows;
    }
}
