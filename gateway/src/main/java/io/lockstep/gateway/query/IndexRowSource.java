package io.lockstep.gateway.query;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.lockstep.gateway.async.PageCallback;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.token.Token;
import io.lockstep.protocol.view.Page;
import io.lockstep.protocol.view.PreparedRead;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.executor.RowPage;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.function.PortableContext;
import io.lockstep.sql.plan.KeyRange;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.storage.KeyCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the key ranges of an index one after another, as rows with the ordinals of the indexed relation. Without a
 * given cut, the first page chooses the cut of all the others.
 */
final class IndexRowSource implements RowSource {
    private static final int INITIAL_PAGE_BYTES = 4096;

    private static final int MAX_HELD_PAGES = 64;
    private static final int MAX_HELD_BYTES = 16 * 1024;

    private record PartitionRange(int partition, KeyRange range) {}

    private final Session session;
    private final IndexAccess access;
    private final List<Integer> columns;
    private final int rowWidth;
    private final PreparedRead read;
    private final @Nullable PortableContext portableContext;
    private final ArrayDeque<PartitionRange> ranges = new ArrayDeque<>();
    private final long rowLimitPerRange;
    private long cut;
    private long readByteCount;
    private @Nullable ReadRequest continuation;
    private Cancellable pendingRead = Cancellable.NONE;
    private Cancellable pin = Cancellable.NONE;

    /** Creates a source at exactly {@code cut}, or at any cut that covers the token if it is {@link Token#NO_CUT}. */
    IndexRowSource(StatementContext context, ScanQuery query, IndexAccess access, long cut) {
        this.session = context.session();
        this.access = access;
        this.cut = cut;
        this.columns = query.scan().columns();
        this.rowWidth = query.scan() instanceof Plan.TableScan scan
                ? scan.table().columns().size()
                : access.dataflow().definition().plan().types().size();
        this.read = session.lane()
                .views()
                .prepare(access.createShape(
                        requireNonNull(ScanQuery.match(query.scan())).outputs(), new RowEncoding.StoredRows()));
        this.portableContext = access.captureContext(context);
        this.rowLimitPerRange = !access.isFilterPushed() || access.path().needsSort()
                ? ReadRequest.NO_LIMIT
                : LongMath.saturatedAdd(access.evaluateLimit(context), access.evaluateOffset(context));
        for (KeyRange range : access.evaluateRanges(context)) {
            IntStream partitions = range.partitionKey() == null
                    ? IntStream.range(0, access.partitionCount())
                    : IntStream.of(KeyCodec.partitionOfValue(range.partitionKey(), access.partitionCount()));
            partitions.forEach(partition -> ranges.add(new PartitionRange(partition, range)));
        }
    }

    @Override
    public void fetch(Consumer<RowPage> onPage, Consumer<SqlError> onError) {
        if (cut == Token.NO_CUT && ranges.size() > 1) {
            fetchFirstPages(new ArrayList<>(), MAX_HELD_PAGES, onPage, onError);
        } else {
            fetchPage(onPage, onError);
        }
    }

    /** Holds a small result until every range has answered, so that the query can restart if its cut has expired. */
    private void fetchFirstPages(
            List<Object[]> rows, int maxPageCount, Consumer<RowPage> onPage, Consumer<SqlError> onError) {
        fetchPage(
                page -> {
                    rows.addAll(page.rows());
                    if (page.isLast() || maxPageCount == 1 || readByteCount >= MAX_HELD_BYTES) {
                        onPage.accept(new RowPage(rows, page.isLast()));
                    } else {
                        fetchFirstPages(rows, maxPageCount - 1, onPage, onError);
                    }
                },
                onError);
    }

    private void fetchPage(Consumer<RowPage> onPage, Consumer<SqlError> onError) {
        if (isExhausted()) {
            onPage.accept(new RowPage(List.of(), true));
            return;
        }
        ReadRequest request = continuation != null ? continuation : createRequest(ranges.removeFirst());
        ByteWriter localRows = new ByteWriter(INITIAL_PAGE_BYTES);
        Page local;
        try {
            local = read.tryRead(request, localRows);
        } catch (SqlException e) {
            onError.accept(e.error());
            return;
        }
        if (local != null) {
            onPage.accept(convertPage(new Page(local.cut(), local.rowCount(), localRows.toByteArray(), local.next())));
            return;
        }
        pendingRead = read.read(
                request,
                session.settings().waitTimeoutNanos(),
                new PageCallback(page -> onPage.accept(convertPage(page)), onError));
    }

    @Override
    public void close() {
        pendingRead.cancel();
        pin.cancel();
    }

    private boolean isExhausted() {
        return continuation == null && ranges.isEmpty();
    }

    private ReadRequest createRequest(PartitionRange next) {
        boolean isExact = cut != Token.NO_CUT;
        long requestedCut = isExact
                ? cut
                : Math.max(session.token().minimumCut(), access.dataflow().activeFromCut());
        return new ReadRequest(
                next.partition,
                next.range.start(),
                next.range.end(),
                access.path().isBackward(),
                0,
                rowLimitPerRange,
                requestedCut,
                isExact,
                portableContext);
    }

    private RowPage convertPage(Page page) {
        continuation = page.next();
        readByteCount += page.rows().length;
        if (cut == Token.NO_CUT) {
            cut = page.cut();
            session.token().addReadCut(cut);
            pin = isExhausted() ? Cancellable.NONE : session.lane().views().pinCut(cut);
        }
        List<Object[]> rows = page.decodeRows();
        rows.replaceAll(values -> {
            Object[] row = new Object[rowWidth];
            for (int i = 0; i < values.length; i++) {
                row[columns.get(i)] = values[i];
            }
            return row;
        });
        return new RowPage(rows, isExhausted());
    }
}
