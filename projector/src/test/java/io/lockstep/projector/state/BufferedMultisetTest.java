package io.lockstep.projector.state;

import static io.lockstep.projector.state.SortedMultisetTest.toWriter;
import static io.lockstep.projector.state.SortedMultisetTest.writeBack;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.primitives.Ints;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.simulation.SimulatedNode;
import io.lockstep.simulation.Simulation;
import io.lockstep.storage.StateStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BufferedMultisetTest {
    private static final int CACHE_BYTES = 8 << 10;
    private static final int GROWTH_STEP_COUNT = 10_000;

    private final SimulatedNode node = new Simulation(1).node(0);
    private final RandomGenerator random = node.start().loop(0).random();
    private final StateStore store = node.stateStores().open("state");
    private final CacheBudget budget = new CacheBudget(CACHE_BYTES, 1);
    private final StateCache cache =
            new StateCache(store, budget, node.process().loop(0));
    private final StageState state = new StageState(cache, new byte[] {1}, false);
    private final BufferedMultiset multiset = new BufferedMultiset(state);

    @Test
    void equalsATreeMultisetWhileGrowingBeyondTheCacheAndShrinkingToNothing() {
        List<byte[]> keys = List.of(new byte[] {1}, new byte[] {2}, new byte[5000]);
        List<Multiset<Integer>> expectedByKey = Stream.<Multiset<Integer>>generate(TreeMultiset::create)
                .limit(keys.size())
                .toList();
        for (int step = 0; step < GROWTH_STEP_COUNT || !Iterables.all(expectedByKey, Multiset::isEmpty); step++) {
            int keyIndex = random.nextInt(keys.size());
            Multiset<Integer> expected = expectedByKey.get(keyIndex);
            multiset.select(toWriter(keys.get(keyIndex)));
            if (step < GROWTH_STEP_COUNT && random.nextInt(3) > 0) {
                int value = random.nextInt(1000);
                int weight = 1 + random.nextInt(3);
                expected.add(value, weight);
                multiset.add(toElement(value), weight);
            } else if (!expected.isEmpty()) {
                int value = Iterables.get(expected, random.nextInt(expected.size()));
                expected.remove(value);
                multiset.add(toElement(value), -1);
            }
            if (step % 50 == 0) {
                writeBack(state, store);
                cache.evictExcess();
            }
            assertThat(multiset.getTotalWeight()).isEqualTo(expected.size());
            if (step % 200 == 0) {
                assertThat(listSelectedValues()).isEqualTo(List.copyOf(expected));
            }
        }

        writeBack(state, store);
        List<byte[]> storedKeys = new ArrayList<>();
        store.scan(new byte[] {1}, new byte[] {2}, false, (key, _) -> storedKeys.add(key));
        assertThat(storedKeys).isEmpty();
    }

    @Test
    void mostAdditionsDirtyNoNodeOfTheTree() {
        multiset.select(toWriter(new byte[] {1}));
        int largeWriteCount = 0;
        for (int value = 0; value < 1000; value++) {
            multiset.add(toWriter(Ints.toByteArray(value)), 1);
            largeWriteCount += state.dirtyBytes() > 1000 ? 1 : 0;
            writeBack(state, store);
        }

        assertThat(largeWriteCount).isBetween(1, 50);
    }

    /** Some elements exceed a header, and some are among the {@link LongElements}. */
    private static ByteWriter toElement(int value) {
        int length = value % 100 == 0 ? 20_000 : value % 20 == 0 ? 350 + value / 20 : Integer.BYTES + value % 30;
        return toWriter(Arrays.copyOf(Ints.toByteArray(value), length));
    }

    private List<Integer> listSelectedValues() {
        multiset.flushChanges();
        SortedMultiset tree = multiset.getTree();
        List<Integer> values = new ArrayList<>();
        for (boolean isFound = tree.seekFirst(); isFound; isFound = tree.seekNext()) {
            ByteWriter element = new ByteWriter();
            tree.copyElement(element);
            for (long copy = 0; copy < tree.getWeight(); copy++) {
                values.add(Ints.fromByteArray(element.array()));
            }
        }
        return values;
    }
}
