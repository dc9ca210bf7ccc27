package io.lockstep.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Frees the space of deleted keys on a disk that may have no room for a compaction, which writes all of its output
 * before it deletes its input. Nothing else may modify the database meanwhile. See journal/bugs/disks-and-network/freeing-a-full-disk.md.
 */
final class RocksSpaceReclaimer {
    /** What a compaction leaves free for the log. */
    private static final long MIN_USABLE_BYTES = 32 << 20;

    /** A flush that fails for lack of space would block the store until RocksDB resumes. */
    private static final long MIN_USABLE_BYTES_FOR_FLUSH = 8 << 20;

    /** The stores of a process share one disk, so only one at a time may count on its free space. */
    private static final Object COMPACTION_LOCK = new Object();

    private final RocksDB database;
    private final WriteOptions writeOptions;
    private final LongSupplier usableBytes;
    private long compactedSequence = -1;

    RocksSpaceReclaimer(RocksDB database, WriteOptions writeOptions, LongSupplier usableBytes) {
        this.database = database;
        this.writeOptions = writeOptions;
        this.usableBytes = usableBytes;
    }

    void reclaimSpace() throws RocksDBException {
        // A snapshot may still read the deleted keys.
        if (database.getLatestSequenceNumber() == compactedSequence
                || hasSnapshots()
                || usableBytes.getAsLong() < MIN_USABLE_BYTES_FOR_FLUSH) {
            return;
        }
        // This fails while the store waits for space. A flush at that time could keep it from ever resuming.
        try (WriteBatch emptyBatch = new WriteBatch()) {
            database.write(writeOptions, emptyBatch);
        }
        deleteDeadFiles();
        synchronized (COMPACTION_LOCK) {
            if (fitsLiveData(usableBytes.getAsLong() - MIN_USABLE_BYTES)) {
                database.compactRange();
                compactedSequence = database.getLatestSequenceNumber();
            }
        }
    }

    /** Deletes the table files in whose key range no key exists, which needs no free space. */
    void deleteDeadFiles() throws RocksDBException {
        List<byte[]> rangeBounds = new ArrayList<>();
        for (LiveFileMetaData file : database.getLiveFilesMetaData()) {
            // RocksDB deletes no file of level 0 in this way.
            if (file.level() > 0 && isRangeEmpty(file.smallestKey(), file.largestKey())) {
                rangeBounds.add(file.smallestKey());
                rangeBounds.add(file.largestKey());
            }
        }
        if (rangeBounds.isEmpty()) {
            return;
        }
        // A deleted file may hold the tombstones of keys in other files. New ones, which stay in level 0, replace them.
        try (FlushOptions flushOptions =
                new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
            setAutoCompactionsDisabled(true);
            for (int index = 0; index < rangeBounds.size(); index += 2) {
                database.deleteRange(
                        writeOptions, rangeBounds.get(index), KeyCodec.getSuccessor(rangeBounds.get(index + 1)));
            }
            database.flush(flushOptions);
            if (!hasSnapshots()) {
                database.deleteFilesInRanges(database.getDefaultColumnFamily(), rangeBounds, /* includeEnd= */ true);
            }
        } finally {
            setAutoCompactionsDisabled(false);
        }
    }

    private boolean hasSnapshots() throws RocksDBException {
        return database.getLongProperty("rocksdb.num-snapshots") > 0;
    }

    private void setAutoCompactionsDisabled(boolean isDisabled) throws RocksDBException {
        database.setOptions(MutableColumnFamilyOptions.builder()
                .setDisableAutoCompactions(isDisabled)
                .build());
    }

    private boolean isRangeEmpty(byte[] firstKey, byte[] lastKey) throws RocksDBException {
        try (Slice upperBound = new Slice(KeyCodec.getSuccessor(lastKey));
                ReadOptions options = createReadOptions().setIterateUpperBound(upperBound);
                RocksIterator iterator = database.newIterator(options)) {
            iterator.seek(firstKey);
            iterator.status();
            return !iterator.isValid();
        }
    }

    /** Counts uncompressed bytes, and so overestimates the output of a compaction. */
    private boolean fitsLiveData(long maxBytes) throws RocksDBException {
        byte[] noBytes = {};
        long byteCount = 0;
        try (ReadOptions options = createReadOptions();
                RocksIterator iterator = database.newIterator(options)) {
            for (iterator.seekToFirst(); iterator.isValid() && byteCount <= maxBytes; iterator.next()) {
                byteCount += (long) iterator.key(noBytes) + iterator.value(noBytes);
            }
            iterator.status();
        }
        return byteCount <= maxBytes;
    }

    private static ReadOptions createReadOptions() {
        return new ReadOptions().setFillCache(false).setTotalOrderSeek(true);
    }
}
