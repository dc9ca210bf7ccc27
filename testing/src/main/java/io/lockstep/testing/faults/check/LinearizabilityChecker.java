package io.lockstep.testing.faults.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.lockstep.testing.faults.history.Operation;
import io.lockstep.testing.faults.history.Query;
import io.lockstep.testing.faults.history.QueryResult;
import io.lockstep.testing.faults.history.Read;
import io.lockstep.testing.faults.history.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The writes and keyed table reads of each account are linearizable. Versions give the only possible order, so no search
 * is needed: that order must not contradict real time.
 */
final class LinearizabilityChecker implements Checker {
    private record Access(long version, boolean isRead, long endMicros, Operation operation) {}

    @Override
    public void checkHistory(History history, Violations violations) {
        ListMultimap<Long, Access> accessesByAccount = ArrayListMultimap.create();
        for (Write write : history.listOperations(Write.class)) {
            long endMicros = write.wasAcknowledged() ? write.call().endMicros() : Long.MAX_VALUE;
            history.listCommittedVersions(write)
                    .forEach(version ->
                            accessesByAccount.put(write.accountId(), new Access(version, false, endMicros, write)));
        }
        for (Read read : history.listOperations(Read.class)) {
            // Only the first read of a read-only transaction covers the shard's latest state.
            Query query = read.queries().getFirst();
            if (!read.results().isEmpty() && !query.readsView() && query.hasFilter()) {
                for (QueryResult.Observation seen : read.results().getFirst().listObservations()) {
                    violations.countCheck();
                    if (seen.accountId() != query.accountId()
                            || seen.version()
                                    > history.getAccount(seen.accountId())
                                            .entries()
                                            .size()) {
                        violations.addViolation("the row is not a committed version of the account", read);
                    }
                    accessesByAccount.put(
                            seen.accountId(),
                            new Access(seen.version(), true, read.call().endMicros(), read));
                }
            }
        }
        accessesByAccount.asMap().values().forEach(accesses -> checkOrder(new ArrayList<>(accesses), violations));
    }

    private static void checkOrder(List<Access> accesses, Violations violations) {
        accesses.sort(Comparator.comparingLong(Access::version)
                .thenComparing(Access::isRead)
                .thenComparingLong(Access::endMicros));
        Operation lastStarted = accesses.getFirst().operation();
        for (Access access : accesses) {
            if (access.endMicros() < lastStarted.call().startMicros()) {
                violations.addViolation(
                        "the first operation ended before the second began, but is ordered after it",
                        List.of(access.operation(), lastStarted));
            }
            if (access.operation().call().startMicros() > lastStarted.call().startMicros()) {
                lastStarted = access.operation();
            }
        }
    }
}
