package io.lockstep.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.codec.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksBlobReclaimerTest {
    private static final int VALUE_BYTES = 100_000;

    @TempDir
    Path directory;

    @Test
    void freesDeletedValuesOnceTheyAddUp() throws IOException {
        try (var stores = new RocksStateStoreFactory(directory, 64 << 20);
                StateStore store = stores.openWithShortLivedValues("output")) {
            byte[] bytes = new byte[VALUE_BYTES];
            new Random(1).nextBytes(bytes);
            var value = new ByteWriter();
            value.writeBytes(bytes);
            for (long key = 0; key < 40; key++) {
                store.put(KeyCodec.encode(key), value);
                if (key % 10 == 9) {
                    store.flush();
                }
            }
            StateStore.Batch batch = store.newBatch();
            batch.deleteRange(KeyCodec.encode(0L), KeyCodec.encode(30L));
            batch.write();
            store.flush();
            assertThat(sumBlobBytes()).isGreaterThan(40L * VALUE_BYTES);

            assertThat(store.recordDeletedValues(100 << 20)).isFalse();
            assertThat(store.recordDeletedValues(100 << 20)).isTrue();
            assertThat(store.recordDeletedValues(1)).isFalse();
            store.reclaimDeletedValues();

            assertThat(sumBlobBytes()).isLessThan(11L * VALUE_BYTES);
            assertThat(store.get(KeyCodec.encode(30L))).isEqualTo(bytes);
            assertThat(store.recordDeletedValues(100 << 20)).isFalse();
        }
    }

    private long sumBlobBytes() throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve("output"))) {
            return files.filter(file -> file.toString().endsWith(".blob"))
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        }
    }
}
