package io.lockstep.testing.faults.check;

import com.google.common.collect.ImmutableSet;
import io.lockstep.testing.faults.history.Call;
import io.lockstep.testing.faults.history.Operation;
import io.lockstep.testing.faults.history.Query;
import io.lockstep.testing.faults.history.Read;
import io.lockstep.testing.faults.history.Write;

/** A refused or rolled back write wrote nothing, and every error has a documented SQLSTATE. */
final class ErrorChecker implements Checker {
    static final String UNDEFINED_TABLE = "42P01";
    private static final String FOREIGN_KEY_VIOLATION = "23503";
    private static final ImmutableSet<String> RETRYABLE_STATES =
            ImmutableSet.of("40001", "53000", "55P03", "57P01", "57P03");

    @Override
    public void checkHistory(History history, Violations violations) {
        for (Write write : history.listOperations(Write.class)) {
            boolean mayCommit = write.mode() != Write.Mode.ROLLED_BACK
                    && (write.call().hasSucceeded() || write.call().hasUnknownOutcome());
            if (!mayCommit) {
                violations.countCheck();
                if (!history.listCommittedVersions(write).isEmpty()) {
                    violations.addViolation("a refused or rolled back write committed", write);
                }
            }
            // Any other target was acknowledged before the write began, and reference checks are linearizable.
            if (write.mode() != Write.Mode.MISSING_TARGET
                    || !write.call().sqlState().equals(FOREIGN_KEY_VIOLATION)) {
                checkSqlState(write, violations);
            }
        }
        for (Read read : history.listOperations(Read.class)) {
            if (read.queries().stream().noneMatch(Query::readsTemporaryView)
                    || !read.call().sqlState().equals(UNDEFINED_TABLE)) {
                checkSqlState(read, violations);
            }
        }
    }

    private static void checkSqlState(Operation operation, Violations violations) {
        Call call = operation.call();
        if (!call.hasSucceeded() && !call.hasUnknownOutcome() && !RETRYABLE_STATES.contains(call.sqlState())) {
            violations.addViolation("undocumented SQLSTATE", operation);
        }
    }
}
