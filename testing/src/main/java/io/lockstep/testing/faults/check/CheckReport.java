package io.lockstep.testing.faults.check;

import io.lockstep.testing.faults.history.AdminStatement;
import io.lockstep.testing.faults.history.Operation;
import io.lockstep.testing.faults.history.Read;
import io.lockstep.testing.faults.history.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The result of all checkers.
 *
 * @param failedCheckers the names of those that found a violation
 * @param inconclusiveCheckers the names of those that had too few operations to check
 */
public record CheckReport(List<String> failedCheckers, List<String> inconclusiveCheckers, String text) {
    public static CheckReport checkHistory(History history) {
        List<Checker> checkers = List.of(
                new DurabilityChecker(),
                new VisibilityChecker(),
                new AvailabilityChecker(),
                new TokenReadChecker(),
                new CommittedPrefixChecker(),
                new MonotonicSessionChecker(),
                new WholeRebuildChecker(),
                new CausalCutChecker(),
                new AuditChecker(),
                new ErrorChecker(),
                new LinearizabilityChecker(),
                new LatestReadChecker(),
                new ReadOnlyTransactionChecker());
        List<String> failedCheckers = new ArrayList<>();
        List<String> inconclusiveCheckers = new ArrayList<>();
        StringBuilder text = new StringBuilder("Operations by SQLSTATE\n");
        countOutcomes(history).forEach((kind, counts) -> text.append("  %-28s %s\n".formatted(kind, counts)));
        for (Checker checker : checkers) {
            String name = checker.getClass().getSimpleName();
            Violations violations = new Violations();
            checker.checkHistory(history, violations);
            text.append("%-30s %9d checks, %s\n".formatted(name, violations.getCheckCount(), violations));
            if (violations.getCheckCount() < checker.getMinCheckCount()) {
                text.append("  TOO FEW CHECKS: expected at least %d\n".formatted(checker.getMinCheckCount()));
                inconclusiveCheckers.add(name);
            }
            if (!violations.isEmpty()) {
                failedCheckers.add(name);
            }
        }
        return new CheckReport(failedCheckers, inconclusiveCheckers, text.toString());
    }

    /** Returns a report that does not require any read during a rebuild. */
    public CheckReport excludeRebuilds() {
        List<String> remaining = new ArrayList<>(inconclusiveCheckers);
        remaining.remove(WholeRebuildChecker.class.getSimpleName());
        return new CheckReport(failedCheckers, remaining, text);
    }

    public boolean hasPassed() {
        return failedCheckers.isEmpty() && inconclusiveCheckers.isEmpty();
    }

    private static Map<String, Map<String, Long>> countOutcomes(History history) {
        Map<String, Map<String, Long>> counts = new TreeMap<>();
        for (Operation operation : history.listOperations(Operation.class)) {
            String kind = switch (operation) {
                case Write write -> "write " + write.mode();
                case Read read -> "read " + read.mode();
                case AdminStatement statement -> "admin " + statement.kind();
            };
            counts.computeIfAbsent(kind, _ -> new TreeMap<>())
                    .merge(operation.call().sqlState(), 1L, Long::sum);
        }
        return counts;
    }
}
