package io.lockstep.sql.catalog;

import io.lockstep.sql.type.TypeKind;
import java.util.List;

/**
 * A REFERENCES constraint to the parent's primary key. A row with a null in {@code columns} is not checked.
 *
 * @param columns the child's column ordinals, in the order of the parent's primary key
 * @param restrictsUpdate whether a referenced key must not change even if the statement gives it to another row
 */
public record ForeignKey(
        String name, List<Integer> columns, int parentTableId, DeleteAction onDelete, boolean restrictsUpdate) {
    /** What deleting a parent row does to its children. Only a local reference has an action. */
    public enum DeleteAction {
        NO_ACTION,
        CASCADE
    }

    public boolean cascadesDelete() {
        return onDelete == DeleteAction.CASCADE;
    }

    /** Returns whether a row of {@code child} always has the same shard key value as its parent row. */
    public boolean isLocal(Table child) {
        return child.hasPrimaryKey() && columns.getFirst() == child.getShardKeyColumn();
    }

    /**
     * Returns whether the column at {@code position} has a {@code char(n)} parent, which is stored without the trailing
     * spaces that the child may have. In the shard key of a local child, they would make it another shard key value.
     */
    public boolean ignoresTrailingSpaces(int position, Table child, Table parent) {
        return parent.columns().get(parent.primaryKey().get(position)).type().is(TypeKind.BPCHAR)
                && !child.columns().get(columns.get(position)).type().is(TypeKind.BPCHAR)
                && !(position == 0 && isLocal(child));
    }
}
