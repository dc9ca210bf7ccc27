package io.lockstep.gateway.write;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.gateway.transaction.WriteOutcome;
import io.lockstep.pgwire.PackedParameters;
import io.lockstep.protocol.shard.ReportedChange;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.packed.MeteredRows;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.storage.PackedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Runs an UPDATE that assigns the shard key as a DELETE that returns the updated rows, and an INSERT of those. */
final class ShardKeyUpdate {
    private final Table table;
    private final PreparedWrite delete;
    private final PreparedWrite insert;

    /** The arguments are those of the {@link PreparedWrite} of the UPDATE. */
    ShardKeyUpdate(
            Catalog catalog, Command.Write command, int parameterCount, Function<Catalog, Command.Write> rebinder) {
        delete = new PreparedWrite(
                catalog,
                planDelete(catalog, command),
                parameterCount,
                newCatalog -> planDelete(newCatalog, rebinder.apply(newCatalog)),
                this::insertRows);
        table = catalog.getTable(command.plan().tableId());
        List<Expression> values = IntStream.range(0, table.columns().size())
                .<Expression>mapToObj(column -> new Expression.Parameter(
                        column, table.columns().get(column).type()))
                .toList();
        List<Expression> parameters = listReturningParameters(command.plan());
        List<Expression> returning = Plans.mapAll(
                command.plan().returning(),
                root -> Expressions.rewrite(
                        root,
                        node -> node instanceof Expression.Parameter
                                ? new Expression.Parameter(values.size() + parameters.indexOf(node), node.type())
                                : node));
        insert = PreparedWrite.ofPart(
                catalog,
                new WritePlan.Insert(table.id(), values.get(table.getShardKeyColumn()), values, null, returning));
    }

    LoopFuture<WriteOutcome> execute(Session session, PackedParameters parameters) {
        return delete.executeOnce(session, parameters);
    }

    /** Its rows are those of the table, followed by the parameters that the RETURNING list reads. */
    private static Command.Write planDelete(Catalog catalog, Command.Write command) {
        WritePlan.Update update = (WritePlan.Update) command.plan();
        List<Expression> row =
                new ArrayList<>(Plans.getColumnReferences(Plans.scanTable(catalog.getTable(update.tableId()))));
        update.assignments().forEach(assignment -> row.set(assignment.column(), assignment.value()));
        row.addAll(listReturningParameters(update));
        return new Command.Write(
                new WritePlan.Delete(update.tableId(), update.shardKey(), update.filter(), row, /* isMove= */ true),
                command.source(),
                command.computedParameters(),
                command.lockKeys());
    }

    private static List<Expression> listReturningParameters(WritePlan plan) {
        List<Expression> nodes = new ArrayList<>();
        plan.returning().forEach(root -> Expressions.forEachNode(root, nodes::add));
        return nodes.stream()
                .filter(Expression.Parameter.class::isInstance)
                .distinct()
                .toList();
    }

    private LoopFuture<WriteOutcome> insertRows(Session session, List<ShardCall> deleteCalls) {
        CombinedOutcome deleteOutcome = new CombinedOutcome(deleteCalls, 0);
        if (deleteOutcome.countRows() == 0) {
            return LoopFuture.completedFuture(deleteOutcome);
        }
        Iterable<byte[]> updatedRows = Iterables.concat(Lists.transform(
                deleteCalls,
                call -> PackedRows.splitLazily(call.getResult().packedRows())
                        .subList(0, Math.toIntExact(call.countRows()))));
        DeferredReferences.postponeKeys(session, table);
        RowStreamWriter writer =
                new RowStreamWriter(session, insert, new Object[0], new byte[0], null, /* isSingleStatement= */ false);
        return writer.writePackedRows(updatedRows)
                .thenCompose(outcome -> delete.enforcer()
                        // The deletions, with the updated rows as their after images, say all that the insertions
                        // report.
                        .enforceOnCalls(
                                session,
                                deleteCalls,
                                deletions -> Streams.zip(
                                                deletions.stream(),
                                                Streams.stream(updatedRows),
                                                (deletion, row) -> new ReportedChange(
                                                        deletion.tableId(),
                                                        deletion.before(),
                                                        MeteredRows.decodeRow(row, 0, row.length)))
                                        .toList())
                        .thenApply(((CombinedOutcome) outcome)::withCalls));
    }
}
