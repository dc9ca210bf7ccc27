package io.lockstep.testing.nestmarket;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.lockstep.testing.process.Commands;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LauncherIT {
    @Test
    void jvmLogLinesDoNotBecomeOptionsOfANode(@TempDir Path directory) throws IOException {
        // The node ends at once, because its data directory is a file.
        Path file = Files.createFile(directory.resolve("data"));
        try (ServerSocket seed = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var builder = new ProcessBuilder(
                    Commands.PROJECT_ROOT.resolve("bin/lockstep").toString(),
                    "node",
                    "--node-id=0",
                    "--seeds=0=127.0.0.1:" + seed.getLocalPort(),
                    "--memory=1g",
                    "--data-dir=" + file);
            builder.environment().put("LOCKSTEP_SKIP_BUILD", "1");
            builder.environment().put("LOCKSTEP_PASSWORD", "swordfish");
            builder.environment().put("LOCKSTEP_CLUSTER_SECRET", "0123456789abcdef".repeat(2));
            builder.environment().put("JAVA_TOOL_OPTIONS", "-Xlog:gc");

            assertThat(Commands.run(builder).output())
                    .doesNotContain("main class")
                    .contains(file.toString());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"--url %s", "--url=%s"})
    void keepsThePasswordOffTheCommandLine(String option) throws IOException {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            server.setSoTimeout(60_000);
            String url = "postgresql://shop:swordfish@127.0.0.1:" + server.getLocalPort() + "/lockstep";
            var builder = new ProcessBuilder(
                    Commands.PROJECT_ROOT.resolve("bin/lockstep").toString());
            builder.command().addAll(Splitter.on(' ').splitToList("verify " + option.formatted(url) + " orders"));
            builder.environment().put("LOCKSTEP_SKIP_BUILD", "1");
            Process process = builder.start();
            try (var _ = server.accept()) {
                assertThat(process.info().commandLine().orElseThrow())
                        .endsWith("verify orders")
                        .doesNotContain("swordfish");
            } finally {
                process.destroyForcibly();
            }
        }
    }
}
