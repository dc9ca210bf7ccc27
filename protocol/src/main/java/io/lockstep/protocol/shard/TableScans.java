package io.lockstep.protocol.shard;

import com.google.common.math.LongMath;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.executor.ColumnDecoder;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.expression.RowCountClause;
import io.lockstep.sql.function.PortableContext;
import io.lockstep.sql.plan.AccessPath;
import io.lockstep.sql.plan.GlobalIndexLookup;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.ScanFragment;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.storage.RowCodec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Plans the table scans of one execution at one cut: which key ranges to read, and what the shards compute before they
 * send rows. The caller pins the cut.
 *
 * @param shardFilter accepts the ids of the shards to read
 * @param onRowsScanned gets the {@link ScanPage#scannedRowCount} of each page
 */
public record TableScans(
        ShardScanner scanner,
        Cut cut,
        PortableContext context,
        IntPredicate shardFilter,
        Prefetch prefetch,
        ScanMemory memory,
        IntConsumer onRowsScanned) {
    /** Beyond this limit, the first rows of each page are most of its rows. */
    private static final int MAX_TOP_ROWS = 2048;

    /**
     * How many full pages are requested or buffered at a time, and how many stored bytes each covers.
     *
     * @param allowsWideRows whether to read stored rows over 128 KiB, one page at a time, or to fail with 53200
     */
    public record Prefetch(int pageCount, int pageBytes, boolean allowsWideRows) {

        /** Keeps one event loop supplied from its own node. */
        public static final Prefetch LOCAL = new Prefetch(2, 1 << 20, true);

        /** Keeps many nodes busy. */
        public static Prefetch forCluster(TuningConfig tuning) {
            return new Prefetch(8, tuning.scanPageBytes(), true);
        }

        public Prefetch withoutWideRows() {
            return new Prefetch(pageCount, pageBytes, false);
        }
    }

    /** See {@link ScanProvider#openScan}. */
    public RowSource openScan(ScanQuery query) {
        Table table = getTable(query);
        AccessPath path = query.getAccessPath(table.getPrimaryKeyOrder());
        List<Integer> columns = listReferencedColumns(query);
        ColumnDecoder decoder = createDecoder(table, columns);
        if (path.hasWholeKeys() || Expressions.isVolatile(path.residual())) {
            return new TableRowSource(this, table, path, null, decoder::decodeRow);
        }
        long rowLimit = LongMath.saturatedAdd(
                evaluateUpperBound(RowCountClause.LIMIT, query.limit()),
                evaluateUpperBound(RowCountClause.OFFSET, query.offset()));
        ScanFragment.Reduction reduction = path.needsSort() && rowLimit <= MAX_TOP_ROWS
                ? new ScanFragment.TopRows(query.order(), rowLimit)
                : new ScanFragment.FirstRows(columns, path.needsSort() ? Long.MAX_VALUE : rowLimit);
        return new TableRowSource(
                this, table, path, ScanFragment.create(table, path.residual(), reduction, context), decoder::decodeRow);
    }

    /** Like {@link #openScan}, through an index that has all its entries at the cut. */
    public RowSource openLookup(ScanQuery query, GlobalIndexLookup lookup) {
        Table table = getTable(query);
        return new IndexLookupSource(
                this, table, lookup, createDecoder(table, listReferencedColumns(query))::decodeRow);
    }

    private static ColumnDecoder createDecoder(Table table, List<Integer> columns) {
        Object[] missingValues = table.columns().stream()
                .limit(columns.isEmpty() ? 0 : columns.getLast() + 1)
                .map(TableColumn::missingValue)
                .toArray();
        return new ColumnDecoder(columns, missingValues);
    }

    /** Opens all rows with {@code storageId}, each as one value with its stored bytes. They need no table definition. */
    public RowSource openStoredBytes(int storageId) {
        Table table = Table.of(storageId, "", List.of(), List.of());
        return new TableRowSource(
                this,
                table,
                AccessPath.analyze(List.of(), Expressions.TRUE, List.of()),
                null,
                (bytes, offset, length) -> new Object[] {Arrays.copyOfRange(bytes, offset, offset + length)});
    }

    /** Returns whether {@link #openOutputs} accepts {@code query}. */
    public static boolean computesOutputs(ScanQuery query) {
        return query.order().isEmpty()
                && !query.isVolatile()
                && ScanFragment.Projection.acceptsOutputs(query.outputs());
    }

    /** See {@link ScanProvider#openOutputs}. */
    public RowSource openOutputs(ScanQuery query) {
        return openReduced(query, new ScanFragment.Projection(query.outputs()));
    }

    /** See {@link ScanProvider#openPartialAggregate}. */
    public RowSource openPartialAggregate(ScanQuery query, ScanFragment.Groups groups) {
        return openReduced(query, groups);
    }

    private RowSource openReduced(ScanQuery query, ScanFragment.Reduction reduction) {
        Table table = getTable(query);
        AccessPath path = query.getAccessPath(table.getPrimaryKeyOrder());
        return new TableRowSource(
                this, table, path, ScanFragment.create(table, path.residual(), reduction, context), RowCodec::decode);
    }

    private static Table getTable(ScanQuery query) {
        return ((Plan.TableScan) query.scan()).table();
    }

    private static List<Integer> listReferencedColumns(ScanQuery query) {
        BitSet columns =
                Expressions.addReferencedColumns(Expressions.getReferencedColumns(query.filter()), query.outputs());
        query.order().forEach(key -> columns.set(key.column()));
        return columns.stream().boxed().toList();
    }

    private long evaluateUpperBound(RowCountClause clause, @Nullable Expression count) {
        return count != null && Expressions.isVolatile(count) ? Long.MAX_VALUE : clause.evaluate(count, context);
    }
}
