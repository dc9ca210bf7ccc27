package io.lockstep.testing.faults.check;

import io.lockstep.testing.faults.history.AdminStatement;
import io.lockstep.testing.faults.history.Call;
import io.lockstep.testing.faults.history.Operation;
import io.lockstep.testing.faults.history.Query;
import io.lockstep.testing.faults.history.QueryResult;
import io.lockstep.testing.faults.history.Read;
import io.lockstep.testing.faults.history.Write;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * After the last fault, all nodes come up. Within 30 s of that, every shard and every node acknowledges a write, and every
 * node answers a {@code 'latest'} read of every view, which shows that the view has all earlier writes.
 */
final class AvailabilityChecker implements Checker {
    /** The count depends only on the numbers of shards, nodes and views. */
    @Override
    public int getMinCheckCount() {
        return 1;
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        Optional<AdminStatement> recovery = history.listOperations(AdminStatement.class).stream()
                .filter(statement ->
                        statement.kind() == AdminStatement.Kind.AWAIT_RECOVERY && statement.showsAllNodesUp())
                .findFirst();
        if (recovery.isEmpty()) {
            violations.addViolation("the cluster did not recover", "the nodes were never all up after the last fault");
            return;
        }
        long upMicros = recovery.orElseThrow().call().endMicros();
        Set<String> missing = listExpectedSuccesses(history);
        missing.forEach(_ -> violations.countCheck());
        for (Operation operation : history.listOperations(Operation.class)) {
            Call call = operation.call();
            if (call.startMicros() < upMicros || call.endMicros() > upMicros + VisibilityChecker.TIMEOUT_MICROS) {
                continue;
            }
            if (operation instanceof Write write && write.wasAcknowledged()) {
                missing.remove(
                        describeShardWrite(history.getAccount(write.accountId()).shardId()));
                missing.remove(describeHostWrite(call.hostIndex()));
            } else if (operation instanceof Read read && read.mode() == Read.Mode.LATEST && call.hasSucceeded()) {
                read.queries().forEach(query -> missing.remove(describeLatestRead(query, call.hostIndex())));
            }
        }
        missing.forEach(
                description -> violations.addViolation("no success within 30 s after all nodes were up", description));
    }

    /** The final reads name every node, view and shard. */
    private static Set<String> listExpectedSuccesses(History history) {
        Set<String> expected = new TreeSet<>();
        for (Read read : history.listOperations(Read.class)) {
            if (read.mode() == Read.Mode.FINAL) {
                expected.add(describeHostWrite(read.call().hostIndex()));
                expected.add(describeLatestRead(
                        read.queries().getFirst(), read.call().hostIndex()));
                for (QueryResult result : read.results()) {
                    IntStream.range(0, result.positions().size())
                            .forEach(shardId -> expected.add(describeShardWrite(shardId)));
                }
            }
        }
        return expected;
    }

    private static String describeShardWrite(int shardId) {
        return "a write to shard " + shardId;
    }

    private static String describeHostWrite(int hostIndex) {
        return "a write through host " + hostIndex;
    }

    private static String describeLatestRead(Query query, int hostIndex) {
        return "a 'latest' read of " + query.relation() + " through host " + hostIndex;
    }
}
