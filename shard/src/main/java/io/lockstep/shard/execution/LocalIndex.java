package io.lockstep.shard.execution;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.shard.change.ChangeBuffer;
import io.lockstep.shard.change.RowKey;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.plan.ConstraintErrors;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRow;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An index stored beside its table. An entry maps (index id, shard key, other keys, primary key) to the primary key.
 *
 * <p>Creating an index writes nothing. The first change of an entry under a shard key value indexes that value's existing rows, so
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

    /** Returns whether the rows under the statement's shard key value have entries. Without rows, either answer is possible. */
    boolean isBuilt(StatementContext context) {
        if (context.builtIndexes.contains(definition)) {
            return true;
        }
        boolean[] hasEntry = {false};
        byte[] prefix = createStorageKey(context, context.shardKey());
        context.rows().scan(prefix, KeyCodec.prefixEnd(prefix), false, _ -> {
            hasEntry[0] = true;
            return false;
        });
        if (hasEntry[0]) {
            context.builtIndexes.add(definition);
        }
        return hasEntry[0];
    }

    void buildIfMissing(StatementContext context) {
        if (isBuilt(context)) {
            return;
        }
        RowKey entryKey = context.scratchKey;
        ChangeBuffer entries = new ChangeBuffer();
        long[] entryBytes = {0};
        RowFinder.scanPrefix(table, context, context.shardKey(), row -> {
            computeEntryKey(context, row, entryKey);
            entryBytes[0] += WriteSet.computeSizeBytes(entryKey, null, row.key().getSuffix());
            SizeLimit.TRANSACTION.check(entryBytes[0]);
            context.execution().checkBufferBytes(entryBytes[0]);
            entries.add(entryKey, null, row.key().getSuffix());
            return true;
        });
        ByteSlice primaryKey = new ByteSlice();
        entries.drainChanges(entry -> {
            entryKey.setToChange(context.shardId(), entry);
            context.execution().writeSet().put(entryKey, null, entry.getAfter(primaryKey));
        });
    }

    /** Loads the row of each entry into {@code target}, until {@code visitor} returns false. */
    void scan(
            StatementContext context,
            byte[] from,
            byte[] to,
            boolean reverse,
            TableRow target,
            Predicate<TableRow> visitor) {
        context.rows().scan(createStorageKey(context, from), createStorageKey(context, to), reverse, entry -> {
            ByteSlice primaryKey = entry.getValue();
            target.key()
                    .start(context.shardId(), table.definition().storageId())
                    .writeBytes(primaryKey.array(), primaryKey.offset(), primaryKey.length());
            checkState(table.fetchRow(target, context), "a row of index %s is missing", definition.name());
            return visitor.test(target);
        });
    }

    /** Loads a stored row that {@code row} would duplicate into {@code target}, or returns false if there is none. */
    boolean findConflict(StatementContext context, PackedRow row, TableRow target) {
        if (!definition.isUnique() || order.stream().anyMatch(key -> row.isNull(key.column()))) {
            return false;
        }
        ByteWriter keys = new ByteWriter();
        writeSortKeys(order, row, keys);
        byte[] prefix = keys.toByteArray();
        boolean[] hasConflict = {false};
        scan(context, prefix, KeyCodec.prefixEnd(prefix), false, target, _ -> {
            hasConflict[0] = true;
            return false;
        });
        return hasConflict[0];
    }

    /** Replaces the entry of {@code before} by that of {@code after}, and enforces uniqueness. */
    void update(StatementContext context, @Nullable TableRow before, @Nullable TableRow after) {
        if (before != null && after != null && hasSameEntry(context, before, after)) {
            return;
        }
        buildIfMissing(context);
        WriteSet writeSet = context.execution().writeSet();
        RowKey entryKey = context.scratchKey;
        if (before != null) {
            computeEntryKey(context, before, entryKey);
            writeSet.put(entryKey, before.key().getSuffix(), null);
        }
        if (after != null) {
            if (findConflict(context, after.fields(), context.scannedRow)) {
                throw ConstraintErrors.createUniqueViolation(
                        table.definition(),
                        definition.name(),
                        definition.getColumns(),
                        after.fields().decodeFields(),
                        context.getTimeZone());
            }
            computeEntryKey(context, after, entryKey);
            context.checkWrittenSize(
                    SizeLimit.KEY,
                    entryKey.suffixLength() - Integer.BYTES - after.key().suffixLength());
            writeSet.put(entryKey, null, after.key().getSuffix());
        }
    }

    private boolean hasSameEntry(StatementContext context, TableRow before, TableRow after) {
        computeEntryKey(context, before, context.scratchKey);
        computeEntryKey(context, after, context.scannedRow.key());
        return context.scratchKey.hasSameBytes(context.scannedRow.key());
    }

    private void computeEntryKey(StatementContext context, TableRow row, RowKey target) {
        ByteWriter output = target.start(
                context.shardId(),
                StorageKeys.getIndexKeySpace(table.definition().storageId()));
        output.writeInt(definition.id());
        writeSortKeys(order, row.fields(), output);
        output.writeBytes(row.key().array(), RowKey.SUFFIX_OFFSET, row.key().suffixLength());
    }

    static void writeSortKeys(List<SortKey> keys, PackedRow row, ByteWriter output) {
        for (SortKey key : keys) {
            KeyCodec.writeField(
                    output, row.array(), row.getFieldOffset(key.column()), key.descending(), key.nullsFirst());
        }
    }

    private byte[] createStorageKey(StatementContext context, byte[] keys) {
        return StorageKeys.forIndexEntry(
                context.shardId(),
                table.definition().storageId(),
                Bytes.concat(Ints.toByteArray(definition.id()), keys));
    }
}
