package io.lockstep.testing.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariDataSource;
import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.dao.DataAccessException;
import org.springframework.jdbc.BadSqlGrammarException;
import org.springframework.jdbc.core.JdbcTemplate;

/**
 * P8 with the pools of psycopg, node-postgres and HikariCP at their default settings, while each node is paused and killed in turn.
 * Each worker raises its own counter through a random node, and then reads it from a view through random nodes. A script gets the id of its first
 * counter, the minimum number of reads, a file that appears after the last fault, and the URLs. It prints {@code N stale of M reads}.
 */
final class FreshPoolIT {
    private static final int MIN_READ_COUNT = Integer.getInteger("pools.reads", 5_000);
    private static final int ROUND_COUNT = Integer.getInteger("pools.rounds", 1);
    private static final int NODE_COUNT = 3;
    private static final int WORKER_COUNT = 10;
    private static final int READS_PER_WRITE = 5;
    private static final Duration FAULT_DURATION = Duration.ofSeconds(2);

    @TempDir
    Path directory;

    @Test
    void poolsNeverReadStaleRowsWhileNodesFail() throws Exception {
        Path nodeScript = ClientTestBase.installNodeClients("fresh-pool").resolve("fresh-pool.mjs");
        Path pythonScript = ClientTestBase.RESOURCE_DIRECTORY.resolve("psycopg_fresh_pool.py");
        try (TestCluster cluster =
                        TestCluster.start("--shards", "8", "--view-partitions", "2", "--view-replicas", "2");
                ExecutorService executor = Executors.newCachedThreadPool()) {
            cluster.execute(
                    "CREATE TABLE counters (id int PRIMARY KEY, version int)",
                    "INSERT INTO counters SELECT id, 0 FROM generate_series(0, 299) id",
                    "CREATE MATERIALIZED VIEW versions AS SELECT id, version FROM counters",
                    "CREATE INDEX ON versions (id)");
            Map<String, Future<String>> results = new LinkedHashMap<>();
            results.put("HikariCP", executor.submit(() -> runHikariWorkers(cluster, executor)));
            results.put("psycopg", executor.submit(() -> runScript(cluster, "/usr/bin/python3", pythonScript, 100)));
            results.put("node-postgres", executor.submit(() -> runScript(cluster, "node", nodeScript, 200)));
            try {
                injectFaults(cluster);
            } finally {
                Files.createFile(getStopFile());
            }
            for (Map.Entry<String, Future<String>> result : results.entrySet()) {
                String summary = result.getValue().get();
                System.out.println(result.getKey() + ": " + summary);
                assertThat(summary).as(result.getKey()).startsWith("0 stale of ");
            }
        }
    }

    private Path getStopFile() {
        return directory.resolve("stop");
    }

    private static void injectFaults(TestCluster cluster) throws Exception {
        for (int i = 0; i < ROUND_COUNT * NODE_COUNT; i++) {
            int nodeId = i % NODE_COUNT;
            Thread.sleep(FAULT_DURATION);
            cluster.sendSignal(nodeId, "STOP");
            Thread.sleep(FAULT_DURATION);
            cluster.sendSignal(nodeId, "CONT");
            Thread.sleep(FAULT_DURATION);
            cluster.killNode(nodeId);
            cluster.startStoppedNodes();
        }
    }

    private String runScript(TestCluster cluster, String interpreter, Path script, int firstId) {
        List<String> command = new ArrayList<>(List.of(
                interpreter,
                script.toString(),
                Integer.toString(firstId),
                Integer.toString(MIN_READ_COUNT),
                getStopFile().toString()));
        IntStream.range(0, NODE_COUNT).forEach(nodeId -> command.add(cluster.getUrl(nodeId)));
        Commands.Result result = Commands.run(new ProcessBuilder(command));
        result.requireSuccess();
        return result.output().lines().toList().getLast();
    }

    private String runHikariWorkers(TestCluster cluster, ExecutorService executor) throws Exception {
        List<HikariDataSource> pools = IntStream.range(0, NODE_COUNT)
                .mapToObj(nodeId -> createPool(cluster, nodeId))
                .toList();
        AtomicInteger readCount = new AtomicInteger();
        AtomicInteger staleCount = new AtomicInteger();
        List<Callable<Object>> workers = IntStream.range(0, WORKER_COUNT)
                .mapToObj(id -> Executors.callable(() -> runWorker(pools, id, readCount, staleCount)))
                .toList();
        try {
            for (Future<Object> worker : executor.invokeAll(workers)) {
                worker.get();
            }
        } finally {
            pools.forEach(HikariDataSource::close);
        }
        return staleCount + " stale of " + readCount + " reads";
    }

    private void runWorker(List<HikariDataSource> pools, int id, AtomicInteger readCount, AtomicInteger staleCount) {
        Random random = new Random(id);
        for (int version = 1; readCount.get() < MIN_READ_COUNT || !Files.exists(getStopFile()); version++) {
            try {
                new JdbcTemplate(pools.get(random.nextInt(NODE_COUNT)))
                        .update("UPDATE counters SET version = greatest(version, ?) WHERE id = ?", version, id);
                for (int i = 0; i < READS_PER_WRITE; i++) {
                    List<Integer> rows = new JdbcTemplate(pools.get(random.nextInt(NODE_COUNT)))
                            .queryForList("SELECT version FROM versions WHERE id = ?", Integer.class, id);
                    readCount.incrementAndGet();
                    staleCount.addAndGet(rows.equals(List.of(version)) ? 0 : 1);
                }
            } catch (BadSqlGrammarException e) {
                throw e;
            } catch (DataAccessException _) {
                // A node has failed. The next version replaces one whose outcome is unknown.
            }
        }
    }

    private static HikariDataSource createPool(TestCluster cluster, int nodeId) {
        HikariDataSource pool = new HikariDataSource();
        pool.setJdbcUrl(cluster.getJdbcUrl(nodeId));
        // The workers use the other nodes meanwhile.
        pool.setConnectionTimeout(500);
        pool.setInitializationFailTimeout(-1);
        return pool;
    }
}
