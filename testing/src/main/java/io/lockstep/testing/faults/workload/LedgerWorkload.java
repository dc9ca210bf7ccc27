package io.lockstep.testing.faults.workload;

import io.lockstep.testing.faults.history.Call;
import io.lockstep.testing.faults.history.Query;
import io.lockstep.testing.faults.history.Query.Shape;
import io.lockstep.testing.faults.history.Read;
import io.lockstep.testing.faults.history.Write;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/** One client that sends random reads and writes through changing nodes. */
final class LedgerWorkload {
    private static final int ACCOUNT_COUNT = 256;
    private static final int HOT_ACCOUNT_COUNT = 4;
    private static final int MAX_DELAY_MILLIS = 20;
    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(30);

    private final Recording recording;
    private final RecordingClient client;
    private final Random random;

    LedgerWorkload(Recording recording, long seed) {
        this.recording = recording;
        client = new RecordingClient(recording, SOCKET_TIMEOUT);
        random = new Random(seed);
    }

    /** Reads and writes in one session. */
    void runLongSession() {
        runOperations(() -> random.nextBoolean()
                ? sendRandomWrite()
                : client.sendRead(Read.Mode.SESSION, 0, chooseQueries(chooseAccount()))
                        .call());
    }

    /** Starts a session for each operation, so that no earlier token hides a stale answer. */
    void runShortSessions() {
        runOperations(() -> {
            Recording.Acknowledgement write = recording.getLastAcknowledgement();
            int choice = random.nextInt(5);
            if (choice == 0 && write != null) {
                client.session().startSession(write.token(), false);
                return client.sendRead(Read.Mode.TOKEN, write.writeId(), chooseQueries(write.accountId()))
                        .call();
            }
            Read.Mode mode = choice == 1 ? Read.Mode.LATEST : Read.Mode.SESSION;
            client.session().startSession("", mode == Read.Mode.LATEST);
            return choice == 2
                    ? sendRandomWrite()
                    : client.sendRead(mode, 0, chooseQueries(chooseAccount())).call();
        });
    }

    private void runOperations(Supplier<Call> operation) {
        try (client) {
            client.selectRandomHost(random);
            // Half of the operations follow at once, before a cut can cover the previous one.
            while (!recording.waitForStop(random.nextBoolean() ? 0 : random.nextInt(MAX_DELAY_MILLIS))) {
                if (!operation.get().hasSucceeded() || random.nextInt(100) == 0) {
                    client.selectRandomHost(random);
                }
            }
        }
    }

    private Call sendRandomWrite() {
        long accountId = random.nextInt(50) == 0 ? recording.allocateId() : chooseAccount();
        Recording.Acknowledgement lastWrite = recording.getLastAcknowledgement();
        long targetId = lastWrite == null ? accountId : lastWrite.accountId();
        int percentile = random.nextInt(100);
        if (percentile == 0) {
            return client.sendWrite(Write.Mode.MISSING_TARGET, accountId, -targetId);
        }
        Write.Mode interactiveMode = percentile < 5 ? Write.Mode.ROLLED_BACK : Write.Mode.INTERACTIVE;
        return client.sendWrite(percentile < 25 ? interactiveMode : Write.Mode.PIPELINED, accountId, targetId);
    }

    private long chooseAccount() {
        Recording.Acknowledgement lastWrite = recording.getLastAcknowledgement();
        if (lastWrite != null && random.nextInt(4) == 0) {
            return lastWrite.accountId();
        }
        return 1L + random.nextInt(random.nextInt(8) == 0 ? HOT_ACCOUNT_COUNT : ACCOUNT_COUNT);
    }

    private List<Query> chooseQueries(long accountId) {
        Query tableQuery = new Query(Shape.ACCOUNT, LedgerSchema.ACCOUNTS, accountId);
        return switch (random.nextInt(12)) {
            case 0, 1, 2 -> List.of(tableQuery);
            case 3 -> List.of(tableQuery, chooseViewQuery(accountId), chooseViewQuery(chooseAccount()));
            case 4 ->
                List.of(
                        chooseViewQuery(accountId),
                        random.nextInt(100) == 0
                                ? new Query(Shape.ACCOUNT, LedgerSchema.ACCOUNTS, Query.ALL_ACCOUNTS)
                                : tableQuery,
                        chooseViewQuery(accountId));
            default -> List.of(chooseViewQuery(accountId));
        };
    }

    private Query chooseViewQuery(long accountId) {
        return switch (random.nextInt(16)) {
            case 0 -> new Query(Shape.OUTGOING_LINKS, recording.getTemporaryView(), accountId);
            case 1, 2 -> LedgerSchema.GRAND_TOTAL;
            case 3, 4 -> new Query(Shape.INCOMING_LINKS, LedgerSchema.PAGES, accountId);
            case 5, 6, 7 -> new Query(Shape.OUTGOING_LINKS, LedgerSchema.SORTED_PAGES, accountId);
            case 8, 9, 10 -> new Query(Shape.TOTALS, LedgerSchema.TOTALS, accountId);
            default -> new Query(Shape.OUTGOING_LINKS, LedgerSchema.PAGES, accountId);
        };
    }
}
