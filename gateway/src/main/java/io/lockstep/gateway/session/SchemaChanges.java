package io.lockstep.gateway.session;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.SchemaPublisher.Validation;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.CatalogUndo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The DDL of a transaction block. It is applied to a private catalog, and published as one change at COMMIT. A
 * statement that needs the rows of a changed relation publishes it earlier, which is allowed only if a rollback can
 * compensate for it, or revert it as a {@link ProvisionalChanges provisional change}.
 */
public final class SchemaChanges {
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
    public void add(Catalog catalog, CatalogChange change, List<Validation> validations) {
        steps.add(new Step(change, validations, catalog, catalog.apply(change)));
        followsRowChanges = !session.transaction().getLockedKeys().isEmpty();
    }

    /** Publishes the changes so far, ahead of COMMIT. */
    public CompletableFuture<Void> publishEarly() {
        Catalog before = getBaseCatalog();
        Catalog after = getLocalCatalog();
        boolean isProvisional = provisionalChanges.isActive() || CatalogUndo.discardsData(before, after);
        if (!isReversible(isProvisional)) {
            throw new SqlException(
                            SqlState.ACTIVE_SQL_TRANSACTION,
                            "cannot access a changed relation after dropping a view, index, sequence or constraint, or changing a type or user, in the same transaction")
                    .withHint("Run COMMIT after the schema change.");
        }
        // Publishing aborts the open shard transactions that used an altered table, which per_key can avoid.
        boolean abortsRowChanges = changesUsedTable();
        if (abortsRowChanges && !session.settings().isPerKey()) {
            throw new SqlException(
                            SqlState.ACTIVE_SQL_TRANSACTION,
                            "cannot access a changed relation, because this transaction block has altered, indexed or referenced a table after using its rows")
                    .withHint(
                            "Move the schema changes before the first write, or SET lockstep.atomicity = 'per_key' to commit the earlier writes.");
        }
        CompletableFuture<Void> earlierWrites =
                abortsRowChanges ? session.transaction().commitWritesEarly() : Futures.DONE;
        if (isProvisional) {
            return earlierWrites.thenCompose(_ -> publishWith(List.of(), true));
        }
        return earlierWrites
                .thenCompose(_ -> publishWith(tableLocks.createLockChanges(before, after), false))
                .thenRun(() -> compensations.push(current -> CatalogUndo.createUndo(before, after, current)));
    }

    /** Returns whether a rollback could undo the unpublished changes. */
    private boolean isReversible(boolean isProvisional) {
        Catalog before = getBaseCatalog();
        return isProvisional
                ? before.users().equals(getLocalCatalog().users())
                : CatalogUndo.isReversible(before, getLocalCatalog());
    }

    /** Returns whether publishing invalidates a plan that the open shard transactions have run. */
    private boolean changesUsedTable() {
        Catalog before = getBaseCatalog();
        Catalog after = getLocalCatalog();
        return session.transaction()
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

    /**
     * Commits a transaction that also has row changes. The schema goes first if it can, because it is the part that may
     * fail, and a migration tool's version row must not outlive it. Rows that were written under the old schema go first
     * if the change would abort them or cannot be undone.
     */
    CompletableFuture<Void> commitWith(Supplier<CompletableFuture<Void>> commitRows) {
        if (!hasUnpublishedChanges()) {
            return commitRows.get();
        }
        boolean isReversible = isReversible(provisionalChanges.isActive());
        if (followsRowChanges && (!isReversible || changesUsedTable())) {
            // The checks see the transaction's own rows, so only a concurrent write can fail them later.
            return Futures.forEach(listValidations(), Validation::checkRows)
                    .thenCompose(_ -> commitRows.get())
                    .thenRun(compensations::clear)
                    .thenCompose(_ -> PartialCommits.runAfter("the transaction's row changes", this::publish));
        }

        return session.transaction()
                .flush()
                .thenCompose(_ -> isReversible
                        ? publishEarly().thenCompose(_ -> commitRows.get())
                        : publish()
                                .thenCompose(
                                        _ -> PartialCommits.runAfter("the transaction's schema changes", commitRows)));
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

    CompletableFuture<Void> rollBack() {
        if (compensations.isEmpty()) {
            return Futures.DONE;
        }
        session.cancellation().reset();
        return Futures.forEach(
                        compensations,
                        undo -> Futures.call(() -> SchemaPublisher.publish(
                                session,
                                undo.apply(session.lane().cluster().metadata().catalog()),
                                null,
                                List.of())))
                .exceptionally(failure -> {
                    session.sendWarning(
                            SqlState.WARNING,
                            "the transaction's schema changes could not be undone: "
                                    + Futures.toSqlError(failure).message());
                    return null;
                });
    }

    CompletableFuture<Void> publish() {
        return publishWith(List.of(), provisionalChanges.isActive());
    }

    private CompletableFuture<Void> publishWith(List<CatalogChange> lockChanges, boolean isProvisional) {
        List<Step> batch = List.copyOf(steps.subList(publishedCount, steps.size()));
        if (batch.isEmpty()) {
            return Futures.DONE;
        }

        CatalogChange change =
                new CatalogChange.Batch(Stream.concat(batch.stream().map(Step::change), lockChanges.stream())
                        .toList());
        Catalog base = batch.getFirst().before;
        CompletableFuture<Void> publication = isProvisional
                ? provisionalChanges.publish(change, base, listValidations())
                : SchemaPublisher.publish(session, change, base, listValidations());
        return publication.thenRun(() -> publishedCount += batch.size());
    }

    private List<Validation> listValidations() {
        return steps.stream()
                .skip(publishedCount)
                .flatMap(step -> step.validations.stream())
                .toList();
    }
}
