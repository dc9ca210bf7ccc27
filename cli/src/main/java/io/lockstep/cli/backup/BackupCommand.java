package io.lockstep.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import io.lockstep.cli.backup.Manifest.StoredFile;
import io.lockstep.cli.transfer.Database;
import io.lockstep.cli.transfer.RetryingConnection;
import io.lockstep.cli.transfer.RowProgress;
import io.lockstep.client.DatabaseUrl;
import io.lockstep.client.UrlOption;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.runtime.system.DurableFiles;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Sequence;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lockstep backup}: copies the catalog and every table at one cut. */
@Command(
        name = "backup",
        description =
                "Save the schema, users, sequences and all table rows at one cut, while the cluster serves traffic.")
@SuppressWarnings("NullAway.Init") // picocli sets the required fields.
public final class BackupCommand implements Callable<Integer> {
    private static final Duration SNAPSHOT_RETRY_DELAY = Duration.ofMillis(50);

    /** The values of the used sequences by name, and how often any sequence has been moved back. */
    private record SequenceState(Map<String, Long> values, long resetCount) {}

    /** A cut with its catalog, and the values of its sequences right after it. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Snapshot(String text, int shardCount, byte[] encodedCatalog, Map<String, Long> sequenceValues) {}

    @Mixin
    UrlOption source;

    @Parameters(paramLabel = "DIR", description = "A new or empty directory.")
    Path directory;

    @Option(
            names = "--jobs",
            description = "Number of connections. Default: one per core, at most 16.",
            showDefaultValue = Help.Visibility.NEVER)
    int connectionCount = Math.min(16, Runtime.getRuntime().availableProcessors());

    @Option(names = "--resume", description = "Continue the interrupted backup in DIR, at its cut.")
    boolean resumes;

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        DatabaseUrl url = source.parseUrl();
        var workers = new RetryingWorkers(url, connectionCount);
        checkArgument(
                resumes || !BackupJournal.existsIn(directory),
                "directory %s holds an interrupted backup; continue it with --resume, or choose another directory",
                directory);
        BackupJournal journal = resumes ? BackupJournal.resume(directory) : startBackup(url);
        BackupJournal.Start start = journal.getStart();
        Catalog catalog = Codec.of(Catalog.class).decode(start.catalog().readVerified(directory));
        Map<String, Long> laterValues;
        String readConsistency;
        try (RowProgress progress = new RowProgress("Saving", RowProgress.UNKNOWN_TOTAL);
                RetryingConnection connection = new RetryingConnection(url, 0)) {
            new TableSaver(directory, workers, catalog, journal, progress).saveTables();
            laterValues = connection.run(BackupCommand::fetchSequenceState).values();
            readConsistency = connection.run(BackupCommand::fetchReadConsistency);
        } catch (SQLException e) {
            throw addAdvice(e);
        }
        Manifest manifest = new Manifest(
                Manifest.FORMAT_VERSION,
                Instant.now().toString(),
                start.catalog(),
                journal.listDataFiles(),
                selectFurthestValues(catalog, start.sequenceValues(), laterValues),
                readConsistency);
        manifest.write(directory);
        journal.delete();
        System.out.println("Saved " + manifest.countRows() + " rows of "
                + catalog.tables().size() + " tables in " + directory + ".");
        return 0;
    }

    private BackupJournal startBackup(DatabaseUrl url) throws IOException, SQLException, InterruptedException {
        try (Database database = Database.connect(url, 0)) {
            Snapshot snapshot = beginSnapshot(database);
            createPrivateDirectory();
            StoredFile catalogFile = StoredFile.write(directory, "catalog.bin", snapshot.encodedCatalog());
            return BackupJournal.create(
                    directory,
                    new BackupJournal.Start(
                            snapshot.text(), snapshot.shardCount(), catalogFile, snapshot.sequenceValues()));
        }
    }

    private static SQLException addAdvice(SQLException cause) {
        String advice = SqlState.SNAPSHOT_TOO_OLD.equals(cause.getSQLState())
                ? "the cut of the backup has expired, or one of its tables was truncated or dropped; start a new backup"
                : "the backup is incomplete; continue it with --resume";
        return new SQLException(advice + ": " + cause.getMessage(), cause.getSQLState());
    }

    /** Returns for each sequence of {@code catalog} the one of its two values that it generates later. */
    private static Map<String, Long> selectFurthestValues(
            Catalog catalog, Map<String, Long> firstValues, Map<String, Long> otherValues) {
        Map<String, Long> values = new TreeMap<>(firstValues);
        for (Sequence sequence : catalog.sequences()) {
            Long other = otherValues.get(sequence.name());
            if (other != null) {
                values.merge(sequence.name(), other, sequence.increment() > 0 ? Math::max : Math::min);
            }
        }
        return values;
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
                if (afterCut.resetCount() != beforeCut.resetCount()) {
                    throw new SQLException(
                            "a sequence was reset at the start of the backup", SqlState.SERIALIZATION_FAILURE);
                }
                Catalog catalog = Codec.of(Catalog.class).decode(encodedCatalog);
                Database.checkFeatureVersion(catalog);
                checkArgument(!catalog.users().isEmpty(), "a backup needs the admin privilege");
                try (Statement statement = database.connection().createStatement();
                        ResultSet row = statement.executeQuery("SELECT snapshot, shard_count FROM lockstep.snapshot")) {
                    checkState(row.next(), "lockstep.snapshot returned no row");
                    return new Snapshot(row.getString(1), row.getInt(2), encodedCatalog, afterCut.values());
                }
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

    private void createPrivateDirectory() throws IOException {
        try (Stream<Path> entries = Files.list(DurableFiles.createDirectories(directory))) {
            checkArgument(entries.findAny().isEmpty(), "directory %s is not empty", directory);
        }
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    }

    private static String fetchReadConsistency(Database database) throws SQLException {
        try (Statement statement = database.connection().createStatement();
                ResultSet row = statement.executeQuery("SHOW read_consistency")) {
            checkState(row.next(), "SHOW read_consistency returned no row");
            return row.getString(1);
        }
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
}
