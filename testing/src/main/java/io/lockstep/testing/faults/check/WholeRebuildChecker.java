package io.lockstep.testing.faults.check;

import io.lockstep.testing.faults.history.AdminStatement;
import io.lockstep.testing.faults.history.Call;
import io.lockstep.testing.faults.history.Operation;
import io.lockstep.testing.faults.history.QueryResult;
import io.lockstep.testing.faults.history.Read;
import io.lockstep.testing.faults.history.Write;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * P5: a view is complete while it is built or rebuilt. Once the statement has returned, the view exists on every node
 * and includes its creator's earlier writes.
 */
final class WholeRebuildChecker implements Checker {
    @Override
    public void checkHistory(History history, Violations violations) {
        LedgerModel model = new LedgerModel(history);
        Map<String, List<Read>> readsByRelation = history.listOperations(Read.class).stream()
                .filter(read -> read.queries().size() == 1)
                .collect(Collectors.groupingBy(read -> read.queries().getFirst().relation()));
        for (List<Operation> session : history.listSessions()) {
            RequiredPositions creatorWrites = new RequiredPositions(history);
            for (Operation operation : session) {
                if (operation instanceof Write) {
                    creatorWrites.addOperation(operation);
                } else if (operation instanceof AdminStatement build
                        && build.kind() == AdminStatement.Kind.BUILD_VIEW) {
                    List<Read> reads = readsByRelation.getOrDefault(build.viewName(), List.of());
                    checkConcurrentReads(model, build.call(), reads, violations);
                    if (build.call().hasSucceeded()) {
                        listLaterReads(history, build, reads)
                                .forEach(read -> checkLaterRead(read, creatorWrites, violations));
                    }
                }
            }
        }
    }

    private static void checkConcurrentReads(LedgerModel model, Call build, List<Read> reads, Violations violations) {
        for (Read read : reads) {
            if (read.call().endMicros() >= build.startMicros() && read.call().startMicros() <= build.endMicros()) {
                for (QueryResult result : read.results()) {
                    violations.countCheck();
                    model.findDifference(result, result.positions())
                            .ifPresent(difference -> violations.addViolation("during a build, " + difference, read));
                }
            }
        }
    }

    private static List<Read> listLaterReads(History history, AdminStatement build, List<Read> reads) {
        long dropMicros = history.getDropMicros(build.viewName());
        return reads.stream()
                .filter(read -> read.call().startMicros() > build.call().endMicros()
                        && read.call().endMicros() < dropMicros)
                .toList();
    }

    private static void checkLaterRead(Read read, RequiredPositions creatorWrites, Violations violations) {
        creatorWrites.checkRead(read, violations);
        if (read.call().sqlState().equals(ErrorChecker.UNDEFINED_TABLE)) {
            violations.addViolation("the view does not exist after its build returned", read);
        }
    }
}
