package io.lockstep.testing.nestmarket;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.lockstep.testing.process.Commands;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LauncherIT {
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
