package io.lockstep.gateway.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.SchemaPublisher.Validation;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.CatalogUndo;
import io.lockstep.sql.catalog.ChangePreconditions;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.catalog.TableLock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The DDL of a transaction. It is applied to a private catalog, and published as one change at COMMIT. A statement that
 * needs the rows of a changed relation publishes it earlier. While anything else in the transaction can still fail, it is
 * published so that a rollback can compensate for it, or revert it as a {@link ProvisionalChanges provisional change}.
 */
public final class SchemaChanges {
    private static final long CONFLICT_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(50);

    private record Step(CatalogChange change, List<Validation> validations, Catalog before, Catalog after) {}

    private final Session session;
    private final TableLocks tableLocks;
    private final ProvisionalChanges provisionalChanges;
    private final List<Step> steps = new ArrayList<>();

    /** Undoes each early publication, given the catalog at that time. The latest comes first. */
    private final Deque<Function<Catalog, CatalogChange>> compensations = new ArrayDeque<>();

    private int publishedCount;
    private boolean followsRowChanges;

    SchemaChanges(Session session, TableLocks tableLocks, ProvisionalChanges provisionalChanges) {
        this.provisionalChanges = provisionalChanges;
        this.tableLocks = tableLocks;
        this.session = session;
    }

    /** Adds {@code change}, which was bound against {@code catalog}. */
    void add(Catalog catalog, CatalogChange change, List<Validation> validations) {
        steps.add(new Step(change, validations, catalog, catalog.apply(change)));
        followsRowChanges = !session.coordinator().rows().getLockedKeys().isEmpty();
    }

    /** Publishes the changes so far, ahead of COMMIT. */
    public LoopFuture<Void> publishEarly() {
        Catalog before = getBaseCatalog();
        Catalog after = getLocalCatalog();
        boolean isProvisional = provisionalChanges.isActive() || CatalogUndo.discardsData(before, after);
        boolean isReversible =
                isProvisional ? before.users().equals(after.users()) : CatalogUndo.isReversible(before, after);
        if (!isReversible) {
            throw new SqlException(
                            SqlState.ACTIVE_SQL_TRANSACTION,
                            "cannot access a changed relation after dropping a view, index, sequence or constraint, or changing a type or user, in the same transaction")
                    .withHint("Run COMMIT after the schema change.");
        }
        if (!changesUsedTable()) {
            return publishRevertibly();
        }
        if (!session.settings().isPerKey()) {
            throw new SqlException(
                            SqlState.ACTIVE_SQL_TRANSACTION,
                            "cannot access a changed relation, because this transaction block has altered, indexed or referenced a table after using its rows")
                    .withHint(
                            "Move the schema changes before the first write, or SET lockstep.atomicity = 'per_key' to commit the earlier writes.");
        }
        return SchemaPublisher.checkRows(listValidations(), true)
                .thenCompose(_ -> session.coordinator().commitWritesEarly())
                .thenCompose(_ -> publishRevertibly());
    }

    /** Publishes the remaining changes. If that makes them provisional, the commit has yet to confirm them. */
    LoopFuture<Void> publishForCommit() {
        boolean hasRowChanges = session.coordinator().rows().isActive();
        if (!hasUnpublishedChanges()) {
            return LoopFuture.DONE;
        }
        if (hasRowChanges || publishedCount > 0 || provisionalChanges.isActive()) {
            return publishRevertibly();
        }
        if (listValidations().isEmpty()) {
            return publishWith(List.of());
        }
        // The controller compensates for a change that fails its own checks.
        return isCompensable()
                ? publishWith(List.of(tableLocks.createCompensationLock(getBaseCatalog(), getLocalCatalog())))
                : publishProvisionally();
    }

    /** From then on, only DDL that the shards already know of can invalidate the transaction's plans. */
    LoopFuture<Void> pinUsedTables() {
        Catalog catalog = session.lane().cluster().metadata().catalog();
        return SchemaPublisher.publish(
                        session,
                        tableLocks.createPlanLock(session.coordinator().rows().getUsedTableIds(), catalog),
                        ChangePreconditions.requireLock(findLockOwnerId()))
                .thenCompose(_ -> session.schema().adoptSchema(catalog, catalog));
    }

    /**
     * Returns whether the transaction's row changes must not commit before the unpublished changes are permanent. A migration
     * tool's version row, which follows the DDL, must not outlive it if this node fails. But rows that precede the DDL
     * may be the copy of what it drops.
     */
    boolean precedesRowChanges() {
        return hasUnpublishedChanges() && !followsRowChanges;
    }

    LoopFuture<Void> publishProvisionally() {
        Catalog before = getBaseCatalog();
        Catalog after = getLocalCatalog();
        boolean changesUsers = !before.users().equals(after.users());
        // The lock covers no relation, but the compensation for the users is valid only while it lasts.
        CatalogChange change =
                createBatch(changesUsers ? List.of(tableLocks.createCompensationLock(after, after)) : List.of());
        boolean readsOwnWrites = changesUsedTable();
        Supplier<LoopFuture<Void>> rowCheck = () -> SchemaPublisher.checkRows(listValidations(), readsOwnWrites);
        return rowCheck.get()
                .thenCompose(_ -> publish(() ->
                        provisionalChanges.publish(change, findPredictionBase(), createPreconditions(), () -> {
                            if (changesUsers) {
                                compensations.push(_ -> createUserUndo(before, after));
                            }
                            return session.schema().adoptSchema(before, after).thenCompose(_ -> rowCheck.get());
                        })));
    }

    private LoopFuture<Void> publishRevertibly() {
        // Outside a block the ids of new objects are not predicted, and a compensation needs them.
        if (provisionalChanges.isActive()
                || !session.coordinator().isInBlock()
                || changesUsedTable()
                || !isCompensable()) {
            return publishProvisionally();
        }
        Catalog before = getBaseCatalog();
        Catalog after = getLocalCatalog();
        return publishWith(List.of(tableLocks.createCompensationLock(before, after)))
                .thenRun(() -> compensations.push(current -> CatalogUndo.createUndo(before, after, current)));
    }

    private LoopFuture<Void> publishWith(List<CatalogChange> lockChanges) {
        return publish(() -> SchemaPublisher.publish(
                session, createBatch(lockChanges), findPredictionBase(), createPreconditions(), listValidations()));
    }

    /** Runs {@code attempt}. A block repeats it while it conflicts with a table lock; a statement is bound again instead. */
    private LoopFuture<Void> publish(Supplier<LoopFuture<Void>> attempt) {
        return Futures.call(attempt)
                .exceptionallyCompose(failure -> session.coordinator().isInBlock()
                        ? retryAfterConflict(
                                failure,
                                attempt,
                                session.lane().loop().nowNanos()
                                        + session.settings().waitTimeoutNanos())
                        : LoopFuture.failedFuture(failure))
                .thenRun(() -> publishedCount = steps.size());
    }

    private LoopFuture<Void> retryAfterConflict(
            Throwable failure, Supplier<LoopFuture<Void>> attempt, long deadlineNanos) {
        if (!Futures.isError(failure, TableLock.CONFLICT)
                || session.lane().loop().nowNanos() - deadlineNanos >= 0) {
            return LoopFuture.failedFuture(failure);
        }
        return session.sleep(CONFLICT_RETRY_DELAY_NANOS)
                .thenCompose(_ -> attempt.get())
                .exceptionallyCompose(next -> retryAfterConflict(next, attempt, deadlineNanos));
    }

    /** Returns whether further DDL could undo the unpublished changes. None can remove the new columns of a view. */
    private boolean isCompensable() {
        Catalog before = getBaseCatalog();
        Catalog after = getLocalCatalog();
        return CatalogUndo.isReversible(before, after)
                && before.views().stream()
                        .allMatch(view -> view.columns().size()
                                == after.getView(view.id()).columns().size());
    }

    /** Returns whether publishing invalidates a plan that the open shard transactions have run. */
    private boolean changesUsedTable() {
        Catalog before = getBaseCatalog();
        Catalog after = getLocalCatalog();
        return session.coordinator()
                .rows()
                .getUsedTableIds()
                .intStream()
                .anyMatch(id -> before.findTable(id) == null
                        || after.findTable(id) == null
                        || !ShardPlan.listRelatedTables(before, id).equals(ShardPlan.listRelatedTables(after, id)));
    }

    int size() {
        return steps.size();
    }

    boolean hasUnpublishedChanges() {
        return publishedCount < steps.size();
    }

    /** Returns the catalog before the unpublished changes, of which there must be at least one. */
    public Catalog getBaseCatalog() {
        return steps.get(publishedCount).before;
    }

    Catalog getLocalCatalog() {
        return steps.getLast().after;
    }

    /** Keeps the published changes, because rows may have been committed under them. */
    void discardCompensations() {
        compensations.clear();
    }

    void rollBackTo(int stepCount) {
        if (stepCount < publishedCount) {
            throw new SqlException(
                    SqlState.INVALID_SAVEPOINT_SPECIFICATION,
                    "cannot roll back to a savepoint before a schema change that later statements have used");
        }
        steps.subList(stepCount, steps.size()).clear();
    }

    /** Undoes the early publications, unless the controller has released their lock: others may have used them since. */
    LoopFuture<Void> rollBack() {
        if (compensations.isEmpty()) {
            return LoopFuture.DONE;
        }
        session.cancellation().reset();
        return session.cancellation()
                .runUninterruptibly(() -> SchemaPublisher.publish(
                        session, createUndo(), ChangePreconditions.requireLock(findLockOwnerId())))
                .exceptionally(failure -> {
                    session.sendWarning(
                            SqlState.WARNING,
                            "the transaction's schema changes could not be undone: "
                                    + Futures.toSqlError(failure).message());
                    return null;
                });
    }

    /** Returns the preconditions of the unpublished changes. */
    ChangePreconditions createPreconditions() {
        return new ChangePreconditions(
                ChangePreconditions.collectRelationNames(getBaseCatalog(), getLocalCatalog()),
                findLockOwnerId(),
                findAuthor());
    }

    /** Throws if the user has lost the privilege for the transaction's changes since running them. */
    void checkPrivilege(Catalog catalog) {
        ChangePreconditions.Author author = findAuthor();
        if (author != null) {
            author.checkPrivilege(catalog);
        }
    }

    private ChangePreconditions.@Nullable Author findAuthor() {
        boolean changesOnlyOwnPassword = !provisionalChanges.isActive()
                && steps.stream()
                        .allMatch(step -> step.change instanceof CatalogChange.AlterUser alter
                                && alter.name().equals(session.user())
                                && alter.privilege() == null);
        return session.findAuthor(changesOnlyOwnPassword ? Privilege.READ : Privilege.ADMIN);
    }

    /** Returns the owner of the lock on which the compensations rely, if there are any. */
    private @Nullable UUID findLockOwnerId() {
        return compensations.isEmpty() ? null : tableLocks.ownerId();
    }

    /** Combines the compensations, so that all of them take effect or none. */
    private CatalogChange createUndo() {
        Catalog catalog = session.lane().cluster().metadata().catalog();
        List<CatalogChange> changes = new ArrayList<>();
        for (Function<Catalog, CatalogChange> compensation : compensations) {
            changes.add(compensation.apply(catalog));
            catalog = catalog.apply(changes.getLast());
        }
        return new CatalogChange.Undo(changes);
    }

    private CatalogChange createBatch(List<CatalogChange> lockChanges) {
        List<CatalogChange> changes = new ArrayList<>();
        changes.add(new CatalogChange.RequireFeatureVersion(getBaseCatalog().featureVersion()));
        steps.stream().skip(publishedCount).map(Step::change).forEach(changes::add);
        changes.addAll(lockChanges);
        return new CatalogChange.Batch(changes);
    }

    /** Returns the base catalog if a step may name an object by the id that an earlier one is predicted to give it. */
    private @Nullable Catalog findPredictionBase() {
        return session.coordinator().isInBlock() ? getBaseCatalog() : null;
    }

    private List<Validation> listValidations() {
        return steps.stream()
                .skip(publishedCount)
                .flatMap(step -> step.validations.stream())
                .toList();
    }

    /** Reverting a provisional change leaves the users as they are. */
    private static CatalogChange createUserUndo(Catalog before, Catalog after) {
        Stream<CatalogChange> removals = after.users().stream()
                .filter(user -> before.findUser(user.name()) == null)
                .map(user -> new CatalogChange.DropUser(user.name()));
        Stream<CatalogChange> restorations = before.users().stream()
                .filter(user -> !after.users().contains(user))
                .map(user -> after.findUser(user.name()) == null
                        ? new CatalogChange.CreateUser(user.name(), user.scramVerifier(), user.privilege())
                        : new CatalogChange.AlterUser(user.name(), user.scramVerifier(), user.privilege()));
        return new CatalogChange.Undo(Stream.concat(removals, restorations).toList());
    }
}
