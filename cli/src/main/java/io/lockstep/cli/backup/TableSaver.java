package io.lockstep.cli.backup;

import static java.util.Objects.requireNonNull;

import io.lockstep.cli.backup.BackupJournal.Part;
import io.lockstep.cli.backup.BackupJournal.Range;
import io.lockstep.cli.backup.Manifest.DataFile;
import io.lockstep.cli.backup.Manifest.StoredFile;
import io.lockstep.cli.transfer.Database;
import io.lockstep.cli.transfer.RowProgress;
import io.lockstep.pgwire.copy.CopyTranscoder;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.postgresql.copy.CopyOut;

/** Saves the rows of a backup over several connections, in parts that can be repeated one by one. */
final class TableSaver {
    private static final int DATA_FILE_BYTES = 16 << 20;

    /** If the first shard has less of a table, one connection saves all the others, to avoid many tiny files. */
    private static final int MIN_TEXT_BYTES_PER_PART = 256 << 10;

    private final Path directory;
    private final RetryingWorkers workers;
    private final Catalog catalog;
    private final BackupJournal journal;
    private final RowProgress progress;
    private final AtomicInteger nextFileNumber = new AtomicInteger();

    TableSaver(Path directory, RetryingWorkers workers, Catalog catalog, BackupJournal journal, RowProgress progress) {
        this.directory = directory;
        this.workers = workers;
        this.catalog = catalog;
        this.journal = journal;
        this.progress = progress;
    }

    /** Adds the parts that the journal lacks. */
    void saveTables() throws IOException, SQLException, InterruptedException {
        List<Range> firstShards = catalog.tables().stream()
                .filter(Table::hasPrimaryKey)
                .map(table -> new Range(table.name(), 0, 0))
                .toList();
        saveRanges(firstShards);
        saveRanges(firstShards.stream()
                .map(range -> requireNonNull(journal.findPart(range)))
                // The largest tables come first, so that the last parts are short.
                .sorted(Comparator.comparingLong(Part::textBytes).reversed())
                .flatMap(this::divideOtherShards)
                .toList());
    }

    private Stream<Range> divideOtherShards(Part firstShard) {
        String table = firstShard.range().table();
        int lastShardId = journal.getStart().shardCount() - 1;
        return firstShard.textBytes() < MIN_TEXT_BYTES_PER_PART && lastShardId > 0
                ? Stream.of(new Range(table, 1, lastShardId))
                : IntStream.rangeClosed(1, lastShardId).mapToObj(shardId -> new Range(table, shardId, shardId));
    }

    private void saveRanges(List<Range> ranges) throws IOException, SQLException, InterruptedException {
        workers.runAll(
                ranges.stream().filter(range -> journal.findPart(range) == null).toList(),
                (connection, range) -> journal.addPart(connection.run(database -> savePart(database, range))));
    }

    private Part savePart(Database database, Range range) throws IOException, SQLException {
        Table table = requireNonNull(catalog.findTable(range.table()));
        CopyTranscoder transcoder = new CopyTranscoder(table, /* keepsStoredSpaces= */ true);
        CopyOut copy = database.getCopyManager()
                .copyOut("COPY (EXPORT " + table.storageId() + " SHARDS " + range.firstShardId() + " TO "
                        + range.lastShardId() + " AT '"
                        + journal.getStart().snapshot().replace("'", "''") + "') TO STDOUT (FORMAT packed)");
        List<DataFile> dataFiles = new ArrayList<>();
        ByteWriter text = new ByteWriter();
        long textBytes = 0;
        try {
            while (copy.isActive()) {
                text.reset();
                long rowCount = 0;
                for (byte[] row; text.size() < DATA_FILE_BYTES && (row = copy.readFromCopy()) != null; rowCount++) {
                    transcoder.writeText(row, text);
                }
                if (rowCount > 0) {
                    dataFiles.add(new DataFile(table.name(), rowCount, writeDataFile(text)));
                    textBytes += text.size();
                    progress.advance(rowCount);
                }
            }
        } catch (SQLException e) {
            for (DataFile dataFile : dataFiles) {
                Files.delete(directory.resolve(dataFile.file().name()));
                progress.advance(-dataFile.rowCount());
            }
            throw e;
        }
        return new Part(range, textBytes, dataFiles);
    }

    private StoredFile writeDataFile(ByteWriter text) throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output = new FastGzipOutputStream(compressed)) {
            output.write(text.array(), 0, text.size());
        }
        String name;
        do {
            name = String.format(Locale.ROOT, "rows-%06d.gz", nextFileNumber.getAndIncrement());
        } while (Files.exists(directory.resolve(name)));
        return StoredFile.write(directory, name, compressed.toByteArray());
    }

    private static final class FastGzipOutputStream extends GZIPOutputStream {
        FastGzipOutputStream(OutputStream output) throws IOException {
            super(output, 1 << 16);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }
}
