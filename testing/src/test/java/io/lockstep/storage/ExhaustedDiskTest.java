package io.lockstep.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.primitives.Ints;
import io.lockstep.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.CompactionStyle;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/** State stores on a disk that is full or refuses writes. */
@Timeout(180)
class ExhaustedDiskTest {
    private static final int ROW_COUNT = 16_000;
    private static final int ROW_BYTES = 1000;

    /** The reserve for the log, and half of the size of the remaining rows. */
    private static final long USABLE_BYTES = (32 << 20) + ROW_COUNT * ROW_BYTES / 4;

    @RegisterExtension
    final KnownBug knownBug = new KnownBug();

    @TempDir
    Path directory;

    @Test
    void deletingScatteredRowsFreesSpace() throws RocksDBException {
        RocksDB.loadLibrary();
        try (Options options = new Options()
                        .setCreateIfMissing(true)
                        .setCompactionStyle(CompactionStyle.UNIVERSAL)
                        .setTargetFileSizeBase(1 << 20);
                WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
                RocksDB database = RocksDB.open(options, directory.toString())) {
            Random random = new Random(1);
            byte[] row = new byte[ROW_BYTES];
            for (int key = 0; key < ROW_COUNT; key++) {
                random.nextBytes(row);
                database.put(writeOptions, Ints.toByteArray(key), row);
            }
            database.compactRange();
            for (int key = 0; key < ROW_COUNT; key += 2) {
                database.delete(writeOptions, Ints.toByteArray(key));
            }
            new RocksSpaceReclaimer(database, writeOptions, () -> USABLE_BYTES).reclaimSpace();
            long storedBytes = database.getLongProperty("rocksdb.live-sst-files-size");

            knownBug.expectFailure("to be less than");
            assertThat(storedBytes).isLessThan(ROW_COUNT * ROW_BYTES * 3 / 4);
        }
    }

    @Test
    void flushOutlastsAFailedWrite() throws IOException {
        try (RocksStateStoreFactory factory = new RocksStateStoreFactory(directory, 16 << 20);
                StateStore store = factory.open("example")) {
            StateStore.Batch batch = store.newBatch();
            batch.put(new byte[1], new byte[1]);
            batch.write();
            // The next table file cannot be created, which RocksDB handles like an exceeded quota.
            for (int fileNumber = 1; fileNumber < 16; fileNumber++) {
                Files.createDirectory(directory.resolve("example/%06d.sst".formatted(fileNumber)));
            }
            Throwable failure = catchThrowable(store::flush);

            knownBug.expectFailure("While open a file for appending");
            assertThat(failure).isNull();
        }
    }
}
