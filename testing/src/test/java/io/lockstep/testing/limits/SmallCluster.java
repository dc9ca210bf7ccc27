package io.lockstep.testing.limits;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.StringJoiner;

/**
 * Three nodes of 1g that must survive an extreme input while they serve an unrelated page. Scenarios run at a small size
 * unless {@code -Dlimits.full=true} is given. The page's latency is printed, not asserted.
 */
final class SmallCluster implements AutoCloseable {
    static final boolean IS_FULL_SIZE = Boolean.getBoolean("limits.full");
    private static final int NODE_COUNT = 3;

    /** Asserts that a scenario's relations have the expected contents. */
    interface ContentCheck {
        void run() throws Exception;
    }

    private final TestCluster nodes;
    private final PageProbe probe;
    /** The log lines from before the last stop of the observation, and those from the restarts. */
    private Multiset<String> linesAtStop = ImmutableMultiset.of();

    private final Multiset<String> restartLines = HashMultiset.create();

    private SmallCluster(TestCluster nodes) throws IOException, SQLException {
        this.nodes = nodes;
        this.probe = new PageProbe(nodes, NODE_COUNT);
        startObservation();
    }

    static SmallCluster start() throws IOException, SQLException {
        return new SmallCluster(TestCluster.startFullSpeed("--node-memory", "1g"));
    }

    static int chooseSize(int smallSize, int fullSize) {
        return IS_FULL_SIZE ? fullSize : smallSize;
    }

    TestCluster nodes() {
        return nodes;
    }

    /** Returns the result as {@code a,b;c,d}. It reflects every acknowledged write. */
    String query(int nodeId, String sql) throws SQLException {
        try (Connection connection = nodes.connect(nodeId);
                Statement statement = connection.createStatement()) {
            statement.execute("SET lockstep.read_consistency = 'latest'; SET lockstep.wait_timeout = '10min'");
            try (ResultSet result = statement.executeQuery(sql)) {
                StringJoiner rows = new StringJoiner(";");
                while (result.next()) {
                    StringJoiner row = new StringJoiner(",");
                    for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                        row.add(result.getString(column));
                    }
                    rows.add(row.toString());
                }
                return rows.toString();
            }
        }
    }

    /** Runs {@code check} before and after a rebuild of {@code views}, verify, backup, a restart and a kill of all nodes. */
    void runLifecycle(ContentCheck check, String... views) throws Exception {
        check.run();
        finishPhase("writes and reads");
        for (String view : views) {
            nodes.execute("REFRESH MATERIALIZED VIEW " + view);
        }
        check.run();
        finishPhase("rebuild");
        verifyViews();
        finishPhase("verify");
        takeBackup();
        finishPhase("backup");

        stopObservation();
        nodes.restart();
        startObservation();
        check.run();
        finishPhase("reads after a clean restart");

        killAndRestartNodes();
        check.run();
        verifyViews();
        finishPhase("reads and verify after a kill");
    }

    void killAndRestartNodes() throws IOException, SQLException {
        stopObservation();
        for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
            nodes.killNode(nodeId);
        }
        nodes.startStoppedNodes();
        startObservation();
    }

    /** Restarts a node with an empty disk, so that it copies snapshots and checkpoints from the others. */
    void eraseNode(int nodeId) throws IOException, SQLException {
        stopObservation();
        nodes.killNode(nodeId);
        MoreFiles.deleteDirectoryContents(nodes.getDataDirectory(nodeId), RecursiveDeleteOption.ALLOW_INSECURE);
        nodes.startStoppedNodes();
        startObservation();
    }

    /** Asserts that no node has exited and no page read has failed, and prints the page's latency since the last call. */
    void finishPhase(String name) throws Exception {
        assertThat(nodes.getStatus())
                .as("nodes after %s, with logs in %s", name, nodes.directory())
                .noneMatch(node -> node.get("state").asText().equals("down"));
        System.out.println("Unrelated page during " + name + ": " + probe.takeSummary());
    }

    long countLogLinesOutsideRestarts(String text) throws IOException {
        return Multisets.difference(readLogLines(), restartLines).stream()
                .filter(line -> line.contains(text))
                .count();
    }

    @Override
    public void close() throws IOException {
        try (nodes) {
            probe.stop();
        }
    }

    private void startObservation() throws IOException, SQLException {
        restartLines.addAll(Multisets.difference(readLogLines(), linesAtStop));
        probe.start();
    }

    private void stopObservation() throws IOException {
        probe.stop();
        linesAtStop = readLogLines();
    }

    private Multiset<String> readLogLines() throws IOException {
        Multiset<String> lines = HashMultiset.create();
        for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
            lines.addAll(Files.readAllLines(nodes.directory().resolve("node-" + nodeId + ".log")));
        }
        return lines;
    }

    void verifyViews() {
        Commands.runLockstep("verify", "--url", nodes.getUrl(0)).requireSuccess();
    }

    private void takeBackup() throws IOException {
        Path directory = nodes.directory().resolve("backup");
        Commands.runLockstep("backup", "--url", nodes.getUrl(0), directory.toString())
                .requireSuccess();
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
}
