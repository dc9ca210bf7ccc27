package io.lockstep.shard.execution;

import com.google.common.primitives.Ints;
import io.lockstep.shard.state.StorageKeys;
import io.lockstep.sql.catalog.CheckConstraint;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A table's definition in the form that statements use. Immutable once {@link #compileAll} returns. */
final class CompiledTable {
    /** The stored bytes, and their text in UTF-16. */
    private static final long HEAP_BYTES_PER_ROW_BYTE = 3;

    /** A foreign key from {@code columns} of {@code child} to the primary key of {@code parent}. */
    record Reference(ForeignKey definition, CompiledTable child, int[] columns, CompiledTable parent) {
        boolean isLocal() {
            return columns[0] == child.primaryKey[0];
        }
    }

    private final Table definition;
    private final int[] primaryKey;
    private final int[] notNullColumns;
    private final Evaluator[] checks;
    private final Object[] missingValues;
    private final List<LocalIndex> localIndexes = new ArrayList<>();
    private final List<Reference> outgoingReferences = new ArrayList<>();
    private final List<Reference> incomingReferences = new ArrayList<>();

    private CompiledTable(Table definition) {
        this.definition = definition;
        this.primaryKey = Ints.toArray(definition.primaryKey());
        this.notNullColumns = IntStream.range(0, definition.columns().size())
                .filter(column -> definition.columns().get(column).isNotNull()
                        || definition.primaryKey().contains(column))
                .toArray();
        this.checks = ExpressionCompiler.compileAll(
                definition.checks().stream().map(CheckConstraint::condition).toList());
        this.missingValues = definition.padRow(new Object[0]);
        definition.localIndexes().forEach(index -> localIndexes.add(new LocalIndex(this, index)));
    }

    /** Compiles {@code definitions}, links the foreign keys among them, and returns the first. */
    static CompiledTable compileAll(List<Table> definitions) {
        Map<Integer, CompiledTable> tables = new LinkedHashMap<>();
        definitions.forEach(definition -> tables.put(definition.id(), new CompiledTable(definition)));
        for (CompiledTable child : tables.values()) {
            for (ForeignKey key : child.definition.foreignKeys()) {
                CompiledTable parent = tables.get(key.parentTableId());
                if (parent != null && child.definition.hasPrimaryKey()) {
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

    /** Reverses {@link TableRow#compact}. */
    TableRow expandRow(TableRow row, StatementContext context) {
        return row.isCompact() ? decodeRow(row.key(), row.encoded(), context) : row;
    }

    /** Decodes a row within the memory allowance of the statement. */
    TableRow decodeRow(ByteKey key, byte[] encoded, StatementContext context) {
        context.execution().checkBufferBytes(HEAP_BYTES_PER_ROW_BYTE * encoded.length);
        return decodeRow(key, encoded);
    }

    TableRow decodeRow(ByteKey key, byte[] encoded) {
        Object[] values = missingValues.clone();
        RowCodec.decodeInto(encoded, 0, encoded.length, null, values);
        return new TableRow(key, encoded, values);
    }

    /** Like {@link #createRow}, but reports a reference across shards in preference to a second shard key value. */
    TableRow createUpdatedRow(TableRow before, Object[] values, StatementContext context) {
        for (Reference reference : incomingReferences) {
            if (!reference.isLocal()
                    && !Arrays.equals(
                            KeyCodec.encodeColumns(before.values(), primaryKey),
                            KeyCodec.encodeColumns(values, primaryKey))) {
                throw ConstraintErrors.createReferencedAcrossShards(reference);
            }
        }
        return createRow(values, context);
    }

    /** Checks {@code values} against the single-row constraints and the statement's shard key, and encodes them. */
    TableRow createRow(Object[] values, StatementContext context) {
        for (int column : notNullColumns) {
            if (values[column] == null) {
                throw ConstraintErrors.createNotNullViolation(definition, column, values, context);
            }
        }
        for (int index = 0; index < checks.length; index++) {
            if (checks[index].evaluate(values, context) instanceof Boolean satisfied && !satisfied) {
                throw ConstraintErrors.createCheckViolation(
                        definition, definition.checks().get(index), values, context);
            }
        }
        byte[] key = KeyCodec.encodeColumns(values, primaryKey);
        context.checkShardKey(key);
        SizeLimit.KEY.check(key.length);
        byte[] encoded = RowCodec.encode(values);
        SizeLimit.ROW.check(encoded.length);
        return new TableRow(new ByteKey(createStorageKey(context.shardId(), key)), encoded, values);
    }
}
