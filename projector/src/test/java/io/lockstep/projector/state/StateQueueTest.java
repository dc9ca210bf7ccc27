package io.lockstep.projector.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.simulation.SimulatedNode;
import io.lockstep.simulation.Simulation;
import io.lockstep.storage.StateStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class StateQueueTest {
    private static final int CACHE_BYTES = 64 << 10;

    @Test
    void keepsItsOrderWhileItsElementsExceedTheCache() {
        SimulatedNode node = new Simulation(1).node(0);
        RandomGenerator random = node.start().loop(0).random();
        StateStore store = node.stateStores().open("state");
        var budget = new CacheBudget(CACHE_BYTES, 1);
        var cache = new StateCache(store, budget, node.process().loop(0));
        var state = new StageState(cache, new byte[] {1}, false);
        var queue = new StateQueue(state);
        List<byte[]> expected = new ArrayList<>();

        for (int i = 0; i < 500; i++) {
            expected.add(new byte[random.nextInt(1 << random.nextInt(18))]);
            random.nextBytes(expected.getLast());
            queue.startElement().writeBytes(expected.getLast());
            queue.finishElement();
            SortedMultisetTest.writeBack(state, store);
            cache.evictExcess();
            assertThat(cache.usedBytes()).isLessThanOrEqualTo(CACHE_BYTES);
        }

        for (byte[] element : expected) {
            assertThat(queue.removeFirst()).isTrue();
            assertThat(ByteBuffer.wrap(queue.array(), queue.elementOffset(), queue.elementLength()))
                    .isEqualTo(ByteBuffer.wrap(element));
        }
        assertThat(queue.removeFirst()).isFalse();
        assertThat(budget.missCount()).isPositive();
    }
}
