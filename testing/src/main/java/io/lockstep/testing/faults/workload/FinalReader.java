package io.lockstep.testing.faults.workload;

import io.lockstep.testing.faults.history.AdminStatement;
import io.lockstep.testing.faults.history.Call;
import io.lockstep.testing.faults.history.Query;
import io.lockstep.testing.faults.history.QueryResult;
import io.lockstep.testing.faults.history.Read;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Records the final state of the tables, of each view through each node, and of the audit. All nodes must be up. */
final class FinalReader {
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(5);

    /** The time within which P1 promises that a write appears in every view. */
    private static final Duration VISIBILITY_TIMEOUT = Duration.ofSeconds(30);

    private FinalReader() {}

    static void recordFinalState(Recording recording) {
        try (RecordingClient client = new RecordingClient(recording, RETRY_TIMEOUT)) {
            long finalCut = readTables(client);
            RetryDeadline deadline = new RetryDeadline(VISIBILITY_TIMEOUT);
            for (int hostIndex = 0; hostIndex < recording.url().hosts().size(); hostIndex++) {
                client.session().selectHost(hostIndex);
                for (Query scan : LedgerSchema.VIEW_SCANS) {
                    deadline.retryUntil(() -> readCut(client, Read.Mode.SESSION, scan), cut -> cut >= finalCut);
                    readCut(client, Read.Mode.FINAL, scan);
                }
            }
            for (Query scan : LedgerSchema.VIEW_SCANS) {
                retryCall(() -> client.sendAdminStatement(
                        AdminStatement.Kind.VERIFY_VIEW,
                        scan.relation(),
                        "SELECT lockstep.verify('" + scan.relation() + "')"));
            }
            retryCall(client::listAuditMismatches);
        }
    }

    private static long readTables(RecordingClient client) {
        List<Query> queries = List.of(
                LedgerSchema.GRAND_TOTAL,
                new Query(Query.Shape.ACCOUNT, LedgerSchema.ACCOUNTS, Query.ALL_ACCOUNTS),
                new Query(Query.Shape.ENTRIES, LedgerSchema.ENTRIES, Query.ALL_ACCOUNTS));
        List<Read> attempts = new ArrayList<>();
        retryCall(() -> {
            client.session().startSession("", true);
            attempts.add(client.sendRead(Read.Mode.LATEST, 0, queries));
            return attempts.getLast().call();
        });
        return attempts.getLast().results().getFirst().cut();
    }

    private static long readCut(RecordingClient client, Read.Mode mode, Query scan) {
        client.session().startSession("", false);
        List<QueryResult> results = client.sendRead(mode, 0, List.of(scan)).results();
        return results.isEmpty() ? QueryResult.NO_CUT : results.getFirst().cut();
    }

    private static void retryCall(Supplier<Call> operation) {
        new RetryDeadline(RETRY_TIMEOUT).requireSuccess(operation);
    }
}
