package io.lockstep.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.shard.EntryFormat;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.shard.leader.RecentWrites.Version;
import io.lockstep.shard.state.StorageKeys;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.StateReader;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecentWritesTest {
    private static final int SHARD_ID = 3;
    private static final int STORAGE_ID = 7;
    private static final int KEY_COUNT = 40;

    private final SplittableRandom random = new SplittableRandom(1);
    private final RecentWrites writes = new RecentWrites();
    private final NavigableMap<Integer, byte[]> expected = new TreeMap<>();

    @Test
    void readsSeeTheNewestVersionAmongIndexedEntriesAndSingleWrites() {
        for (int index = 1; index <= 100; index++) {
            addRandomEntry(index);

            RecentWrites copy = writes.copy();
            for (int id = 0; id < KEY_COUNT; id++) {
                Version version = copy.get(new ByteKey(createKey(id)));
                assertThat(version == null ? null : version.value()).isEqualTo(expected.get(id));
            }
            int from = random.nextInt(KEY_COUNT);
            int to = random.nextInt(from, KEY_COUNT + 1);
            List<byte[]> range = List.copyOf(expected.subMap(from, to).values());
            assertThat(scanValues(from, to, false)).containsExactlyElementsOf(range);
            assertThat(scanValues(from, to, true)).containsExactlyElementsOf(range.reversed());
        }

        assertThat(writes.removeThrough(100, KEY_COUNT, (_, _) -> {})).isTrue();
        assertThat(scanValues(0, KEY_COUNT, false)).isEmpty();
    }

    private void addRandomEntry(int index) {
        boolean isIndexed = random.nextBoolean();
        ByteWriter payload = new ByteWriter();
        EntryFormat.writeTransactionHeader(payload, new byte[0]);
        for (int id = random.nextInt(8); id < KEY_COUNT; id += random.nextInt(1, 8)) {
            byte[] value = random.nextInt(4) == 0 ? null : new byte[] {(byte) index, (byte) id};
            expected.compute(id, (_, _) -> value);
            EntryFormat.writeChange(
                    payload, STORAGE_ID, false, createKey(id), StorageKeys.TABLE_PREFIX_BYTES, null, value);
            if (!isIndexed) {
                writes.put(new ByteKey(createKey(id)), new Version(index, value, false));
            }
        }
        if (isIndexed) {
            writes.addLargeEntry(new IndexedEntry(SHARD_ID, index, payload.toByteArray()));
        }
    }

    private List<byte[]> scanValues(int from, int to, boolean reverse) {
        List<byte[]> values = new ArrayList<>();
        writes.scan(new EmptyStore(), createKey(from), createKey(to), reverse, (_, value) -> values.add(value));
        return values;
    }

    private static byte[] createKey(int id) {
        return StorageKeys.forRow(SHARD_ID, STORAGE_ID, new byte[] {(byte) id});
    }

    private static final class EmptyStore implements StateReader {
        @Override
        public byte @Nullable [] get(byte[] key) {
            return null;
        }

        @Override
        public void scan(byte[] from, byte[] to, boolean reverse, EntryVisitor visitor) {}
    }
}
