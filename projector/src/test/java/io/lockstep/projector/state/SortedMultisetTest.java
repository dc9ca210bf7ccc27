package io.lockstep.projector.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.simulation.SimulatedNode;
import io.lockstep.simulation.Simulation;
import io.lockstep.storage.StateStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SortedMultisetTest {
    private static final int CACHE_BYTES = 8 << 10;
    private static final byte[] KEY = {7};

    @Test
    void equalsATreeMapWhileGrowingBeyondTheCacheAndShrinkingToNothing() {
        SimulatedNode node = new Simulation(1).node(0);
        RandomGenerator random = node.start().loop(0).random();
        StateStore store = node.stateStores().open("state");
        var cache = new StateCache(
                store, new CacheBudget(CACHE_BYTES, 1), node.process().loop(0));
        var state = new StageState(cache, new byte[] {1}, false);
        var table = new SortedMultiset(state);
        TreeMap<Integer, Long> expected = new TreeMap<>();
        for (int i = 0; i < 30_000 || !expected.isEmpty(); i++) {
            SortedMultiset actual = table.select(toWriter(KEY));
            int value = random.nextInt(20_000);
            assertThat(toEntry(actual, actual.seekHigher(Ints.toByteArray(value), Integer.BYTES)))
                    .isEqualTo(expected.higherEntry(value));
            assertThat(toEntry(actual, actual.seekLower(Ints.toByteArray(value), Integer.BYTES)))
                    .isEqualTo(expected.lowerEntry(value));
            assertThat(toEntry(actual, actual.seekLast())).isEqualTo(expected.lastEntry());
            if (i < 30_000) {
                expected.merge(value, 1L, Long::sum);
                actual.add(Ints.toByteArray(value), Integer.BYTES, 1);
            } else {
                int removed = Objects.requireNonNullElse(expected.ceilingKey(value), expected.firstKey());
                actual.add(Ints.toByteArray(removed), Integer.BYTES, -requireNonNull(expected.remove(removed)));
            }
            if (i % 100 == 0) {
                writeBack(state, store);
                cache.evictExcess();
                assertThat(cache.usedBytes()).isLessThanOrEqualTo(CACHE_BYTES);
            }
        }
        writeBack(state, store);
        List<byte[]> storedKeys = new ArrayList<>();
        store.scan(new byte[] {1}, new byte[] {2}, false, (key, _) -> storedKeys.add(key));
        assertThat(storedKeys).isEmpty();
    }

    @Test
    void sortsLongElementsAndDeletesTheirChunks() {
        SimulatedNode node = new Simulation(2).node(0);
        RandomGenerator random = node.start().loop(0).random();
        StateStore store = node.stateStores().open("state");
        var cache = new StateCache(
                store, new CacheBudget(CACHE_BYTES, 1), node.process().loop(0));
        var state = new StageState(cache, new byte[] {1}, false);
        var table = new SortedMultiset(state);
        byte[] longKey = new byte[100_000];
        TreeSet<byte[]> expected = new TreeSet<>(Arrays::compareUnsigned);

        for (int i = 0; i < 1000 || !expected.isEmpty(); i++) {
            int[] lengths = {1023, 1055, 8191, (128 << 10) - 1, 300_000};
            byte[] element = new byte[lengths[random.nextInt(lengths.length)] + random.nextInt(3)];
            element[element.length - 1 - random.nextInt(2)] = (byte) (random.nextInt(3) * 100);
            SortedMultiset actual = table.select(toWriter(longKey));
            byte[] higher = actual.seekHigher(element, element.length) ? copyElement(actual) : null;
            assertThat(Arrays.equals(higher, expected.higher(element))).isTrue();

            byte[] changed = i < 1000 ? element : expected.first();
            boolean isInserted = !expected.remove(changed) && expected.add(changed);
            actual.add(changed, changed.length, isInserted ? 1 : -1);
            assertThat(state.dirtyBytes()).isLessThan(400_000);
            writeBack(state, store);
            cache.evictExcess();
        }

        List<byte[]> storedKeys = new ArrayList<>();
        store.scan(new byte[] {1}, new byte[] {2}, false, (key, _) -> storedKeys.add(key));
        assertThat(storedKeys).isEmpty();
    }

    static void writeBack(StageState state, StateStore store) {
        StoreUpdate update = new StoreUpdate();
        state.startWriteBack(update, Long.MAX_VALUE);
        state.copyWriteBack(Long.MAX_VALUE);
        update.applyTo(store, new ByteWriter());
        state.finishWriteBack();
    }

    static ByteWriter toWriter(byte[] bytes) {
        ByteWriter writer = new ByteWriter();
        writer.writeBytes(bytes);
        return writer;
    }

    private static byte[] copyElement(SortedMultiset multiset) {
        ByteWriter element = new ByteWriter();
        multiset.copyElement(element);
        return element.toByteArray();
    }

    private static Map.@Nullable Entry<Integer, Long> toEntry(SortedMultiset multiset, boolean isFound) {
        return isFound ? Map.entry(Ints.fromByteArray(copyElement(multiset)), multiset.getWeight()) : null;
    }
}
