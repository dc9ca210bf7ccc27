package io.lockstep.testing.session;

import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** A cluster of one process that {@code lockstep node} starts. */
record SingleNode(Process process, PortRange ports, Path log) implements AutoCloseable {
    private static final String PASSWORD = "single-node-password";

    /** @param wrapper a command that prepares the process and then executes its remaining arguments */
    static SingleNode start(Path directory, List<String> wrapper, String... options)
            throws IOException, InterruptedException {
        PortRange ports = PortRange.reserve();
        int port = ports.firstPort();
        Files.write(Files.createDirectories(directory.resolve("data")).resolve("create-cluster"), new byte[0]);
        List<String> command = new ArrayList<>(wrapper);
        Collections.addAll(
                command,
                Commands.PROJECT_ROOT.resolve("bin/lockstep").toString(),
                "node",
                "--node-id=0",
                "--data-dir=" + directory.resolve("data"),
                "--seeds=0=127.0.0.1:" + (port + 1),
                "--sql-port=" + port,
                "--peer-port=" + (port + 1),
                "--http-port=" + (port + 2),
                "--memory=1500m",
                "--threads=2",
                "--shards=2");
        Collections.addAll(command, options);
        Path log = directory.resolve("node.log");
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile());
        builder.environment()
                .putAll(Map.of(
                        "LOCKSTEP_PASSWORD",
                        PASSWORD,
                        "LOCKSTEP_CLUSTER_SECRET",
                        "s".repeat(40),
                        "LOCKSTEP_SKIP_BUILD",
                        "1"));
        Process process = builder.start();
        while (!Files.readString(log).contains("accepts SQL connections")) {
            if (process.waitFor(Duration.ofMillis(200))) {
                throw new AssertionError("the node exited: " + Files.readString(log));
            }
        }
        return new SingleNode(process, ports, log);
    }

    /** Returns a URL for libpq or, with the prefix {@code jdbc:}, for pgjdbc. */
    String getUrl(String host, String parameters) {
        return "postgresql://" + host + ":" + ports.firstPort() + "/lockstep?user=lockstep&password=" + PASSWORD
                + parameters;
    }

    @Override
    public void close() throws IOException {
        process.destroyForcibly().onExit().join();
        ports.close();
    }
}
