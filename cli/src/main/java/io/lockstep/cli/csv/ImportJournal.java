package io.lockstep.cli.csv;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Records which chunks of an import have started and finished, so that another run can resume. The first line
 * identifies the import, and each later line is {@code started N}, {@code finished N} or, if the chunk
 * failed without writing a row, {@code aborted N}. Thread-safe.
 */
final class ImportJournal {
    private static final String FORMAT = "lockstep-import 1 ";

    private final Path path;
    private final Multiset<String> earlierLines = HashMultiset.create();

    /** Opens the journal at {@code path}, which must be absent or belong to the import {@code identity}. */
    ImportJournal(Path path, String identity) throws IOException {
        this.path = path;
        if (Files.exists(path)) {
            earlierLines.addAll(Files.readAllLines(path));
            checkArgument(
                    earlierLines.contains(FORMAT + identity),
                    "%s records an unfinished import of other content or into another table; delete it to start again, with --skip-existing to keep the imported rows",
                    path);
        } else {
            appendLine(FORMAT + identity);
        }
    }

    boolean wasStarted(int chunkIndex) {
        return earlierLines.count("started " + chunkIndex) > earlierLines.count("aborted " + chunkIndex);
    }

    boolean wasFinished(int chunkIndex) {
        return earlierLines.contains("finished " + chunkIndex);
    }

    void markStarted(int chunkIndex) throws IOException {
        appendLine("started " + chunkIndex);
    }

    void markFinished(int chunkIndex) throws IOException {
        appendLine("finished " + chunkIndex);
    }

    void markAborted(int chunkIndex) throws IOException {
        appendLine("aborted " + chunkIndex);
    }

    void delete() throws IOException {
        Files.delete(path);
    }

    private synchronized void appendLine(String line) throws IOException {
        Files.writeString(
                path, line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND, StandardOpenOption.SYNC);
    }
}
