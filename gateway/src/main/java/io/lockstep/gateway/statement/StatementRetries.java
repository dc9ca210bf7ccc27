package io.lockstep.gateway.statement;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.query.ExpiredCuts;
import io.lockstep.gateway.schema.CommittedCatalog;
import io.lockstep.gateway.schema.CommittedSchema;
import io.lockstep.gateway.session.Session;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.ChangePreconditions;
import io.lockstep.sql.catalog.TableLock;
import io.lockstep.sql.plan.Command;

/** Decides whether one execution of a statement starts again after a failure, and waits until it can. */
final class StatementRetries {
    private final Session session;
    private final ExpiredCuts expiredCuts;
    private boolean isStale;

    StatementRetries(Session session) {
        this.session = session;
        this.expiredCuts = new ExpiredCuts(session);
    }

    /** Completes when the statement can be planned again, or fails with {@code failure} if that would not help. */
    LoopFuture<?> awaitRetry(
            CompiledStatement statement, Portal portal, Throwable failure, boolean hasHadEffect, boolean followsDdl) {
        long catalogVersion = statement.catalog().version();
        isStale = Futures.isError(failure, ShardResult.STALE_PLAN);
        if (statement.command() instanceof Command.Ddl ddl && conflictsWithOtherDdl(ddl, failure)) {
            return session.awaitCut(
                    _ -> session.lane().cluster().metadata().catalog().version() > catalogVersion,
                    _ -> Futures.toSqlError(failure).message());
        }
        if (!hasHadEffect && Futures.isError(failure, CommittedCatalog.COMMIT_PENDING)) {
            portal.close();
            CommittedSchema schema = session.schema().committedSchema();
            return schema.awaitCommit(schema.getCatalog());
        }
        if (hasHadEffect || !(isStale || canRetryAtNewerCut(statement, failure, followsDdl))) {
            return LoopFuture.failedFuture(failure);
        }
        portal.close();
        session.restartStatement();
        return isStale ? session.awaitCatalogAfter(catalogVersion) : expiredCuts.advancePastExpiredCut();
    }

    /** Locks, writes and the row checks of DDL need a cut from after their own steps, not only from after the statement began. */
    boolean canReuseFreshness(CompiledStatement statement) {
        return isStale
                && statement.onlyReadsRows()
                && !session.schema().isActive()
                && !session.coordinator().rows().isActive();
    }

    /** Binding has checked the names, so only a newer catalog can refuse them, and IF [NOT] EXISTS must see that one. */
    private boolean conflictsWithOtherDdl(Command.Ddl ddl, Throwable failure) {
        return Futures.isError(failure, TableLock.CONFLICT)
                || (ChangePreconditions.isStaleBinding(failure)
                        && !session.schema().provisionalChanges().isInDoubt())
                || (ddl.rowChecks().isEmpty()
                        && (Futures.hasSqlState(failure, SqlState.UNDEFINED_TABLE)
                                || Futures.hasSqlState(failure, SqlState.DUPLICATE_TABLE)));
    }

    /**
     * A write that follows uncommitted DDL may commit it, so its failure can be that of the DDL's row checks, which a retry would hide.
     */
    private boolean canRetryAtNewerCut(CompiledStatement statement, Throwable failure, boolean followsDdl) {
        Command command = statement.command();
        return (command instanceof Command.Query || (command instanceof Command.Write && !followsDdl))
                && expiredCuts.canRetry(failure);
    }
}
