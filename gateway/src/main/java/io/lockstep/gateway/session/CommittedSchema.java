package io.lockstep.gateway.session;

import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.TableLock;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The schema without the uncommitted changes of other transactions, as a session's system views and catalog functions show it. */
public final class CommittedSchema {
    private record Projection(Catalog source, Catalog result) {}

    private final Session session;
    private final TableLocks tableLocks;

    /** A catalog function may be called once per row. */
    private @Nullable Projection cached;

    CommittedSchema(Session session, TableLocks tableLocks) {
        this.session = session;
        this.tableLocks = tableLocks;
    }

    /**
     * Returns one of {@code locks} whose provisional changes have made {@code binder} fail on {@code catalog}. Throws the
     * error that it gets without them, if there is one. {@code failure} is the original one.
     */
    public static TableLock findCause(
            SqlException failure, Catalog catalog, List<TableLock> locks, Consumer<Catalog> binder) {
        if (locks.isEmpty()) {
            throw failure;
        }
        binder.accept(catalog.revertProvisional(locks));
        for (TableLock lock : locks.subList(1, locks.size())) {
            try {
                binder.accept(catalog.revertProvisional(List.of(lock)));
                return lock;
            } catch (SqlException _) {
                // This lock is not the only cause.
            }
        }
        return locks.getFirst();
    }

    /** Returns the catalog, once no other transaction has rows that may have committed ahead of their schema changes. */
    public LoopFuture<Catalog> awaitCatalog() {
        TableLock committing = findCommittingLock();
        return committing == null
                ? LoopFuture.completedFuture(getCatalog())
                : tableLocks.awaitRelease(committing).thenCompose(_ -> awaitCatalog());
    }

    /** Like {@link #awaitCatalog}, but makes the statement start again instead of waiting. */
    public Catalog getCatalog() {
        TableLock committing = findCommittingLock();
        if (committing != null) {
            tableLocks.checkCanWait(committing);
            throw new SqlException(ShardResult.STALE_PLAN);
        }
        Catalog source = session.transaction().getCatalog();
        List<TableLock> locks = tableLocks.listOtherProvisionalLocks(source);
        if (locks.isEmpty()) {
            return source;
        }
        if (cached == null || !cached.source.equals(source)) {
            cached = new Projection(source, source.revertProvisional(locks));
        }
        return cached.result;
    }

    void clearCache() {
        cached = null;
    }

    /** The locks of a private catalog are outdated. */
    private @Nullable TableLock findCommittingLock() {
        return tableLocks.findConflict(session.transaction().getPublishedCatalog(), lock -> lock.commitPoint() != null);
    }
}
