package io.lockstep.projector.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.google.common.primitives.Ints;
import com.google.common.reflect.Reflection;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.simulation.Simulation;
import io.lockstep.storage.StateStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StateTableTest {
    private static final int KEY_COUNT = 20_000;
    private static final byte[] PREFIX = {1};

    private final Simulation simulation = new Simulation(1);
    private final EventLoop loop = simulation.node(0).start().loop(0);
    private final StateStore store = simulation.node(0).stateStores().open("state");
    private final long[] expectedCounts = new long[2 * KEY_COUNT];

    /** A count is stored as that many bytes, so that records grow, shrink and move. */
    private record Counters(StateTable table, StateRecord cursor) {
        Counters(StageState state) {
            this(state.createTable(), state.createCursor());
        }

        int getCount(int key) {
            table.find(SortedMultisetTest.toWriter(Ints.toByteArray(key)), cursor);
            byte[] value = cursor.readValue().readBytes(cursor.valueLength());
            assertThat(Arrays.equals(value, createValue(key, value.length))).isTrue();
            return value.length;
        }

        static byte[] createValue(int key, int count) {
            byte[] value = new byte[count];
            Arrays.fill(value, (byte) (key + count));
            return value;
        }
    }

    @BeforeEach
    void storeEvenKeys() {
        var state = new StageState(createCache(new CacheBudget(1 << 30, 1)), PREFIX, false);
        Counters table = new Counters(state);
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
        var budget = new CacheBudget(1 << 18, 1);
        updateRecoveredTable(budget);
        assertThat(budget.missCount()).isGreaterThan(KEY_COUNT);
        assertThat(budget.usedBytes()).isLessThanOrEqualTo(1 << 18);
    }

    @Test
    void aKeyThatIsDeletedAndEvictedDuringAScanStaysDeleted() {
        var cache = createCache(new CacheBudget(1, 1));
        var state = new StageState(cache, PREFIX, true);
        Counters counters = new Counters(state);
        byte[] startKey = counters.table().startPreloadBatch();
        List<byte[]> keys = new ArrayList<>();
        List<byte[]> values = new ArrayList<>();
        store.scan(startKey, counters.table().getEndKey(), false, (key, value) -> keys.add(key) && values.add(value));

        checkAndSetCount(counters, 0, 0);
        SortedMultisetTest.writeBack(state, store);
        cache.evictExcess();
        counters.table().finishPreloadBatch(new StatePreloader.Batch(keys, values, null));

        assertThat(counters.getCount(0)).isZero();
        assertThat(counters.getCount(2)).isOne();
    }

    @Test
    void aValueThatIsChangedAndEvictedDuringItsLoadKeepsTheChange() {
        var cache = createCache(new CacheBudget(1, 1));
        var state = new StageState(cache, PREFIX, true);
        Counters counters = new Counters(state);
        List<Runnable> completions = new ArrayList<>();
        var loader = new StateLoader(
                state, List.of(counters.table()), deferCompletions(completions), () -> {}, e -> fail(e));
        IntStream.range(0, 16)
                .forEach(key -> loader.addKey(counters.table(), SortedMultisetTest.toWriter(Ints.toByteArray(key))));
        loader.startLoading();

        checkAndSetCount(counters, 0, 2);
        SortedMultisetTest.writeBack(state, store);
        cache.evictExcess();
        assertThat(completions).isNotEmpty();
        completions.forEach(Runnable::run);

        assertThat(counters.getCount(0)).isEqualTo(2);
    }

    @Test
    void aSingleKeyIsLoadedOffTheLoopOnlyWhileReadsAreSlow() {
        var budget = new CacheBudget(1, 1);
        var state = new StageState(createCache(budget), PREFIX, true);
        StateTable table = state.createTable();
        var loader = new StateLoader(state, List.of(table), loop, () -> {}, e -> fail(e));
        loader.addKey(table, SortedMultisetTest.toWriter(Ints.toByteArray(0)));
        loader.startLoading();
        assertThat(loader.isLoading()).isFalse();

        IntStream.range(0, 20).forEach(_ -> budget.recordMiss(500_000));
        loader.addKey(table, SortedMultisetTest.toWriter(Ints.toByteArray(0)));
        loader.startLoading();
        assertThat(loader.isLoading()).isTrue();

        IntStream.range(0, 100).forEach(_ -> budget.recordMiss(10_000));
        assertThat(budget.isStoreSlow()).isFalse();
    }

    @Test
    void aWriteBackStoresTheValuesAtItsStartWhileRecordsChangeAndMove() {
        var cache = createCache(new CacheBudget(2 << 20, 1));
        var state = new StageState(cache, PREFIX, true);
        Counters table = new Counters(state);
        for (int key = 0; key < KEY_COUNT; key++) {
            checkAndSetCount(table, key, key % 3);
        }
        long[] countsAtStart = expectedCounts.clone();
        var update = new StoreUpdate();
        Random random = new Random(1);

        state.startWriteBack(update, Long.MAX_VALUE);
        while (!state.copyWriteBack(1)) {
            checkAndSetCount(table, random.nextInt(expectedCounts.length), random.nextInt(1 << random.nextInt(15)));
            cache.evictExcess();
        }
        update.applyTo(store, new ByteWriter());
        state.finishWriteBack();

        assertThat(readStoredCounts()).isEqualTo(countsAtStart);
        SortedMultisetTest.writeBack(state, store);
        assertThat(readStoredCounts()).isEqualTo(expectedCounts).isNotEqualTo(countsAtStart);
    }

    @Test
    void valuesThatShrinkReturnTheirMemoryWithoutAnEviction() {
        var budget = new CacheBudget(1 << 30, 1);
        var cache = createCache(budget);
        var state = new StageState(cache, new byte[] {2}, false);
        var table = new Counters(state);
        Arrays.fill(expectedCounts, 0);
        for (int count : new int[] {10, 1000, 20_000, 3000, 10}) {
            for (int key = 0; key < 1000; key++) {
                checkAndSetCount(table, key, count);
                cache.evictExcess();
            }
        }
        assertThat(cache.usedBytes()).isLessThan(256 << 10);
        assertThat(budget.missCount()).isZero();
        state.close();
        assertThat(cache.usedBytes()).isZero();
    }

    private long[] readStoredCounts() {
        var table = new Counters(new StageState(createCache(new CacheBudget(1 << 30, 1)), PREFIX, true));
        return IntStream.range(0, expectedCounts.length)
                .mapToLong(table::getCount)
                .toArray();
    }

    private void updateRecoveredTable(CacheBudget budget) {
        var cache = createCache(budget);
        var state = new StageState(cache, PREFIX, true);
        Counters table = new Counters(state);
        Random random = new Random(1);
        for (int step = 0; step < 5 * KEY_COUNT; step++) {
            checkAndSetCount(table, random.nextInt(expectedCounts.length), random.nextInt(3));
            if (step % 100 == 0) {
                SortedMultisetTest.writeBack(state, store);
                cache.evictExcess();
                simulation.runFor(Duration.ofMillis(2));
            }
        }
    }

    private void checkAndSetCount(Counters table, int key, int count) {
        assertThat(table.getCount(key)).isEqualTo(expectedCounts[key]);
        expectedCounts[key] = count;
        table.cursor().setValue(Counters.createValue(key, count), 0, count);
    }

    /** Returns a loop that runs blocking work at once, and adds its callback to {@code completions}. */
    @SuppressWarnings("unchecked")
    private static EventLoop deferCompletions(List<Runnable> completions) {
        return Reflection.newProxy(EventLoop.class, (_, _, arguments) -> {
            Object result = ((Callable<?>) arguments[0]).call();
            completions.add(() -> ((Consumer<Object>) arguments[1]).accept(result));
            return null;
        });
    }

    private StateCache createCache(CacheBudget budget) {
        return new StateCache(store, budget, loop);
    }
}
