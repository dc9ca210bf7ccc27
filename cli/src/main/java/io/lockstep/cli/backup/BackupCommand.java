package io.lockstep.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import io.lockstep.cli.backup.Manifest.DataFile;
import io.lockstep.cli.backup.Manifest.StoredFile;
import io.lockstep.cli.transfer.Database;
import io.lockstep.cli.transfer.RowProgress;
import io.lockstep.client.UrlOption;
import io.lockstep.pgwire.copy.CopyTranscoder;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.runtime.system.DurableFiles;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Sequence;
import io.lockstep.sql.catalog.Table;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.postgresql.copy.CopyOut;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code lockstep backup}: copies the catalog and every table in one read-only transaction, and so at one cut. */
@Command(
        name = "backup",
        description =
                "Save the schema, users, sequences and all table rows at one cut, while the cluster serves traffic.")
@SuppressWarnings("NullAway.Init") // picocli sets the required fields.
public final class BackupCommand implements Callable<Integer> {
    private static final int DATA_FILE_BYTES = 16 << 20;
    private static final Duration SNAPSHOT_RETRY_DELAY = Duration.ofMillis(50);

    /** The values of the used sequences by name, and how often any sequence has been moved back. */
    private record SequenceState(Map<String, Long> values, long resetCount) {}

    /** The catalog of a cut, and the values of its sequences right after that cut. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Snapshot(Catalog catalog, byte[] encodedCatalog, Map<String, Long> sequenceValues) {
        /** Returns for each sequence its own value or that in {@code otherValues}, whichever it generates later. */
        Map<String, Long> selectFurthestValues(Map<String, Long> otherValues) {
            Map<String, Long> values = new TreeMap<>(sequenceValues);
            for (Sequence sequence : catalog.sequences()) {
                Long other = otherValues.get(sequence.name());
                if (other != null) {
                    values.merge(sequence.name(), other, sequence.increment() > 0 ? Math::max : Math::min);
                }
            }
            return values;
        }
    }

    @Mixin
    UrlOption source;

    @Parameters(paramLabel = "DIR", description = "A new or empty directory.")
    Path directory;

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        try (Database database = Database.connect(source.parseUrl(), 0)) {

            Snapshot snapshot = beginSnapshot(database);
            Catalog catalog = snapshot.catalog();
            Database.checkFeatureVersion(catalog);
            checkArgument(!catalog.users().isEmpty(), "a backup needs the admin privilege");
            createPrivateDirectory();

            List<DataFile> dataFiles = copyTables(database, catalog);
            Map<String, Long> sequenceValues =
                    snapshot.selectFurthestValues(fetchSequenceState(database).values());
            database.execute("COMMIT");
            if (!database.fetchCatalog().tables().stream()
                    .map(BackupCommand::identifyRevision)
                    .toList()
                    .containsAll(catalog.tables().stream()
                            .map(BackupCommand::identifyRevision)
                            .toList())) {
                throw new IOException("a table was altered, truncated or dropped during the backup; run it again");
            }

            StoredFile catalogFile = StoredFile.write(directory, "catalog.bin", snapshot.encodedCatalog());
            Manifest manifest = new Manifest(
                    Manifest.FORMAT_VERSION, Instant.now().toString(), catalogFile, dataFiles, sequenceValues);
            manifest.write(directory);
            System.out.println("Saved " + manifest.countRows() + " rows of "
                    + catalog.tables().size() + " tables in " + directory + ".");
            return 0;
        }
    }

    /** Starts a transaction at a cut that covers every acknowledged change. */
    private static Snapshot beginSnapshot(Database database) throws SQLException, InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (true) {
            // Sequences cannot be read at a cut, so they are read before and after it.
            SequenceState beforeCut = fetchSequenceState(database);
            database.execute("BEGIN READ ONLY");
            try {
                byte[] encodedCatalog = database.fetchEncodedCatalog();
                SequenceState afterCut = fetchSequenceState(database);
                Snapshot snapshot =
                        new Snapshot(Codec.of(Catalog.class).decode(encodedCatalog), encodedCatalog, afterCut.values());
                if (afterCut.resetCount() != beforeCut.resetCount()) {
                    throw new SQLException(
                            "a sequence was reset at the start of the backup", SqlState.SERIALIZATION_FAILURE);
                }
                return snapshot;
            } catch (SQLException e) {
                if (stopwatch.elapsed().compareTo(Database.WAIT_TIMEOUT) > 0
                        || !SqlState.SERIALIZATION_FAILURE.equals(e.getSQLState())) {
                    throw e;
                }
                // The cut has uncommitted DDL, or its sequence values are unknown.
                database.execute("ROLLBACK");
                Thread.sleep(SNAPSHOT_RETRY_DELAY);
            }
        }
    }

    private static List<Integer> identifyRevision(Table table) {
        return List.of(table.storageId(), table.revision());
    }

    private void createPrivateDirectory() throws IOException {
        try (Stream<Path> entries = Files.list(DurableFiles.createDirectories(directory))) {
            checkArgument(entries.findAny().isEmpty(), "directory %s is not empty", directory);
        }
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    }

    private List<DataFile> copyTables(Database database, Catalog catalog) throws IOException, SQLException {
        List<DataFile> dataFiles = new ArrayList<>();

        try (RowProgress progress = new RowProgress("Saving", RowProgress.UNKNOWN_TOTAL)) {
            for (Table table : catalog.tables()) {
                if (!table.hasPrimaryKey()) {
                    continue;
                }
                CopyOut copy = database.getCopyManager()
                        .copyOut("COPY " + Database.formatTarget(table, table.getVisibleColumns())
                                + " TO STDOUT (FORMAT packed)");
                BiConsumer<byte[], ByteWriter> lineWriter =
                        new CopyTranscoder(table, /* keepsStoredSpaces= */ true)::writeText;
                while (copy.isActive()) {
                    dataFiles.add(writeDataFile(copy, lineWriter, table, "rows-%06d.gz".formatted(dataFiles.size())));
                    progress.advance(dataFiles.getLast().rowCount());
                }
            }
        }
        return dataFiles;
    }

    private DataFile writeDataFile(
            CopyOut copy, BiConsumer<byte[], ByteWriter> lineWriter, Table table, String fileName)
            throws IOException, SQLException {
        ByteWriter text = new ByteWriter();
        long rowCount = 0;
        for (byte[] row; text.size() < DATA_FILE_BYTES && (row = copy.readFromCopy()) != null; rowCount++) {
            lineWriter.accept(row, text);
        }
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output = new FastGzipOutputStream(compressed)) {
            output.write(text.array(), 0, text.size());
        }
        return new DataFile(table.name(), rowCount, StoredFile.write(directory, fileName, compressed.toByteArray()));
    }

    private static SequenceState fetchSequenceState(Database database) throws SQLException {
        Map<String, Long> values = new TreeMap<>();
        long resetCount = 0;
        try (Statement statement = database.connection().createStatement();
                ResultSet rows = statement.executeQuery("SELECT * FROM lockstep.sequences")) {
            boolean hasResetCount = rows.getMetaData().getColumnCount() > 2;
            while (rows.next()) {
                if (rows.getObject("last_value") instanceof Long value) {
                    values.put(rows.getString("sequence_name"), value);
                }
                // The node reads the counters in batches, and the highest count is that of the last one.
                resetCount = Math.max(resetCount, hasResetCount ? rows.getLong("cluster_reset_count") : 0);
            }
        }
        return new SequenceState(values, resetCount);
    }

    private static final class FastGzipOutputStream extends GZIPOutputStream {
        FastGzipOutputStream(OutputStream output) throws IOException {
            super(output, 1 << 16);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }
}
