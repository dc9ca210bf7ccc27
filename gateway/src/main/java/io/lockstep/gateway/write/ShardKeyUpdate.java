package io.lockstep.gateway.write;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.primitives.Bytes;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.gateway.transaction.WriteOutcome;
import io.lockstep.protocol.shard.ReportedChange;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.packed.MeteredRows;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.storage.PackedRows;
import java.util.ArrayList;
import java.util.List;

/** Runs an UPDATE that assigns the shard key as a DELETE that returns the updated rows, and an INSERT of each. */
final class ShardKeyUpdate {
    private final PreparedWrite delete;
    private final PreparedWrite insert;

    /** Prepares {@code update}, whose expressions read {@code parameterCount} parameters. */
    ShardKeyUpdate(Catalog catalog, WritePlan.Update update, int parameterCount) {
        Table table = catalog.getTable(update.tableId());
        List<Expression> updatedRow = new ArrayList<>(Plans.getColumnReferences(Plans.scanTable(table)));
        List<Expression> values = new ArrayList<>();
        for (Expression column : updatedRow) {
            values.add(new Expression.Parameter(parameterCount + values.size(), column.type()));
        }
        update.assignments().forEach(assignment -> updatedRow.set(assignment.column(), assignment.value()));
        delete = PreparedWrite.ofFixedPlan(
                catalog,
                new WritePlan.Delete(table.id(), update.shardKey(), update.filter(), updatedRow, /* isMove= */ true));
        insert = PreparedWrite.ofFixedPlan(
                catalog,
                new WritePlan.Insert(
                        table.id(), values.get(table.getShardKeyColumn()), values, null, update.returning()));
    }

    LoopFuture<WriteOutcome> execute(Session session, byte[] parameters) {
        session.recordProgress();
        ShardCall deleteCall = delete.createCall(parameters, /* isPartial= */ false);
        return delete.computeShardKey(session, parameters)
                .thenCompose(sourceKey -> {
                    session.transaction().enqueue(sourceKey, deleteCall);
                    return session.coordinator().rows().flush();
                })
                .thenCompose(_ -> insertRows(session, parameters, deleteCall));
    }

    private LoopFuture<WriteOutcome> insertRows(Session session, byte[] parameters, ShardCall deleteCall) {
        List<byte[]> updatedRows = PackedRows.splitLazily(deleteCall.getResult().packedRows())
                .subList(0, Math.toIntExact(deleteCall.countRows()));
        List<ShardCall> calls = new ArrayList<>();
        RowCalls statement = new RowCalls(session, insert);
        return Futures.forEach(
                        updatedRows,
                        row -> statement
                                .enqueueRow(insert, Bytes.concat(parameters, row))
                                .thenAccept(calls::add))
                .thenCompose(_ -> statement.finishStatement())
                .thenCompose(_ -> {
                    // The deletions, with the updated rows as their after images, say all that the insertions report.
                    calls.forEach(ShardCall::takeReportedRows);
                    return delete.enforcer()
                            .enforceOnCalls(
                                    session,
                                    List.of(deleteCall),
                                    deletions -> Streams.zip(
                                                    deletions.stream(),
                                                    updatedRows.stream(),
                                                    (deletion, row) -> new ReportedChange(
                                                            deletion.tableId(),
                                                            deletion.before(),
                                                            MeteredRows.decodeRow(row, 0, row.length)))
                                            .toList());
                })
                .thenApply(added -> new CombinedOutcome(ImmutableList.copyOf(Iterables.concat(calls, added)), 0));
    }
}
