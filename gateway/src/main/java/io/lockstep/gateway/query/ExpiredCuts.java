package io.lockstep.gateway.query;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.Session;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import org.jspecify.annotations.Nullable;

/**
 * Lets the reads of one statement start over after 72000. The first partition chooses the cut of a query, and if its replica lags,
 * the others may have dropped that cut.
 */
public final class ExpiredCuts {
    private final Session session;
    private @Nullable Long firstExpiryNanos;

    public ExpiredCuts(Session session) {
        this.session = session;
    }

    public boolean canRetry(Throwable failure) {
        return !session.transaction().isolation().holdsOneCut()
                && (firstExpiryNanos == null
                        || session.lane().loop().nowNanos() - firstExpiryNanos
                                < session.settings().waitTimeoutNanos())
                && Futures.hasSqlState(failure, SqlState.SNAPSHOT_TOO_OLD);
    }

    /** Completes once the {@code catalog} or the cut that caused {@code failure} has been replaced, and otherwise fails with it. */
    public LoopFuture<?> awaitNewerState(Throwable failure, Catalog catalog) {
        if (Futures.isError(failure, ShardResult.STALE_PLAN)) {
            return session.awaitCatalogAfter(catalog.version());
        }
        return canRetry(failure) ? advancePastExpiredCut() : LoopFuture.failedFuture(failure);
    }

    public LoopFuture<Void> advancePastExpiredCut() {
        if (firstExpiryNanos == null) {
            firstExpiryNanos = session.lane().loop().nowNanos();
        }
        long expiredCut = session.token().minimumCut();
        return session.awaitCut(cut -> cut.number() > expiredCut, _ -> "this node has no cut after " + expiredCut)
                .thenRun(() -> session.token()
                        .addCut(session.lane().cluster().latestCut().number()));
    }
}
