package io.lockstep.gateway.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Lists;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.pgwire.SessionMemory;
import io.lockstep.protocol.shard.ConstraintKeys;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.ByteKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The rows under a transaction's own shard key values, which are read from their leaders since no cut has its uncommitted writes. */
public final class LockedRows {
    static final LockedRows NONE = new LockedRows(Map.of(), 0);

    private static final String PURPOSE = "the rows under the transaction's shard key values";

    /** One page for each shard key value. */
    private final Map<Integer, List<List<Object[]>>> pagesByTableId;

    private final long packedBytes;

    private LockedRows(Map<Integer, List<List<Object[]>>> pagesByTableId, long packedBytes) {
        this.pagesByTableId = pagesByTableId;
        this.packedBytes = packedBytes;
    }

    /** Reads the rows of {@code tables}, which are definitions in {@code catalog}. */
    static LoopFuture<LockedRows> readTables(Session session, Catalog catalog, List<Table> tables) {
        Set<Integer> tableIds = Set.copyOf(Lists.transform(tables, Table::id));
        return readTables(session, catalog, tables, new ScannedKeys(tableIds, ImmutableSetMultimap.of()));
    }

    /** Reads the rows of {@code tables} under those of {@code keys} that are locked. */
    static LoopFuture<LockedRows> readTables(Session session, Catalog catalog, List<Table> tables, ScannedKeys keys) {
        Map<Integer, List<ShardCall>> calls = new TreeMap<>();
        for (Table table : tables) {
            List<ByteKey> lockedKeys =
                    needsNoLockedRows(session, catalog, table) ? List.of() : listLockedKeys(session, table, keys);
            if (!lockedKeys.isEmpty()) {
                calls.computeIfAbsent(
                        table.id(), _ -> enqueueQuery(session, catalog, Plans.scanTable(table), lockedKeys));
            }
        }
        return session.coordinator().rows().flush().thenApply(_ -> {
            Map<Integer, List<List<Object[]>>> pages = new TreeMap<>();
            long byteCount = 0;
            for (Map.Entry<Integer, List<ShardCall>> tableCalls : calls.entrySet()) {
                List<StatementResult> results = Lists.transform(tableCalls.getValue(), ShardCall::getResult);
                pages.put(tableCalls.getKey(), Lists.transform(results, StatementResult::decodeRowsLazily));
                byteCount += StatementResult.sumPackedBytes(results);
            }
            return new LockedRows(pages, byteCount);
        });
    }

    /** Like {@link #readTables}, but only extends the locks to {@code tables}. */
    static LoopFuture<Void> lockTables(Session session, Catalog catalog, List<Table> tables, ScannedKeys keys) {
        Set<Integer> tableIds = new HashSet<>();
        for (Table table : tables) {
            if (tableIds.add(table.id())) {
                enqueueLocks(session, catalog, table, listLockedKeys(session, table, keys));
            }
        }
        return session.coordinator().rows().flush();
    }

    /** Makes the transaction's next request under each of {@code keys} lock {@code table}. */
    public static void enqueueLocks(Session session, Catalog catalog, Table table, List<ByteKey> keys) {
        if (!keys.isEmpty() && table.hasPrimaryKey()) {
            Plan noRows = new Plan.Limit(Plans.scanTable(table), new Expression.Literal(0L, SqlType.BIGINT), null);
            var _ = enqueueQuery(session, catalog, noRows, keys);
        }
    }

    boolean hasTable(Table table) {
        return pagesByTableId.containsKey(table.id());
    }

    List<List<Object[]>> listPages(Table table) {
        return pagesByTableId.getOrDefault(table.id(), List.of());
    }

    /** Returns these rows with the columns of {@code tables}, which may be older or newer definitions. */
    LockedRows convertColumns(List<Table> tables) {
        Map<Integer, List<List<Object[]>>> pages = new TreeMap<>();
        for (Table table : tables) {
            if (hasTable(table)) {
                int columnCount = table.columns().size();
                pages.put(
                        table.id(),
                        Lists.transform(
                                listPages(table),
                                page -> Lists.transform(page, row -> Arrays.copyOf(table.padRow(row), columnCount))));
            }
        }
        return new LockedRows(pages, packedBytes);
    }

    /** Opens a source over these rows, which count as the session's memory from now until it is closed. */
    LoopFuture<RowSource> openSource(Session session, Supplier<LoopFuture<RowSource>> opener) {
        if (packedBytes == 0) {
            return opener.get();
        }
        SessionMemory.Allocation memory = session.connection().memory().createAllocation(PURPOSE);
        memory.resize(packedBytes);
        return Futures.call(opener)
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        memory.release();
                    }
                })
                .thenApply(source -> RowSources.addCloseAction(source, memory::release));
    }

    static List<Table> listScannedTables(Plan plan) {
        return Plans.getScans(plan).stream()
                .filter(Plan.TableScan.class::isInstance)
                .map(scan -> ((Plan.TableScan) scan).table())
                .toList();
    }

    /** The search of a constraint needs the transaction's own writes, but no further lock. DDL may have removed a key through which they cascaded. */
    private static boolean needsNoLockedRows(Session session, Catalog catalog, Table table) {
        return session.transaction().isolation().isUnrestricted()
                && !session.schema().isActive()
                && Arrays.stream(ShardPlan.listLockGroup(catalog, table.id()))
                        .noneMatch(session.coordinator().rows().getUsedTableIds()::contains);
    }

    private static List<ByteKey> listLockedKeys(Session session, Table table, ScannedKeys keys) {
        return session.coordinator().rows().getLockedKeys().stream()
                .filter(key ->
                        table.hasPrimaryKey() && !ConstraintKeys.isConstraintKey(key) && keys.containsKey(table, key))
                .toList();
    }

    private static List<ShardCall> enqueueQuery(Session session, Catalog catalog, Plan query, List<ByteKey> keys) {
        ShardPlan plan = ShardPlan.ofQuery(catalog, requireNonNull(ScanQuery.match(query)));
        List<ShardCall> calls = new ArrayList<>();
        for (ByteKey key : keys) {
            calls.add(ShardCall.ofQuery(plan, new byte[0]));
            session.transaction().enqueue(key, calls.getLast());
        }
        return calls;
    }
}
