package io.lockstep.runtime.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.runtime.Cancellable;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
    private final MemoryPool pool = new MemoryPool("test", 100);
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final List<MemoryReservation> granted = new ArrayList<>();

    @Test
    void onlyAnEmptyPoolGrantsMoreThanItsCapacity() {
        assertThat(pool.tryReserve(500)).isTrue();
        assertThat(pool.tryReserve(1)).isFalse();
        pool.release(440);
        assertThat(pool.tryReserve(41)).isFalse();
        assertThat(pool.tryReserve(40)).isTrue();
        assertThatThrownBy(() -> pool.release(101)).hasMessage("pool test released 1 bytes more than it reserved");
    }

    @Test
    void smallRequestsDoNotOvertakeAWaitingOne() {
        pool.forceReserve(60);
        requestBytes(90);
        requestBytes(20);
        assertThat(pool.tryReserve(1)).isFalse();
        assertThat(listGrantedBytes()).isEmpty();
        pool.release(60);
        assertThat(listGrantedBytes()).containsExactly(90L);
        granted.removeFirst().release();
        assertThat(listGrantedBytes()).containsExactly(20L);
    }

    @Test
    void aCancelledRequestHoldsNothingAndUnblocksTheNext() {
        pool.forceReserve(60);
        Cancellable waiting = requestBytes(90);
        Cancellable undelivered = requestBytes(20);
        waiting.cancel();
        assertThat(pool.getReservedBytes()).isEqualTo(80);
        undelivered.cancel();
        assertThat(listGrantedBytes()).isEmpty();
        assertThat(pool.getReservedBytes()).isEqualTo(60);
    }

    @Test
    void concurrentRequestsAllFinishWithinTheCapacity() {
        var peakBytes = new LongAccumulator(Math::max, 0);
        IntStream.range(0, 20_000).parallel().forEach(index -> {
            var reservation = new CompletableFuture<MemoryReservation>();
            pool.reserveWhenAvailable(1 + index % 100, Runnable::run, reservation::complete);
            MemoryReservation held = reservation.join();
            peakBytes.accumulate(pool.getReservedBytes());
            held.release();
        });
        assertThat(peakBytes.get()).isEqualTo(100);
        assertThat(pool.getReservedBytes()).isZero();
    }

    @Test
    void metricsCarryThePoolName() {
        var metrics = new SimpleMeterRegistry();
        pool.registerMetrics(metrics).createReservation().forceResize(7);
        assertThat(metrics.get("lockstep.memory.reserved.bytes")
                        .tag("pool", "test")
                        .gauge()
                        .value())
                .isEqualTo(7);
    }

    private Cancellable requestBytes(long byteCount) {
        return pool.reserveWhenAvailable(byteCount, tasks::add, granted::add);
    }

    private List<Long> listGrantedBytes() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        return granted.stream().map(MemoryReservation::getReservedBytes).toList();
    }
}
