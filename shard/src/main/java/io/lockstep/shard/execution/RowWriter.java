package io.lockstep.shard.execution;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.protocol.shard.StatementOptions;
import io.lockstep.shard.change.RowKey;
import io.lockstep.shard.execution.CompiledTable.Reference;
import io.lockstep.shard.execution.DeferredActions.Kind;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.plan.ConstraintErrors;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.PackedRow;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of a statement with their index entries. As in PostgreSQL, uniqueness is checked row by row and
 * foreign keys at the end of the statement, which may take several calls.
 */
final class RowWriter {
    private final Execution execution;
    private final StatementContext context;

    RowWriter(Execution execution, StatementContext context) {
        this.execution = execution;
        this.context = context;
    }

    /** Inserts {@code after}, in place of {@code before} if that is not null. */
    void write(CompiledTable table, @Nullable TableRow before, TableRow after) {
        long position;
        if (before != null && before.key().hasSameBytes(after.key())) {
            updateIndexes(table, before, after);
            position = execution.writeSet().put(after.key(), before.stored(), after.stored());
        } else {
            if (!context.rows().isAbsent(after.key())) {
                Table definition = table.definition();
                throw ConstraintErrors.createUniqueViolation(
                        definition,
                        definition.primaryKeyName(),
                        definition.primaryKey(),
                        after.fields().decodeFields(),
                        context.getTimeZone());
            }
            updateIndexes(table, before, after);
            if (before != null) {
                addParentActions(table, false, execution.writeSet().put(before.key(), before.stored(), null));
            }
            position = execution.writeSet().put(after.key(), null, after.stored());
        }
        for (Reference reference : table.outgoingReferences()) {
            if (needsParent(reference, before, after) && !isDeferred(reference)) {
                getActions().add(Kind.REQUIRE_PARENT, reference, position);
            }
        }
        context.reportChange(table, before, after);
    }

    /** See {@link io.lockstep.sql.plan.WritePlan.Delete#isMove}. */
    void delete(CompiledTable table, TableRow row, boolean isMove) {
        updateIndexes(table, row, null);
        long position = execution.writeSet().put(row.key(), row.stored(), null);
        if (isMove) {
            execution
                    .writeSet()
                    .addMoveSource(RecentMoves.hashSource(table.definition().id(), context.shardKey()));
        } else {
            addParentActions(table, true, position);
        }
        context.reportChange(table, row, null);
    }

    /** Checks {@code reference} for each existing row to which a write of the transaction has given its values. */
    void checkWrittenChildren(Reference reference) {
        WriteSet writeSet = execution.writeSet();
        CompiledTable child = reference.child();
        TableRow before = context.existingRow;
        TableRow after = context.updatedRow;
        LongSet checkedPositions = new LongOpenHashSet();
        writeSet.forEachWrite(child.definition().storageId(), change -> {
            ByteSlice afterImage = change.getAfter(after.stored());
            if (afterImage == null) {
                return;
            }
            child.loadRow(afterImage, after, context);
            ByteSlice beforeImage = change.getBefore(before.stored());
            if (beforeImage != null) {
                child.loadRow(beforeImage, before, context);
            }
            if (needsParent(reference, beforeImage == null ? null : before, after)) {
                after.key().setToChange(context.shardId(), change);
                long position = writeSet.findChange(after.key());
                if (checkedPositions.add(position) && hasParentKey(reference, position)) {
                    checkParent(reference, position);
                }
            }
        });
    }

    /** A row that is older than a column of the key has been checked with the new constraint. */
    private boolean hasParentKey(Reference reference, long position) {
        RowChangeCursor change = execution.writeSet().readChange(position);
        if (!change.hasAfter()) {
            return false;
        }
        PackedRow row = context.relatedRow.fields().wrap(change.bytes(), change.afterOffset(), change.afterLength());
        return Arrays.stream(reference.columns()).allMatch(column -> column < row.fieldCount() && !row.isNull(column));
    }

    private boolean isDeferred(Reference reference) {
        List<StatementOptions.DeferredKey> keys = execution.options().deferredKeys();
        return !keys.isEmpty()
                && keys.contains(new StatementOptions.DeferredKey(
                        reference.child().definition().id(),
                        reference.definition().name()));
    }

    /** Ends a call that is not the statement's last. Only the children whose parent may still follow, here or on another shard, stay unchecked. */
    void suspendStatement() {
        DeferredActions actions = getActions();
        actions.removeIf(
                actions.countBefore(execution.writeSet().getPartStart()),
                index -> actions.getKind(index) == Kind.REQUIRE_PARENT
                        && actions.getReference(index).isLocal()
                        && !isParentMissing(actions.getReference(index), actions.getPosition(index)));
        execution.writeSet().suspendStatement();
    }

    void finishStatement() {
        DeferredActions actions = getActions();
        int startIndex = actions.countBefore(execution.writeSet().getStatementStart());
        // A cascade appends actions.
        for (int index = startIndex; index < actions.size(); index++) {
            if (actions.getKind(index) == Kind.DELETE_CHILDREN) {
                deleteChildren(index);
            }
        }
        for (int index = startIndex; index < actions.size(); index++) {
            if (actions.getKind(index) == Kind.FORBID_CHILDREN) {
                checkHasNoChildren(index);
            }
        }
        for (int index = startIndex; index < actions.size(); index++) {
            if (actions.getKind(index) == Kind.REQUIRE_PARENT) {
                checkParent(actions.getReference(index), actions.getPosition(index));
            }
        }
    }

    private void checkParent(Reference reference, long childPosition) {
        if (isParentMissing(reference, childPosition)) {
            throw reference.createMissingParentError(context.relatedRow.fields().decodeFields(), context.getTimeZone());
        }
    }

    private DeferredActions getActions() {
        return execution.writeSet().deferredActions();
    }

    private void updateIndexes(CompiledTable table, @Nullable TableRow before, @Nullable TableRow after) {
        for (LocalIndex index : table.localIndexes()) {

            index.update(context, before, after);
        }
    }

    /** Follows the removal of a key, at {@code position} of the write set. */
    private void addParentActions(CompiledTable table, boolean isDeletion, long position) {
        for (Reference reference : table.incomingReferences()) {
            ForeignKey key = reference.definition();
            if (key.isActionRunByShard(reference.child().definition(), isDeletion)) {
                getActions()
                        .add(
                                key.getAction(isDeletion).changesChildren()
                                        ? Kind.DELETE_CHILDREN
                                        : Kind.FORBID_CHILDREN,
                                reference,
                                position);
            }
        }
    }

    private static boolean needsParent(Reference reference, @Nullable TableRow before, TableRow after) {
        boolean changed = false;
        for (int column : reference.columns()) {
            if (after.fields().isNull(column)) {
                return false;
            }
            changed |= before == null || !after.fields().isFieldIdentical(column, before.fields(), column);
        }
        return changed;
    }

    /**
     * Loads the child into the context's {@code relatedRow}, and returns whether its parent is certainly missing.
     * If this shard cannot tell, the shard of the parent is asked after the request has run.
     */
    private boolean isParentMissing(Reference reference, long position) {
        RowChangeCursor change = execution.writeSet().readChange(position);
        PackedRow child = context.relatedRow.fields().wrap(change.bytes(), change.afterOffset(), change.afterLength());

        int parentShardId = reference.isLocal() ? context.shardId() : context.computeParentShardId(reference, child);
        RowKey parentKey = context.scratchKey;
        reference.computeParentKey(parentShardId, child, parentKey);
        if (reference.isLocal() || execution.writeSet().hasWritten(parentKey)) {
            return !context.rows().contains(parentKey);
        }
        // No lock covers this parent, so a prepare entry or another part of this transaction may have inserted it, or
        // deleted it before the foreign key existed.
        boolean isFound = parentShardId == context.shardId()
                && !execution.mayHaveRemovedParents()
                && context.rows().contains(parentKey);
        execution.remoteReferences().add(execution.results().size(), reference, position, parentKey, isFound);
        return false;
    }

    private void deleteChildren(int actionIndex) {
        Reference reference = getActions().getReference(actionIndex);
        RowCollector children = new RowCollector(context);
        scanChildren(reference, loadRemovedParent(actionIndex), children::add);
        children.forEachRow(
                reference.child(), _ -> delete(reference.child(), context.existingRow, /* isMove= */ false));
    }

    private void checkHasNoChildren(int actionIndex) {
        Reference reference = getActions().getReference(actionIndex);
        TableRow parent = loadRemovedParent(actionIndex);
        if (reference.definition().restrictsUpdate() || context.rows().get(parent.key()) == null) {
            scanChildren(reference, parent, _ -> {
                throw ConstraintErrors.createStillReferenced(
                        reference.child().definition(),
                        reference.definition(),
                        reference.parent().definition(),
                        parent.fields().decodeFields(),
                        context.getTimeZone());
            });
        }
    }

    private TableRow loadRemovedParent(int actionIndex) {
        RowChangeCursor change = execution.writeSet().readChange(getActions().getPosition(actionIndex));
        TableRow parent = context.relatedRow;
        parent.key().setToChange(context.shardId(), change);
        getActions()
                .getReference(actionIndex)
                .parent()
                .loadRow(requireNonNull(change.getBefore(parent.stored())), parent, context);
        return parent;
    }

    /** Scans the children under the longest prefix that their primary key shares with the foreign key. */
    private void scanChildren(Reference reference, TableRow parent, Predicate<TableRow> visitor) {
        int[] parentColumns = reference.parent().primaryKey();
        int mismatch = Arrays.mismatch(reference.columns(), reference.child().primaryKey());
        int prefixLength = Math.min(reference.countExactColumns(), mismatch < 0 ? parentColumns.length : mismatch);
        RowKey key = context.scratchKey;
        reference
                .child()
                .computeKey(context.shardId(), parent.fields(), Arrays.copyOf(parentColumns, prefixLength), key);
        context.selectShardKey(parent.fields(), parentColumns[0]);
        RowFinder.scanPrefix(reference.child(), context, key.getSuffix().toByteArray(), child -> {
            reference.computeParentKey(context.shardId(), child.fields(), key);
            return !key.hasSameBytes(parent.key()) || visitor.test(child);
        });
    }
}
