package io.lockstep.shard.execution;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.shard.change.RowKey;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.CheckConstraint;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.packed.PackedExpression;
import io.lockstep.sql.plan.ConstraintErrors;
import io.lockstep.sql.plan.GlobalConstraints;
import io.lockstep.sql.plan.ShardKeyChange;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRow;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A table's definition in the form that statements use. Immutable once {@link #compileAll} returns. */
final class CompiledTable {
    /** The stored bytes, and either their text in UTF-16 or a changed copy in a growing buffer. */
    private static final long HEAP_BYTES_PER_ROW_BYTE = 3;

    /** A foreign key from {@code columns} of {@code child} to the primary key of {@code parent}. */
    record Reference(ForeignKey definition, CompiledTable child, int[] columns, CompiledTable parent) {
        boolean isLocal() {
            return columns[0] == child.primaryKey[0];
        }

        /** Returns the number of leading {@link #columns} whose values are encoded as in the parent's key. */
        int countExactColumns() {
            int count = 0;
            while (count < columns.length && !trimsColumn(count)) {
                count++;
            }
            return count;
        }

        /** Writes the field at {@code position} of the key of the parent of {@code childRow}. */
        void writeParentField(ByteWriter output, PackedRow childRow, int position) {
            if (trimsColumn(position) && childRow.decodeField(columns[position]) instanceof String text) {
                KeyCodec.writeValue(output, CharMatcher.is(' ').trimTrailingFrom(text));
            } else {
                KeyCodec.writeField(output, childRow, columns[position]);
            }
        }

        void computeParentKey(int shardId, PackedRow childRow, RowKey key) {
            ByteWriter output = key.start(shardId, parent.definition.storageId());
            for (int position = 0; position < columns.length; position++) {
                writeParentField(output, childRow, position);
            }
        }

        SqlException createMissingParentError(Object[] childRow, ZoneId timeZone) {
            return ConstraintErrors.createMissingParent(
                    child.definition, definition, parent.definition, childRow, timeZone);
        }

        private boolean trimsColumn(int position) {
            return definition.ignoresTrailingSpaces(position, child.definition, parent.definition);
        }
    }

    private final Table definition;
    private final int[] primaryKey;
    private final int[] notNullColumns;
    private final PackedExpression[] checks;
    private final PackedRow missingValues;

    /** The columns whose changes the plan reports to the gateway, or none. */
    private final int[] reportedColumns;

    private final List<LocalIndex> localIndexes = new ArrayList<>();
    private final List<Reference> outgoingReferences = new ArrayList<>();
    private final List<Reference> incomingReferences = new ArrayList<>();

    private CompiledTable(Table definition, GlobalConstraints.@Nullable ReportedTable reported) {
        this.reportedColumns = reported == null ? new int[0] : Ints.toArray(reported.listColumns());
        this.definition = definition;
        this.primaryKey = Ints.toArray(definition.primaryKey());
        this.notNullColumns = definition.listNotNullColumns();
        this.checks = PackedExpression.compileAll(
                definition.checks().stream().map(CheckConstraint::condition).toList());
        this.missingValues = PackedRow.of(definition.padRow(new Object[0]));
        definition.localIndexes().stream()
                .filter(index -> !definition.isGlobal(index))
                .forEach(index -> localIndexes.add(new LocalIndex(this, index)));
    }

    /** Compiles {@code definitions}, links the foreign keys among them, and returns the first. */
    static CompiledTable compileAll(
            List<Table> definitions, Map<Integer, GlobalConstraints.ReportedTable> reportedTablesById) {
        Map<Integer, CompiledTable> tables = new LinkedHashMap<>();
        definitions.forEach(definition ->
                tables.put(definition.id(), new CompiledTable(definition, reportedTablesById.get(definition.id()))));
        for (CompiledTable child : tables.values()) {
            for (ForeignKey key : child.definition.foreignKeys()) {
                CompiledTable parent = tables.get(key.parentTableId());
                if (parent != null && key.referencesPrimaryKey() && child.definition.hasPrimaryKey()) {
                    Reference reference = new Reference(key, child, Ints.toArray(key.columns()), parent);
                    child.outgoingReferences.add(reference);
                    parent.incomingReferences.add(reference);
                }
            }
        }
        return tables.values().iterator().next();
    }

    Table definition() {
        return definition;
    }

    int[] primaryKey() {
        return primaryKey;
    }

    int[] reportedColumns() {
        return reportedColumns;
    }

    List<LocalIndex> localIndexes() {
        return localIndexes;
    }

    List<Reference> outgoingReferences() {
        return outgoingReferences;
    }

    List<Reference> incomingReferences() {
        return incomingReferences;
    }

    byte[] createStorageKey(int shardId, byte[] primaryKeyPrefix) {
        return StorageKeys.forRow(shardId, definition.storageId(), primaryKeyPrefix);
    }

    /** Sets {@code key} to the primary key of this table that consists of {@code columns} of {@code row}. */
    void computeKey(int shardId, PackedRow row, int[] columns, RowKey key) {
        ByteWriter output = key.start(shardId, definition.storageId());
        for (int column : columns) {

            KeyCodec.writeField(output, row, column);
        }
    }

    /** Makes {@code target} refer to {@code stored}, within the memory allowance of the statement. */
    void loadRow(ByteSlice stored, TableRow target, StatementContext context) {
        context.execution().checkBufferBytes(HEAP_BYTES_PER_ROW_BYTE * stored.length());
        target.wrapStored(stored, missingValues);
    }

    /** Loads the row with the key that {@code target} has, or returns false if there is none. */
    boolean fetchRow(TableRow target, StatementContext context) {
        ByteSlice stored = context.rows().get(target.key());
        if (stored != null) {
            loadRow(stored, target, context);
        }
        return stored != null;
    }

    /** Sets the key of a new row, and checks the row against the single-row constraints and the statement's shard key. */
    void completeRow(TableRow row, StatementContext context) {
        computeKey(context.shardId(), row.fields(), primaryKey, row.key());

        PackedRow fields = row.fields();
        for (int column : notNullColumns) {
            if (fields.isNull(column)) {
                throw ConstraintErrors.createNotNullViolation(
                        definition, column, fields.decodeFields(), context.getTimeZone());
            }
        }
        for (int index = 0; index < checks.length; index++) {
            if (checks[index].evaluate(fields, context) instanceof Boolean satisfied && !satisfied) {
                throw ConstraintErrors.createCheckViolation(
                        definition, definition.checks().get(index), fields.decodeFields(), context.getTimeZone());
            }
        }
        if (!context.isUnderShardKey(row.key())) {
            throw new SqlException(ShardKeyChange.ERROR);
        }
        context.checkWrittenSize(SizeLimit.KEY, row.key().suffixLength());
    }
}
