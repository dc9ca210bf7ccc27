package io.lockstep.shard.execution;

import io.lockstep.shard.execution.CompiledTable.Reference;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Table;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of one statement with their index entries. As in PostgreSQL, uniqueness is checked row by row and
 * foreign keys at the end of the statement, which may take several calls.
 */
final class RowWriter {
    /** A row of {@code table} that is a child or a parent in {@code reference}. Null {@code values} are decoded on demand. */
    private record RelatedRow(
            Reference reference,
            CompiledTable table,
            ByteKey key,
            byte[] encoded,
            Object @Nullable [] values,
            boolean cascades) {
        RelatedRow(Reference reference, CompiledTable table, TableRow row, boolean cascades) {
            this(reference, table, row.key(), row.encoded(), row.values(), cascades);
        }

        /** Keeps only the bytes that the write set also holds and accounts for. */
        RelatedRow withoutValues() {
            return new RelatedRow(reference, table, key, encoded, null, cascades);
        }

        Object[] getValues() {
            return values != null ? values : table.decodeRow(key, encoded).values();
        }
    }

    /** The referential actions and checks that wait for the end of the statement. */
    static final class DeferredActions {
        private final List<RelatedRow> addedChildren = new ArrayList<>();
        private final List<RelatedRow> removedParents = new ArrayList<>();
    }

    private final StatementContext context;
    private final WriteSet writeSet;
    private final DeferredActions deferred = new DeferredActions();

    RowWriter(StatementContext context) {
        this.context = context;
        this.writeSet = context.execution().writeSet();
    }

    /** Inserts {@code after}, in place of {@code before} if that is not null. */
    void write(CompiledTable table, @Nullable TableRow before, TableRow after) {
        if (before != null && before.key().equals(after.key())) {
            updateIndexes(table, before, after);
            writeSet.put(after.key(), before.encoded(), after.encoded());
        } else {
            if (context.rows().get(after.key()) != null) {
                Table definition = table.definition();
                throw ConstraintErrors.createUniqueViolation(
                        definition, definition.primaryKeyName(), definition.primaryKey(), after.values(), context);
            }
            updateIndexes(table, before, after);
            if (before != null) {
                removeKey(table, before, false);
            }
            writeSet.put(after.key(), null, after.encoded());
        }
        for (Reference reference : table.outgoingReferences()) {
            if (needsParent(reference, before, after)) {
                deferred.addedChildren.add(new RelatedRow(reference, table, after, false));
            }
        }
    }

    void delete(CompiledTable table, TableRow row) {
        updateIndexes(table, row, null);
        removeKey(table, row, true);
    }

    /** Ends a call that is not the statement's last. Only the children whose parent may still follow stay unchecked. */
    void suspendStatement() {
        deferred.addedChildren.removeIf(child -> !isParentMissing(child.reference(), child.getValues()));
        deferred.addedChildren.replaceAll(RelatedRow::withoutValues);
        deferred.removedParents.replaceAll(RelatedRow::withoutValues);
        writeSet.suspendStatement(deferred);
    }

    void finishStatement() {
        List<DeferredActions> earlierParts = writeSet.listDeferredActions();
        for (int i = 0; i < earlierParts.size(); i++) {
            deferred.addedChildren.addAll(earlierParts.get(i).addedChildren);
            deferred.removedParents.addAll(earlierParts.get(i).removedParents);
        }
        // A cascade appends to the list.
        for (int i = 0; i < deferred.removedParents.size(); i++) {
            RelatedRow parent = deferred.removedParents.get(i);
            if (parent.cascades()) {
                findChildren(parent, Integer.MAX_VALUE)
                        .forEach(child -> delete(parent.reference().child(), child));
            }
        }
        for (RelatedRow parent : deferred.removedParents) {
            if (!parent.cascades()
                    && (parent.reference().definition().restrictsUpdate()
                            || context.rows().get(parent.key()) == null)
                    && !findChildren(parent, 1).isEmpty()) {
                throw ConstraintErrors.createStillReferenced(parent.reference(), parent.getValues(), context);
            }
        }
        for (RelatedRow child : deferred.addedChildren) {
            if (isParentMissing(child.reference(), child.getValues())) {
                throw ConstraintErrors.createMissingParent(child.reference(), child.getValues(), context);
            }
        }
    }

    private void updateIndexes(CompiledTable table, @Nullable TableRow before, @Nullable TableRow after) {
        for (LocalIndex index : table.localIndexes()) {
            index.buildIfMissing(context);
            index.update(context, before, after);
        }
    }

    private void removeKey(CompiledTable table, TableRow row, boolean isDeletion) {
        writeSet.put(row.key(), row.encoded(), null);
        for (Reference reference : table.incomingReferences()) {
            if (!reference.isLocal()) {
                throw ConstraintErrors.createReferencedAcrossShards(reference);
            }
            boolean cascades = isDeletion && reference.definition().onDelete() == ForeignKey.DeleteAction.CASCADE;
            deferred.removedParents.add(new RelatedRow(reference, table, row, cascades));
        }
    }

    private static boolean needsParent(Reference reference, @Nullable TableRow before, TableRow after) {
        boolean changed = false;
        for (int column : reference.columns()) {
            if (after.values()[column] == null) {
                return false;
            }
            changed |= before == null || !after.values()[column].equals(before.values()[column]);
        }
        return changed;
    }

    /** Returns whether this shard should have the parent, but does not. Other shards are asked after the request has run. */
    private boolean isParentMissing(Reference reference, Object[] childRow) {
        Execution execution = context.execution();
        int parentShardId = reference.isLocal()
                ? context.shardId()
                : KeyCodec.partitionOfValue(childRow[reference.columns()[0]], execution.shardCount());
        ByteKey key = new ByteKey(reference
                .parent()
                .createStorageKey(parentShardId, KeyCodec.encodeColumns(childRow, reference.columns())));
        if (parentShardId != context.shardId()) {
            execution
                    .remoteReferences()
                    .add(new RemoteReference(
                            execution.results().size(),
                            reference.child().definition(),
                            parentShardId,
                            key,
                            () -> ConstraintErrors.createMissingParent(reference, childRow, context)
                                    .error()));
            return false;
        }
        return !context.rows().contains(key);
    }

    /** Scans the children under the longest prefix that their primary key shares with the foreign key. */
    private List<TableRow> findChildren(RelatedRow parent, int maxRowCount) {
        Object[] parentValues = parent.getValues();
        Reference reference = parent.reference();
        int[] parentColumns = reference.parent().primaryKey();
        int mismatch = Arrays.mismatch(reference.columns(), reference.child().primaryKey());
        byte[] prefix = KeyCodec.encodeColumns(
                parentValues, mismatch < 0 ? parentColumns : Arrays.copyOf(parentColumns, mismatch));
        byte[] parentKey = KeyCodec.encodeColumns(parentValues, parentColumns);
        context.setShardKey(KeyCodec.encodeValue(parentValues[parentColumns[0]]));
        RowCollector children = new RowCollector(context.execution());
        RowFinder.scanPrefix(reference.child(), context, prefix, row -> {
            if (Arrays.equals(KeyCodec.encodeColumns(row.values(), reference.columns()), parentKey)) {
                children.add(row);
            }
            return children.getRowCount() < maxRowCount;
        });
        return children.listRows(reference.child(), context);
    }
}
