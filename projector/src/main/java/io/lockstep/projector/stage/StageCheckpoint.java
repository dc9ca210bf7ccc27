package io.lockstep.projector.stage;

import io.lockstep.projector.output.RetentionLedger;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.storage.StateReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stored atomically with the operator state at {@code completedCut} and the retained output up to that cut. The last three
 * components are the state of the {@link FanOutBudget}.
 */
public record StageCheckpoint(
        long completedCut,
        long firstRetainedCut,
        List<RetentionLedger.Extent> outputExtents,
        long debtRows,
        boolean isDeferring,
        long repaidMicros) {
    static final Codec<StageCheckpoint> CODEC = Codec.of(StageCheckpoint.class);

    public static @Nullable StageCheckpoint read(StateReader store, StageId stageId) {
        byte[] stored = store.get(stageId.toCheckpointKey());
        return stored == null ? null : CODEC.decode(stored);
    }

    /** Returns the position of a stage that has not run its initial step. */
    static StageCheckpoint createInitial(long startCut) {
        return new StageCheckpoint(startCut - 1, startCut, List.of(), 0, false, 0);
    }
}
