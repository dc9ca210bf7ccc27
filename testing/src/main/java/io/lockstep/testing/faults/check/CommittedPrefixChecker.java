package io.lockstep.testing.faults.check;

import io.lockstep.testing.faults.history.QueryResult;
import io.lockstep.testing.faults.history.Read;

/** P3: each view read equals the view's query over the committed log prefixes that it reports. */
final class CommittedPrefixChecker implements Checker {
    @Override
    public void checkHistory(History history, Violations violations) {
        LedgerModel model = new LedgerModel(history);
        for (Read read : history.listOperations(Read.class)) {
            for (QueryResult result : read.results()) {
                if (result.hasCut()) {
                    violations.countCheck();
                    model.findDifference(result, result.positions())
                            .ifPresent(difference -> violations.addViolation(difference, read));
                }
            }
        }
    }
}
