package io.lockstep.gateway.session;

import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.work.WorkMeter;

/** Makes a statement that takes many steps without waiting yield its loop after each budget of metered work. */
public final class LoopShare {
    private final Session session;
    private final WorkMeter meter = WorkMeter.getCurrent();
    private long startUnits = meter.getTotalUnits();

    public LoopShare(Session session) {
        this.session = session;
    }

    /** Counts {@code stepUnits} for the part of a step that is not metered, and yields if the budget is used up. */
    public LoopFuture<Void> finishStep(long stepUnits) {
        WorkMeter.recordWork(stepUnits);
        return meter.getTotalUnits() - startUnits <= WorkMeter.BUDGET_UNITS
                ? LoopFuture.DONE
                : session.yieldLoop().thenRun(() -> startUnits = meter.getTotalUnits());
    }
}
