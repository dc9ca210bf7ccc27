package io.lockstep.projector.stage;

import io.lockstep.protocol.cluster.CutArrivals;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.WriteStage;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.List;
import java.util.stream.IntStream;

/** Times the start and the end of steps with input, by the number of exchanges that precede their stage. */
public final class StepTimers {
    /** Deeper stages count as this depth. */
    private static final int MAX_DEPTH = 3;

    private final EventLoop loop;
    private final CutArrivals arrivals;
    private final List<Timer> startTimers;
    private final List<Timer> endTimers;

    public StepTimers(MeterRegistry registry, EventLoop loop, CutArrivals arrivals) {
        this.loop = loop;
        this.arrivals = arrivals;
        startTimers = registerTimers(WriteStage.INPUT, registry);
        endTimers = registerTimers(WriteStage.OUTPUT, registry);
    }

    void recordStart(int depth, long cutNumber) {
        arrivals.recordAge(startTimers.get(Math.min(depth, MAX_DEPTH)), cutNumber, loop);
    }

    void recordEnd(int depth, long cutNumber) {
        arrivals.recordAge(endTimers.get(Math.min(depth, MAX_DEPTH)), cutNumber, loop);
    }

    private static List<Timer> registerTimers(WriteStage stage, MeterRegistry registry) {
        return IntStream.rangeClosed(0, MAX_DEPTH)
                .mapToObj(depth -> stage.registerTimer(registry, "_" + depth))
                .toList();
    }
}
