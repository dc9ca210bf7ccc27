package io.lockstep.testing.nestmarket;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.PortRange;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseArchiveIT {
    @Test
    void runsTheDemoOutsideTheCheckout(@TempDir Path directory) throws IOException {
        try (DirectoryStream<Path> archives =
                        Files.newDirectoryStream(Commands.PROJECT_ROOT.resolve("cli/target"), "*.tar.gz");
                PortRange ports = PortRange.reserve()) {
            Commands.run(
                            "tar",
                            "-xzf",
                            Iterables.getOnlyElement(archives).toString(),
                            "--strip-components=1",
                            "-C",
                            directory.toString())
                    .requireSuccess();
            String output = Commands.run(
                            directory.resolve("bin/lockstep").toString(),
                            "demo",
                            "--customers=400",
                            "--port=" + ports.firstPort())
                    .requireSuccess();
            assertThat(output).contains("order_history: equal", "Every check held");
        }
    }
}
