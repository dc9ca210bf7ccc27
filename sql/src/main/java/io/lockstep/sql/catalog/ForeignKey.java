package io.lockstep.sql.catalog;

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
}
