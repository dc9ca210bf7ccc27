package io.lockstep.testing.simulator.feature;

import com.google.common.collect.ImmutableList;
import io.lockstep.testing.simulator.SqlClient.Response;
import java.util.List;

/** What a response promises about the writes of its request. */
public enum Outcome {
    COMMITTED,
    NOT_COMMITTED,
    /** Any part may have committed, or may still commit. */
    UNKNOWN;

    public static Outcome fromResponse(Response response) {
        if (response.isSuccess()) {
            return COMMITTED;
        }
        return response.isOutcomeUnknown() || response.message().contains("already committed")
                ? UNKNOWN
                : NOT_COMMITTED;
    }

    <T> List<T> listPossibleStates(T before, List<T> intermediateStates, T after) {
        return switch (this) {
            case COMMITTED -> List.of(after);
            case NOT_COMMITTED -> List.of(before);
            case UNKNOWN ->
                ImmutableList.<T>builder()
                        .add(before)
                        .addAll(intermediateStates)
                        .add(after)
                        .build();
        };
    }
}
