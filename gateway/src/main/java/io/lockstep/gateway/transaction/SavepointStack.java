package io.lockstep.gateway.transaction;

import com.google.common.collect.Lists;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.ArrayList;
import java.util.List;

/** The savepoints of one transaction, oldest first. A repeated name refers to its newest savepoint. */
final class SavepointStack {
    private static final int MAX_SAVEPOINT_COUNT = 10_000;

    /** Each savepoint stores a position for each locked key. */
    private static final int MAX_POSITION_COUNT = 1_000_000;

    record Savepoint(String name, int[] statementCounts, Runnable restoreSession) {}

    private final List<Savepoint> savepoints = new ArrayList<>(0);
    private final TransactionContext context;

    SavepointStack(TransactionContext context) {
        this.context = context;
    }

    /** Throws 54000 if a transaction with {@code lockedKeyCount} keys cannot have another savepoint. */
    void checkCapacity(int lockedKeyCount) {
        int maxCount = Math.min(MAX_SAVEPOINT_COUNT, MAX_POSITION_COUNT / Math.max(1, lockedKeyCount));
        if (savepoints.size() >= maxCount) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "this transaction can have at most " + maxCount + " savepoints");
        }
    }

    void push(Savepoint savepoint) {
        context.reserveSavepointMemory(savepoint.name(), savepoint.statementCounts().length);
        savepoints.add(savepoint);
    }

    /** Removes the savepoint {@code name} and all newer ones. */
    void release(String name) {
        retainSavepoints(findIndex(name));
    }

    /** Removes the savepoints that are newer than {@code name}, and returns the savepoint {@code name}. */
    Savepoint truncateAfter(String name) {
        retainSavepoints(findIndex(name) + 1);
        return savepoints.getLast();
    }

    void clear() {
        retainSavepoints(0);
    }

    boolean isEmpty() {
        return savepoints.isEmpty();
    }

    private void retainSavepoints(int savepointCount) {
        if (savepointCount < savepoints.size()) {
            savepoints.subList(savepointCount, savepoints.size()).clear();
            context.releaseSavepointMemory(savepointCount);
        }
    }

    private int findIndex(String name) {
        int index = Lists.transform(savepoints, Savepoint::name).lastIndexOf(name);
        if (index < 0) {
            throw new SqlException(
                    SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"" + name + "\" does not exist");
        }
        return index;
    }
}
