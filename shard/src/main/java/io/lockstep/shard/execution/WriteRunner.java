package io.lockstep.shard.execution;

import com.google.common.collect.ObjectArrays;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.sql.plan.WritePlan.Assignment;
import io.lockstep.sql.plan.WritePlan.OnConflict;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.sql.type.Values;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs an INSERT, UPDATE or DELETE. */
final class WriteRunner implements CompiledPlan.Runner {
    private static final Object[] NO_ROW = {};

    /** Runs the plan for the context's current parameters. */
    private interface Step {
        void run(StatementContext context, RowWriter writer);
    }

    private record Assignments(int[] columns, Evaluator[] values) {
        static Assignments compile(List<Assignment> assignments) {
            return new Assignments(
                    assignments.stream().mapToInt(Assignment::column).toArray(),
                    ExpressionCompiler.compileAll(
                            assignments.stream().map(Assignment::value).toList()));
        }

        Object[] apply(Object[] row, Object[] input, StatementContext context) {
            Object[] result = row.clone();
            long heldBytes = 0;
            for (int index = 0; index < columns.length; index++) {
                result[columns[index]] = heldBytes == 0
                        ? values[index].evaluate(input, context)
                        : values[index].evaluateHoldingBytes(heldBytes, input, context);
                heldBytes += ValueCosts.isSmall(result[columns[index]])
                        ? 0
                        : Values.estimateValueBytes(result[columns[index]]);
            }
            ValueCosts.reserveRowMemory(heldBytes);
            return result;
        }
    }

    private final CompiledTable table;
    private final Evaluator shardKey;
    private final Evaluator[] returning;
    private final Step step;

    WriteRunner(CompiledTable table, WritePlan plan) {
        this.table = table;
        this.shardKey = ExpressionCompiler.compile(plan.shardKey());
        this.returning = ExpressionCompiler.compileAll(plan.returning());
        this.step = switch (plan) {
            case WritePlan.Insert insert ->
                insert.onConflict() == null ? compileInsert(insert) : compileUpsert(insert, insert.onConflict());
            case WritePlan.Update update -> compileUpdate(update);
            case WritePlan.Delete delete -> compileDelete(delete);
            case WritePlan.Lock _ -> (_, _) -> {};
        };
    }

    @Override
    public void run(Operation.Call call, StatementContext context) {
        RowWriter writer = new RowWriter(context);
        Object[] parameters = call.decodeParameters();
        if (call.rows() == null) {
            runStep(parameters, context, writer);
        } else {
            for (Object[] row : PackedRows.decode(call.rows())) {
                runStep(parameters.length == 0 ? row : concatenate(parameters, row), context, writer);
            }
        }
        if (call.isPartial()) {
            writer.suspendStatement();
        } else {
            writer.finishStatement();
        }
    }

    private void runStep(Object[] parameters, StatementContext context, RowWriter writer) {
        context.setParameters(parameters);
        Object value = shardKey.evaluate(NO_ROW, context);
        // A null matches no row and violates NOT NULL, under any shard key.
        context.setShardKey(value == null ? context.execution().shardKeys().getFirst() : KeyCodec.encodeValue(value));
        step.run(context, writer);
    }

    private Step compileInsert(WritePlan.Insert insert) {
        Evaluator[] values = ExpressionCompiler.compileAll(insert.values());
        return (context, writer) ->
                write(null, table.createRow(Evaluator.evaluateAll(values, NO_ROW, context), context), context, writer);
    }

    private Step compileUpsert(WritePlan.Insert insert, OnConflict onConflict) {
        Evaluator[] values = ExpressionCompiler.compileAll(insert.values());
        Assignments assignments = Assignments.compile(onConflict.assignments());
        Evaluator condition = ExpressionCompiler.compile(onConflict.condition());
        boolean updates = !onConflict.assignments().isEmpty();
        return (context, writer) -> {
            TableRow proposed = table.createRow(Evaluator.evaluateAll(values, NO_ROW, context), context);
            TableRow existing = findConflict(proposed, onConflict.arbiterId(), context);
            if (existing == null) {
                write(null, proposed, context, writer);
                return;
            }
            if (updates && context.execution().writeSet().isWrittenByStatement(existing.key())) {
                throw new SqlException(OnConflict.DUPLICATE_ROW);
            }
            Object[] input = concatenate(existing.values(), proposed.values());
            if (updates && condition.test(input, context)) {
                write(
                        existing,
                        table.createUpdatedRow(existing, assignments.apply(existing.values(), input, context), context),
                        context,
                        writer);
            }
        };
    }

    private @Nullable TableRow findConflict(TableRow proposed, int arbiterId, StatementContext context) {
        boolean anyConstraint = arbiterId == OnConflict.ANY_CONSTRAINT;
        byte[] encoded = anyConstraint || arbiterId == OnConflict.PRIMARY_KEY
                ? context.rows().get(proposed.key())
                : null;
        if (encoded != null) {
            return table.decodeRow(proposed.key(), encoded, context);
        }
        for (LocalIndex index : table.localIndexes()) {
            if (anyConstraint || arbiterId == index.definition().id()) {
                index.buildIfMissing(context);
                TableRow existing = index.findConflict(context, proposed.values());
                if (existing != null) {
                    return existing;
                }
            }
        }
        return null;
    }

    private Step compileUpdate(WritePlan.Update update) {
        RowFinder finder = new RowFinder(table, update.filter(), List.of());
        Assignments assignments = Assignments.compile(update.assignments());
        return (context, writer) -> {
            for (TableRow row : finder.findAll(context)) {
                write(
                        row,
                        table.createUpdatedRow(row, assignments.apply(row.values(), row.values(), context), context),
                        context,
                        writer);
            }
        };
    }

    private Step compileDelete(WritePlan.Delete delete) {
        RowFinder finder = new RowFinder(table, delete.filter(), List.of());
        return (context, writer) -> {
            for (TableRow row : finder.findAll(context)) {
                writer.delete(table, row);
                report(row, context);
            }
        };
    }

    private void write(@Nullable TableRow before, TableRow after, StatementContext context, RowWriter writer) {
        writer.write(table, before, after);
        report(after, context);
    }

    private void report(TableRow row, StatementContext context) {
        context.countRow();
        if (returning.length > 0) {
            context.addResultRow(returning, row.values());
        }
    }

    private static Object[] concatenate(Object[] first, Object[] second) {
        return ObjectArrays.concat(first, second, Object.class);
    }
}
