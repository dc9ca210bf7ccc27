package io.lockstep.testing.process;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Stopwatch;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.io.Resources;
import com.google.common.util.concurrent.Uninterruptibles;
import io.lockstep.cli.cluster.LocalCluster;
import io.lockstep.cli.cluster.LocalNode;
import io.lockstep.cli.node.PropertyFiles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A cluster of real processes in a temporary directory, driven through {@code bin/lockstep} as a user would. */
public final class TestCluster implements AutoCloseable {
    /** The option for a test of tokens, which could not fail if every read saw every acknowledged write. */
    public static final String SESSION_READS = "--read-consistency=session";

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final Path directory = Files.createTempDirectory("lockstep-test");
    private final PortRange ports = PortRange.reserve();
    private final Thread shutdownHook = new Thread(this::stop);
    private final String javaOptions;

    private TestCluster(String javaOptions) throws IOException {
        this.javaOptions = javaOptions;
    }

    /**
     * Starts a cluster with {@code options} of {@code cluster start}, for a test of behaviour. Its nodes have two event loops and
     * no optimizing compiler, which takes half the CPU time of so short a process. They get 1500m unless the options say more.
     */
    public static TestCluster start(String... options) throws IOException {
        return startWithJavaOptions("", options);
    }

    /** Like {@link #start}, with further options for the JVMs. */
    public static TestCluster startWithJavaOptions(String javaOptions, String... options) throws IOException {
        return start(
                new TestCluster("-XX:TieredStopAtLevel=1 " + javaOptions),
                ObjectArrays.concat(options, "--node-threads=2"));
    }

    /** Like {@link #start}, with the event loops and the compiler of a user's nodes: for tests of load, limits and races. */
    public static TestCluster startFullSpeed(String... options) throws IOException {
        return start(new TestCluster(""), options);
    }

    private static TestCluster start(TestCluster cluster, String[] options) {
        List<String> arguments = new ArrayList<>(List.of(options));
        Collections.addAll(arguments, "--port", Integer.toString(cluster.getSqlPort(0)));
        if (!arguments.contains("--node-memory")) {
            Collections.addAll(arguments, "--node-memory", "1500m");
        }
        Runtime.getRuntime().addShutdownHook(cluster.shutdownHook);
        cluster.runClusterCommand("start", arguments.toArray(String[]::new));
        return cluster;
    }

    public Path directory() {
        return directory;
    }

    public Path getDataDirectory(int nodeId) {
        return directory.resolve("node-" + nodeId);
    }

    public int getSqlPort(int nodeId) {
        return ports.firstPort() + nodeId;
    }

    public String getPassword() {
        return readFile("password");
    }

    /** Returns the libpq URL of the given nodes. */
    public String getUrl(int... nodeIds) {
        return "postgresql://lockstep:" + getPassword() + "@" + formatHosts(nodeIds) + "/lockstep";
    }

    public String getJdbcUrl(int... nodeIds) {
        return "jdbc:postgresql://" + formatHosts(nodeIds) + "/lockstep?user=lockstep&password=" + getPassword();
    }

    public Connection connect(int nodeId) throws SQLException {
        return DriverManager.getConnection(getJdbcUrl(nodeId));
    }

    /** Runs {@code statements} on a new connection to node 0. */
    public void execute(String... statements) throws SQLException {
        try (Connection connection = connect(0);
                Statement statement = connection.createStatement()) {
            for (String sql : statements) {
                statement.execute(sql);
            }
        }
    }

    /** Returns a sample of a node's metrics. {@code series} includes its labels. */
    public double readMetric(int nodeId, String series) throws IOException {
        int port = LocalCluster.open(directory).nodes().get(nodeId).httpPort();
        return Resources.readLines(
                        URI.create("http://127.0.0.1:" + port + "/metrics").toURL(), StandardCharsets.UTF_8)
                .stream()
                .filter(line -> line.startsWith(series + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                .findFirst()
                .orElseThrow();
    }

    /** Returns the {@code nodes} array of {@code cluster status --json}. */
    public JsonNode getStatus() throws IOException {
        return new ObjectMapper()
                .readTree(runClusterCommand("status", "--json"))
                .get("nodes");
    }

    /** Sends a signal such as {@code KILL}, {@code STOP} or {@code CONT} to a node. */
    public void sendSignal(int nodeId, String signal) {
        Commands.run("sh", "-c", "kill -" + signal + " " + readFile("node-" + nodeId + ".pid"))
                .requireSuccess();
    }

    public void killNode(int nodeId) throws IOException {
        sendSignal(nodeId, "KILL");
        waitForState(nodeId, "down");
        // A dying process loses its command line, and so counts as down, before its sockets close.
        try {
            LocalCluster.open(directory).nodes().get(nodeId).awaitExit();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while node " + nodeId + " exits");
        }
    }

    /** Starts the nodes that are down, and waits until all nodes are up. */
    public void startStoppedNodes() throws IOException {
        runClusterCommand("start");
        for (LocalNode node : LocalCluster.open(directory).nodes()) {
            waitForState(node.id(), "up");
        }
    }

    /** Starts {@code nodeId} with the directory and ports of {@code machineIndex}, which is 3 or more. The caller ends it. */
    public Process startExtraProcess(int nodeId, int machineIndex) throws IOException {
        int port = getSqlPort(3 * machineIndex);
        return startProcess(
                machineIndex,
                "node",
                "--config=" + directory.resolve("node-0.properties"),
                "--node-id=" + nodeId,
                "--data-dir=" + getDataDirectory(machineIndex),
                "--sql-port=" + port,
                "--peer-port=" + (port + 1),
                "--http-port=" + (port + 2));
    }

    /** Starts {@code lockstep gateway} on the port {@code getSqlPort(3 * machineIndex)}. The caller ends it. */
    public Process startSidecar(int machineIndex) throws IOException {
        return startProcess(
                machineIndex,
                "gateway",
                "--seeds=" + readSeeds(),
                "--cluster-secret-file=" + directory.resolve("cluster-secret"),
                "--sql-port=" + getSqlPort(3 * machineIndex));
    }

    private String readSeeds() throws IOException {
        return PropertyFiles.read(directory.resolve("node-0.properties")).getProperty("seeds");
    }

    private Process startProcess(int machineIndex, String... arguments) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(ObjectArrays.concat(
                Commands.PROJECT_ROOT.resolve("bin/lockstep").toString(), arguments));
        builder.environment().put("LOCKSTEP_SKIP_BUILD", "1");
        return builder.redirectErrorStream(true)
                .redirectOutput(
                        directory.resolve("node-" + machineIndex + ".log").toFile())
                .start();
    }

    public void stop() {
        runClusterCommand("stop");
    }

    public void restart() throws IOException {
        stop();
        startStoppedNodes();
    }

    /** Stops the cluster and deletes its data. The node logs move to {@code testing/target/cluster-logs}. */
    @Override
    public void close() throws IOException {
        try (ports) {
            stop();
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
            Path logDirectory = Files.createDirectories(
                    Commands.PROJECT_ROOT.resolve("testing/target/cluster-logs").resolve(directory.getFileName()));
            try (DirectoryStream<Path> logs = Files.newDirectoryStream(directory, "*.log")) {
                for (Path log : logs) {
                    Files.move(log, logDirectory.resolve(log.getFileName()));
                }
            }
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private void waitForState(int nodeId, String state) throws IOException {
        LocalNode node = LocalCluster.open(directory).nodes().get(nodeId);
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (!node.getStatus().state().equals(state)) {
            checkState(stopwatch.elapsed().toMinutes() < 5, "node %s in %s is not %s", nodeId, directory, state);
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }

    private String runClusterCommand(String subcommand, String... options) {
        ProcessBuilder builder = new ProcessBuilder(
                Commands.PROJECT_ROOT.resolve("bin/lockstep").toString(),
                "cluster",
                subcommand,
                "--data-dir",
                directory.toString());
        Collections.addAll(builder.command(), options);
        builder.environment().merge("LOCKSTEP_JAVA_OPTIONS", javaOptions, (given, own) -> own + " " + given);
        return Commands.run(builder).requireSuccess();
    }

    private String formatHosts(int... nodeIds) {
        return IntStream.of(nodeIds)
                .mapToObj(nodeId -> "127.0.0.1:" + getSqlPort(nodeId))
                .collect(Collectors.joining(","));
    }

    private String readFile(String name) {
        try {
            return Files.readString(directory.resolve(name)).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
