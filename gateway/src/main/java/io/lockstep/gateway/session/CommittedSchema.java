package io.lockstep.gateway.session;

import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.TableLock;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps the uncommitted DDL of other transactions out of a session's results and errors. */
public final class CommittedSchema {
    private record Projection(Catalog source, CommittedCatalog result) {}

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
        CommittedCatalog committed = getCatalog();
        TableLock committing = committed.committingLock();
        return committing == null
                ? LoopFuture.completedFuture(committed.catalog())
                : tableLocks.awaitRelease(committing).thenCompose(_ -> awaitCatalog());
    }

    public CommittedCatalog getCatalog() {
        Catalog source = session.transaction().getCatalog();
        List<TableLock> locks = tableLocks.listOtherProvisionalLocks(source);
        if (locks.isEmpty()) {
            return new CommittedCatalog(source, null, source);
        }
        if (cached == null || !cached.source.equals(source)) {
            cached = new Projection(
                    source,
                    CommittedCatalog.create(source, locks, session.schema().hasUnpublishedChanges()));
        }
        return cached.result;
    }

    void clearCache() {
        cached = null;
    }
}
