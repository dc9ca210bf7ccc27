package io.lockstep.protocol.shard;

/** The statements with which a gateway enforces {@link io.lockstep.sql.plan.GlobalConstraints} (docs/constraints.md), and validates its scans. */
public sealed interface ConstraintPlan {
    int tableId();

    /**
     * Runs on the entries of a global unique index. Each row of the call has the packed primary key of a table row, and then
     * its values of the index's keys.
     */
    record IndexEntries(int tableId, int indexId, EntryAction action) implements ConstraintPlan {}

    /** What {@link IndexEntries} does for each row. */
    enum EntryAction {
        /** Adds the entry, or fails with 23505 if another row has it. */
        CLAIM,
        /** Removes the entry. */
        RELEASE,
        /** Returns the packed primary key of the row that has the entry, or null. */
        FIND
    }

    /**
     * Takes a {@link Fence} on the parent table. Each row of the call is one encoded primary key, and a call without rows
     * fences all keys.
     */
    record FenceKeys(int tableId) implements ConstraintPlan {}

    /** Checks the foreign key {@code keyName} for the rows of the table that the shard transaction has written. */
    record CheckReferences(int tableId, String keyName) implements ConstraintPlan {}

    /**
     * Tests whether a row of the table may have left one of the shard transaction's values for another, after the log index that is the
     * call's parameter. If so, it fails with {@link ShardResult#ROW_MOVED} or, unless {@code failsOnMove}, has a row count of 1.
     */
    record CheckMoves(int tableId, boolean failsOnMove) implements ConstraintPlan {}
}
