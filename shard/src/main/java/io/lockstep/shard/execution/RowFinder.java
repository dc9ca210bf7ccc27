package io.lockstep.shard.execution;

import com.google.common.collect.Lists;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.packed.PackedExpression;
import io.lockstep.sql.plan.AccessPath;
import io.lockstep.sql.plan.KeyRange;
import io.lockstep.sql.plan.KeyRangeEvaluator;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.plan.TableAccess;
import io.lockstep.storage.KeyCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the rows under the statement's shard key value that match a filter. */
final class RowFinder {
    private final CompiledTable table;
    private final CompiledPath primaryPath;
    private final @Nullable LocalIndex index;
    private final CompiledPath preferredPath;

    /** The values of the primary key if the filter fixes them all. */
    private final PackedExpression @Nullable [] pointKey;

    private record CompiledPath(
            AccessPath definition,
            KeyRangeEvaluator ranges,
            @Nullable PackedExpression residual) {
        static CompiledPath compile(AccessPath path) {
            boolean isTrue =
                    path.residual() instanceof Expression.Literal literal && Objects.equals(literal.value(), true);
            return new CompiledPath(
                    path, new KeyRangeEvaluator(path), isTrue ? null : PackedExpression.compile(path.residual()));
        }

        boolean matches(TableRow row, StatementContext context) {
            return residual == null || residual.test(row.fields(), context);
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
        this.pointKey = index == null && access.path().isPointLookup()
                ? PackedExpression.compileAll(Lists.transform(access.path().prefix(), AccessPath.KeyValue::value))
                : null;
    }

    /** Returns whether {@link #find} yields the rows in the requested order. */
    boolean isOrdered(StatementContext context) {
        return !(index != null && index.isBuilt(context) ? preferredPath : primaryPath)
                .definition()
                .needsSort();
    }

    /** Loads each row into the context's {@code existingRow} and runs {@code action}, whose writes do not affect the search. */
    void forEachRow(StatementContext context, Consumer<StatementContext> action) {
        if (pointKey == null) {
            RowCollector found = new RowCollector(context);
            scanRanges(context, found::add);
            found.forEachRow(table, action);
        } else if (lookUpRow(pointKey, context.existingRow, context)) {
            action.accept(context);
        }
    }

    /** Visits the rows until {@code visitor}, which must not write, returns false. */
    void find(StatementContext context, Predicate<TableRow> visitor) {
        if (pointKey == null) {
            scanRanges(context, visitor);
        } else if (lookUpRow(pointKey, context.scannedRow, context)) {
            var _ = visitor.test(context.scannedRow);
        }
    }

    /** A null value needs no special case, because no stored key contains one. */
    private boolean lookUpRow(PackedExpression[] keyValues, TableRow row, StatementContext context) {
        ByteWriter key = row.key().start(context.shardId(), table.definition().storageId());
        for (PackedExpression value : keyValues) {
            value.writeKey(StatementContext.NO_ROW, context, key);
        }
        return context.isUnderShardKey(row.key()) && table.fetchRow(row, context) && primaryPath.matches(row, context);
    }

    private void scanRanges(StatementContext context, Predicate<TableRow> visitor) {
        LocalIndex usedIndex = index != null && index.isBuilt(context) ? index : null;
        CompiledPath path = usedIndex != null ? preferredPath : primaryPath;
        boolean backward = path.definition().isBackward();
        boolean[] stopped = {false};
        Predicate<TableRow> filter = row -> {
            stopped[0] = path.matches(row, context) && !visitor.test(row);
            return !stopped[0];
        };
        for (KeyRange range : path.ranges().evaluate(context)) {
            if (stopped[0]) {
                return;
            } else if (usedIndex != null) {
                usedIndex.scan(
                        context,
                        clipStart(range, context),
                        clipEnd(range, context),
                        backward,
                        context.scannedRow,
                        filter);
            } else {
                scanTable(table, context, clipStart(range, context), clipEnd(range, context), backward, filter);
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
                        entry -> {
                            TableRow row = context.scannedRow;
                            table.loadRow(entry.getValue(), row, context);
                            // Encoding the key again costs less than fetching it through JNI.
                            table.computeKey(context.shardId(), row.fields(), table.primaryKey(), row.key());
                            return visitor.test(row);
                        });
    }
}
