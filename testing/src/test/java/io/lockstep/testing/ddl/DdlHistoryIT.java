package io.lockstep.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import io.lockstep.testing.simulator.CheckCounts;
import io.lockstep.testing.simulator.SqlClient.Response;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * Runs {@link DdlWorkload} on real processes, and kills or pauses nodes that are in the middle of DDL. The system properties
 * {@code ddl.faults} and {@code ddl.seed} select a longer run.
 */
class DdlHistoryIT {
    private static final int NODE_COUNT = 3;
    private static final int FAULT_COUNT = Integer.getInteger("ddl.faults", 4);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration FAULT_INTERVAL = Duration.ofSeconds(5);

    /** Longer than the 30 s after which the controller ends the sessions of an unreachable node. */
    private static final Duration LONG_PAUSE = Duration.ofSeconds(33);

    private final Random random = new Random(Long.getLong("ddl.seed", 1));
    private final BlockingQueue<Integer> targetNodeIds = new SynchronousQueue<>();
    private volatile boolean isStopped;

    @Test
    void transactionsWithDdlAreAtomicAndIsolatedUnderFaults() throws Exception {
        CheckCounts checks = new CheckCounts();
        DdlWorkload workload = new DdlWorkload(checks, random);
        try (ExecutorService executor = Executors.newCachedThreadPool();
                TestCluster cluster = TestCluster.startFullSpeed("--nodes=" + NODE_COUNT)) {
            cluster.execute(workload.listSchemaStatements().toArray(String[]::new));
            List<Future<?>> clients = new ArrayList<>();
            workload.listSessions().forEach(session -> clients.add(executor.submit(() -> runClient(cluster, session))));
            try {
                for (int i = 1; i <= FAULT_COUNT; i++) {
                    Thread.sleep(FAULT_INTERVAL);
                    injectFault(cluster, /* isPause= */ i % 4 == 0);
                }
                Thread.sleep(FAULT_INTERVAL);
            } finally {
                isStopped = true;
            }
            for (Future<?> client : clients) {
                client.get(RECOVERY_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            }
            workload.checkFinalState(sql -> executeWithRetries(cluster, sql));
            Commands.runLockstep("verify", "--url", cluster.getUrl(0)).requireSuccess();
        }
        System.out.println("Checks: " + checks.counts());
        assertThat(checks.counts()).contains(DdlCheck.COMMITTED_DDL, DdlCheck.ROLLED_BACK_DDL, DdlCheck.READ);
    }

    private void injectFault(TestCluster cluster, boolean isPause) throws IOException, InterruptedException {
        Integer nodeId = targetNodeIds.poll(RECOVERY_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        assertThat(nodeId)
                .as("the node of a transaction that reaches its commit")
                .isNotNull();
        if (isPause) {
            cluster.sendSignal(nodeId, "STOP");
            try {
                Thread.sleep(LONG_PAUSE);
            } finally {
                cluster.sendSignal(nodeId, "CONT");
            }
        } else {
            cluster.killNode(nodeId);
        }
        cluster.startStoppedNodes();
    }

    private void runClient(TestCluster cluster, Consumer<DdlClient> session) {
        while (!isStopped) {
            int nodeId = random.nextInt(NODE_COUNT);
            String queryMode = random.nextBoolean() ? "simple" : "extended";
            try (Connection connection =
                    DriverManager.getConnection(cluster.getJdbcUrl(nodeId) + "&preferQueryMode=" + queryMode)) {
                session.accept(new JdbcDdlClient(connection, random, () -> {
                    var _ = targetNodeIds.offer(nodeId);
                }));
            } catch (SQLException _) {
                // The node is down.
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(random.nextInt(300)));
        }
    }

    private List<String> executeWithRetries(TestCluster cluster, String sql) {
        Instant deadline = Instant.now().plus(RECOVERY_TIMEOUT);
        try (Connection connection = cluster.connect(0)) {
            DdlClient client = new JdbcDdlClient(connection, random, () -> {});
            assertThat(client.tryExecute(List.of("SET lockstep.read_consistency = 'latest'"))
                            .sqlState())
                    .isNull();
            while (true) {
                Response response = client.tryExecute(List.of(sql));
                if (response.isSuccess()) {
                    return response.results().getLast();
                }
                assertThat(Instant.now()).as("%s for %s", response, sql).isBefore(deadline);
                client.sleepUpTo(Duration.ofSeconds(1));
            }
        } catch (SQLException e) {
            throw new AssertionError(e);
        }
    }
}
