package io.lockstep.testing.faults.check;

import io.lockstep.testing.faults.history.QueryResult;
import io.lockstep.testing.faults.history.Read;

/** All statements of a {@code BEGIN READ ONLY} transaction, on tables and views, read at one cut. */
final class ReadOnlyTransactionChecker implements Checker {
    @Override
    public void checkHistory(History history, Violations violations) {
        LedgerModel model = new LedgerModel(history);
        for (Read read : history.listOperations(Read.class)) {
            read.results().stream()
                    .filter(QueryResult::hasCut)
                    .findFirst()
                    .ifPresent(first -> checkResults(model, read, first, violations));
        }
    }

    private static void checkResults(LedgerModel model, Read read, QueryResult first, Violations violations) {
        if (read.results().size() > 1) {
            violations.countCheck();
        }
        for (QueryResult result : read.results()) {
            if (!result.hasCut()) {
                model.findDifference(result, first.positions())
                        .ifPresent(difference -> violations.addViolation(difference, read));
            } else if (result.cut() != first.cut()) {
                violations.addViolation("one transaction read cuts " + first.cut() + " and " + result.cut(), read);
            }
        }
    }
}
