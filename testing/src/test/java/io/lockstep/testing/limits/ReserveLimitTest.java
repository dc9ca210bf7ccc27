package io.lockstep.testing.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.memory.MemoryReserve;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.KnownBug;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Several statements each keep a large item of another pool. */
class ReserveLimitTest {
    private static final long CAPACITY_BYTES = 100;
    private static final long ITEM_BYTES = 80;

    @RegisterExtension
    final KnownBug knownBug = new KnownBug();

    @Test
    void grantsStayWithinTheHardLimit() {
        Simulation simulation = new Simulation(1);
        EventLoop loop = simulation.node(0).start().loop(0);
        MemoryReserve reserve = new MemoryReserve(CAPACITY_BYTES, new SimpleMeterRegistry());
        List<MemoryPool> pools = Stream.of("writes", "queries", "computations")
                .map(name -> reserve.createPool(name, ITEM_BYTES, MemoryReserve.Lifetime.REQUEST))
                .toList();
        loop.execute(() -> {
            reserve.startOvercommitTimer(loop);
            for (MemoryPool pool : pools) {
                var _ = pool.reserveWhenAvailable(ITEM_BYTES, loop, _ -> {});
            }
        });
        simulation.runFor(Duration.ofMinutes(1));
        long grantedBytes =
                pools.stream().mapToLong(MemoryPool::getReservedBytes).sum();

        knownBug.expectFailure("240L to be less than or equal to");
        assertThat(grantedBytes).isLessThanOrEqualTo(2 * CAPACITY_BYTES);
    }
}
