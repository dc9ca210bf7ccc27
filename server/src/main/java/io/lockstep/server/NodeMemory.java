package io.lockstep.server;

import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.memory.MemoryReserve;
import io.lockstep.runtime.memory.MemoryReserve.Lifetime;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Locale;

/** Creates the memory pools of one node as its {@link MemoryPlan} sizes them, and exports their metrics. */
final class NodeMemory {
    /** The input, the computed row, the state and its write, the frame and its write. */
    private static final int PROJECTOR_ROW_COPY_COUNT = 6;

    private final MemoryPlan.Shares shares;
    private final MeterRegistry metrics;
    private final MemoryReserve reserve;

    NodeMemory(MemoryPlan.Shares shares, MeterRegistry metrics) {
        this.shares = shares;
        this.metrics = metrics;
        this.reserve = new MemoryReserve(shares.reserveBytes(), metrics);
    }

    void startTimer(EventLoop loop) {
        loop.execute(() -> reserve.startOvercommitTimer(loop));
    }

    /** Returns the pool for direct buffers of client sockets. The JVM limits all direct buffers to the size of the heap. */
    MemoryPool createSocketOutputPool() {
        return new MemoryPool("socket_output", shares.workHeapBytes() / 4).registerMetrics(metrics);
    }

    MemoryPool createPool(MemoryPlan.Pool pool) {
        String name = pool.name().toLowerCase(Locale.ROOT);
        long capacityBytes = shares.getCapacityBytes(pool);
        MemoryPool created = switch (pool) {
            case COMPUTATIONS, LARGE_ARRAYS -> reserve.createPool(name, capacityBytes, Lifetime.TRANSIENT);
            case WRITE_SETS -> reserve.createPool(name, capacityBytes, Lifetime.REQUEST);
            // A large entry is only spilled. Its rows are processed as spilled pages, which reserve twice their size.
            case PROJECTOR_ENTRIES -> reserve.createOversizePool(name, capacityBytes, /* copyCount= */ 1);
            case PROJECTOR_SPILLED_PAGES ->
                reserve.createOversizePool(name, capacityBytes, PROJECTOR_ROW_COPY_COUNT / 2);
            case PROJECTOR_WIDE_SCAN_PAGES -> reserve.createOversizePool(name, capacityBytes, PROJECTOR_ROW_COPY_COUNT);
            default ->
                pool.role() == null
                        ? reserve.createPool(name, capacityBytes, Lifetime.SESSION)
                        : new MemoryPool(name, capacityBytes);
        };
        return created.registerMetrics(metrics);
    }
}
