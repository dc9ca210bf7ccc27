package io.lockstep.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConcurrentBatchTest {
    private static final int KEY_COUNT = 30;

    @Test
    void keepsKeysThatFollowARangeDeletionInTheSameBatch(@TempDir Path directory) throws Exception {
        try (var factory = new RocksStateStoreFactory(directory, 64 << 20);
                StateStore store = factory.open("store");
                ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Callable<Object>> writers = IntStream.range(0, 8)
                    .mapToObj(prefix -> Executors.callable(() -> replacePrefixRepeatedly(store, (byte) prefix)))
                    .toList();
            for (Future<Object> writer : executor.invokeAll(writers)) {
                writer.get();
            }
        }
    }

    private static void replacePrefixRepeatedly(StateStore store, byte prefix) {
        for (byte round = 0; round < 100; round++) {
            StateStore.Batch batch = store.newBatch();
            batch.deleteRange(new byte[] {prefix}, KeyCodec.prefixEnd(new byte[] {prefix}));
            for (byte suffix = 0; suffix < KEY_COUNT; suffix++) {
                batch.put(new byte[] {prefix, suffix}, new byte[] {round});
            }
            batch.write();
            assertThat(store.get(new byte[] {prefix, 0})).containsExactly(round);
        }
    }
}
