package io.lockstep.runtime.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.memory.MemoryReserve.Lifetime;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryReserveTest {
    private final MemoryReserve reserve = new MemoryReserve(100, new SimpleMeterRegistry());
    private final MemoryPool sessions = reserve.createPool("sessions", 80, Lifetime.SESSION);
    private final MemoryPool transactions = reserve.createPool("transactions", 80, Lifetime.SESSION);
    private final MemoryPool arrays = reserve.createPool("arrays", 80, Lifetime.TRANSIENT);
    private final MemoryPool writes = reserve.createPool("writes", 80, Lifetime.REQUEST);
    private final List<MemoryReservation> granted = new ArrayList<>();

    @Test
    void poolWaitsForAFullReserveUnlessItIsNearlyEmpty() {
        sessions.forceReserve(80);
        assertThat(writes.tryReserve(30)).isTrue();
        requestBytes(writes, 10);
        assertThat(granted).isEmpty();
        sessions.release(20);
        assertThat(granted).hasSize(1);
    }

    @Test
    void oneRequestAtATimeExceedsTheLimitAfterADelay() {
        sessions.forceReserve(120);
        assertThat(writes.tryReserve(5)).isTrue();
        requestBytes(arrays, 60);
        requestBytes(writes, 60);
        runTicks(1);
        assertThat(granted).isEmpty();
        runTicks(4);
        assertThat(granted).hasSize(1);
        assertThat(arrays.isAwaited()).isTrue();
        granted.getFirst().release();
        assertThat(granted).hasSize(2);
    }

    @Test
    void sessionPoolsShareTheReserveAndYieldToBlockedRequests() {
        assertThat(transactions.fitsReserve(200)).isTrue();
        sessions.forceReserve(50);
        assertThat(transactions.fitsReserve(51)).isFalse();
        writes.forceReserve(40);
        assertThat(transactions.fitsReserve(50)).isTrue();
        requestBytes(arrays, 80);
        assertThat(transactions.fitsReserve(26)).isFalse();
        assertThat(transactions.fitsReserve(25)).isTrue();
    }

    @Test
    void oversizeItemWaitsLongerAtTheHardLimit() {
        MemoryPool pages = reserve.createOversizePool("pages", 10, 5);
        sessions.forceReserve(115);
        assertThat(pages.tryReserve(17)).isTrue();
        pages.release(17);
        requestBytes(pages, 20);
        runTicks(11);
        assertThat(granted).isEmpty();
        runTicks(1);
        assertThat(granted).hasSize(1);
    }

    @Test
    void delayGrowsWithTheExcessOverTheHardLimit() {
        sessions.forceReserve(150);
        requestBytes(reserve.createOversizePool("pages", 10, 5), 20);
        runTicks(39);
        assertThat(granted).isEmpty();
        runTicks(1);
        assertThat(granted).hasSize(1);
    }

    @Test
    void nothingExceedsTheHardLimitUntilAnOversizeWriteHasEnded() {
        MemoryPool storeWrites = arrays.createTransientSibling("store_writes", 10, 2);
        storeWrites.forceReserve(50);
        writes.forceReserve(30);
        requestBytes(arrays, 50);
        runTicks(1000);
        assertThat(granted).isEmpty();
        assertThat(arrays.wouldOvercommitParent(50)).isTrue();
        storeWrites.release(50);
        assertThat(granted).hasSize(1);
    }

    private void runTicks(int tickCount) {
        for (int tick = 0; tick < tickCount; tick++) {
            reserve.tick();
        }
    }

    private void requestBytes(MemoryPool pool, long byteCount) {
        var _ = pool.reserveWhenAvailable(byteCount, Runnable::run, granted::add);
    }
}
