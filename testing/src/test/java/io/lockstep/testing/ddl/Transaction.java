package io.lockstep.testing.ddl;

import io.lockstep.testing.simulator.feature.Outcome;
import java.util.List;

/** What a client knows about one of its transactions. Times are ticks of {@link DdlHistory#advanceClock}. */
final class Transaction {
    final long id;
    final List<Step> steps;
    final long startTime;

    /** When the client sent the request that can commit. */
    volatile long commitRequestTime = Long.MAX_VALUE;

    /** When the commit was acknowledged. Without an acknowledgement it can take effect at any later time. */
    volatile long endTime = Long.MAX_VALUE;

    volatile Outcome outcome = Outcome.NOT_COMMITTED;

    Transaction(long id, List<Step> steps, long startTime) {
        this.id = id;
        this.steps = steps;
        this.startTime = startTime;
    }

    boolean hasDdl() {
        return steps.stream().anyMatch(step -> step.kind().isDdl());
    }

    @Override
    public String toString() {
        return "transaction " + id + " " + steps + " (" + outcome + ")";
    }
}
