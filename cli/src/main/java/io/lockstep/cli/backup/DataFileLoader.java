package io.lockstep.cli.backup;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lockstep.cli.backup.Manifest.DataFile;
import io.lockstep.cli.transfer.Database;
import io.lockstep.pgwire.copy.CopyTranscoder;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.storage.KeyCodec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** Copies the data files of a backup into their tables. Thread-safe. */
final class DataFileLoader {
    /** A node has the memory for one session that writes the largest rows, so a file with a wider row loads alone. */
    private static final int MAX_CONCURRENT_ROW_BYTES = 1 << 20;

    /** Leaves room in a transaction for the row itself. */
    private static final int MAX_INDEX_BYTES_PER_ROW = 20 << 20;

    private final Path directory;
    private final Catalog catalog;
    private final boolean keepsStoredSpaces;
    private final ReadWriteLock wideRowLock = new ReentrantReadWriteLock(true);

    DataFileLoader(Path directory, Catalog catalog, int formatVersion) {
        this.directory = directory;
        this.catalog = catalog;
        keepsStoredSpaces = formatVersion != Manifest.PADDED_FORMAT_VERSION;
    }

    /**
     * Returns false if the file needs {@link #reloadTable}.
     *
     * @param isRepeated whether an earlier attempt may have loaded some of its rows
     */
    boolean tryLoadFile(Database database, DataFile dataFile, boolean isRepeated) throws IOException, SQLException {
        Table table = requireNonNull(catalog.findTable(dataFile.table()));
        boolean hasPaddedKeys = !new PaddedKeys(table).isEmpty();
        boolean identifiesRows =
                table.getVisibleColumns().containsAll(table.primaryKey()) && (keepsStoredSpaces || !hasPaddedKeys);
        if (isRepeated && !identifiesRows) {
            return false;
        }
        try {
            long rowCount = copyRows(database, table, dataFile, _ -> {});
            boolean isComplete = isRepeated || rowCount == dataFile.rowCount();
            checkState(isComplete || hasPaddedKeys, "loaded %s rows from %s", rowCount, dataFile);
            return isComplete;
        } catch (SQLException e) {
            if (!SqlState.UNIQUE_VIOLATION.equals(e.getSQLState()) || !hasPaddedKeys) {
                throw e;
            }
            return false;
        }
    }

    /** Empties a table and loads all its files, which takes memory for each of its {@link PaddedKeys}. Returns any warning. */
    Optional<String> reloadTable(Database database, List<DataFile> dataFiles) throws IOException, SQLException {
        Table table = requireNonNull(catalog.findTable(dataFiles.getFirst().table()));
        PaddedKeys keys = new PaddedKeys(table);
        database.execute("TRUNCATE " + Database.qualifyName(table.name()));
        for (DataFile dataFile : dataFiles) {
            long rowCount = copyRows(database, table, dataFile, keys::separateKeys);
            checkState(rowCount == dataFile.rowCount(), "loaded %s rows from %s", rowCount, dataFile);
        }
        return keys.getChangedRowCount() == 0
                ? Optional.empty()
                : Optional.of(
                        "%d rows of table \"%s\" repeat a char(n) key except for trailing spaces, and the backup does not say which row had them; check the rows that reference them"
                                .formatted(keys.getChangedRowCount(), table.name()));
    }

    /** Returns the number of rows whose primary key was new. */
    private long copyRows(Database database, Table table, DataFile dataFile, Consumer<@Nullable Object[]> editor)
            throws IOException, SQLException {
        byte[] text = readText(dataFile);
        CopyTranscoder transcoder = new CopyTranscoder(table, keepsStoredSpaces);
        ByteWriter packed = new ByteWriter();
        boolean hasWideRow = false;
        for (int offset = 0; offset < text.length; ) {
            int rowStart = packed.size();
            offset = transcoder.writePacked(text, offset, editor, packed);
            hasWideRow |= packed.size() - rowStart > MAX_CONCURRENT_ROW_BYTES;
        }
        String sql = "COPY " + Database.formatTarget(table, table.getVisibleColumns()) + " FROM STDIN (FORMAT packed)";
        Lock lock = hasWideRow ? wideRowLock.writeLock() : wideRowLock.readLock();
        lock.lock();
        try {
            return database.getCopyManager().copyIn(sql, new ByteArrayInputStream(packed.array(), 0, packed.size()));
        } finally {
            lock.unlock();
        }
    }

    /** Returns whether a row of {@code dataFile} cannot be written with its index entries, which only a later index allows. */
    boolean hasOversizedIndexEntries(DataFile dataFile) throws IOException {
        Table table = requireNonNull(catalog.findTable(dataFile.table()));
        int indexCount = table.localIndexes().size();
        if (indexCount < 2) {
            return false;
        }
        byte[] text = readText(dataFile);
        for (int start = 0, end = 0; end < text.length; end++) {
            if (text[end] == '\n') {
                if (end - start > MAX_INDEX_BYTES_PER_ROW / indexCount
                        && countIndexBytes(
                                        table, new CopyTranscoder(table, keepsStoredSpaces).parseLine(text, start, end))
                                > MAX_INDEX_BYTES_PER_ROW) {
                    return true;
                }
                start = end + 1;
            }
        }
        return false;
    }

    private static long countIndexBytes(Table table, @Nullable Object[] visibleValues) {
        return table.localIndexes().stream()
                .map(index -> index.getColumns().stream()
                        .mapToInt(table.getVisibleColumns()::indexOf)
                        .toArray())
                .mapToLong(fields -> KeyCodec.encodeColumns(visibleValues, fields).length)
                .sum();
    }

    private byte[] readText(DataFile dataFile) throws IOException {
        try (InputStream text =
                new GZIPInputStream(new ByteArrayInputStream(dataFile.file().readVerified(directory)), 1 << 16)) {
            return text.readAllBytes();
        }
    }
}
