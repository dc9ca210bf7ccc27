package io.lockstep.sql.catalog;

import static java.util.Objects.requireNonNull;

import io.lockstep.sql.type.TypeKind;
import java.util.List;
import java.util.Objects;

/**
 * A REFERENCES constraint. A row with a null in {@code columns} is not checked.
 *
 * @param columns the child's column ordinals, in the order of {@link #listParentColumns}
 * @param restrictsUpdate whether {@code onUpdate} is RESTRICT, which is all that earlier releases stored of it
 * @param uniqueColumns the parent's column ordinals if they are the keys of a unique index, or empty for its primary key
 */
public record ForeignKey(
        String name,
        List<Integer> columns,
        int parentTableId,
        Action onDelete,
        boolean restrictsUpdate,
        Action onUpdate,
        Deferral deferral,
        List<Integer> uniqueColumns) {
    /** What deleting a parent row, or changing its key, does to its children. */
    public enum Action {
        NO_ACTION,
        CASCADE,
        /** Unlike {@link #NO_ACTION}, it is never deferred, and fails even if another row gets the key. */
        RESTRICT,
        SET_NULL,
        SET_DEFAULT;

        public boolean changesChildren() {
            return this != NO_ACTION && this != RESTRICT;
        }

        public String getKeywords() {
            return name().replace('_', ' ');
        }
    }

    /** Whether the checks can wait for the commit, and whether they do without SET CONSTRAINTS. */
    public enum Deferral {
        NOT_DEFERRABLE,
        INITIALLY_IMMEDIATE,
        INITIALLY_DEFERRED
    }

    public ForeignKey {
        // Absent from the keys that earlier releases stored.
        onUpdate = Objects.requireNonNullElse(onUpdate, restrictsUpdate ? Action.RESTRICT : Action.NO_ACTION);
        deferral = Objects.requireNonNullElse(deferral, Deferral.NOT_DEFERRABLE);
        uniqueColumns = Objects.requireNonNullElse(uniqueColumns, List.of());
    }

    public ForeignKey(
            String name,
            List<Integer> columns,
            int parentTableId,
            Action onDelete,
            Action onUpdate,
            Deferral deferral,
            List<Integer> uniqueColumns) {
        this(name, columns, parentTableId, onDelete, onUpdate == Action.RESTRICT, onUpdate, deferral, uniqueColumns);
    }

    ForeignKey withParentTableId(int newParentTableId) {
        return new ForeignKey(name, columns, newParentTableId, onDelete, onUpdate, deferral, uniqueColumns);
    }

    /** Returns whether the shards check the children. Otherwise the gateway does. */
    public boolean referencesPrimaryKey() {
        return uniqueColumns.isEmpty();
    }

    public List<Integer> listParentColumns(Table parent) {
        return referencesPrimaryKey() ? parent.primaryKey() : uniqueColumns;
    }

    /** Returns the name of the primary key or unique index that this key references. */
    public String getParentIndexName(Table parent) {
        return referencesPrimaryKey()
                ? parent.primaryKeyName()
                : getUniqueIndex(parent).name();
    }

    /** Requires a key that does not reference the primary key. */
    public Index getUniqueIndex(Table parent) {
        return requireNonNull(parent.findReferableIndex(uniqueColumns));
    }

    public Action getAction(boolean isDeletion) {
        return isDeletion ? onDelete : onUpdate;
    }

    public boolean isDeferrable() {
        return deferral != Deferral.NOT_DEFERRABLE;
    }

    /** Returns whether a write to the parent can write to the child. */
    public boolean changesChildren() {
        return onDelete.changesChildren() || onUpdate.changesChildren();
    }

    /** Returns whether the shard of a parent row runs the action for its deletion or its new key. Otherwise the gateway does. */
    public boolean isActionRunByShard(Table child, boolean isDeletion) {
        return isLocal(child)
                && switch (getAction(isDeletion)) {
                    case NO_ACTION -> !isDeferrable();
                    case RESTRICT -> true;
                    case CASCADE -> isDeletion;
                    case SET_NULL, SET_DEFAULT -> false;
                };
    }

    /** Returns whether a row of {@code child} always has the same shard key value as its parent row, and shares its lock. */
    public boolean isLocal(Table child) {
        return referencesPrimaryKey() && child.hasPrimaryKey() && columns.getFirst() == child.getShardKeyColumn();
    }

    /**
     * Returns whether the column at {@code position} has a {@code char(n)} parent, which is stored without the trailing
     * spaces that the child may have. In the shard key of a local child, they would make it another shard key value.
     */
    public boolean ignoresTrailingSpaces(int position, Table child, Table parent) {
        return parent.columns()
                        .get(listParentColumns(parent).get(position))
                        .type()
                        .is(TypeKind.BPCHAR)
                && !child.columns().get(columns.get(position)).type().is(TypeKind.BPCHAR)
                && !(position == 0 && isLocal(child));
    }
}
