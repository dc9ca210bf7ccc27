package io.lockstep.projector.operator.aggregate;

import org.jspecify.annotations.Nullable;

/** An aggregate function that supports retraction. Its result depends only on the values currently in the group. */
interface Accumulator {
    void add(Group group, Object value, long weight);

    @Nullable
    Object getResult(Group group);
}
