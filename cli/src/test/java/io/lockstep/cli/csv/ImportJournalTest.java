package io.lockstep.cli.csv;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportJournalTest {
    @Test
    void discardsAPartlyWrittenLine(@TempDir Path directory) throws IOException {
        Path path = directory.resolve("journal");
        new ImportJournal(path, "identity", "").markStarted(1);
        // A prefix of "finished 12", as a full disk leaves it.
        Files.writeString(path, "finished 1", StandardOpenOption.APPEND);

        ImportJournal resumed = new ImportJournal(path, "identity", "");
        resumed.markStarted(2);

        assertThat(resumed.wasFinished(1)).isFalse();
        assertThat(new ImportJournal(path, "identity", "").wasStarted(2)).isTrue();
    }
}
