package io.lockstep.gateway.write;

import com.google.common.primitives.Bytes;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.Transaction;
import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.gateway.transaction.WriteOutcome;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.storage.ByteKey;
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
        delete =
                prepareWrite(catalog, new WritePlan.Delete(table.id(), update.shardKey(), update.filter(), updatedRow));
        insert = prepareWrite(
                catalog,
                new WritePlan.Insert(
                        table.id(), values.get(table.getShardKeyColumn()), values, null, update.returning()));
    }

    /** Returns whether {@code update} assigns the shard key of a table on which a DELETE triggers no referential action. */
    static boolean isApplicable(Catalog catalog, WritePlan.Update update) {
        int shardKeyColumn = catalog.getTable(update.tableId()).getShardKeyColumn();
        return update.assignments().stream().anyMatch(assignment -> assignment.column() == shardKeyColumn)
                && catalog.tables().stream()
                        .flatMap(table -> table.foreignKeys().stream())
                        .noneMatch(key -> key.parentTableId() == update.tableId());
    }

    LoopFuture<WriteOutcome> execute(Session session, byte[] parameters) {
        return delete.computeShardKey(session, parameters)
                .thenCompose(sourceKey -> moveRows(session, parameters, sourceKey));
    }

    private LoopFuture<WriteOutcome> moveRows(Session session, byte[] parameters, ByteKey sourceKey) {
        Transaction transaction = session.transaction();
        ShardCall deleteCall = delete.createCall(parameters);
        List<ShardCall> insertCalls = new ArrayList<>();
        session.recordProgress();
        transaction.enqueue(sourceKey, deleteCall);
        return session.coordinator()
                .rows()
                .flush()
                .thenCompose(_ -> Futures.forEach(
                        PackedRows.splitLazily(deleteCall.getResult().packedRows()), row -> {
                            byte[] insertParameters = Bytes.concat(parameters, row);
                            return insert.computeShardKey(session, insertParameters)
                                    .thenCompose(destinationKey -> {
                                        insertCalls.add(insert.createCall(insertParameters));
                                        transaction.enqueue(destinationKey, insertCalls.getLast());

                                        return session.coordinator().rows().isQueueFull()
                                                ? session.coordinator()
                                                        .rows()
                                                        .flushChildren(insert.getRemoteParentIds())
                                                : LoopFuture.DONE;
                                    });
                        }))
                .thenCompose(_ -> session.coordinator().rows().flushChildren(insert.getRemoteParentIds()))
                .thenApply(_ -> new CombinedOutcome(insertCalls, 0));
    }

    private static PreparedWrite prepareWrite(Catalog catalog, WritePlan plan) {
        // Both plans must use one schema version, or the INSERT would omit a new column.
        return new PreparedWrite(catalog, new Command.Write(plan, null, List.of(), null), 0, _ -> {
            throw PreparedWrite.createSchemaChangeError();
        });
    }
}
