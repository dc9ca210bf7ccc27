package io.lockstep.testing.faults.check;

import io.lockstep.testing.faults.history.Operation;
import io.lockstep.testing.faults.history.QueryResult;
import io.lockstep.testing.faults.history.Read;
import java.util.List;
import java.util.stream.IntStream;

/** P4: a session reads its own writes and never moves backward, and all cuts form one chain. */
final class MonotonicSessionChecker implements Checker {
    @Override
    public void checkHistory(History history, Violations violations) {
        for (List<Operation> session : history.listSessions()) {
            RequiredPositions required = new RequiredPositions(history);
            for (Operation operation : session) {
                if (operation instanceof Read read) {
                    required.checkRead(read, violations);
                }
                required.addOperation(operation);
            }
        }
        checkCutChain(history.listResultsByCut(), violations);
    }

    private static void checkCutChain(List<QueryResult> results, Violations violations) {
        for (int index = 1; index < results.size(); index++) {
            QueryResult earlier = results.get(index - 1);
            QueryResult later = results.get(index);
            boolean isOrdered = earlier.cut() == later.cut()
                    ? earlier.positions().equals(later.positions())
                    : IntStream.range(0, earlier.positions().size())
                            .allMatch(shardId -> earlier.positions().get(shardId)
                                    <= later.positions().get(shardId));
            if (!isOrdered) {
                violations.addViolation(
                        "positions contradict cut " + earlier.cut() + " at " + earlier.positions(), later);
            }
        }
    }
}
