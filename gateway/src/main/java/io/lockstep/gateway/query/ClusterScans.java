package io.lockstep.gateway.query;

import static java.util.Objects.requireNonNull;

import io.lockstep.gateway.lane.Lane;
import io.lockstep.gateway.token.Token;
import io.lockstep.pgwire.SessionMemory;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.shard.ScanMemory;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.TableScans;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.executor.ExecutionResources;
import io.lockstep.sql.executor.QueryExecution;
import io.lockstep.sql.executor.RowPage;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.executor.ScanProvider;
import io.lockstep.sql.function.PortableContext;
import io.lockstep.sql.plan.GlobalIndexLookup;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ScanFragment;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Supplies the executor with the tables, views and system relations of one query. */
final class ClusterScans implements ScanProvider {
    private final StatementContext context;
    private final Lane lane;
    private final Catalog catalog;
    private final ScanCache cache;
    private final IndexChooser indexes;
    private final @Nullable Cut cut;
    private final LockedRows lockedRows;
    private final Set<ByteKey> lockedKeys;

    /** The token's cut when the query began. The query may replace the token with {@code set_config} before it opens a scan. */
    private final long minimumCut;

    /**
     * Creates a provider.
     *
     * @param catalog that of the cut, under which the query was planned
     * @param cut null if the query reads no table, and at most one view once
     * @param lockedRows the rows under the transaction's keys, which replace those at the cut
     */
    ClusterScans(StatementContext context, Catalog catalog, ScanCache cache, @Nullable Cut cut, LockedRows lockedRows) {
        this.context = context;
        this.lane = context.session().lane();
        this.catalog = catalog;
        this.cache = cache;
        this.indexes =
                new IndexChooser(lane.cluster(), catalog, cache, cut == null ? IndexAccess.CURRENT_CUT : cut.number());
        this.cut = cut;
        this.lockedRows = lockedRows;
        this.lockedKeys = Set.copyOf(context.session().coordinator().rows().getLockedKeys());
        this.minimumCut = context.session().token().minimumCut();
    }

    static RowSource execute(Plan plan, StatementContext context, ScanProvider scans) {
        Lane lane = context.session().lane();
        TuningConfig tuning = lane.resources().tuning();
        var resources = new ExecutionResources(
                lane.loop(),
                lane.runtime().disk(),
                lane.resources().memory().operators(),
                context.getWideRowMemory(),
                tuning,
                lane.loop(),
                tuning.executorSliceWorkUnits());
        var execution = new QueryExecution(plan, context, scans, resources);
        // A client may leave any number of executions suspended. If the pool is full, the consumer refuses the page.
        SessionMemory.Allocation memory =
                context.session().connection().memory().createAllocation("a suspended query");
        RowSource counted = RowSources.mapPages(execution, page -> {
            memory.forceResize(execution.estimateUnreservedBytes());
            return page;
        });
        return RowSources.addCloseAction(counted, () -> {
            memory.release();
            resources.wideRows().release();
        });
    }

    /** Returns the dataflow that answers {@code query}, or null if a table's shards are the better source. */
    static @Nullable IndexAccess chooseIndex(ClusterMetadata metadata, ScanQuery query, long cutNumber) {
        IndexAccess index = IndexAccess.choose(metadata, query, cutNumber);
        if (query.scan() instanceof Plan.TableScan scan) {
            return index != null
                            && index.path().getScore()
                                    > query.getAccessPath(scan.table().getPrimaryKeyOrder())
                                            .getScore()
                    ? index
                    : null;
        }
        if (index == null) {
            int viewId = ((Plan.ViewScan) query.scan()).viewId();
            throw cutNumber == IndexAccess.CURRENT_CUT
                            || (metadata.catalog().findView(viewId) != null
                                    && metadata.dataflows().listActive(viewId).isEmpty())
                    ? new SqlException(
                            SqlState.CANNOT_CONNECT_NOW,
                            "view \"" + query.scan().name() + "\" has no readable generation")
                    : new SqlException(
                            SqlState.SNAPSHOT_TOO_OLD,
                            "snapshot too old: view \"" + query.scan().name() + "\" has no generation for cut "
                                    + cutNumber);
        }
        return index;
    }

    @Override
    public RowSource openScan(ScanQuery query) {
        if (query.scan() instanceof Plan.SystemScan scan) {
            return RowSources.openSystemView(context, scan.name());
        }
        if (query.scan() instanceof Plan.TableScan(Table table, var _) && lockedRows.hasTable(table)) {
            ScanQuery unlimited = new ScanQuery(
                    Plans.scanTable(table),
                    query.filter(),
                    List.of(),
                    null,
                    null,
                    Plans.getColumnReferences(Plans.scanTable(table)));
            return RowSources.appendPages(
                    RowSources.mapPages(openStoredRows(unlimited), page -> removeLockedRows(table, page)),
                    lockedRows.listPages(table));
        }
        return openStoredRows(query);
    }

    @Override
    public @Nullable ScanQuery matchScan(Plan plan) {
        return cache.matchScan(plan);
    }

    @Override
    public @Nullable RowSource openOutputs(ScanQuery query) {
        IndexAccess index =
                query.scan() instanceof Plan.SystemScan || hasLockedRows(query) ? null : indexes.chooseIndex(query);
        return index != null && index.computesOutputs() ? openStoredRows(query) : null;
    }

    @Override
    public boolean isOrdered(ScanQuery query) {
        return query.scan() instanceof Plan.ViewScan
                && requireNonNull(indexes.chooseIndex(query)).isOrdered();
    }

    @Override
    public @Nullable RowSource openPartialAggregate(ScanQuery query, ScanFragment.Groups groups) {
        return query.scan() instanceof Plan.TableScan
                        && !hasLockedRows(query)
                        && indexes.chooseIndex(query) == null
                        && indexes.chooseLookup(query) == null
                ? reportPages(query, createTableScans().openPartialAggregate(query, groups))
                : null;
    }

    @Override
    public boolean acceptsKeyFilters() {
        return true;
    }

    private RowSource openStoredRows(ScanQuery query) {
        IndexAccess index = indexes.chooseIndex(query);
        Catalog current = lane.cluster().metadata().catalog();
        if (cut == null
                && current.version() != catalog.version()
                && !current.tableLocks().isEmpty()) {
            // The index may belong to a refill whose lock the statement has not seen.
            throw new SqlException(ShardResult.STALE_PLAN);
        }
        GlobalIndexLookup lookup = indexes.chooseLookup(query);
        if (lookup != null) {
            return reportPages(query, createTableScans().openLookup(query, lookup));
        }
        return reportPages(
                query,
                index == null
                        ? createTableScans().openScan(query)
                        : new IndexRowSource(context, index, cut == null ? Token.NO_CUT : cut.number(), minimumCut));
    }

    private RowSource reportPages(ScanQuery query, RowSource source) {
        ObjIntConsumer<String> listener = context.session().activity().getScanListener();
        return listener == null
                ? source
                : RowSources.mapPages(source, page -> {
                    listener.accept(query.scan().name(), page.rows().size());
                    return page;
                });
    }

    private TableScans createTableScans() {
        return new TableScans(
                lane.scanner(),
                requireNonNull(cut),
                PortableContext.capture(context, context.parameters(), true),
                _ -> true,
                TableScans.Prefetch.forCluster(lane.resources().tuning()),
                new ScanMemory(lane.resources().memory().scanPages(), context.getWideRowMemory()),
                _ -> {});
    }

    private boolean hasLockedRows(ScanQuery query) {
        return query.scan() instanceof Plan.TableScan scan && lockedRows.hasTable(scan.table());
    }

    private RowPage removeLockedRows(Table table, RowPage page) {
        List<Object[]> rows = new ArrayList<>(page.rows());
        rows.removeIf(row -> lockedKeys.contains(new ByteKey(KeyCodec.encodeValue(row[table.getShardKeyColumn()]))));
        return new RowPage(rows, page.isLast());
    }
}
