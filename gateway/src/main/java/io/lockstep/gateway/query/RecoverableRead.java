package io.lockstep.gateway.query;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.transaction.RowParticipant;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs a read earlier than the client needs it, so that the failure of an expression must not end the transaction. */
public final class RecoverableRead {
    private RecoverableRead() {}

    /** If an expression of {@code read} fails, undoes the read's statements, keeps its locks, and continues with {@code recovery}. */
    public static <T> LoopFuture<T> execute(
            Session session, Supplier<LoopFuture<T>> read, Function<Throwable, LoopFuture<T>> recovery) {
        RowParticipant rows = session.coordinator().rows();
        return rows.flush().thenCompose(_ -> {
            int[] savepoint = rows.createSavepoint();
            return Futures.call(read).exceptionallyCompose(failure -> {
                if (!isEvaluationError(failure)
                        || !rows.equals(session.coordinator().rows())) {
                    return LoopFuture.failedFuture(failure);
                }
                rows.rollBackTo(savepoint, /* keepsLocks= */ true);
                return recovery.apply(failure);
            });
        });
    }

    /** Returns whether {@code failure} is a cardinality violation or a data exception. */
    private static boolean isEvaluationError(Throwable failure) {
        return failure instanceof SqlException exception
                && exception.error().sqlState().matches("2[12]...");
    }
}
