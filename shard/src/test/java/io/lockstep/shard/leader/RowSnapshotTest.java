package io.lockstep.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.shard.change.RowKey;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.StateSnapshot;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RowSnapshotTest {
    private final NavigableMap<byte[], byte[]> storedRows = new TreeMap<>(Arrays::compareUnsigned);
    private final RowSnapshot rows = new RowSnapshot(
            List.of(),
            new TableKeyFilters.Coverage(new KeyFilter(8), new int[0]),
            new ParentKeyCache(1 << 20),
            new CountingSnapshot());
    private int readCount;

    @Test
    void rowsOfANewShardKeyValueTakeTwoReads() {
        storedRows.put(createKey(6, 1).toByteArray(), new byte[1]);
        storedRows.put(createKey(8, 1).toByteArray(), new byte[1]);
        for (long orderId = 0; orderId < 50; orderId++) {
            assertThat(rows.isAbsent(createKey(7, orderId))).isTrue();
        }
        assertThat(readCount).isEqualTo(2);
    }

    @Test
    void findsExactlyTheStoredRows() {
        var random = new Random(1);
        for (int i = 0; i < 300; i++) {
            storedRows.put(createKey(random.nextInt(300), random.nextInt(8)).toByteArray(), new byte[1]);
        }
        for (int run = 0; run < 2000; run++) {
            long customerId = random.nextInt(300);
            for (int i = random.nextInt(6); i >= 0; i--) {
                RowKey key = createKey(customerId, random.nextInt(8));
                assertThat(rows.isAbsent(key)).isEqualTo(!storedRows.containsKey(key.toByteArray()));
            }
        }
    }

    private static RowKey createKey(long customerId, long orderId) {
        var key = new RowKey();
        key.start(0, 1).writeBytes(KeyCodec.encode(new Object[] {customerId, orderId}));
        return key;
    }

    private final class CountingSnapshot implements StateSnapshot {
        @Override
        public byte @Nullable [] get(byte[] key) {
            readCount++;
            return storedRows.get(key);
        }

        @Override
        public void scan(byte[] from, byte[] to, boolean reverse, EntryVisitor visitor) {
            readCount++;
            var _ = storedRows.subMap(from, to).entrySet().stream()
                    .allMatch(row -> visitor.visit(row.getKey(), row.getValue()));
        }

        @Override
        public void close() {}
    }
}
