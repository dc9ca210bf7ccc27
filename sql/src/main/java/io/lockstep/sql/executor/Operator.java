package io.lockstep.sql.executor;

import org.jspecify.annotations.Nullable;

/** A resumable iterator over rows. */
interface Operator {
    /**
     * Returns the next row, which the caller must not modify, or null from the end on.
     *
     * <p>This method, {@link ExecutionTask#chargeWork} and the evaluation of a subquery may throw {@link Suspension}, and
     * are then called again later. The same holds for each charge to the work meter, which may throw {@link
     * io.lockstep.runtime.work.WorkInterruption}. So an operator keeps its progress in fields whenever it calls one of them.
     */
    Object @Nullable [] nextRow();

    /** Releases this operator and its inputs. Repeated calls have no effect. */
    default void close() {}
}
