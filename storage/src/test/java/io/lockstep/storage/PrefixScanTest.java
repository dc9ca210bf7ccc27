package io.lockstep.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Keys are integers, whose first two bytes are the prefix. */
class PrefixScanTest {
    private static final int PREFIX_COUNT = 40;
    private static final int KEYS_PER_PREFIX = 1 << 16;

    private final Random random = new Random(1);
    private final NavigableMap<Integer, Integer> expectedValues = new TreeMap<>();

    @Test
    void scansMatchAModelAcrossRunsWithAndWithoutPrefixFilters(@TempDir Path directory) {
        try (RocksStateStoreFactory factory = new RocksStateStoreFactory(directory, 64 << 20)) {
            try (StateStore store = factory.open("example")) {
                writeRun(store, -1);
                store.flush();
            }
            try (StateStore store = factory.openWithScanPrefix("example", 2)) {
                for (int run = 0; run < 25; run++) {
                    writeRun(store, run);
                    for (int count = 0; count < 400; count++) {
                        checkRandomScan(store);
                    }
                    store.flush();
                }
            }
        }
    }

    /** Changes a few prefixes, with enough keys for several filter partitions. */
    private void writeRun(StateStore store, int value) {
        StateStore.Batch batch = store.newBatch();
        int deletedFrom = drawKey(random.nextInt(PREFIX_COUNT));
        int deletedTo = deletedFrom + random.nextInt(3 * KEYS_PER_PREFIX);
        batch.deleteRange(Ints.toByteArray(deletedFrom), Ints.toByteArray(deletedTo));
        expectedValues.subMap(deletedFrom, deletedTo).clear();
        Integer deletedKey = expectedValues.ceilingKey(random.nextInt(PREFIX_COUNT) * KEYS_PER_PREFIX);
        if (deletedKey != null) {
            batch.delete(Ints.toByteArray(deletedKey));
            expectedValues.remove(deletedKey);
        }
        for (int keyCount : new int[] {1, 5, 100, 4000, 8000}) {
            int prefix = random.nextInt(PREFIX_COUNT);
            for (int count = 0; count < keyCount; count++) {
                int key = drawKey(prefix);
                batch.put(Ints.toByteArray(key), Ints.toByteArray(value));
                expectedValues.put(key, value);
            }
        }
        batch.write();
    }

    private void checkRandomScan(StateStore store) {
        int prefix = random.nextInt(PREFIX_COUNT);
        int from = random.nextBoolean() ? prefix * KEYS_PER_PREFIX : drawKey(prefix);
        int to = random.nextBoolean()
                ? (prefix + 1) * KEYS_PER_PREFIX - 1
                : Math.max(from, drawKey(prefix + random.nextInt(3)));
        boolean isReverse = random.nextBoolean();
        NavigableMap<Integer, Integer> range = expectedValues.subMap(from, true, to, false);
        List<Map.Entry<Integer, Integer>> entries = new ArrayList<>();
        store.scan(
                Ints.toByteArray(from),
                Ints.toByteArray(to),
                isReverse,
                (key, value) -> entries.add(Map.entry(Ints.fromByteArray(key), Ints.fromByteArray(value)))
                        && entries.size() < 200);

        assertThat(entries)
                .as("from %x to %x, reverse: %s", from, to, isReverse)
                .isEqualTo((isReverse ? range.descendingMap() : range)
                        .entrySet().stream().limit(200).toList());
    }

    private int drawKey(int prefix) {
        return prefix * KEYS_PER_PREFIX + random.nextInt(KEYS_PER_PREFIX);
    }
}
