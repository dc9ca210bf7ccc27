package io.lockstep.gateway.schema;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.lane.CutWaiters;
import io.lockstep.gateway.lane.Lane;
import io.lockstep.gateway.lock.LockWaitReporter;
import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.protocol.cluster.LockId;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.ChangePreconditions;
import io.lockstep.sql.catalog.TableLock;
import io.lockstep.sql.plan.WritePlan;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link TableLock}s of one transaction, and its waits for those of others. */
public final class TableLocks {
    private static final long COVERAGE_TIMEOUT_NANOS = SECONDS.toNanos(15);
    private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(1);

    private final SchemaContext session;
    private @Nullable UUID ownerId;
    private boolean needsRelease;

    TableLocks(SchemaContext session) {
        this.session = session;
    }

    /** Returns a lock in {@code catalog} that another transaction holds and that matches {@code isConflicting}. */
    public @Nullable TableLock findConflict(Catalog catalog, Predicate<TableLock> isConflicting) {
        return catalog.tableLocks().stream()
                .filter(lock -> !lock.ownerId().equals(ownerId) && isConflicting.test(lock))
                .findFirst()
                .orElse(null);
    }

    /** Returns the locks in {@code catalog} under which other transactions have changed relations. */
    public List<TableLock> listOtherProvisionalLocks(Catalog catalog) {
        return catalog.tableLocks().isEmpty()
                ? List.of()
                : catalog.tableLocks().stream()
                        .filter(lock -> lock.undo() != null && !lock.ownerId().equals(ownerId))
                        .toList();
    }

    /** Waits for the end of the transaction that holds {@code lock}. */
    public LoopFuture<Void> awaitRelease(TableLock lock) {
        String reason = "an open transaction on node " + lock.nodeId()
                + " has created, altered, truncated or dropped this table or a related one";
        if (session.transaction().hasHeldSnapshot()) {
            // The catalog of a held cut keeps the lock forever.
            throw new SqlException(SqlState.SERIALIZATION_FAILURE, reason).withHint("Retry the transaction.");
        }
        LoopFuture<Void> release = session.awaitCut(
                _ -> findConflict(
                                session.lane().cluster().metadata().catalog(),
                                held -> held.ownerId().equals(lock.ownerId()))
                        == null,
                _ -> reason);
        return LockWaitReporter.reportUntil(session, new LockId.Tables(lock.ownerId()), release)
                .thenRun(() -> session.token()
                        .addCut(session.lane().cluster().latestCut().number()));
    }

    /** Returns a catalog after {@code staleVersion} in which no other transaction locks the table of {@code write}. */
    public LoopFuture<Catalog> awaitWritableCatalog(long staleVersion, ShardCall.Replanner write) {
        return session.awaitCatalogAfter(staleVersion).thenCompose(catalog -> {
            session.schema().provisionalChanges().checkInEffect(catalog);
            if (findConflict(catalog, _ -> true) == null) {
                return LoopFuture.completedFuture(catalog);
            }
            List<TableLock> locks = listOtherProvisionalLocks(catalog);
            return session.compute(() -> findWriteConflict(catalog, locks, write))
                    .thenCompose(conflict -> conflict == null
                            ? LoopFuture.completedFuture(catalog)
                            : awaitRelease(conflict).thenCompose(_ -> awaitWritableCatalog(catalog.version(), write)));
        });
    }

    private @Nullable TableLock findWriteConflict(
            Catalog catalog, List<TableLock> provisionalLocks, ShardCall.Replanner write) {
        try {
            WritePlan plan = write.replan(catalog).write();
            return plan == null ? null : findConflict(catalog, lock -> lock.blocksWrite(catalog, plan));
        } catch (SqlException e) {
            return CommittedSchema.findCause(e, catalog, provisionalLocks, write::replan);
        }
    }

    /** Makes the writes of other sessions to {@code tableIds} wait, once a shard enforces a later change of those tables. */
    LoopFuture<Void> lockWrites(List<Integer> tableIds) {
        if (tableIds.isEmpty()) {
            return LoopFuture.DONE;
        }
        needsRelease = true;
        CatalogChange change = new CatalogChange.LockTables(createLock().withTableIds(tableIds));
        return SchemaPublisher.retryConflicts(
                session, () -> SchemaPublisher.publish(session, change, ChangePreconditions.NONE));
    }

    public Stream<LockId> streamHeldLocks() {
        return Stream.ofNullable(ownerId).map(LockId.Tables::new);
    }

    TableLock createLock() {
        Lane lane = session.lane();
        if (ownerId == null) {
            ownerId = new UUID(
                    lane.loop().random().nextLong(), lane.loop().random().nextLong());
        }
        return TableLock.createPin(
                ownerId, lane.runtime().nodeId(), lane.cluster().incarnation(), List.of());
    }

    /** Releases the locks once a cut covers the session's rows: a backup takes a cut without locks for complete. Never fails. */
    LoopFuture<Void> releaseAll() {
        UUID releasedId = needsRelease ? ownerId : null;
        ownerId = null;
        needsRelease = false;
        if (releasedId == null) {
            return LoopFuture.DONE;
        }
        CatalogChange release = new CatalogChange.UnlockTables(releasedId);
        return sendReleaseWhen(session.token().captureCoverageCondition(), release);
    }

    /** Like {@link #sendRelease}, once {@code condition} holds. After a timeout it continues to wait in the background. */
    private LoopFuture<Void> sendReleaseWhen(CutWaiters.Condition condition, CatalogChange release) {
        return Futures.call(() -> session.lane()
                        .cutWaiters()
                        .awaitCondition(condition, COVERAGE_TIMEOUT_NANOS, _ -> "no cut covers the transaction"))
                .handleCompose((_, failure) -> {
                    if (failure == null) {
                        return sendRelease(release);
                    }
                    session.lane().loop().schedule(RETRY_DELAY_NANOS, () -> {
                        var _ = sendReleaseWhen(condition, release);
                    });
                    return LoopFuture.DONE;
                });
    }

    /** Completes with the first reply to {@code release}. Never fails: after an error it retries in the background. */
    LoopFuture<Void> sendRelease(CatalogChange release) {
        return session.lane()
                .controller()
                .changeCatalog(release, null)
                .effectiveCut()
                .handleCompose((_, failure) -> {
                    if (failure != null) {
                        session.lane().loop().schedule(RETRY_DELAY_NANOS, () -> {
                            var _ = sendRelease(release);
                        });
                    }
                    return LoopFuture.DONE;
                });
    }
}
