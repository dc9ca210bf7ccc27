package io.lockstep.gateway.schema;

import io.lockstep.gateway.async.Futures;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.TableLock;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps the uncommitted DDL of other transactions out of a session's results and errors. */
public final class CommittedSchema {
    private record Projection(Catalog source, CommittedCatalog result) {}

    private final SchemaContext session;
    private final TableLocks tableLocks;

    /** A catalog function may be called once per row. */
    private @Nullable Projection cached;

    CommittedSchema(SchemaContext session, TableLocks tableLocks) {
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

    /** Runs {@code reader}, and repeats it after each commit that makes it fail with {@link CommittedCatalog#COMMIT_PENDING}. */
    public <T> LoopFuture<T> read(Function<CommittedCatalog, LoopFuture<T>> reader) {
        CommittedCatalog committed = getCatalog();
        return Futures.call(() -> reader.apply(committed))
                .exceptionallyCompose(failure -> Futures.isError(failure, CommittedCatalog.COMMIT_PENDING)
                        ? awaitCommit(committed).thenCompose(_ -> read(reader))
                        : LoopFuture.failedFuture(failure));
    }

    /** Waits for the end of the transaction that is committing in {@code committed}, if there is one. */
    public LoopFuture<Void> awaitCommit(CommittedCatalog committed) {
        TableLock committing = committed.committingLock();
        return committing == null ? LoopFuture.DONE : tableLocks.awaitRelease(committing);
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
