package io.lockstep.controller.leader.dataflow;

import io.lockstep.controller.leader.state.UncommittedState;
import java.util.HashMap;
import java.util.Map;

/** Measures, for each dataflow, how long a polled condition has held without interruption. */
final class ConditionTimer {
    private final Map<Long, Long> startNanosByDataflowId = new HashMap<>();
    private final UncommittedState uncommitted;

    ConditionTimer(UncommittedState uncommitted) {
        this.uncommitted = uncommitted;
    }

    void reset(long dataflowId) {
        startNanosByDataflowId.remove(dataflowId);
    }

    boolean hasHeld(long dataflowId, boolean condition, long durationNanos) {
        return measureHeldNanos(dataflowId, condition) >= durationNanos && condition;
    }

    /** Returns 0 if {@code condition} is false. */
    long measureHeldNanos(long dataflowId, boolean condition) {
        if (!condition) {
            reset(dataflowId);
            return 0;
        }
        // Removed dataflows are forgotten once they are the majority, which takes amortized constant time.
        if (startNanosByDataflowId.size()
                > 2 * uncommitted.metadata().dataflows().size()) {
            startNanosByDataflowId
                    .keySet()
                    .retainAll(uncommitted.metadata().dataflows().keySet());
        }
        long nowNanos = uncommitted.loop().nowNanos();
        return nowNanos - startNanosByDataflowId.computeIfAbsent(dataflowId, _ -> nowNanos);
    }
}
