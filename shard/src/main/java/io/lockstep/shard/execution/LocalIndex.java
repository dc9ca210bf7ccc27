package io.lockstep.shard.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.shard.state.KeyValue;
import io.lockstep.shard.state.StorageKeys;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An index stored beside its table. An entry maps (index id, shard key, other keys, primary key) to the primary key.
 *
 * <p>Creating an index writes nothing. The first write under a shard key value indexes that value's existing rows, so
 * under each value either all rows have entries or none has.
 */
final class LocalIndex {
    private final CompiledTable table;
    private final Index definition;
    private final List<SortKey> order;

    LocalIndex(CompiledTable table, Index definition) {
        this.table = table;
        this.definition = definition;
        this.order = table.definition().getStorageOrder(definition);
    }

    Index definition() {
        return definition;
    }

    /** Returns whether there is an entry under the statement's shard key value. */
    boolean isBuilt(StatementContext context) {
        List<byte[]> found = new ArrayList<>(1);
        byte[] prefix = createStorageKey(context, context.shardKey());
        context.rows().scan(prefix, KeyCodec.prefixEnd(prefix), false, (key, _) -> !found.add(key));
        return !found.isEmpty();
    }

    void buildIfMissing(StatementContext context) {
        if (!isBuilt(context)) {
            Queue<KeyValue> entries = new ArrayDeque<>();
            long[] entryBytes = {0};
            RowFinder.scanPrefix(table, context, context.shardKey(), row -> {
                ByteKey key = createEntryKey(context, row);
                byte[] primaryKey = row.copyPrimaryKey();
                entryBytes[0] += WriteSet.computeSizeBytes(key, null, primaryKey);
                SizeLimit.TRANSACTION.check(entryBytes[0]);
                context.execution().checkBufferBytes(entryBytes[0]);
                return entries.add(new KeyValue(key.bytes(), primaryKey));
            });
            for (KeyValue entry = entries.poll(); entry != null; entry = entries.poll()) {
                context.execution().writeSet().put(new ByteKey(entry.key()), null, entry.value());
            }
        }
    }

    void scan(StatementContext context, byte[] from, byte[] to, boolean reverse, Predicate<TableRow> visitor) {
        context.rows()
                .scan(
                        createStorageKey(context, from),
                        createStorageKey(context, to),
                        reverse,
                        (_, primaryKey) -> visitor.test(requireNonNull(
                                RowFinder.getRow(table, context, primaryKey), "indexed row is missing")));
    }

    /** Returns a stored row that {@code values} would duplicate, or null. */
    @Nullable
    TableRow findConflict(StatementContext context, Object[] values) {
        if (!definition.isUnique() || order.stream().anyMatch(key -> values[key.column()] == null)) {
            return null;
        }
        List<TableRow> found = new ArrayList<>(1);
        byte[] prefix = encodeKeys(values);
        scan(context, prefix, KeyCodec.prefixEnd(prefix), false, row -> !found.add(row));
        return found.isEmpty() ? null : found.getFirst();
    }

    /** Replaces the entry of {@code before} by that of {@code after}, and enforces uniqueness. */
    void update(StatementContext context, @Nullable TableRow before, @Nullable TableRow after) {
        if (before != null && after != null && createEntryKey(context, before).equals(createEntryKey(context, after))) {
            return;
        }
        WriteSet writeSet = context.execution().writeSet();
        if (before != null) {
            writeSet.put(createEntryKey(context, before), before.copyPrimaryKey(), null);
        }
        if (after != null) {
            if (findConflict(context, after.values()) != null) {
                throw ConstraintErrors.createUniqueViolation(
                        table.definition(), definition.name(), definition.getColumns(), after.values(), context);
            }
            SizeLimit.KEY.check(encodeKeys(after.values()).length);
            writeSet.put(createEntryKey(context, after), null, after.copyPrimaryKey());
        }
    }

    private ByteKey createEntryKey(StatementContext context, TableRow row) {
        return new ByteKey(createStorageKey(context, Bytes.concat(encodeKeys(row.values()), row.copyPrimaryKey())));
    }

    private byte[] encodeKeys(Object[] values) {
        ByteWriter output = new ByteWriter();
        order.forEach(key -> KeyCodec.writeValue(output, values[key.column()], key.descending(), key.nullsFirst()));
        return output.toByteArray();
    }

    private byte[] createStorageKey(StatementContext context, byte[] keys) {
        return StorageKeys.forIndexEntry(
                context.shardId(),
                table.definition().storageId(),
                Bytes.concat(Ints.toByteArray(definition.id()), keys));
    }
}
