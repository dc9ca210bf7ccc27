package io.lockstep.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RocksStateStoreTest {
    @TempDir
    Path directory;

    @Test
    void reclaimsSpaceOfShortLivedValues() throws IOException {
        byte[] segment = new byte[256 << 10];
        new Random(1).nextBytes(segment);
        try (RocksStateStoreFactory factory = new RocksStateStoreFactory(directory, 16 << 20)) {
            try (StateStore store = factory.openWithShortLivedValues("segments")) {
                for (int key = 0; key < 120; key++) {
                    StateStore.Batch batch = store.newBatch();
                    batch.put(createKey(key), segment);
                    batch.deleteRange(createKey(1), createKey(key));
                    batch.write();
                    store.flush();
                }
                assertThat(Stream.of(createKey(0), createKey(1), createKey(119)).map(store::get))
                        .containsExactly(segment, null, segment);
            }
        }
        // RocksDB stops writes before 36 flushes await compaction.
        assertThat(MoreFiles.listFiles(directory.resolve("segments")).stream()
                        .mapToLong(path -> path.toFile().length())
                        .sum())
                .isLessThan(50L * segment.length);
    }

    @Test
    void appliesALargeBatchInOrderAndReclaimsItsSpace() throws IOException {
        byte[] value = new byte[1 << 20];
        new Random(1).nextBytes(value);
        try (RocksStateStoreFactory factory = new RocksStateStoreFactory(directory, 16 << 20);
                StateStore store = factory.openWithShortLivedValues("example")) {
            StateStore.Batch insertion = store.newBatch();
            IntStream.range(0, 20).forEach(key -> insertion.put(createKey(key), value));
            insertion.deleteRange(createKey(1), createKey(4));
            insertion.put(createKey(2), value, 7, 1);
            insertion.delete(createKey(0));
            insertion.write();
            store.flush();
            assertThat(scanKeys(store, 0, 5, false)).containsExactly(2, 4);
            assertThat(store.get(createKey(2))).containsExactly(value[7]);

            StateStore.Batch deletion = store.newBatch();
            deletion.deleteRange(createKey(4), createKey(20));
            deletion.write();
            store.reclaimSpace(createKey(4), createKey(20));
            assertThat(MoreFiles.listFiles(directory.resolve("example")).stream()
                            .mapToLong(path -> path.toFile().length())
                            .sum())
                    .isLessThan(2L * value.length);
        }
    }

    @Test
    void reclaimsDeletedKeysOnceNoSnapshotReadsThem() throws IOException {
        byte[] value = new byte[100_000];
        new Random(1).nextBytes(value);
        try (RocksStateStoreFactory factory = new RocksStateStoreFactory(directory, 16 << 20);
                StateStore store = factory.open("example")) {
            store.ingest(output -> IntStream.range(0, 100)
                    .forEach(key -> output.write(new ByteSlice().wrap(createKey(key)), new ByteSlice().wrap(value))));
            try (StateSnapshot snapshot = store.openSnapshot()) {
                store.ingest(output -> IntStream.range(1, 100)
                        .forEach(key -> output.write(new ByteSlice().wrap(createKey(key)), null)));
                store.reclaimSpaceOnFullDisk();
                assertThat(scanKeys(snapshot, 0, 100, false)).hasSize(100);
            }
            store.reclaimSpaceOnFullDisk();

            assertThat(scanKeys(store, 0, 100, false)).containsExactly(0);
            assertThat(MoreFiles.listFiles(directory.resolve("example")).stream()
                            .mapToLong(path -> path.toFile().length())
                            .sum())
                    .isLessThan(10L * value.length);
        }
    }

    @Test
    void appliesBatchesInOrderAndKeepsThemAfterFlush() {
        try (RocksStateStoreFactory factory = new RocksStateStoreFactory(directory, 16 << 20)) {
            try (StateStore store = factory.open("example")) {
                StateStore.Batch insertion = store.newBatch();
                IntStream.range(0, 6).forEach(key -> insertion.put(createKey(key), new byte[200]));
                insertion.write();
                try (StateSnapshot snapshot = store.openSnapshot()) {
                    StateStore.Batch deletion = store.newBatch();
                    deletion.deleteRange(createKey(1), createKey(4));
                    deletion.put(createKey(2), createKey(9));
                    deletion.delete(createKey(5));
                    deletion.write();
                    assertThat(scanKeys(snapshot, 1, 4, true)).containsExactly(3, 2, 1);
                }
                store.flush();
            }
            try (StateStore store = factory.open("example")) {
                assertThat(scanKeys(store, 0, 9, false)).containsExactly(0, 2, 4);
                assertThat(Stream.of(createKey(2), createKey(3)).map(store::get))
                        .containsExactly(createKey(9), null);
            }
            factory.delete("example");
            assertThat(factory.listNames()).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"MANIFEST-*,true", "CURRENT,true", "*.sst,true", "MANIFEST-*,false", "CURRENT,false", "*.sst,false"})
    void reportsAMissingOrDamagedFileAsCorruption(String glob, boolean isDeleted) throws IOException {
        try (RocksStateStoreFactory factory = new RocksStateStoreFactory(directory, 16 << 20)) {
            try (StateStore store = factory.open("example")) {
                putAndFlush(store, 1);
            }
            try (DirectoryStream<Path> files = Files.newDirectoryStream(directory.resolve("example"), glob)) {
                for (Path file : files) {
                    byte[] content = Files.readAllBytes(file);
                    content[content.length - 3] ^= 1;
                    Files.write(file, content);
                    if (isDeleted) {
                        Files.delete(file);
                    }
                }
            }
            assertThatThrownBy(() -> factory.open("example")).hasFieldOrPropertyWithValue("corruption", true);
        }
    }

    @Test
    @Timeout(180)
    void flushOutlastsAFullDisk() throws IOException {
        try (RocksStateStoreFactory factory = new RocksStateStoreFactory(directory, 16 << 20)) {
            try (StateStore store = factory.open("example")) {
                putAndFlush(store, 1);
                Path tableFile;
                try (DirectoryStream<Path> files = Files.newDirectoryStream(directory.resolve("example"), "*.sst")) {
                    tableFile = files.iterator().next();
                }
                // Each write to the next table file fails with ENOSPC, until RocksDB deletes the link.
                int fileNumber = Integer.parseInt(MoreFiles.getNameWithoutExtension(tableFile));
                for (int offset = 1; offset <= 2; offset++) {
                    Files.createSymbolicLink(
                            tableFile.resolveSibling("%06d.sst".formatted(fileNumber + offset)), Path.of("/dev/full"));
                }
                putAndFlush(store, 2);
                assertThat(tableFile.resolveSibling("LOG")).content().contains("No space left on device");
            }
            try (StateStore store = factory.open("example")) {
                assertThat(scanKeys(store, 0, 9, false)).containsExactly(1, 2);
            }
        }
    }

    @Test
    @Timeout(180)
    void ingestionOutlastsAFailedWriteOfACompaction() throws IOException {
        try (RocksStateStoreFactory factory = new RocksStateStoreFactory(directory, 16 << 20)) {
            try (StateStore store = factory.open("example")) {
                putAndFlush(store, 1);
                putAndFlush(store, 1);
                failNextCompaction(store);

                store.ingest(
                        output -> output.write(new ByteSlice().wrap(createKey(2)), new ByteSlice().wrap(createKey(2))));
                putAndFlush(store, 3);
                assertThat(scanKeys(store, 0, 9, false)).containsExactly(1, 2, 3);
            }
            try (StateStore store = factory.open("example")) {
                assertThat(scanKeys(store, 0, 9, false)).containsExactly(1, 2, 3);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(180)
    void failedWriteNeverDiscardsAnUnflushedBatch(boolean isDeletion) throws IOException {
        try (RocksStateStoreFactory factory = new RocksStateStoreFactory(directory, 16 << 20);
                StateStore store = factory.open("example")) {
            putAndFlush(store, 1);
            StateStore.Batch batch = store.newBatch();
            if (isDeletion) {
                batch.deleteRange(createKey(0), createKey(9));
            } else {
                batch.put(createKey(2), createKey(2));
            }
            batch.write();
            createDirectoriesNamedLikeTableFiles();

            assertThatThrownBy(store::flush).isInstanceOf(StorageException.class);
            assertThat(scanKeys(store, 0, 9, false)).isEqualTo(isDeletion ? List.of() : List.of(1, 2));
        }
    }

    private void failNextCompaction(StateStore store) throws IOException {
        List<Path> obstacles = createDirectoriesNamedLikeTableFiles();
        assertThatThrownBy(() -> store.reclaimSpace(createKey(0), createKey(9))).isInstanceOf(StorageException.class);
        for (Path obstacle : obstacles) {
            Files.deleteIfExists(obstacle);
        }
    }

    /** RocksDB handles the resulting error like that of an exceeded quota. */
    private List<Path> createDirectoriesNamedLikeTableFiles() throws IOException {
        List<Path> paths = new ArrayList<>();
        for (int fileNumber = 1; fileNumber < 50; fileNumber++) {
            Path path = directory.resolve("example/%06d.sst".formatted(fileNumber));
            if (Files.notExists(path)) {
                paths.add(Files.createDirectory(path));
            }
        }
        return paths;
    }

    @Test
    void refusesUseAfterClose() {
        try (RocksStateStoreFactory factory = new RocksStateStoreFactory(directory, 16 << 20)) {
            StateStore store = factory.open("example");
            try (StateSnapshot snapshot = store.openSnapshot()) {
                store.close();
                assertThatThrownBy(() -> snapshot.get(createKey(1))).hasMessageContaining("closed");
            }
        }
    }

    private static void putAndFlush(StateStore store, int key) {
        StateStore.Batch batch = store.newBatch();
        batch.put(createKey(key), createKey(key));
        batch.write();
        store.flush();
    }

    private static byte[] createKey(int value) {
        return new byte[] {(byte) value};
    }

    private static List<Integer> scanKeys(StateReader reader, int from, int to, boolean reverse) {
        List<Integer> keys = new ArrayList<>();
        reader.scan(createKey(from), createKey(to), reverse, (key, _) -> keys.add((int) key[0]));
        return keys;
    }
}
