package io.lockstep.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.CompactionStyle;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteOptions;

class RocksSpaceReclaimerTest {
    private static final int KEY_COUNT = 200;

    @TempDir
    Path directory;

    /** A file of tombstones is dead too, and deleting it must not uncover the keys in an older, wider file. */
    @Test
    void deletingDeadFilesChangesNoKey() throws RocksDBException {
        RocksDB.loadLibrary();
        Random random = new Random(1);
        int deletedFileCount = 0;
        for (int run = 0; run < 20; run++) {
            Path path = directory.resolve("store-" + run);
            NavigableSet<Integer> expectedKeys = new TreeSet<>();
            try (Options options = new Options()
                            .setCreateIfMissing(true)
                            .setCompactionStyle(CompactionStyle.UNIVERSAL)
                            .setLevel0FileNumCompactionTrigger(10);
                    WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
                    RocksDB database = RocksDB.open(options, path.toString())) {
                for (int step = 0; step < 4; step++) {
                    ingestRandomRange(database, options, random, step % 2 == 1, expectedKeys);
                }
                List<String> fileNames = listFileNames(database);
                new RocksSpaceReclaimer(database, writeOptions, path.toFile()::getUsableSpace).deleteDeadFiles();
                fileNames.removeAll(listFileNames(database));
                deletedFileCount += fileNames.size();
                assertThat(listKeys(database)).as("run %s", run).containsExactlyElementsOf(expectedKeys);
            }
        }
        assertThat(deletedFileCount).isGreaterThan(20);
    }

    private void ingestRandomRange(
            RocksDB database, Options options, Random random, boolean isDeletion, NavigableSet<Integer> expectedKeys)
            throws RocksDBException {
        String file = directory.resolve("ingested.sst").toString();
        int firstKey = random.nextInt(KEY_COUNT);
        int lastKey = random.nextInt(firstKey, KEY_COUNT);
        try (EnvOptions fileOptions = new EnvOptions();
                SstFileWriter writer = new SstFileWriter(fileOptions, options);
                IngestExternalFileOptions ingestion = new IngestExternalFileOptions()) {
            writer.open(file);
            for (int key = firstKey; key <= lastKey; key++) {
                if (isDeletion) {
                    writer.delete(Ints.toByteArray(key));
                    expectedKeys.remove(key);
                } else {
                    writer.put(Ints.toByteArray(key), new byte[1]);
                    expectedKeys.add(key);
                }
            }
            writer.finish();
            database.ingestExternalFile(List.of(file), ingestion);
        }
    }

    private static List<String> listFileNames(RocksDB database) {
        return new ArrayList<>(database.getLiveFilesMetaData().stream()
                .map(LiveFileMetaData::fileName)
                .toList());
    }

    private static List<Integer> listKeys(RocksDB database) {
        List<Integer> keys = new ArrayList<>();
        try (RocksIterator iterator = database.newIterator()) {
            for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
                keys.add(Ints.fromByteArray(iterator.key()));
            }
        }
        return keys;
    }
}
