package io.lockstep.storage;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Compacts a store whose blob files mostly hold deleted values. RocksDB deletes such a file only once a compaction has dropped
 * all its keys, and it schedules compactions by the size of the table files, in which those keys take almost no space.
 */
final class RocksBlobReclaimer {
    private static final long MIN_DELETED_BYTES = 128 << 20;

    /** A compaction rewrites all table files, so the deleted values must repay that. */
    private static final int DELETED_BYTES_PER_TABLE_BYTE = 4;

    private final RocksDB database;
    private final AtomicLong deletedBytes = new AtomicLong();
    private final AtomicBoolean isReclaiming = new AtomicBoolean();
    private volatile long thresholdBytes = MIN_DELETED_BYTES;

    RocksBlobReclaimer(RocksDB database) {
        this.database = database;
    }

    boolean recordDeletedValues(long byteCount) {
        return deletedBytes.addAndGet(byteCount) >= thresholdBytes && isReclaiming.compareAndSet(false, true);
    }

    void reclaimDeletedValues() throws RocksDBException {
        try {
            long tableBytes = database.getLongProperty("rocksdb.live-sst-files-size");
            thresholdBytes = Math.max(MIN_DELETED_BYTES, DELETED_BYTES_PER_TABLE_BYTE * tableBytes);
            if (deletedBytes.get() >= thresholdBytes) {
                deletedBytes.set(0);
                if (database.getLongProperty("rocksdb.live-blob-file-size") > tableBytes) {
                    database.compactRange();
                }
            }
        } finally {
            isReclaiming.set(false);
        }
    }
}
