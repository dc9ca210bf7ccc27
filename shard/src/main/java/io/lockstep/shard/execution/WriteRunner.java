package io.lockstep.shard.execution;

import io.lockstep.protocol.shard.Operation;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.packed.PackedExpression;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.sql.plan.WritePlan.OnConflict;
import io.lockstep.storage.PackedRow;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs an INSERT, UPDATE or DELETE. */
final class WriteRunner implements CompiledPlan.Runner {
    private final CompiledTable table;
    private final PackedExpression shardKey;
    private final PackedExpression[] returning;
    private final boolean isRestore;

    /** Runs the plan for the context's current parameters. */
    private final Consumer<StatementContext> step;

    WriteRunner(CompiledTable table, WritePlan plan) {
        this.table = table;
        this.shardKey = PackedExpression.compile(plan.shardKey());
        this.returning = PackedExpression.compileAll(plan.returning());
        this.isRestore = plan instanceof WritePlan.Insert insert && insert.isRestore();
        this.step = switch (plan) {
            case WritePlan.Insert insert -> compileInsert(insert);
            case WritePlan.Update update -> compileUpdate(update);
            case WritePlan.Delete delete -> compileDelete(delete);
            case WritePlan.Lock _ -> _ -> {};
        };
    }

    @Override
    public void run(Operation.Call call, StatementContext context) {
        if (call.rows() == null) {
            runStep(context);
        } else {
            runStepForEachRow(call.rows(), context);
        }
        RowWriter writer = context.execution().rowWriter();
        if (call.isPartial()) {
            writer.suspendStatement();
        } else {
            writer.finishStatement();
        }
    }

    private void runStepForEachRow(byte[] packedRows, StatementContext context) {
        int sharedCount = context.parameters().fieldCount();
        ByteWriter parameters = new ByteWriter();
        context.parameters().copyFields(0, sharedCount, parameters);
        int sharedBytes = parameters.size();
        for (ByteReader input = new ByteReader(packedRows); input.hasRemaining(); ) {
            int length = input.readVarInt();
            if (sharedCount == 0) {
                context.setParameters(packedRows, input.skip(length), length);
            } else {
                parameters.setSize(sharedBytes);
                parameters.writeBytes(packedRows, input.skip(length), length);
                context.replaceParameters(parameters.array(), 0, parameters.size(), sharedCount);
            }
            runStep(context);
        }
    }

    private void runStep(StatementContext context) {
        context.selectShardKey(shardKey);
        context.isRestore = isRestore;
        step.accept(context);
    }

    private Consumer<StatementContext> compileInsert(WritePlan.Insert insert) {
        RowBuilder builder = RowBuilder.forInsertion(insert.values());
        OnConflict onConflict = insert.onConflict();
        Consumer<StatementContext> conflictAction =
                onConflict == null || onConflict.assignments().isEmpty() ? _ -> {} : compileConflictUpdate(onConflict);
        return context -> {
            builder.buildRow(StatementContext.NO_ROW, context, context.insertedRow);
            table.completeRow(context.insertedRow, context);
            if (onConflict != null && findConflict(onConflict.arbiterId(), context)) {
                conflictAction.accept(context);
            } else {
                writeRow(null, context.insertedRow, context);
            }
        };
    }

    private Consumer<StatementContext> compileConflictUpdate(OnConflict onConflict) {
        RowBuilder builder = RowBuilder.forUpdate(table.definition(), onConflict.assignments());
        PackedExpression condition = PackedExpression.compile(onConflict.condition());
        return context -> {
            if (context.execution().writeSet().isWrittenByStatement(context.existingRow.key())) {
                throw new SqlException(OnConflict.DUPLICATE_ROW);
            }
            PackedRow input =
                    context.scannedRow.concatenate(context.existingRow.fields(), context.insertedRow.fields());
            context.insertedRow.clear();
            if (condition.test(input, context)) {
                updateExistingRow(builder, input, context);
            }
        };
    }

    /** Loads the row that the context's {@code insertedRow} conflicts with into its {@code existingRow}, if there is one. */
    private boolean findConflict(int arbiterId, StatementContext context) {
        boolean anyConstraint = arbiterId == OnConflict.ANY_CONSTRAINT;
        PackedRow proposed = context.insertedRow.fields();
        if (anyConstraint || arbiterId == OnConflict.PRIMARY_KEY) {
            table.computeKey(context.shardId(), proposed, table.primaryKey(), context.existingRow.key());
            if (table.fetchRow(context.existingRow, context)) {
                return true;
            }
        }
        for (LocalIndex index : table.localIndexes()) {
            if (anyConstraint || arbiterId == index.definition().id()) {
                index.buildIfMissing(context);
                if (index.findConflict(context, proposed, context.existingRow)) {
                    return true;
                }
            }
        }
        return false;
    }

    private Consumer<StatementContext> compileUpdate(WritePlan.Update update) {
        RowBuilder builder = RowBuilder.forUpdate(table.definition(), update.assignments());
        return compileSearch(
                update.filter(), context -> updateExistingRow(builder, context.existingRow.fields(), context));
    }

    private Consumer<StatementContext> compileDelete(WritePlan.Delete delete) {
        return compileSearch(delete.filter(), context -> {
            context.execution().rowWriter().delete(table, context.existingRow, delete.isMove());
            reportRow(context.existingRow, context);
        });
    }

    private Consumer<StatementContext> compileSearch(Expression filter, Consumer<StatementContext> action) {
        RowFinder finder = new RowFinder(table, filter, List.of());
        return context -> finder.forEachRow(context, action);
    }

    private void updateExistingRow(RowBuilder builder, PackedRow input, StatementContext context) {
        builder.buildRow(input, context, context.updatedRow);
        table.completeRow(context.updatedRow, context);
        writeRow(context.existingRow, context.updatedRow, context);
    }

    private void writeRow(@Nullable TableRow before, TableRow after, StatementContext context) {
        context.execution().rowWriter().write(table, before, after);
        reportRow(after, context);
    }

    private void reportRow(TableRow row, StatementContext context) {
        context.countRow();
        if (returning.length > 0) {
            context.addResultRow(returning, row.fields());
        }
    }
}
