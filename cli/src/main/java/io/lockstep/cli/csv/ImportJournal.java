package io.lockstep.cli.csv;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Utf8;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.lockstep.runtime.system.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * Records which chunks of an import have started and finished, so that another run can resume. The first two
 * lines identify the import and its options, and each later line is {@code started N}, {@code finished N} or, if the chunk
 * failed without writing a row, {@code aborted N}. Thread-safe.
 */
final class ImportJournal {
    private static final String FORMAT = "lockstep-import 1 ";
    private static final String OPTIONS_PREFIX = "options ";

    private final Path path;
    private final Multiset<String> earlierLines = HashMultiset.create();

    /**
     * Opens the journal at {@code path}, which must be absent or belong to the import {@code identity}.
     *
     * @param options those that determine the values of the rows and the boundaries of the chunks
     */
    ImportJournal(Path path, String identity, String options) throws IOException {
        this.path = path;
        if (Files.exists(path)) {
            earlierLines.addAll(recoverLines());
            checkArgument(
                    earlierLines.contains(FORMAT + identity),
                    "%s records an unfinished import of other content or into another table; delete it to start again, with --skip-existing to keep the imported rows",
                    path);
            for (String line : earlierLines) {
                checkArgument(
                        !line.startsWith(OPTIONS_PREFIX) || line.equals(OPTIONS_PREFIX + options),
                        "%s records an unfinished import; resume it with the same %s",
                        path,
                        line);
            }
        } else {
            appendLine(FORMAT + identity + "\n" + OPTIONS_PREFIX + options);
            DurableFiles.syncParent(path);
        }
    }

    boolean wasStarted(int chunkIndex) {
        return earlierLines.count("started " + chunkIndex) > earlierLines.count("aborted " + chunkIndex);
    }

    boolean wasFinished(int chunkIndex) {
        return earlierLines.contains("finished " + chunkIndex);
    }

    boolean hasFinishedChunks() {
        return earlierLines.stream().anyMatch(line -> line.startsWith("finished "));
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

    /** Truncates a partly written last line, whose number may be a prefix of the intended one. */
    private List<String> recoverLines() throws IOException {
        String text = Files.readString(path);
        String completeText = text.substring(0, text.lastIndexOf('\n') + 1);
        // A file that is not a journal must stay unchanged.
        if (text.startsWith(FORMAT)) {
            try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
                channel.truncate(Utf8.encodedLength(completeText));
            }
        }
        return completeText.lines().toList();
    }

    private synchronized void appendLine(String line) throws IOException {
        Files.writeString(
                path, line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND, StandardOpenOption.SYNC);
    }
}
