package io.lockstep.testing.faults.check;

import io.lockstep.testing.faults.history.AdminStatement;
import io.lockstep.testing.faults.history.Read;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** P7: the audit compares every view, and reports no difference in a run that corrupted no view. */
final class AuditChecker implements Checker {
    /** Each view that is not verified is a violation, so any count suffices. */
    @Override
    public int getMinCheckCount() {
        return 1;
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        Set<String> unverifiedViews = history.listOperations(Read.class).stream()
                .filter(read -> read.mode() == Read.Mode.FINAL)
                .map(read -> read.queries().getFirst().relation())
                .collect(Collectors.toCollection(TreeSet::new));
        boolean hasFinalListing = false;
        for (AdminStatement statement : history.listOperations(AdminStatement.class)) {
            if (statement.kind() == AdminStatement.Kind.VERIFY_VIEW
                    && statement.call().hasSucceeded()) {
                violations.countCheck();
                unverifiedViews.remove(statement.viewName());
            } else if (statement.kind() == AdminStatement.Kind.LIST_AUDIT_MISMATCHES) {
                statement.rows().forEach(row -> violations.addViolation("the audit found a difference", row));
                hasFinalListing = unverifiedViews.isEmpty() && statement.call().hasSucceeded();
            }
        }
        if (!hasFinalListing) {
            violations.addViolation(
                    "lockstep.audits was not read after verifying all views; unverified", unverifiedViews);
        }
    }
}
