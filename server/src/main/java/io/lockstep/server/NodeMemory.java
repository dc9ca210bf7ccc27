package io.lockstep.server;

import io.lockstep.runtime.memory.MemoryPool;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Locale;

/** Creates the memory pools of one node as its {@link MemoryPlan} sizes them, and exports their metrics. */
final class NodeMemory {
    private final MemoryPlan.Shares shares;
    private final MeterRegistry metrics;
    private final MemoryPool reserve;

    NodeMemory(MemoryPlan.Shares shares, MeterRegistry metrics) {
        this.shares = shares;
        this.metrics = metrics;
        this.reserve = new MemoryPool("reserve", shares.reserveBytes()).registerMetrics(metrics);
    }

    MemoryPool createPool(MemoryPlan.Pool pool) {
        String name = pool.name().toLowerCase(Locale.ROOT);
        long capacityBytes = shares.getCapacityBytes(pool);
        MemoryPool created = switch (pool) {
            case COMPUTATIONS, LARGE_ARRAYS -> reserve.createTransientChild(name, capacityBytes);
            default ->
                pool.role() == null ? reserve.createChild(name, capacityBytes) : new MemoryPool(name, capacityBytes);
        };
        return created.registerMetrics(metrics);
    }
}
