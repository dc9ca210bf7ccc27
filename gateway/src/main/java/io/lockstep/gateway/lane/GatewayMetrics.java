package io.lockstep.gateway.lane;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.lockstep.protocol.activity.ActivityMessage;
import io.lockstep.runtime.EventLoop;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The meters of a node's client traffic. Thread-safe. */
public final class GatewayMetrics {
    private static final Duration[] LATENCY_BUCKETS = LongStream.of(
                    10, 100, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 500_000, 1_000_000, 5_000_000)
            .mapToObj(micros -> Duration.ofNanos(MICROSECONDS.toNanos(micros)))
            .toArray(Duration[]::new);

    /** Counts all operations of one kind, and times a random sample because timing costs as much as a read. */
    public static final class OperationMeter {

        private static final long NOT_SAMPLED = Long.MIN_VALUE;

        private final LongAdder count = new LongAdder();
        private final Timer latency;
        private final int samplingMask;

        private OperationMeter(MeterRegistry registry, String name, int samplingInterval) {
            samplingMask = samplingInterval - 1;
            FunctionCounter.builder(name + "s", count, LongAdder::sum).register(registry);
            latency = Timer.builder(name + ".latency")
                    .serviceLevelObjectives(LATENCY_BUCKETS)
                    .publishPercentiles(0.5, 0.99)
                    .distributionStatisticExpiry(Duration.ofSeconds(15))
                    .register(registry);
        }

        public ActivityMessage.OperationTotals getTotals() {
            // A timer without recent samples reports 0.
            @Nullable
            Long[] nanos = Arrays.stream(latency.takeSnapshot().percentileValues())
                    .map(percentile -> percentile.value() > 0 ? Long.valueOf((long) percentile.value()) : null)
                    .toArray(Long[]::new);
            return new ActivityMessage.OperationTotals(count.sum(), nanos[0], nanos[1]);
        }

        /** Returns the value to pass to {@link #finish}. */
        public long start(EventLoop loop) {
            return ((loop.random().nextInt() & samplingMask) == 0) ? loop.nowNanos() : NOT_SAMPLED;
        }

        public void finish(EventLoop loop, long startNanos) {
            count.increment();
            if (startNanos != NOT_SAMPLED) {
                latency.record(Duration.ofNanos(loop.nowNanos() - startNanos));
            }
        }
    }

    private final Map<String, Counter> errorCountersBySqlState = new ConcurrentHashMap<>();
    private final MeterRegistry registry;
    private final OperationMeter reads;
    private final OperationMeter writes;
    private final OperationMeter admissionWaits;

    public GatewayMetrics(MeterRegistry registry) {
        this.registry = registry;
        reads = new OperationMeter(registry, "lockstep.gateway.read", 256);
        writes = new OperationMeter(registry, "lockstep.gateway.write", 32);
        admissionWaits = new OperationMeter(registry, "lockstep.gateway.admission.wait", 32);
    }

    public OperationMeter reads() {
        return reads;
    }

    public OperationMeter writes() {
        return writes;
    }

    public OperationMeter admissionWaits() {
        return admissionWaits;
    }

    public void countError(String sqlState) {
        errorCountersBySqlState
                .computeIfAbsent(sqlState, code -> registry.counter("lockstep.gateway.errors", "sqlstate", code))
                .increment();
    }
}
