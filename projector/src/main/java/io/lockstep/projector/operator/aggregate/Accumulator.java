package io.lockstep.projector.operator.aggregate;

import io.lockstep.projector.state.StateLoader;
import io.lockstep.runtime.codec.ByteWriter;

/** An aggregate function that supports retraction. Its result depends only on the values currently in the group. */
interface Accumulator {
    /** Adds the field at {@code offset} of {@code row}, which is not null. */
    void add(Group group, byte[] row, int offset, long weight);

    /** Requests the state outside the group that {@link #add} of that field, and then {@link #writeResult}, will read. */
    default void requestState(ByteWriter groupKey, byte[] row, int offset, StateLoader loader) {}

    /** Appends the result to {@code output} as a field. */
    void writeResult(Group group, ByteWriter output);
}
