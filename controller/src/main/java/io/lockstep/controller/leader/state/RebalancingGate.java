package io.lockstep.controller.leader.state;

import io.lockstep.controller.state.ControllerRecord;
import io.lockstep.protocol.cluster.RebalancingHold;

/**
 * Defers the moves that only improve the balance while a build, a restore or a {@link RebalancingHold} lasts. A move competes with
 * such a job for memory and CPU, and ends its scan of the replica that leaves.
 */
public final class RebalancingGate {
    private final UncommittedState uncommitted;
    private long holdEndNanos;

    /** A hold that the previous leader knew lasts until its next renewal. */
    public RebalancingGate(UncommittedState uncommitted) {
        this.uncommitted = uncommitted;
        renewHold();
    }

    public void renewHold() {
        holdEndNanos = uncommitted.loop().nowNanos() + RebalancingHold.DURATION_NANOS;
    }

    public boolean isOpen() {
        return uncommitted.loop().nowNanos() - holdEndNanos >= 0
                && uncommitted.recordStore().list(ControllerRecord.Build.class).isEmpty()
                && uncommitted.metadata().dataflows().values().stream()
                        .allMatch(dataflow -> dataflow.definition().restoreTarget() == null);
    }
}
