package io.lockstep.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.cli.backup.Manifest.StoredFile;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManifestTest {
    @Test
    void readsFileNamesWithTheDigitsOfAnyLocaleButNoPaths(@TempDir Path directory) throws IOException {
        byte[] content = {1};
        assertThat(StoredFile.write(directory, "rows-000000.gz", content).readVerified(directory))
                .isEqualTo(content);
        // Whether the JVM can open such a file depends on the encoding of its locale.
        assertThatThrownBy(() -> new StoredFile("rows-٠٠٠٠٠١.gz", "").readVerified(directory))
                .hasMessageNotContaining("invalid file");
        assertThatThrownBy(() -> new StoredFile("rows/../../secret", "").readVerified(directory))
                .hasMessageContaining("invalid file");
    }
}
