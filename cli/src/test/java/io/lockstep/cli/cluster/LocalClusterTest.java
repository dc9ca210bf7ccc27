package io.lockstep.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
    @Test
    void settingsCanChangeUntilANodeHasData(@TempDir Path directory) throws IOException {
        LocalCluster.configure(directory, Map.of("port", "6000"));
        LocalCluster cluster = LocalCluster.configure(directory, Map.of("port", "7000"));
        assertThat(Files.readString(cluster.urlFile())).contains(":7000/");
        assertThat(Files.readString(cluster.environmentFile())).contains("PGPORT=7000 ");
        assertThat(Files.getPosixFilePermissions(cluster.environmentFile()))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));

        Files.createDirectory(directory.resolve("node-1"));

        assertThatThrownBy(() -> LocalCluster.configure(directory, Map.of("port", "8000")))
                .hasMessageContaining("was created with --port 7000");
    }

    @Test
    void newClusterOverwritesNoFile(@TempDir Path directory) throws IOException {
        Path existing = Files.writeString(directory.resolve("password"), "unrelated");

        assertThatThrownBy(() -> LocalCluster.configure(directory, Map.of())).hasMessageContaining("would overwrite");
        assertThat(existing).hasContent("unrelated");
    }
}
