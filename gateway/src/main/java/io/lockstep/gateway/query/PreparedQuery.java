package io.lockstep.gateway.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import io.lockstep.gateway.session.CutCoverage;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.gateway.session.Snapshot;
import io.lockstep.gateway.session.Transaction;
import io.lockstep.gateway.transaction.RowParticipant;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.executor.ScanProvider;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.AccessPath;
import io.lockstep.sql.plan.ExtremeRewriter;
import io.lockstep.sql.plan.KeyRangeEvaluator;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query plan with the decision of where its rows come from. It belongs to one event loop. */
public final class PreparedQuery {
    private record KeyedPath(int tableId, AccessPath path) {}

    private final Catalog catalog;
    private final Plan plan;
    private final boolean scansAllShards;
    private final List<Plan.Scan> storedScans;
    private final List<Table> scannedTables;
    private final @Nullable ScanQuery wholeQuery;
    /** The key ranges of the table scans that name their shard key values. */
    private final List<KeyedPath> keyedPaths = new ArrayList<>();

    /** Has a table once for each of its other scans. */
    private final Multiset<Integer> unkeyedTableIds = HashMultiset.create();

    private final @Nullable KeyedRead keyedRead;
    private final ScanCache scanCache;
    private final boolean needsSnapshot;
    private final boolean hasSideEffects;

    /**
     * The select list of a query without FROM, WHERE or subqueries, which is evaluated within the call. The executor takes
     * a loop iteration, which would limit a pipeline of {@code set_config} and page read pairs to one per iteration.
     */
    private final Evaluator @Nullable [] singleRowOutputs;

    public PreparedQuery(Catalog catalog, Plan boundPlan) {
        this(catalog, boundPlan, /* isCursor= */ false);
    }

    /** A read of one view chooses its cut with its first page, but a cursor must do so when it is opened. */
    public PreparedQuery(Catalog catalog, Plan boundPlan, boolean isCursor) {
        this.catalog = catalog;
        this.plan = ExtremeRewriter.rewrite(boundPlan);
        storedScans = Plans.getScans(plan).stream()
                .filter(scan -> !(scan instanceof Plan.SystemScan))
                .toList();
        scannedTables = LockedRows.listScannedTables(plan);
        wholeQuery = ScanQuery.match(plan);
        scanCache = new ScanCache(plan);
        scannedTables.forEach(table -> unkeyedTableIds.add(table.id()));
        var _ = KeyedRead.replaceScanQueries(plan, query -> {
            addKeyedPath(query);
            return null;
        });
        scansAllShards = !unkeyedTableIds.isEmpty();
        boolean scansOnce = storedScans.size() == 1
                && !Plans.containsNode(plan, Plan.Recursion.class::isInstance)
                && !Plans.containsExpression(
                        plan,
                        node -> node instanceof Expression.Subquery subquery
                                && !subquery.arguments().isEmpty());
        KeyedRead candidate = keyedPaths.isEmpty() ? null : new KeyedRead(catalog, plan);
        keyedRead = candidate != null && candidate.scanCount() == storedScans.size() ? candidate : null;
        needsSnapshot = isCursor || !scansOnce || storedScans.getFirst() instanceof Plan.TableScan;
        hasSideEffects =
                Plans.containsExpression(plan, node -> Expressions.usesSession(node) && Expressions.isVolatile(node));
        singleRowOutputs = plan instanceof Plan.Project(Plan input, List<Expression> expressions)
                        && input.equals(Plans.SINGLE_ROW)
                        && !Plans.containsExpression(plan, Expression.Subquery.class::isInstance)
                ? ExpressionCompiler.compileAll(expressions)
                : null;
    }

    /** Returns the fast form of this query, if it may have one. */
    public @Nullable PageRead createPageRead() {
        return PageRead.match(wholeQuery, catalog);
    }

    public boolean readsStoredRows() {
        return !storedScans.isEmpty();
    }

    public boolean hasSideEffects() {
        return hasSideEffects;
    }

    /** Returns whether the leader of one shard answers the query. */
    public boolean isKeyedRead(Session session) {
        return keyedRead != null
                && keyedRead.hasOneKeyExpression()
                && !session.transaction().isolation().holdsOneCut();
    }

    /** Starts an execution. It fails with {@link ShardResult#STALE_PLAN} if the statement must be planned again. */
    public LoopFuture<RowSource> open(Session session, Object[] parameters) {
        return open(new StatementContext(session, parameters));
    }

    /** Like {@link #open(Session, Object[])}, for a caller that needs {@link StatementContext#getScanCut}. */
    public LoopFuture<RowSource> open(StatementContext context) {
        Session session = context.session();
        if (isSingleRow()) {
            return evaluateSingleRow(session, context.parameters())
                    .thenApply(row -> RowSource.of(List.<Object[]>of(row)));
        }
        if (!hasSideEffects) {
            return context.listLockedResults().isEmpty()
                    ? openSource(context)
                    : openSource(context)
                            .thenApply(source -> RowSources.holdRows(
                                    session, Iterables.concat(context.listLockedResults()), source));
        }
        List<Object[]> rows = new ArrayList<>();
        return context.runRestartable(() -> openSource(context)
                        .thenCompose(source -> RowSources.collectRows(session, source))
                        .thenAccept(rows::addAll))
                .thenApply(_ -> RowSource.of(rows));
    }

    /** Returns whether the query has no FROM, WHERE or subquery. */
    public boolean isSingleRow() {
        return singleRowOutputs != null;
    }

    /** Runs a query that {@link #isSingleRow}. */
    public LoopFuture<Object[]> evaluateSingleRow(Session session, Object[] parameters) {
        Evaluator[] outputs = requireNonNull(singleRowOutputs);
        StatementContext context = new StatementContext(session, parameters);
        return context.runRestartable(
                () -> context.evaluate(() -> Evaluator.evaluateAll(outputs, new Object[0], context)));
    }

    public LoopFuture<List<Object[]>> collectRows(Session session, Object[] parameters) {
        return open(session, parameters).thenCompose(source -> RowSources.collectRows(session, source));
    }

    public LoopFuture<ScannedKeys> evaluateScannedKeys(StatementContext context) {
        return context.evaluate(() -> {
            SetMultimap<ByteKey, Integer> tableIdsByKey = LinkedHashMultimap.create();
            for (KeyedPath keyed : keyedPaths) {
                new KeyRangeEvaluator(keyed.path)
                        .evaluate(context)
                        .forEach(range -> tableIdsByKey.put(
                                new ByteKey(KeyCodec.encodeValue(range.partitionKey())), keyed.tableId));
            }
            return new ScannedKeys(unkeyedTableIds.elementSet(), tableIdsByKey);
        });
    }

    private LoopFuture<RowSource> openSource(StatementContext context) {
        Session session = context.session();
        if (storedScans.isEmpty()) {
            return LoopFuture.completedFuture(execute(context, null, LockedRows.NONE));
        }
        if (keyedRead == null || session.transaction().isolation().holdsOneCut()) {
            return openScans(context);
        }
        return keyedRead
                .evaluateKey(context)
                .thenCompose(key ->
                        key.isPresent() && !session.transaction().isolation().needsCutToRead(key.get())
                                ? keyedRead.open(context, key.get())
                                : openScans(context));
    }

    private LoopFuture<RowSource> openScans(StatementContext context) {
        Session session = context.session();
        Transaction transaction = session.transaction();
        transaction.isolation().recordReadWithoutLock();
        // A table read finds every acknowledged write. If it names its keys, only their shards are asked for their
        // positions.
        if (!needsSnapshot && !transaction.isolation().holdsOneCut()) {
            return session.token()
                    .awaitReadCut(chooseCoverage(session))
                    .thenCompose(_ -> session.token().confirmSchema(catalog.version()))
                    .thenApply(_ -> execute(context, null, LockedRows.NONE));
        }
        return evaluateScannedKeys(context)
                .thenCompose(keys -> readsOnlyLockedRows(session, keys)
                        ? openLockedRows(context, keys)
                        : openSnapshot(context, keys));
    }

    private LoopFuture<RowSource> openSnapshot(StatementContext context, ScannedKeys keys) {
        Session session = context.session();
        return readLockedRows(context, keys)
                .thenCompose(lockedRows -> lockedRows.openSource(
                        session,
                        () -> coverKeyedShards(session, keys)
                                .thenCompose(
                                        _ -> session.transaction().isolation().acquireSnapshot(chooseCoverage(session)))
                                .thenApply(snapshot -> executeAtSnapshot(context, snapshot, lockedRows))));
    }

    private CutCoverage chooseCoverage(Session session) {
        if (scansAllShards) {
            return CutCoverage.ALL_SHARDS;
        }
        // The later statements of a transaction that holds this cut may read views.
        return scannedTables.size() == storedScans.size()
                        && !session.transaction().isolation().holdsOneCut()
                ? CutCoverage.TOKEN
                : CutCoverage.READ_CONSISTENCY;
    }

    /** Returns whether the query needs no cut. The leaders send all rows of a locked value, so it must have only one. */
    private boolean readsOnlyLockedRows(Session session, ScannedKeys keys) {
        return !scansAllShards
                && scannedTables.size() == storedScans.size()
                && scannedTables.stream().allMatch(table -> table.primaryKey().size() == 1)
                && !session.transaction().isolation().holdsOneCut()
                && !keys.tableIdsByKey().isEmpty()
                && session.coordinator()
                        .rows()
                        .getLockedKeys()
                        .containsAll(keys.tableIdsByKey().keySet());
    }

    private LoopFuture<RowSource> openLockedRows(StatementContext context, ScannedKeys keys) {
        Session session = context.session();
        return LockedRows.readTables(session, catalog, scannedTables, keys).thenCompose(lockedRows -> {
            ScanProvider scans = query -> query.scan() instanceof Plan.TableScan scan
                    ? RowSources.appendPages(RowSource.of(List.of()), lockedRows.listPages(scan.table()))
                    : RowSources.openSystemView(context, query.scan().name());
            return lockedRows.openSource(
                    session, () -> LoopFuture.completedFuture(ClusterScans.execute(plan, context, scans)));
        });
    }

    /** Without uncommitted writes the cut has the locked rows, since it covers the position that the lock returns. */
    private LoopFuture<LockedRows> readLockedRows(StatementContext context, ScannedKeys keys) {
        Session session = context.session();
        RowParticipant rows = session.coordinator().rows();
        if (context.allowsDeletedRows()
                && !session.schema().isActive()
                && scannedTables.stream().allMatch(table -> rows.hasOnlyDeleted(table.id()))) {
            return rows.flush().thenApply(_ -> LockedRows.NONE);
        }
        if (session.transaction().isolation().holdsOneCut()
                && !session.coordinator().rows().hasWrites()) {
            return LoopFuture.completedFuture(LockedRows.NONE);
        }
        return session.coordinator().rows().hasWrites()
                ? LockedRows.readTables(session, catalog, scannedTables, keys)
                : LockedRows.lockTables(session, catalog, scannedTables, keys).thenApply(_ -> LockedRows.NONE);
    }

    private RowSource executeAtSnapshot(StatementContext context, Snapshot snapshot, LockedRows lockedRows) {
        Session session = context.session();
        RowSource rows = RowSources.addCloseAction(
                execute(context, snapshot.cut(), lockedRows),
                () -> session.transaction().isolation().releaseSnapshot(snapshot));
        if (snapshot.catalog().version() != catalog.version()) {
            rows.close();
            throw new SqlException(ShardResult.STALE_PLAN);
        }
        context.setScanCut(snapshot.cut());
        session.token().addReadCut(snapshot.cut().number());
        return scansAllShards
                ? new TableScanLease(
                        rows, session.lane().loop(), session.lane().resources().scanPermits())
                : rows;
    }

    private RowSource execute(StatementContext context, @Nullable Cut cut, LockedRows lockedRows) {
        return ClusterScans.execute(plan, context, new ClusterScans(context, catalog, scanCache, cut, lockedRows));
    }

    /** Makes the cut cover the latest state of the shards whose keys the query names, which keeps it linearizable. */
    private static LoopFuture<Void> coverKeyedShards(Session session, ScannedKeys keys) {
        if (session.transaction().isolation().getHeldSnapshot() != null) {
            return LoopFuture.DONE;
        }
        // The later statements of a transaction that holds this cut may read other keys.
        return readPositions(
                session,
                keys.tableIdsByKey().keySet(),
                session.transaction().isolation().holdsOneCut());
    }

    /** Adds the latest positions of the shards of {@code shardKeys} to the token. Unless {@code coversAllKeys}, they may omit writes under other keys. */
    static LoopFuture<Void> readPositions(Session session, Collection<ByteKey> shardKeys, boolean coversAllKeys) {
        return SessionWork.compute(
                        session,
                        () -> Multimaps.index(Iterables.transform(shardKeys, ByteKey::bytes), key -> {
                            ValueCosts.chargeValue(key, 1);
                            return session.lane().shards().shardOf(key);
                        }))
                .thenCompose(keysByShardId -> LoopFuture.allOf(keysByShardId.keySet().stream()
                        .map(shardId -> session.token()
                                .readPosition(shardId, coversAllKeys ? null : keysByShardId.get(shardId)))
                        .toList()));
    }

    private void addKeyedPath(ScanQuery query) {
        if (query.scan() instanceof Plan.TableScan scan) {
            AccessPath path = query.getAccessPath(scan.table().getPrimaryKeyOrder());
            if (!path.prefix().isEmpty()) {
                keyedPaths.add(new KeyedPath(scan.table().id(), path));
                unkeyedTableIds.remove(scan.table().id());
            }
        }
    }
}
