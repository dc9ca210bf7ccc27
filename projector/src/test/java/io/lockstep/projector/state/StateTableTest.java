package io.lockstep.projector.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.simulation.SimulatedNode;
import io.lockstep.simulation.Simulation;
import io.lockstep.storage.StateStore;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StateTableTest {
    private static final int KEY_COUNT = 20_000;
    private static final byte[] PREFIX = {1};

    private final StateStore store = openStore();
    private final long[] expectedCounts = new long[2 * KEY_COUNT];

    private static final class Counter extends StateEntry {
        long count;

        Counter(StateTable<Counter> table, byte[] key) {
            super(table, key);
        }

        @Override
        protected boolean isEmpty() {
            return count == 0;
        }

        @Override
        protected void write(ByteWriter output) {
            output.writeVarLong(count);
        }

        @Override
        protected void read(ByteReader input) {
            count = input.readVarLong();
        }

        @Override
        protected int estimateBytes() {
            return Long.BYTES;
        }
    }

    @BeforeEach
    void storeEvenKeys() {
        var state = new StageState(new StateCache(store, new CacheBudget(1 << 30, 1)), PREFIX, false);
        StateTable<Counter> table = state.createTable(Counter::new);
        for (int key = 0; key < expectedCounts.length; key += 2) {
            checkAndSetCount(table, key, 1);
        }
        SortedMultisetTest.writeBack(state, store);
    }

    @Test
    void aRecoveredTableThatFitsStopsMissingAfterAFractionOfItsKeys() {
        var budget = new CacheBudget(1 << 30, 1);
        updateRecoveredTable(budget);
        assertThat(budget.missCount()).isBetween(1L, KEY_COUNT / 4L);
    }

    @Test
    void aRecoveredTableThatDoesNotFitKeepsReadingTheStore() {
        var budget = new CacheBudget(1 << 20, 1);
        updateRecoveredTable(budget);
        assertThat(budget.missCount()).isGreaterThan(KEY_COUNT);
        assertThat(budget.usedBytes()).isLessThanOrEqualTo(1 << 20);
    }

    @Test
    void aWriteBackStoresTheValuesAtItsStartWhileEntriesKeepChanging() {
        var state = new StageState(new StateCache(store, new CacheBudget(1 << 30, 1)), PREFIX, true);
        StateTable<Counter> table = state.createTable(Counter::new);
        for (int key = 0; key < KEY_COUNT; key++) {
            checkAndSetCount(table, key, key % 3);
        }
        long[] countsAtStart = expectedCounts.clone();
        var update = new StoreUpdate();
        Random random = new Random(1);

        state.startWriteBack(update);
        while (!state.encodeWriteBack(1)) {
            checkAndSetCount(table, random.nextInt(expectedCounts.length), random.nextInt(9));
        }
        update.applyTo(store);
        state.finishWriteBack();

        assertThat(readStoredCounts()).isEqualTo(countsAtStart);
        SortedMultisetTest.writeBack(state, store);
        assertThat(readStoredCounts()).isEqualTo(expectedCounts).isNotEqualTo(countsAtStart);
    }

    private long[] readStoredCounts() {
        StateTable<Counter> table = new StageState(new StateCache(store, new CacheBudget(1 << 30, 1)), PREFIX, true)
                .createTable(Counter::new);
        return IntStream.range(0, expectedCounts.length)
                .mapToLong(key -> table.get(Ints.toByteArray(key)).count)
                .toArray();
    }

    private void updateRecoveredTable(CacheBudget budget) {
        var cache = new StateCache(store, budget);
        var state = new StageState(cache, PREFIX, true);
        StateTable<Counter> table = state.createTable(Counter::new);
        Random random = new Random(1);
        for (int step = 0; step < 5 * KEY_COUNT; step++) {
            checkAndSetCount(table, random.nextInt(expectedCounts.length), random.nextInt(3));
            if (step % 100 == 0) {
                SortedMultisetTest.writeBack(state, store);
                cache.evictExcess();
            }
        }
    }

    private void checkAndSetCount(StateTable<Counter> table, int key, long count) {
        Counter counter = table.get(Ints.toByteArray(key));
        assertThat(counter.count).isEqualTo(expectedCounts[key]);
        expectedCounts[key] = count;
        counter.count = count;
        counter.markDirty();
    }

    private static StateStore openStore() {
        SimulatedNode node = new Simulation(1).node(0);
        node.start();
        return node.stateStores().open("state");
    }
}
