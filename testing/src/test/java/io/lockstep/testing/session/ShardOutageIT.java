package io.lockstep.testing.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Kills all three replicas of exactly one of 64 shards. Shards normally share their replica sets, so the shard nodes are in
 * zones of coprime sizes, which leaves some shard with at most one node in common with each other shard.
 */
@EnabledIfSystemProperty(
        named = "faults.shardOutage",
        matches = "true",
        disabledReason = "23 processes need 8 GB of memory")
class ShardOutageIT {
    private static final int SEED_COUNT = 3;
    private static final List<Integer> ZONE_SIZES = List.of(5, 7, 8);
    private static final int CLUSTER_SIZE = SEED_COUNT + ZONE_SIZES.stream().reduce(0, Integer::sum);
    private static final Duration OUTAGE_DURATION = Duration.ofSeconds(30);

    private final PortRange sqlPorts = PortRange.reserve();
    private final PortRange peerPorts = PortRange.reserve();
    private final PortRange httpPorts = PortRange.reserve();
    private final String secret = UUID.randomUUID().toString();
    private final List<ProcessBuilder> commands = new ArrayList<>();
    private final List<Process> processes = new ArrayList<>();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    ShardOutageIT() throws IOException {}

    @BeforeEach
    void startNodes() throws IOException {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            startNode("controller,projector,view,gateway", seed);
        }
        for (int zone = 0; zone < ZONE_SIZES.size(); zone++) {
            for (int index = 0; index < ZONE_SIZES.get(zone); index++) {
                startNode("shard", zone);
            }
        }
    }

    @AfterEach
    void stopNodes() throws IOException, InterruptedException {
        try (sqlPorts;
                peerPorts;
                httpPorts) {
            for (Process process : processes) {
                process.destroyForcibly().waitFor();
            }
        }
    }

    @Test
    @Timeout(600)
    void otherShardsKeepCommittingAndReachingTheViews() throws Exception {
        try (SqlSession writer = connectWhenAllNodesAreUp(0);
                SqlSession reader = connectWhenAllNodesAreUp(1)) {
            List<String> keys = createOneCounterPerShard(writer);
            List<Set<String>> replicas = listReplicas(writer);
            int failedShardId = findIsolatedShard(replicas);
            for (String nodeId : replicas.get(failedShardId)) {
                processes.get(Integer.parseInt(nodeId)).destroyForcibly().waitFor();
            }

            int roundCount = 0;
            for (Stopwatch outage = Stopwatch.createStarted(); outage.elapsed().compareTo(OUTAGE_DURATION) < 0; ) {
                roundCount++;
                for (String key : Iterables.filter(keys, key -> !key.equals(keys.get(failedShardId)))) {
                    writer.execute(formatIncrement(key));
                }
                reader.mergeToken(writer);
                assertThat(reader.query("SELECT * FROM histogram ORDER BY value"))
                        .isEqualTo("0,1;" + roundCount + ",63");
            }
            writer.assertFails("57P03", formatIncrement(keys.get(failedShardId)), "shard " + failedShardId);
            System.out.printf("With shard %d down, each other shard committed %d writes%n", failedShardId, roundCount);

            for (String nodeId : replicas.get(failedShardId)) {
                processes.add(commands.get(Integer.parseInt(nodeId)).start());
            }
            try (SqlSession session = connectWhenAllNodesAreUp(2)) {
                session.execute(formatIncrement(keys.get(failedShardId)));
                assertThat(session.query("SELECT * FROM histogram ORDER BY value"))
                        .isEqualTo("1,1;" + roundCount + ",63");
            }
        }
    }

    /** Returns the keys of the counters, by shard id. */
    private static List<String> createOneCounterPerShard(SqlSession session) throws SQLException {
        session.execute("CREATE TABLE counters (id bigint PRIMARY KEY, value bigint NOT NULL)");
        List<String> keys = Splitter.on(';')
                .splitToList(
                        session.query(
                                "SELECT min(id) FROM (SELECT id, lockstep.shard_of(id) AS shard_id FROM generate_series(1, 5000) id) ids GROUP BY shard_id ORDER BY shard_id"));
        assertThat(keys).hasSize(64);
        for (String key : keys) {
            session.execute("INSERT INTO counters VALUES (" + key + ", 0)");
        }
        session.execute("CREATE MATERIALIZED VIEW histogram AS SELECT value, count(*) FROM counters GROUP BY value");
        return keys;
    }

    private static List<Set<String>> listReplicas(SqlSession session) throws SQLException {
        return Splitter.on(';')
                .splitToStream(session.query("SELECT replica_node_ids FROM lockstep.shards ORDER BY shard_id"))
                .map(nodeIds -> Set.copyOf(Splitter.on(',').splitToList(nodeIds)))
                .toList();
    }

    /** Returns a shard without whose nodes every other shard still has a majority. */
    private static int findIsolatedShard(List<Set<String>> replicas) {
        return IntStream.range(0, replicas.size())
                .filter(shardId -> replicas.stream()
                                .filter(other -> Sets.intersection(other, replicas.get(shardId))
                                                .size()
                                        > 1)
                                .count()
                        == 1)
                .findFirst()
                .orElseThrow(() -> new AssertionError("every shard shares two nodes with another: " + replicas));
    }

    private static String formatIncrement(String key) {
        return "UPDATE counters SET value = value + 1 WHERE id = " + key;
    }

    private void startNode(String roles, int zone) throws IOException {
        int nodeId = commands.size();
        if (nodeId == 0) {
            Files.createFile(Files.createDirectory(directory.resolve("node-0")).resolve("create-cluster"));
        }
        ProcessBuilder command = new ProcessBuilder(
                        Commands.PROJECT_ROOT.resolve("bin/lockstep").toString(),
                        "node",
                        "--node-id=" + nodeId,
                        "--data-dir=" + directory.resolve("node-" + nodeId),
                        "--roles=" + roles,
                        "--zone=zone" + zone,
                        "--memory=768m",
                        "--threads=1",
                        "--initial-nodes=" + CLUSTER_SIZE,
                        "--sql-port=" + (sqlPorts.firstPort() + nodeId),
                        "--peer-port=" + (peerPorts.firstPort() + nodeId),
                        "--http-port=" + (httpPorts.firstPort() + nodeId),
                        IntStream.range(0, SEED_COUNT)
                                .mapToObj(seed -> seed + "=127.0.0.1:" + (peerPorts.firstPort() + seed))
                                .collect(Collectors.joining(",", "--seeds=", "")))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve("node-" + nodeId + ".log").toFile()));
        command.environment()
                .putAll(Map.of(
                        "LOCKSTEP_SKIP_BUILD", "1", "LOCKSTEP_PASSWORD", secret, "LOCKSTEP_CLUSTER_SECRET", secret));
        commands.add(command);
        processes.add(command.start());
    }

    private SqlSession connectWhenAllNodesAreUp(int nodeId) throws SQLException, InterruptedException {
        SqlSession session = connectWhenListening(nodeId);
        while (!session.query("SELECT count(*) FROM lockstep.nodes WHERE state = 'up'")
                .equals("" + CLUSTER_SIZE)) {
            Thread.sleep(200);
        }
        return session;
    }

    private SqlSession connectWhenListening(int nodeId) throws SQLException, InterruptedException {
        String url = "jdbc:postgresql://127.0.0.1:" + (sqlPorts.firstPort() + nodeId) + "/lockstep";
        while (true) {
            try {
                return new SqlSession(DriverManager.getConnection(url, "lockstep", secret));
            } catch (SQLException e) {
                if (!processes.get(nodeId).isAlive()) {
                    throw e;
                }
                Thread.sleep(200);
            }
        }
    }
}
