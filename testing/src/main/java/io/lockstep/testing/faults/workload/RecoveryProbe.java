package io.lockstep.testing.faults.workload;

import com.google.common.util.concurrent.Futures;
import io.lockstep.testing.faults.history.AdminStatement;
import io.lockstep.testing.faults.history.Call;
import io.lockstep.testing.faults.history.Query;
import io.lockstep.testing.faults.history.Read;
import io.lockstep.testing.faults.history.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Once all faults have ended and all nodes are up, writes to every shard and reads every view through every node. */
final class RecoveryProbe {
    private static final Duration NODES_UP_TIMEOUT = Duration.ofMinutes(5);

    /** Above the checker's limit, so that the checker judges the outcome. */
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(40);

    /** No other client uses these accounts. */
    private static final String ACCOUNT_PER_SHARD_QUERY =
            "SELECT min(n) FROM generate_series(900000, 919999) n GROUP BY lockstep.shard_of(n)";

    private RecoveryProbe() {}

    static void recordRecovery(Recording recording) {
        List<String> accountIds = new ArrayList<>();
        try (RecordingClient client = new RecordingClient(recording, PROBE_TIMEOUT)) {
            RetryDeadline deadline = new RetryDeadline(NODES_UP_TIMEOUT);
            deadline.requireSuccess(() -> client.session()
                    .runAction(connection ->
                            accountIds.addAll(SessionConnection.queryStrings(connection, ACCOUNT_PER_SHARD_QUERY))));
            deadline.retryUntil(
                    () -> client.listUnreadyNodes(AdminStatement.Kind.AWAIT_RECOVERY), AdminStatement::showsAllNodesUp);
        }
        RetryDeadline deadline = new RetryDeadline(PROBE_TIMEOUT);
        int hostCount = recording.url().hosts().size();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            IntStream.range(0, hostCount)
                    .mapToObj(hostIndex -> executor.submit(() -> probeHost(recording, hostIndex, accountIds, deadline)))
                    .toList()
                    .forEach(Futures::getUnchecked);
        }
    }

    private static void probeHost(Recording recording, int hostIndex, List<String> accountIds, RetryDeadline deadline) {
        int hostCount = recording.url().hosts().size();
        try (RecordingClient client = new RecordingClient(recording, PROBE_TIMEOUT)) {
            client.session().selectHost(hostIndex);
            for (int index = hostIndex; index < Math.max(hostCount, accountIds.size()); index += hostCount) {
                long accountId = Long.parseLong(accountIds.get(index % accountIds.size()));
                deadline.retryUntil(
                        () -> client.sendWrite(Write.Mode.PIPELINED, accountId, accountId), Call::hasSucceeded);
            }
            for (Query scan : LedgerSchema.VIEW_SCANS) {
                Query query =
                        scan.equals(LedgerSchema.GRAND_TOTAL) ? scan : new Query(scan.shape(), scan.relation(), 1);
                client.session().startSession("", true);
                deadline.retryUntil(
                        () -> client.sendRead(Read.Mode.LATEST, 0, List.of(query))
                                .call(),
                        Call::hasSucceeded);
            }
        }
    }
}
