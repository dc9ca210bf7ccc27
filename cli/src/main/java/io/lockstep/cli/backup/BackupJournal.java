package io.lockstep.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The progress of an unfinished backup: one line of JSON with its {@link Start}, then one for each finished {@link Part}.
 * It needs no fsync, because a part that is lost or whose files are damaged is only saved again. Thread-safe.
 */
final class BackupJournal {
    private static final String FILE_NAME = "progress.jsonl";
    private static final JsonMapper JSON = new JsonMapper();

    /**
     * What the backup has read at its cut.
     *
     * @param snapshot the value of {@code lockstep.snapshot}
     * @param sequenceValues the values of the used sequences right after the cut
     */
    record Start(String snapshot, int shardCount, Manifest.StoredFile catalog, Map<String, Long> sequenceValues) {}

    /** The rows of a table in consecutive shards. */
    record Range(String table, int firstShardId, int lastShardId) {}

    record Part(Range range, long textBytes, List<Manifest.DataFile> dataFiles) {}

    private final Path path;
    private final Start start;
    private final Map<Range, Part> partsByRange = new LinkedHashMap<>();

    private BackupJournal(Path directory, Start start) {
        this.path = directory.resolve(FILE_NAME);
        this.start = start;
    }

    static boolean existsIn(Path directory) {
        return Files.exists(directory.resolve(FILE_NAME));
    }

    static BackupJournal create(Path directory, Start start) throws IOException {
        BackupJournal journal = new BackupJournal(directory, start);
        journal.appendLine(start);
        return journal;
    }

    /** Reads the journal in {@code directory}, and deletes the data files that belong to no intact part. */
    static BackupJournal resume(Path directory) throws IOException {
        checkArgument(existsIn(directory), "%s holds no interrupted backup: it has no %s", directory, FILE_NAME);
        // Each line starts with its line break, so a line that was cut off spoils no other.
        List<String> lines = new String(Files.readAllBytes(directory.resolve(FILE_NAME)), UTF_8)
                .strip()
                .lines()
                .toList();
        BackupJournal journal =
                new BackupJournal(directory, JSON.readValue(lines.isEmpty() ? "" : lines.getFirst(), Start.class));
        lines.stream()
                .skip(1)
                .parallel()
                .flatMap(line -> Stream.ofNullable(parseIntactPart(directory, line)))
                .forEachOrdered(part -> journal.partsByRange.put(part.range(), part));
        Set<String> keptNames = journal.listDataFiles().stream()
                .map(dataFile -> dataFile.file().name())
                .collect(Collectors.toSet());
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "rows-*.gz")) {
            for (Path file : files) {
                if (!keptNames.contains(file.getFileName().toString())) {
                    Files.delete(file);
                }
            }
        }
        return journal;
    }

    Start getStart() {
        return start;
    }

    synchronized @Nullable Part findPart(Range range) {
        return partsByRange.get(range);
    }

    synchronized void addPart(Part part) throws IOException {
        appendLine(part);
        partsByRange.put(part.range(), part);
    }

    /** Returns the files of all parts, by table and shard. */
    synchronized List<Manifest.DataFile> listDataFiles() {
        return partsByRange.values().stream()
                .sorted(Comparator.comparing((Part part) -> part.range().table())
                        .thenComparingInt(part -> part.range().firstShardId()))
                .flatMap(part -> part.dataFiles().stream())
                .toList();
    }

    void delete() throws IOException {
        Files.delete(path);
    }

    private static @Nullable Part parseIntactPart(Path directory, String line) {
        try {
            Part part = JSON.readValue(line, Part.class);
            for (Manifest.DataFile dataFile : part.dataFiles()) {
                dataFile.file().readVerified(directory);
            }
            return part;
        } catch (IOException _) {
            return null;
        }
    }

    private void appendLine(Object value) throws IOException {
        Files.writeString(
                path, "\n" + JSON.writeValueAsString(value), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
}
