package io.lockstep.shard.execution;

import com.google.common.math.LongMath;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.RowCountClause;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.storage.KeyCodec;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs a SELECT of one table under one shard key value. */
final class QueryRunner implements CompiledPlan.Runner {
    private final RowFinder finder;
    private final List<SortKey> order;
    private final @Nullable Evaluator limit;
    private final @Nullable Evaluator offset;
    private final Evaluator[] outputs;

    QueryRunner(CompiledTable table, ScanQuery query) {
        this.finder = new RowFinder(table, query.filter(), query.order());
        this.order = query.order();
        this.limit = query.limit() == null ? null : ExpressionCompiler.compile(query.limit());
        this.offset = query.offset() == null ? null : ExpressionCompiler.compile(query.offset());
        this.outputs = ExpressionCompiler.compileAll(query.outputs());
    }

    @Override
    public void run(Operation.Call call, StatementContext context) {
        context.setParameters(call.parameters());
        context.setShardKey(context.execution().shardKeys().getFirst());
        long maxRowCount = RowCountClause.LIMIT.evaluate(limit, context);
        long[] rowNumber = {-RowCountClause.OFFSET.evaluate(offset, context)};
        if (maxRowCount == 0) {
            return;
        }
        findInOrder(context, LongMath.saturatedSubtract(maxRowCount, rowNumber[0]), row -> {
            if (++rowNumber[0] > 0) {
                context.countRow();
                context.addResultRow(outputs, row.values());
            }
            return rowNumber[0] < maxRowCount;
        });
    }

    private void findInOrder(StatementContext context, long neededRowCount, Predicate<TableRow> visitor) {
        if (finder.isOrdered(context)) {
            finder.find(context, visitor);
            return;
        }
        NavigableMap<byte[], TableRow> sorted = new TreeMap<>(Arrays::compareUnsigned);
        long[] sortedBytes = {0};
        finder.find(context, row -> {
            sorted.put(encodeSortKey(row), row);
            sortedBytes[0] += row.estimateBytes();
            if (sorted.size() > neededRowCount) {
                sortedBytes[0] -= sorted.pollLastEntry().getValue().estimateBytes();
            }
            SizeLimit.RESULT.check(sortedBytes[0]);
            return true;
        });
        for (TableRow row : sorted.values()) {
            if (!visitor.test(row)) {
                return;
            }
        }
    }

    private byte[] encodeSortKey(TableRow row) {
        ByteWriter sortKey = new ByteWriter();
        order.forEach(
                key -> KeyCodec.writeValue(sortKey, row.values()[key.column()], key.descending(), key.nullsFirst()));
        sortKey.writeBytes(row.key().bytes());
        return sortKey.toByteArray();
    }
}
