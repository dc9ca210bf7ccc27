package io.lockstep.gateway.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.lockstep.gateway.session.ShardCall;
import io.lockstep.gateway.session.Transaction;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardStatement;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.storage.ByteKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Reads the rows under a transaction's own shard key values, since no cut has its uncommitted writes. */
final class LockedRows {
    private LockedRows() {}

    /** Returns the rows of {@code tables}, which are definitions in {@code catalog}, by table id. */
    static CompletableFuture<Map<Integer, List<Object[]>>> readTables(
            Transaction transaction, Catalog catalog, List<Table> tables) {
        Map<Integer, List<ShardCall>> calls = new TreeMap<>();
        for (Table table : tables) {
            if (table.hasPrimaryKey() && !transaction.getLockedKeys().isEmpty()) {
                calls.computeIfAbsent(table.id(), _ -> enqueueTableRead(transaction, catalog, table));
            }
        }
        return transaction
                .flush()
                .thenApply(_ -> ImmutableMap.copyOf(Maps.transformValues(
                        calls,
                        tableCalls -> tableCalls.stream()
                                .flatMap(call -> call.getResult().decodeRows().stream())
                                .toList())));
    }

    static List<Table> listScannedTables(Plan plan) {
        return Plans.getScans(plan).stream()
                .filter(Plan.TableScan.class::isInstance)
                .map(scan -> ((Plan.TableScan) scan).table())
                .toList();
    }

    private static List<ShardCall> enqueueTableRead(Transaction transaction, Catalog catalog, Table table) {
        ShardPlan allRows = ShardPlan.ofQuery(catalog, requireNonNull(ScanQuery.match(Plans.scanTable(table))));
        List<ShardCall> calls = new ArrayList<>();
        for (ByteKey key : transaction.getLockedKeys()) {
            calls.add(ShardCall.ofQuery(new ShardStatement(allRows, new Object[0])));
            transaction.enqueue(key, calls.getLast());
        }
        return calls;
    }
}
