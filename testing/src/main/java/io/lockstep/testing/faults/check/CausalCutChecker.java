package io.lockstep.testing.faults.check;

import io.lockstep.testing.faults.history.Operation;
import io.lockstep.testing.faults.history.QueryResult;
import io.lockstep.testing.faults.history.Write;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** P6: a cut that includes a write includes the row that it references, and all that its session wrote or read before. */
final class CausalCutChecker implements Checker {
    @Override
    public void checkHistory(History history, Violations violations) {
        // Cuts form a chain (P4), so it suffices to check the first observed cut that includes each write.
        Map<Integer, NavigableMap<Long, QueryResult>> firstCutsByShard = indexFirstCuts(history);
        for (List<Operation> session : history.listSessions()) {
            RequiredPositions sessionPositions = new RequiredPositions(history);
            for (Operation operation : session) {
                if (operation instanceof Write write) {
                    RequiredPositions dependencies = sessionPositions.copyPositions();
                    dependencies.addVersion(write.targetId(), 1);
                    int shardId = history.getAccount(write.accountId()).shardId();
                    checkWrite(
                            history,
                            write,
                            dependencies,
                            firstCutsByShard.getOrDefault(shardId, Collections.emptyNavigableMap()),
                            violations);
                }
                sessionPositions.addOperation(operation);
            }
        }
    }

    private static void checkWrite(
            History history,
            Write write,
            RequiredPositions dependencies,
            NavigableMap<Long, QueryResult> firstCuts,
            Violations violations) {
        AccountLog account = history.getAccount(write.accountId());
        for (long version : history.listCommittedVersions(write)) {
            if (!history.getAccount(write.targetId()).hasVersion(1)) {
                violations.addViolation("the referenced account does not exist", write);
            }
            Map.Entry<Long, QueryResult> first =
                    account.hasVersion(version) ? firstCuts.ceilingEntry(account.getMaxIndex(version)) : null;
            if (first != null) {
                violations.countCheck();
                QueryResult result = first.getValue();
                dependencies
                        .findLag(result.positions())
                        .ifPresent(lag -> violations.addViolation(
                                "cut " + result.cut() + " includes the write, but " + lag, write));
            }
        }
    }

    /** Maps each shard and each of its observed log indexes to the first cut at that index. */
    private static Map<Integer, NavigableMap<Long, QueryResult>> indexFirstCuts(History history) {
        Map<Integer, NavigableMap<Long, QueryResult>> firstCuts = new HashMap<>();
        for (QueryResult result : history.listResultsByCut()) {
            for (int shardId = 0; shardId < result.positions().size(); shardId++) {
                firstCuts
                        .computeIfAbsent(shardId, _ -> new TreeMap<>())
                        .putIfAbsent(result.positions().get(shardId), result);
            }
        }
        return firstCuts;
    }
}
