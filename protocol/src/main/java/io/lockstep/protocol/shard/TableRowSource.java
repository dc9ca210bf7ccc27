package io.lockstep.protocol.shard;

import com.google.common.math.LongMath;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.runtime.Cancellable;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.executor.PageRequestSlot;
import io.lockstep.sql.executor.RowPage;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.plan.AccessPath;
import io.lockstep.sql.plan.KeyRange;
import io.lockstep.sql.plan.KeyRangeEvaluator;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRows;
import io.lockstep.storage.RowCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a table at one cut for the batch executor, from several shards at a time. It reads only the primary key ranges
 * and decodes only the columns that its query needs. The caller pins the cut.
 */
public final class TableRowSource implements RowSource {
    /** How many pages are requested or buffered at a time, and their size. */
    public record Prefetch(int pageCount, int pageBytes) {
        /** Keeps many nodes busy. */
        public static final Prefetch CLUSTER = new Prefetch(8, ShardScanner.DEFAULT_PAGE_BYTES);

        /** Keeps one event loop supplied from its own node. */
        public static final Prefetch LOCAL = new Prefetch(2, ShardScanner.DEFAULT_PAGE_BYTES);

        /** Occupies a core for only a fraction of a millisecond at a time. */
        public static final Prefetch MINIMAL = new Prefetch(1, 48 << 10);
    }

    /** The first pages of a query with a LIMIT are small, because few of their rows are usually needed. */
    private static final int LIMITED_PAGE_BYTES = 8 << 10;

    private final ShardScanner scanner;
    private final Cut cut;
    private final Table table;
    private final BitSet decodedColumns;
    private final long rowLimitPerRange;
    private final ArrayDeque<Cursor> idleCursors = new ArrayDeque<>();
    private final List<Cursor> activeCursors = new ArrayList<>();
    private final ArrayDeque<ScanPage> pages = new ArrayDeque<>();
    private final PageRequestSlot request = new PageRequestSlot();
    private final Prefetch prefetch;

    public TableRowSource(ShardScanner scanner, Cut cut, ScanQuery query, EvaluationContext context) {
        this(scanner, cut, query, context, _ -> true, Prefetch.CLUSTER);
    }

    /** Creates a source that reads only the shards whose id {@code shardFilter} accepts. */
    public TableRowSource(
            ShardScanner scanner,
            Cut cut,
            ScanQuery query,
            EvaluationContext context,
            IntPredicate shardFilter,
            Prefetch prefetch) {
        this.prefetch = prefetch;
        this.scanner = scanner;
        this.cut = cut;
        table = ((Plan.TableScan) query.scan()).table();
        decodedColumns = findReferencedColumns(query);
        AccessPath path = query.getAccessPath(table.getPrimaryKeyOrder());
        rowLimitPerRange = path.needsSort() || path.isBackward() || path.hasResidual()
                ? Long.MAX_VALUE
                : LongMath.saturatedAdd(
                        evaluateCount(query.limit(), Long.MAX_VALUE, context),
                        evaluateCount(query.offset(), 0, context));
        int shardCount = cut.indexes().length;
        int pageBytes = query.limit() == null ? prefetch.pageBytes() : LIMITED_PAGE_BYTES;
        for (KeyRange range : new KeyRangeEvaluator(path).evaluate(context)) {
            IntStream shardIds = range.partitionKey() == null
                    ? IntStream.range(0, shardCount)
                    : IntStream.of(KeyCodec.partitionOfValue(range.partitionKey(), shardCount));
            shardIds.filter(shardFilter).forEach(shardId -> idleCursors.add(new Cursor(shardId, range, pageBytes)));
        }
    }

    private static BitSet findReferencedColumns(ScanQuery query) {
        BitSet columns = Expressions.getReferencedColumns(query.filter());
        query.outputs().forEach(output -> columns.or(Expressions.getReferencedColumns(output)));
        query.order().forEach(key -> columns.set(key.column()));
        return columns;
    }

    private static long evaluateCount(@Nullable Expression count, long defaultValue, EvaluationContext context) {
        return count != null && ExpressionCompiler.compile(count).evaluate(new Object[0], context) instanceof Long value
                ? value
                : defaultValue;
    }

    @Override
    public void fetch(Consumer<RowPage> onPage, Consumer<SqlError> onError) {
        request.setCallbacks(onPage, onError);
        deliverPage();
    }

    @Override
    public void close() {
        activeCursors.forEach(cursor -> cursor.call.cancel());
        activeCursors.clear();
        idleCursors.clear();
        pages.clear();
    }

    private void deliverPage() {
        if (!request.isWaiting()) {
            return;
        }
        ScanPage page = pages.poll();
        while (!idleCursors.isEmpty() && activeCursors.size() + pages.size() < prefetch.pageCount()) {
            idleCursors.removeFirst().requestPage();
        }
        boolean isLast = pages.isEmpty() && activeCursors.isEmpty();
        if (page != null || isLast) {
            request.deliverPage(new RowPage(
                    page == null ? List.of() : PackedRows.decodeLazily(page.packedRows(), this::decodeRow), isLast));
        }
    }

    private Object[] decodeRow(byte[] bytes, int rowOffset, int length) {
        int offset = rowOffset;
        int end = offset + length;
        Object[] row = new Object[decodedColumns.length()];
        for (int column = 0; column < row.length; column++) {
            if (decodedColumns.get(column)) {
                row[column] = offset < end
                        ? RowCodec.readValue(bytes, offset)
                        : table.columns().get(column).missingValue();
            }
            offset = offset < end ? RowCodec.skipField(bytes, offset) : end;
        }
        return row;
    }

    /** The unread part of one key range on one shard. */
    private final class Cursor {
        private final int shardId;
        private final byte[] endKey;
        private byte[] nextKey;
        private int pageBytes;
        private long rowCount;
        private Cancellable call = Cancellable.NONE;

        Cursor(int shardId, KeyRange range, int pageBytes) {
            this.shardId = shardId;
            this.nextKey = range.start();
            this.endKey = range.end();
            this.pageBytes = pageBytes;
        }

        void requestPage() {
            activeCursors.add(this);
            call = scanner.scan(
                    cut, shardId, table.storageId(), nextKey, endKey, pageBytes, this::onPage, request::fail);
        }

        private void onPage(ScanPage page) {
            activeCursors.remove(this);
            pages.add(page);
            rowCount += page.rowCount();
            if (page.nextKey() != null && rowCount < rowLimitPerRange) {
                nextKey = page.nextKey();
                pageBytes = Math.min(4 * pageBytes, prefetch.pageBytes());
                idleCursors.addFirst(this);
            }
            deliverPage();
        }
    }
}
