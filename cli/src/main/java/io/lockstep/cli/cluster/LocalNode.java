package io.lockstep.cli.cluster;

import com.google.common.base.Stopwatch;
import io.lockstep.cli.node.NodeDefaults;
import io.lockstep.cli.node.PropertyFiles;
import io.lockstep.controller.CreationMarker;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.runtime.system.DurableFiles;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One process of a {@link LocalCluster}. */
public record LocalNode(Path clusterDirectory, int id, int sqlPort, int peerPort, int httpPort) {
    static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(5);
    private static final int PROBE_TIMEOUT_MILLIS = 2000;
    private static final int LOG_TAIL_LINES = 15;

    /**
     * A row of {@code cluster status}.
     *
     * @param state {@code up}, {@code recovering} or {@code down}
     */
    public record Status(
            int id, @Nullable Long pid, int sqlPort, int httpPort, String dataDir, List<String> roles, String state) {}

    public Status getStatus() {
        Optional<ProcessHandle> process = findProcess();
        List<String> roles = Stream.of(Role.values())
                .map(role -> role.name().toLowerCase(Locale.ROOT))
                .toList();
        String state = process.map(_ -> isReady() ? "up" : "recovering").orElse("down");
        return new Status(
                id,
                process.map(ProcessHandle::pid).orElse(null),
                sqlPort,
                httpPort,
                resolveFile("").toString(),
                roles,
                state);
    }

    /** Finds the running process. It compares the command line too, because the system reuses process ids. */
    public Optional<ProcessHandle> findProcess() {
        try {
            return ProcessHandle.of(
                            Long.parseLong(Files.readString(resolveFile(".pid")).strip()))
                    .filter(process -> process.info()
                            .commandLine()
                            .orElse("")
                            .contains(resolveFile(".properties").toString()));
        } catch (IOException | NumberFormatException _) {
            return Optional.empty();
        }
    }

    /** Waits until a process that was told to stop has released its ports, and kills it if it takes long. */
    public void awaitExit() throws InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (findProcess().isPresent()
                || (isListening(peerPort) && stopwatch.elapsed().compareTo(TERMINATION_TIMEOUT) < 0)) {
            if (stopwatch.elapsed().compareTo(TERMINATION_TIMEOUT) > 0) {
                findProcess().ifPresent(ProcessHandle::destroyForcibly);
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    boolean hasDataDirectory() {
        return Files.exists(resolveFile(""));
    }

    /** The pid file and the log outlast a wiped data directory. */
    boolean hasEverStarted() {
        return Files.exists(resolveFile(".pid")) || Files.exists(resolveFile(".log"));
    }

    Path creationMarker() {
        return resolveFile("").resolve(CreationMarker.FILE_NAME);
    }

    void allowClusterCreation() throws IOException {
        DurableFiles.createDirectories(resolveFile(""));
        Files.write(creationMarker(), new byte[0]);
    }

    void checkPortsAreFree() throws IOException, InterruptedException {
        awaitExit();
        for (int port : List.of(sqlPort, peerPort, httpPort)) {
            if (isListening(port)) {
                throw new IOException("port " + port + " of node " + id + " is in use by another program; see --port");
            }
        }
    }

    Process start(Properties config, List<String> arguments) throws IOException {
        config.setProperty("node-id", Integer.toString(id));
        config.setProperty("data-dir", resolveFile("").toString());
        config.setProperty("sql-port", Integer.toString(sqlPort));
        config.setProperty("peer-port", Integer.toString(peerPort));
        config.setProperty("http-port", Integer.toString(httpPort));
        PropertyFiles.write(resolveFile(".properties"), config);
        List<String> command = new ArrayList<>(List.of(
                System.getProperty("lockstep.launcher"),
                "node",
                "--config",
                resolveFile(".properties").toString()));
        command.addAll(arguments);
        // In a process group of its own, the node outlives the terminal that started it.
        Stream.of("/usr/bin/setsid", "/bin/setsid")
                .filter(path -> Files.isExecutable(Path.of(path)))
                .findFirst()
                .ifPresent(command::addFirst);
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(resolveFile(".log").toFile()));
        builder.environment().put("LOCKSTEP_SKIP_BUILD", "1");
        config.stringPropertyNames().forEach(name -> builder.environment().remove(NodeDefaults.toVariableName(name)));
        Process process = builder.start();
        // An audit logs the rows that differ.
        Files.setPosixFilePermissions(resolveFile(".log"), PosixFilePermissions.fromString("rw-------"));
        Files.writeString(resolveFile(".pid"), process.pid() + "\n");
        return process;
    }

    boolean acceptsSql() {
        return isListening(sqlPort);
    }

    boolean isReady() {
        try {
            HttpURLConnection request =
                    (HttpURLConnection) URI.create("http://" + LocalCluster.HOST + ":" + httpPort + "/health/ready")
                            .toURL()
                            .openConnection(java.net.Proxy.NO_PROXY);
            request.setConnectTimeout(PROBE_TIMEOUT_MILLIS);
            request.setReadTimeout(PROBE_TIMEOUT_MILLIS);
            try {
                return request.getResponseCode() == HttpURLConnection.HTTP_OK && acceptsSql();
            } finally {
                request.disconnect();
            }
        } catch (IOException _) {
            return false;
        }
    }

    String describeExit() throws IOException {
        List<String> lines = Files.readAllLines(resolveFile(".log"));
        return "node " + id + " exited. The end of " + resolveFile(".log") + ":\n"
                + String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size()));
    }

    private static boolean isListening(int port) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), PROBE_TIMEOUT_MILLIS);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private Path resolveFile(String suffix) {
        return clusterDirectory.resolve("node-" + id + suffix);
    }
}
