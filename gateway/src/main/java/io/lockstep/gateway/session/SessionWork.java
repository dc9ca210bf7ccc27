package io.lockstep.gateway.session;

import io.lockstep.gateway.async.Futures;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.work.Computation;
import io.lockstep.runtime.work.WorkInterruption;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import java.util.function.Supplier;

/** Runs the steps of a statement whose cost depends on the user's input. See {@link WorkMeter}. */
public final class SessionWork {
    private SessionWork() {}

    /** Runs repeatable {@code work} within the call if it is cheap, and otherwise as {@link #computeOffLoop} does. */
    public static <T> LoopFuture<T> compute(Session session, Supplier<T> work) {
        try {
            T result = WorkMeter.tryWithinBudget(work);
            return result == null ? computeOffLoop(session, work) : LoopFuture.completedFuture(result);
        } catch (SqlException e) {
            return LoopFuture.failedFuture(e);
        }
    }

    /** Like {@link #compute}, for {@code work} without a result. It allocates nothing if the work is cheap. */
    public static LoopFuture<Void> run(Session session, Runnable work) {
        WorkMeter meter = WorkMeter.getCurrent();
        long previousLimit = meter.startBudget();
        try {
            work.run();
            return LoopFuture.DONE;
        } catch (SqlException e) {
            return LoopFuture.failedFuture(e);
        } catch (WorkInterruption _) {
            // The work is repeated off the loop below, once the budget has ended.
        } finally {
            meter.endBudget(previousLimit);
        }
        return computeOffLoop(session, () -> {
                    work.run();
                    return work;
                })
                .thenAccept(_ -> {});
    }

    /**
     * Runs {@code work} as a computation. A cancellation fails the result at once, while the work may run on until its
     * next charge, so the work must reach the session only through {@link WorkMeter#callOnLoop}.
     */
    public static <T> LoopFuture<T> computeOffLoop(Session session, Supplier<T> work) {
        return session.cancellation()
                .start(result -> Computation.start(
                        session.lane().loop(),
                        work,
                        result::complete,
                        failure -> result.completeExceptionally(new SqlException(Futures.toSqlError(failure)))));
    }
}
