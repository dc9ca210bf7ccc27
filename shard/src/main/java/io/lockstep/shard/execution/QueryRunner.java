package io.lockstep.shard.execution;

import com.google.common.math.LongMath;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.RowCountClause;
import io.lockstep.sql.packed.PackedExpression;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.sql.plan.SortKey;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs a SELECT of one table under one shard key value. */
final class QueryRunner implements CompiledPlan.Runner {
    private static final int SORT_ENTRY_BYTES = 80;

    private final CompiledTable table;
    private final RowFinder finder;
    private final List<SortKey> order;
    private final @Nullable Evaluator limit;
    private final @Nullable Evaluator offset;
    private final PackedExpression[] outputs;

    QueryRunner(CompiledTable table, ScanQuery query) {
        this.table = table;
        this.finder = new RowFinder(table, query.filter(), query.order());
        this.order = query.order();
        this.limit = query.limit() == null ? null : ExpressionCompiler.compile(query.limit());
        this.offset = query.offset() == null ? null : ExpressionCompiler.compile(query.offset());
        this.outputs = PackedExpression.compileAll(query.outputs());
    }

    @Override
    public void run(Operation.Call call, StatementContext context) {
        context.selectQueryShardKey(call.shardKey());
        long maxRowCount = RowCountClause.LIMIT.evaluate(limit, context);
        long[] rowNumber = {-RowCountClause.OFFSET.evaluate(offset, context)};
        if (maxRowCount == 0) {
            return;
        }
        findInOrder(context, LongMath.saturatedSubtract(maxRowCount, rowNumber[0]), row -> {
            if (++rowNumber[0] > 0) {
                context.countRow();
                context.addResultRow(outputs, row.fields());
            }
            return rowNumber[0] < maxRowCount;
        });
    }

    private void findInOrder(StatementContext context, long neededRowCount, Predicate<TableRow> visitor) {
        if (finder.isOrdered(context)) {
            finder.find(context, visitor);
            return;
        }
        NavigableMap<byte[], byte[]> sorted = new TreeMap<>(Arrays::compareUnsigned);
        long[] rowBytes = {0};
        long[] sortKeyBytes = {0};
        ByteWriter sortKey = new ByteWriter();
        finder.find(context, row -> {
            LocalIndex.writeSortKeys(order, row.fields(), sortKey);
            sortKey.writeBytes(row.key().array(), 0, row.key().length());
            rowBytes[0] += RowCollector.ROW_OVERHEAD_BYTES + row.stored().length();
            sortKeyBytes[0] += SORT_ENTRY_BYTES + sortKey.size();
            sorted.put(sortKey.takeBytes(), row.stored().toByteArray());
            if (sorted.size() > neededRowCount) {
                Map.Entry<byte[], byte[]> last = sorted.pollLastEntry();
                rowBytes[0] -= RowCollector.ROW_OVERHEAD_BYTES + last.getValue().length;
                sortKeyBytes[0] -= SORT_ENTRY_BYTES + last.getKey().length;
            }
            SizeLimit.RESULT.check(rowBytes[0]);
            context.execution().checkBufferBytes(rowBytes[0] + sortKeyBytes[0]);
            return true;
        });
        TableRow row = context.scannedRow;
        while (!sorted.isEmpty()) {
            table.loadRow(row.stored().wrap(sorted.pollFirstEntry().getValue()), row, context);
            if (!visitor.test(row)) {
                return;
            }
        }
    }
}
