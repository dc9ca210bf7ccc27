package io.lockstep.gateway.write;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.query.ExpiredCuts;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.protocol.shard.ConstraintPlan;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.TableLock;
import java.util.function.Function;
import java.util.function.Predicate;

/** Runs the statements that a gateway plans for a constraint. The client's statement cannot start over once they run. */
final class InternalStatements {
    private InternalStatements() {}

    static ShardCall.Replanner createPlanner(ConstraintPlan constraint) {
        return catalog -> {
            if (catalog.findTable(constraint.tableId()) == null) {
                throw PreparedWrite.createSchemaChangeError();
            }
            return ShardPlan.ofConstraint(catalog, constraint);
        };
    }

    /** Passes the published catalog to {@code attempt}, and again if that or a cut is outdated before {@code attempt} has queued a write. */
    static LoopFuture<Void> runWithCurrentCatalog(Session session, Function<Catalog, LoopFuture<Void>> attempt) {
        return runAttempt(session, attempt, new ExpiredCuts(session));
    }

    private static LoopFuture<Void> runAttempt(
            Session session, Function<Catalog, LoopFuture<Void>> attempt, ExpiredCuts expiredCuts) {
        Catalog catalog = session.lane().cluster().metadata().catalog();
        long progress = session.progress();
        return Futures.call(() -> attempt.apply(catalog))
                .exceptionallyCompose(failure -> session.progress() == progress
                        ? expiredCuts
                                .awaitNewerState(failure, catalog)
                                .thenCompose(_ -> runAttempt(session, attempt, expiredCuts))
                        : LoopFuture.failedFuture(failure));
    }

    /** Fails as a stale plan once the first table lock that {@code isConflicting} has ended, or succeeds if there is none. */
    static LoopFuture<Void> checkTableLocks(Session session, Catalog catalog, Predicate<TableLock> isConflicting) {
        TableLock conflict = session.schema().tableLocks().findConflict(catalog, isConflicting);
        return conflict == null
                ? LoopFuture.DONE
                : session.schema().tableLocks().awaitRelease(conflict).thenRun(() -> {
                    throw new SqlException(ShardResult.STALE_PLAN);
                });
    }
}
