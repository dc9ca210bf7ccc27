package io.lockstep.shard.execution;

import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.plan.AccessPath;
import io.lockstep.sql.plan.KeyRange;
import io.lockstep.sql.plan.KeyRangeEvaluator;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.plan.TableAccess;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the rows under the statement's shard key value that match a filter. */
final class RowFinder {
    private final CompiledTable table;
    private final CompiledPath primaryPath;
    private final @Nullable LocalIndex index;
    private final CompiledPath preferredPath;

    private record CompiledPath(
            AccessPath definition, KeyRangeEvaluator ranges, Evaluator residual, boolean isPointLookup) {
        static CompiledPath compile(AccessPath path) {
            return new CompiledPath(
                    path,
                    new KeyRangeEvaluator(path),
                    ExpressionCompiler.compile(path.residual()),
                    path.isPointLookup());
        }
    }

    RowFinder(CompiledTable table, Expression filter, List<SortKey> order) {
        TableAccess access = TableAccess.choose(table.definition(), filter, order);
        this.table = table;
        this.index = access.localIndex() == null ? null : new LocalIndex(table, access.localIndex());
        this.preferredPath = CompiledPath.compile(access.path());
        this.primaryPath = index == null
                ? preferredPath
                : CompiledPath.compile(AccessPath.analyze(table.definition().getPrimaryKeyOrder(), filter, order));
    }

    /** Returns whether {@link #find} yields the rows in the requested order. */
    boolean isOrdered(StatementContext context) {
        return !(index != null && index.isBuilt(context) ? preferredPath : primaryPath)
                .definition()
                .needsSort();
    }

    List<TableRow> findAll(StatementContext context) {
        RowCollector found = new RowCollector(context.execution());
        find(context, found::add);
        return found.listRows(table, context);
    }

    /** Visits the rows until {@code visitor}, which must not write, returns false. */
    void find(StatementContext context, Predicate<TableRow> visitor) {
        LocalIndex usedIndex = index != null && index.isBuilt(context) ? index : null;
        CompiledPath path = usedIndex != null ? preferredPath : primaryPath;
        boolean backward = path.definition().isBackward();
        boolean[] stopped = {false};
        Predicate<TableRow> filter = row -> {
            stopped[0] = path.residual().test(row.values(), context) && !visitor.test(row);
            return !stopped[0];
        };
        for (KeyRange range : path.ranges().evaluate(context)) {
            if (stopped[0]) {
                return;
            } else if (usedIndex != null) {
                usedIndex.scan(context, clipStart(range, context), clipEnd(range, context), backward, filter);
            } else if (!path.isPointLookup()) {
                scanTable(table, context, clipStart(range, context), clipEnd(range, context), backward, filter);
            } else if (context.isUnderShardKey(range.start())) {
                TableRow row = getRow(table, context, range.start());
                if (row != null) {
                    var _ = filter.test(row);
                }
            }
        }
    }

    private static byte[] clipStart(KeyRange range, StatementContext context) {
        return Arrays.compareUnsigned(range.start(), context.shardKey()) > 0 ? range.start() : context.shardKey();
    }

    private static byte[] clipEnd(KeyRange range, StatementContext context) {
        byte[] end = KeyCodec.prefixEnd(context.shardKey());
        return Arrays.compareUnsigned(range.end(), end) < 0 ? range.end() : end;
    }

    static @Nullable TableRow getRow(CompiledTable table, StatementContext context, byte[] primaryKey) {
        ByteKey key = new ByteKey(table.createStorageKey(context.shardId(), primaryKey));
        byte[] encoded = context.rows().get(key);
        return encoded == null ? null : table.decodeRow(key, encoded, context);
    }

    static void scanPrefix(
            CompiledTable table, StatementContext context, byte[] primaryKeyPrefix, Predicate<TableRow> visitor) {
        scanTable(table, context, primaryKeyPrefix, KeyCodec.prefixEnd(primaryKeyPrefix), false, visitor);
    }

    private static void scanTable(
            CompiledTable table,
            StatementContext context,
            byte[] from,
            byte[] to,
            boolean reverse,
            Predicate<TableRow> visitor) {
        context.rows()
                .scan(
                        table.createStorageKey(context.shardId(), from),
                        table.createStorageKey(context.shardId(), to),
                        reverse,
                        (key, value) -> visitor.test(table.decodeRow(new ByteKey(key), value, context)));
    }
}
