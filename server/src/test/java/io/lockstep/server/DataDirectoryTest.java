package io.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
    @TempDir
    Path directory;

    @Test
    void keepsTheShardLaneCountOfItsFirstStart() throws IOException {
        assertThat(openWithLaneCount(6)).isEqualTo(6);
        assertThat(openWithLaneCount(1)).isEqualTo(6);
    }

    @Test
    void directoryOfTheFirstReleaseHasOneShardLane() throws IOException {
        Files.writeString(directory.resolve("identity"), "format 1, node 3");

        assertThat(openWithLaneCount(6)).isEqualTo(1);
    }

    @Test
    void makesAnExistingDirectoryPrivate() throws IOException {
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));

        openWithLaneCount(1);

        assertThat(Files.getPosixFilePermissions(directory)).isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"identity", "cluster/owner"})
    void repairsAFlippedBitAtEveryOffset(String fileName) throws IOException {
        openWithLaneCount(2);
        Path file = directory.resolve(fileName);
        byte[] original = Files.readAllBytes(file);
        for (int offset = 0; offset < original.length; offset++) {
            byte[] damaged = original.clone();
            damaged[offset] ^= 1;
            Files.write(file, damaged);
            assertThat(openWithLaneCount(6)).isEqualTo(2);
            assertThat(file).hasBinaryContent(original);
        }
    }

    @Test
    void openingRaisesTheFormatSoThatEarlierReleasesRefuseIt() throws IOException {
        Files.writeString(directory.resolve("identity"), "format 1, node 3, 2 shard lanes");

        assertThat(openWithLaneCount(6)).isEqualTo(2);
        assertThat(directory.resolve("identity")).hasContent("format 2, node 3, 2 shard lanes");
    }

    @Test
    void refusesALaterFormat() throws IOException {
        Files.writeString(directory.resolve("identity"), "format 3, node 3");

        assertThatThrownBy(() -> openWithLaneCount(1)).hasMessageContaining("belongs to format 3, node 3");
    }

    @Test
    void refusesAnotherNode() throws IOException {
        openWithLaneCount(2);

        assertThatThrownBy(() -> new DataDirectory(directory, 4, 2))
                .hasMessageContaining("belongs to format 2, node 3");
    }

    private int openWithLaneCount(int newShardLaneCount) throws IOException {
        try (DataDirectory opened = new DataDirectory(directory, 3, newShardLaneCount)) {
            return opened.shardLaneCount();
        }
    }
}
