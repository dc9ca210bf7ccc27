package io.lockstep.testing.faults.workload;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import io.lockstep.client.DatabaseUrl;
import io.lockstep.testing.faults.history.AdminStatement;
import io.lockstep.testing.faults.history.Call;
import io.lockstep.testing.faults.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/** Creates the ledger schema and records the operations of concurrent clients. */
public final class HistoryRecorder implements AutoCloseable {
    private static final Duration NODE_LISTING_INTERVAL = Duration.ofMillis(250);
    private static final Duration NODE_LISTING_TIMEOUT = Duration.ofSeconds(3);

    /** P1 applies to the reads that follow the first 30 s in which all nodes are up. */
    private static final long STABLE_PERIOD_MICROS = SECONDS.toMicros(35);

    private static final Duration STABLE_PERIOD_TIMEOUT = Duration.ofMinutes(5);

    private final Recording recording;
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final List<Future<?>> clients = new ArrayList<>();
    private final Random seeds;
    private volatile boolean isClosed;

    /** How long consecutive listings have shown all nodes as up. */
    private final AtomicLong upMicros = new AtomicLong();

    public HistoryRecorder(DatabaseUrl url, Path historyPath, long seed) throws IOException {
        recording = new Recording(url, new HistoryFile(historyPath));
        seeds = new Random(seed);
    }

    public void createSchema() {
        try (SessionConnection session = new SessionConnection(recording, Duration.ofMinutes(5))) {
            for (String sql : LedgerSchema.DEFINITIONS) {
                Call call = session.runAction(connection -> SessionConnection.queryStrings(connection, sql));
                checkState(call.hasSucceeded(), "%s failed: %s", sql, call);
            }
        }
    }

    public void startClients(int clientCount) {
        executor.execute(this::recordNodeStates);
        for (int index = 0; index < clientCount; index++) {
            LedgerWorkload workload = new LedgerWorkload(recording, seeds.nextLong());
            startClient(index % 2 == 0 ? workload::runLongSession : workload::runShortSessions);
        }
    }

    public void startAdminClients() {
        startClient(new AdminWorkload(recording, seeds.nextLong())::runSchemaChanges);
        startClient(new AdminWorkload(recording, seeds.nextLong())::runMembershipChanges);
        startClient(new AdminWorkload(recording, seeds.nextLong())::runConsistencyChanges);
    }

    /** Records the recovery and a stable period under load, stops the clients and records the final state. Call it once all faults have ended. */
    public void finishRecording() {
        RecoveryProbe.recordRecovery(recording);
        recording.stopAdminClients();
        new RetryDeadline(STABLE_PERIOD_TIMEOUT).retryUntil(upMicros::get, micros -> micros >= STABLE_PERIOD_MICROS);
        recording.stopClients();
        clients.forEach(Futures::getUnchecked);
        FinalReader.recordFinalState(recording);
    }

    @Override
    public void close() throws IOException {
        recording.stopClients();
        isClosed = true;
        executor.close();
        recording.history().close();
    }

    private void recordNodeStates() {
        try (RecordingClient client = new RecordingClient(recording, NODE_LISTING_TIMEOUT)) {
            AdminStatement previous = client.listUnreadyNodes(AdminStatement.Kind.LIST_UNREADY_NODES);
            while (!isClosed) {
                AdminStatement listing = client.listUnreadyNodes(AdminStatement.Kind.LIST_UNREADY_NODES);
                Call call = listing.call();
                long intervalMicros = call.endMicros() - previous.call().endMicros();
                upMicros.set(listing.showsAllNodesUpSince(previous) ? upMicros.get() + intervalMicros : 0);
                previous = listing;
                if (!call.hasSucceeded()) {
                    client.session()
                            .selectHost((call.hostIndex() + 1)
                                    % recording.url().hosts().size());
                }
                Uninterruptibles.sleepUninterruptibly(NODE_LISTING_INTERVAL);
            }
        }
    }

    private void startClient(Runnable client) {
        clients.add(executor.submit(client));
    }
}
