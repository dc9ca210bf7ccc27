package io.lockstep.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import io.lockstep.cli.node.ClusterShapeOptions;
import io.lockstep.cli.node.DataLossOption;
import io.lockstep.cli.node.NodeCommand;
import io.lockstep.cli.node.PropertyFiles;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.runtime.system.DurableFiles;
import io.lockstep.server.MemoryPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A cluster of node processes on loopback. Its directory holds the settings, the secrets and, for each node, a
 * configuration file, a log and a pid file beside the data directory, so that a data directory can be wiped.
 */
public final class LocalCluster {
    public static final int DEFAULT_PORT = 5433;
    static final int DEFAULT_NODE_COUNT = 3;
    static final String HOST = "127.0.0.1";
    private static final int MAX_SEED_COUNT = 3;
    private static final int MAX_LOOP_COUNT = 8;
    private static final long MAX_DEFAULT_MEMORY_BYTES = 8L << 30;
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(30);
    /** When every node was down, none serves a view until its log is replayed or, after an upgrade, it is rebuilt. */
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(10);

    private static final String SETTINGS_FILE = "cluster.properties";

    private final Path directory;
    private final Properties settings;
    private final List<LocalNode> nodes;

    private LocalCluster(Path directory, Properties settings) {
        this.directory = directory;
        this.settings = settings;
        int port = Integer.parseInt(settings.getProperty("port", Integer.toString(DEFAULT_PORT)));
        int count = Integer.parseInt(settings.getProperty("nodes", Integer.toString(DEFAULT_NODE_COUNT)));
        checkArgument(count >= 1, "--nodes must be at least 1, not %s", count);
        checkArgument(
                port >= 1 && port + 3L * count <= 65536,
                "--port %s leaves no room for 3 ports for each of %s nodes",
                port,
                count);
        this.nodes = IntStream.range(0, count)
                .mapToObj(id -> new LocalNode(directory, id, port + id, port + count + id, port + 2 * count + id))
                .toList();
    }

    public static LocalCluster open(Path directory) throws IOException {
        if (!Files.exists(directory.resolve(SETTINGS_FILE))) {
            throw new IOException(directory + " holds no cluster; create one with `lockstep cluster start`");
        }
        return new LocalCluster(directory.toRealPath(), PropertyFiles.read(directory.resolve(SETTINGS_FILE)));
    }

    /** Opens or creates a cluster. {@code options} are those of {@code cluster start}, by name without dashes. */
    public static LocalCluster configure(Path directory, Map<String, String> options) throws IOException {
        boolean exists = Files.exists(directory.resolve(SETTINGS_FILE));
        Properties settings = exists ? open(directory).settings : createDefaultSettings();
        // A first start that failed, for example on a port in use, must not fix the settings.
        boolean hasData = exists && open(directory).nodes.stream().anyMatch(LocalNode::hasDataDirectory);
        options.forEach((name, value) -> {
            Object previous = settings.setProperty(name, value);
            checkArgument(
                    !hasData
                            || List.of("node-memory", "node-threads", "pin-cpus")
                                    .contains(name)
                            || value.equals(previous),
                    "the cluster in %s was created with --%s %s, not %s",
                    directory,
                    name,
                    previous,
                    value);
        });
        LocalCluster cluster =
                new LocalCluster(DurableFiles.createDirectories(directory).toRealPath(), settings);
        var _ = cluster.getNodeMemory();
        if (!exists) {
            for (String name : List.of("password", "cluster-secret", "url", "env")) {
                checkArgument(
                        !Files.exists(directory.resolve(name)),
                        "a new cluster would overwrite %s; choose another --data-dir",
                        directory.resolve(name));
            }
            writePrivateFile(directory.resolve("password"), generateSecret());
            writePrivateFile(directory.resolve("cluster-secret"), generateSecret());
        }
        if (!hasData) {
            writePrivateFile(cluster.urlFile(), formatUrl(cluster.readPassword(), cluster.nodes.subList(0, 1)));
        }
        if (!hasData || !Files.exists(cluster.environmentFile())) {
            cluster.writeEnvironmentFile();
        }
        if (!exists || !options.isEmpty()) {
            PropertyFiles.write(directory.resolve(SETTINGS_FILE), settings);
        }
        return cluster;
    }

    public List<LocalNode> nodes() {
        return nodes;
    }

    public Path urlFile() {
        return directory.resolve("url");
    }

    /** Returns the shell script that points psql and lockstep at this cluster, with no password on a command line. */
    public Path environmentFile() {
        return directory.resolve("env");
    }

    private void writeEnvironmentFile() throws IOException {
        writePrivateFile(
                environmentFile(), """
                export PGHOST=%s PGPORT=%s PGUSER=lockstep PGDATABASE=lockstep PGPASSWORD=%s
                export LOCKSTEP_URL=%s""".formatted(HOST, nodes.getFirst().sqlPort(), readPassword(), readMultiHostUrl()));
    }

    /** Returns a URL that names every node. */
    public String readMultiHostUrl() throws IOException {
        return formatUrl(readPassword(), nodes);
    }

    private String readPassword() throws IOException {
        return Files.readString(directory.resolve("password")).strip();
    }

    public List<LocalNode.Status> getStatus() {
        return nodes.parallelStream().map(LocalNode::getStatus).toList();
    }

    /** Starts the nodes that are down. Returns when they accept SQL and, unless that takes long, have caught up. */
    public void start() throws IOException, InterruptedException {
        start(new DataLossOption());
    }

    void start(DataLossOption dataLoss) throws IOException, InterruptedException {
        List<LocalNode> stoppedNodes = nodes.stream()
                .filter(node -> node.findProcess().isEmpty() && !dataLoss.isLost(node.id()))
                .toList();
        for (LocalNode node : stoppedNodes) {
            node.checkPortsAreFree();
        }
        if (nodes.stream().noneMatch(LocalNode::hasEverStarted)) {
            nodes.getFirst().allowClusterCreation();
        } else if (nodes.stream().noneMatch(LocalNode::hasDataDirectory)) {
            System.out.printf(
                    "No node has data, so they wait for other nodes of their cluster. For a new, empty cluster: touch %s%n",
                    nodes.getFirst().creationMarker());
        }
        Map<LocalNode, Process> processes = new LinkedHashMap<>();
        try {
            for (LocalNode node : stoppedNodes) {
                processes.put(node, node.start(createNodeConfig(node.id()), dataLoss.toArguments()));
            }
            if (!waitUntil(processes, LocalNode::acceptsSql, START_TIMEOUT)) {
                throw new IOException("the nodes did not join within " + START_TIMEOUT.toSeconds()
                        + " s; see the logs in " + directory);
            }
            if (!waitUntil(processes, LocalNode::isReady, CATCH_UP_TIMEOUT) && stoppedNodes.equals(nodes)) {
                System.out.printf(
                        "The nodes are still recovering; waiting up to %d minutes%n", RECOVERY_TIMEOUT.toMinutes());
                waitUntil(processes, LocalNode::isReady, RECOVERY_TIMEOUT);
            }
        } catch (IOException e) {
            processes.values().forEach(Process::destroyForcibly);
            throw e;
        }
    }

    public void stop() throws InterruptedException {
        nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroy));
        for (LocalNode node : nodes) {
            node.awaitExit();
        }
    }

    private static boolean waitUntil(
            Map<LocalNode, Process> processes, Predicate<LocalNode> condition, Duration timeout)
            throws IOException, InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (stopwatch.elapsed().compareTo(timeout) < 0) {
            for (Map.Entry<LocalNode, Process> entry : processes.entrySet()) {
                if (!entry.getValue().isAlive()) {
                    throw new IOException(entry.getKey().describeExit());
                }
            }
            if (processes.keySet().stream().allMatch(condition)) {
                return true;
            }
            Thread.sleep(LocalNode.POLL_INTERVAL);
        }
        return false;
    }

    private static Properties createDefaultSettings() {
        Properties settings = new Properties();
        settings.setProperty("port", Integer.toString(DEFAULT_PORT));
        settings.setProperty("nodes", Integer.toString(DEFAULT_NODE_COUNT));
        picocli.CommandLine.Model.CommandSpec.forAnnotatedObject(new ClusterShapeOptions())
                .options()
                .forEach(option -> settings.setProperty(
                        option.longestName().substring("--".length()),
                        option.getValue().toString()));
        return settings;
    }

    private MemoryPlan getNodeMemory() {
        String configured = settings.getProperty("node-memory");
        return new MemoryPlan(
                configured != null
                        ? Long.parseLong(configured)
                        : Math.min(MAX_DEFAULT_MEMORY_BYTES, NodeCommand.getMachineMemoryBytes() / 2 / nodes.size()),
                List.of(Role.values()));
    }

    private Properties createNodeConfig(int nodeId) {
        Properties config = new Properties();
        config.putAll(settings);
        config.keySet().removeAll(List.of("port", "nodes", "node-memory", "node-threads"));
        config.setProperty(
                "seeds",
                nodes.stream()
                        .limit(MAX_SEED_COUNT)
                        .map(seed -> seed.id() + "=" + HOST + ":" + seed.peerPort())
                        .collect(Collectors.joining(",")));
        config.setProperty("initial-nodes", Integer.toString(nodes.size()));
        config.setProperty("memory", Long.toString(getNodeMemory().processBytes()));
        int defaultLoopCount = Math.clamp(Runtime.getRuntime().availableProcessors() / nodes.size(), 1, MAX_LOOP_COUNT);
        config.setProperty("threads", settings.getProperty("node-threads", Integer.toString(defaultLoopCount)));
        if (settings.containsKey("pin-cpus")) {
            List<String> cpus = Splitter.on(',').splitToList(settings.getProperty("pin-cpus"));
            checkArgument(cpus.size() >= nodes.size(), "--pin-cpus needs a CPU for each of %s nodes", nodes.size());
            List<String> nodeCpus =
                    Lists.partition(cpus, cpus.size() / nodes.size()).get(nodeId);
            config.setProperty("pin-cpus", String.join(",", nodeCpus));
            config.setProperty("threads", Integer.toString(nodeCpus.size()));
        }
        config.setProperty("password-file", directory.resolve("password").toString());
        config.setProperty(
                "cluster-secret-file", directory.resolve("cluster-secret").toString());
        return config;
    }

    private static String formatUrl(String password, List<LocalNode> nodes) {
        return nodes.stream()
                .map(node -> HOST + ":" + node.sqlPort())
                .collect(Collectors.joining(",", "postgresql://lockstep:" + password + "@", "/lockstep"));
    }

    private static String generateSecret() {
        byte[] bytes = new byte[16];
        new SecureRandom().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    private static void writePrivateFile(Path file, String content) throws IOException {
        Files.deleteIfExists(file);
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, content + "\n", StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    }
}
