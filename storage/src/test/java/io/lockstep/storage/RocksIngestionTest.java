package io.lockstep.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksIngestionTest {
    private static final String STORE_NAME = "example";

    @TempDir
    Path directory;

    @Test
    void ingestionsAndBatchesApplyInOrder() {
        SplittableRandom random = new SplittableRandom(1);
        NavigableMap<Integer, Integer> lengthsById = new TreeMap<>();
        try (RocksStateStoreFactory factory = new RocksStateStoreFactory(directory, 16 << 20)) {
            try (StateStore store = factory.open(STORE_NAME)) {
                for (int round = 0; round < 60; round++) {
                    Map<Integer, Integer> previous = new TreeMap<>(lengthsById);
                    try (StateSnapshot snapshot = store.openSnapshot()) {
                        if (round % 4 == 0) {
                            StateStore.Batch batch = store.newBatch();
                            batch.deleteRange(Ints.toByteArray(round), Ints.toByteArray(round + 30));
                            batch.write();
                            lengthsById.subMap(round, round + 30).clear();
                        }
                        ingestRandomChanges(store, random, lengthsById);
                        assertThat(scanLengths(snapshot)).isEqualTo(previous);
                    }
                    assertThat(scanLengths(store)).isEqualTo(lengthsById);
                }
            }
            try (StateStore store = factory.open(STORE_NAME)) {
                assertThat(scanLengths(store)).isEqualTo(lengthsById);
            }
        }
    }

    @Test
    void limitedScanGivesUpBehindManyDeletedKeys() {
        try (RocksStateStoreFactory factory = new RocksStateStoreFactory(directory, 16 << 20);
                StateStore store = factory.open(STORE_NAME)) {
            StateStore.Batch batch = store.newBatch();
            for (int id = 0; id < 3000; id++) {
                batch.put(Ints.toByteArray(id), new byte[1]);
                if (id >= 1000 && id < 2000) {
                    batch.delete(Ints.toByteArray(id));
                }
            }
            batch.write();

            for (boolean reverse : new boolean[] {false, true}) {
                assertThat(store.tryScanInPlace(Ints.toByteArray(0), Ints.toByteArray(1010), reverse, 100, _ -> true))
                        .isTrue();
                assertThat(store.tryScanInPlace(Ints.toByteArray(990), Ints.toByteArray(2010), reverse, 100, _ -> true))
                        .isFalse();
            }
        }
    }

    @Test
    void temporaryLinkLeftByCrashDoesNotDamageItsTableFile() throws IOException {
        Path storeDirectory = directory.resolve(STORE_NAME);
        try (RocksStateStoreFactory factory = new RocksStateStoreFactory(directory, 16 << 20)) {
            for (int id = 0; id < 2; id++) {
                ByteSlice key = new ByteSlice().wrap(Ints.toByteArray(id));
                try (StateStore store = factory.open(STORE_NAME)) {
                    store.ingest(output -> output.write(key, key));
                }
                try (DirectoryStream<Path> tables = Files.newDirectoryStream(storeDirectory, "*.sst")) {
                    Files.createLink(
                            storeDirectory.resolve(RocksIngestion.TEMPORARY_FILE_NAME),
                            tables.iterator().next());
                }
            }
            try (StateStore store = factory.open(STORE_NAME)) {
                assertThat(scanLengths(store)).containsOnlyKeys(0, 1);
            }
        }
    }

    private static void ingestRandomChanges(
            StateStore store, SplittableRandom random, Map<Integer, Integer> lengthsById) {
        long seed = random.nextLong();
        store.ingest(output -> {
            SplittableRandom repeatable = new SplittableRandom(seed);
            for (int id = repeatable.nextInt(50); id < 100; id += repeatable.nextInt(1, 10)) {
                int length = repeatable.nextInt(60) == 0
                        ? RocksStateStoreFactory.MIN_WIDE_VALUE_BYTES
                        : repeatable.nextInt(20_000);
                boolean isDeleted = repeatable.nextInt(4) == 0;
                lengthsById.compute(id, (_, _) -> isDeleted ? null : length);
                output.write(
                        new ByteSlice().wrap(Ints.toByteArray(id)),
                        isDeleted ? null : new ByteSlice().wrap(new byte[length]));
            }
        });
    }

    private static Map<Integer, Integer> scanLengths(StateReader reader) {
        Map<Integer, Integer> lengthsById = new TreeMap<>();
        reader.scanInPlace(
                Ints.toByteArray(0),
                Ints.toByteArray(100),
                false,
                true,
                entry -> lengthsById.put(
                                Ints.fromByteArray(entry.getKey().toByteArray()),
                                entry.getValue().length())
                        == null);
        return lengthsById;
    }
}
