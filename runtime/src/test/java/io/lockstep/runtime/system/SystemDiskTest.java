package io.lockstep.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.lockstep.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SystemDiskTest {
    @TempDir
    Path directory;

    @Test
    void readsCachedBytesOnlyWithinOpenFile() throws IOException {
        assumeTrue(Set.of("ext4", "xfs").contains(Files.getFileStore(directory).type()), "needs RWF_NOWAIT");
        byte[] destination = new byte[2];
        DiskFile file = new SystemDisk(directory).open("example");
        try (file) {
            file.write(0, ByteBuffer.wrap(new byte[] {1, 2, 3, 4}));

            assertThat(file.tryReadCached(1, destination)).isTrue();
            assertThat(destination).containsExactly(2, 3);
            assertThat(file.tryReadCached(3, destination)).isFalse();
        }
        assertThat(file.tryReadCached(1, destination)).isFalse();
    }
}
