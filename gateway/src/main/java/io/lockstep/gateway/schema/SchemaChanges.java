package io.lockstep.gateway.schema;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.schema.SchemaPublisher.Validation;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.CatalogUndo;
import io.lockstep.sql.catalog.ChangePreconditions;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.catalog.Table;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's changes of relations. In a block they are applied to a private catalog, and published as one change at COMMIT,
 * or when a statement needs the rows of a changed relation. While anything else in the transaction can still fail, they are
 * published as {@link ProvisionalChanges}.
 */
public final class SchemaChanges {
    private record Step(CatalogChange change, List<Validation> validations, Catalog before, Catalog after) {}

    private final SchemaContext session;
    private final ProvisionalChanges provisionalChanges;
    private final List<Step> steps = new ArrayList<>();
    private int publishedCount;

    SchemaChanges(SchemaContext session, ProvisionalChanges provisionalChanges) {
        this.provisionalChanges = provisionalChanges;
        this.session = session;
    }

    /** Adds {@code change}, which was bound against {@code catalog}. */
    void add(Catalog catalog, CatalogChange change, List<Validation> validations) {
        CatalogChange completed = addStorageForNewKeys(catalog, change);
        steps.add(new Step(completed, validations, catalog, catalog.apply(completed)));
    }

    /**
     * Returns whether sessions may use the unpublished changes before every shard enforces them. If a table's name gets other rows,
     * one shard could then show the new ones while another still accepts writes to the old ones.
     */
    boolean canPublishPermanently() {
        return !needsRowChecks() && !(hasUnpublishedChanges() && assignsTableName());
    }

    /** Even a free name counts, since the DROP or rename that freed it may not have reached every shard. */
    private boolean assignsTableName() {
        Catalog before = getBaseCatalog();
        return getLocalCatalog().listChangedTables(before).stream().anyMatch(table -> {
            Table original = before.findTable(table.name());
            return original == null || original.storageId() != table.storageId();
        });
    }

    /** Returns whether the unpublished changes add constraints that existing rows may violate. */
    private boolean needsRowChecks() {
        return !listValidations().isEmpty();
    }

    /** Publishes the changes together with {@code userChanges}, as the whole transaction. */
    LoopFuture<Void> publishPermanently(List<CatalogChange> userChanges) {
        return publish(() -> SchemaPublisher.publish(
                session, createBatch(userChanges), findPredictionBase(), createPreconditions()));
    }

    /**
     * Requires a flush of the transaction's writes. It checks the rows against new constraints twice: before the change, and once the
     * shards enforce it, for those written in between.
     */
    public LoopFuture<Void> publishProvisionally() {
        Catalog before = getBaseCatalog();
        Catalog after = getLocalCatalog();
        CatalogChange change = createBatch(List.of());
        boolean readsOwnWrites = changesUsedTable();

        List<Validation> validations = listValidations();
        Supplier<LoopFuture<Void>> verification = () -> session.schema()
                .adoptSchema(before, after)
                .thenCompose(_ -> Futures.forEach(
                        validations, validation -> validation.checkEnforcedRows(before, readsOwnWrites)));
        List<Integer> lockedIds = listTablesToLock();
        return session.schema()
                .tableLocks()
                .lockWrites(lockedIds)
                .thenCompose(_ -> Futures.forEach(validations, validation -> validation.checkRows(readsOwnWrites)))
                .thenCompose(_ -> publish(() ->
                        provisionalChanges.publish(change, findPredictionBase(), createPreconditions(), verification)));
    }

    /**
     * Returns the tables that others must not write even if they only gain constraints. A new foreign key would accept a parent that
     * this transaction has deleted.
     */
    private List<Integer> listTablesToLock() {
        Catalog before = getBaseCatalog();
        IntSet usedIds = session.coordinator().rows().getUsedTableIds();
        Set<Integer> lockedIds = new TreeSet<>();
        for (Table table : getLocalCatalog().listChangedTables(before)) {
            Table original = before.findTable(table.id());
            if (original == null) {
                continue;
            }
            List<Integer> newParentIds = table.foreignKeys().stream()
                    .filter(key -> !original.foreignKeys().contains(key))
                    .map(ForeignKey::parentTableId)
                    .filter(id -> before.findTable(id) != null)
                    .toList();

            // A deletion can also have cascaded to the parent.
            if (newParentIds.stream()
                    .anyMatch(id ->
                            Arrays.stream(ShardPlan.listLockGroup(before, id)).anyMatch(usedIds::contains))) {
                lockedIds.add(table.id());
            }
        }
        return needsRowChecks() && session.coordinator().rows().hasWrites() ? List.copyOf(lockedIds) : List.of();
    }

    /** Runs {@code attempt}. A block repeats it while it conflicts with a table lock; a statement is bound again instead. */
    private LoopFuture<Void> publish(Supplier<LoopFuture<Void>> attempt) {
        LoopFuture<Void> outcome = session.coordinator().isInBlock()
                ? SchemaPublisher.retryConflicts(session, attempt).exceptionally(SchemaChanges::reportConcurrentDrop)
                : attempt.get();
        return outcome.thenRun(() -> publishedCount = steps.size());
    }

    /** The block has found all its relations, so a missing one is a reason to retry. */
    private static Void reportConcurrentDrop(Throwable failure) {
        SqlError error = Futures.toSqlError(failure);
        throw new SqlException(
                error.sqlState().equals(SqlState.UNDEFINED_TABLE)
                        ? new SqlError(SqlState.SERIALIZATION_FAILURE, "a relation was dropped concurrently")
                        : error);
    }

    /** Rows are stored by their key, so a table that gains one starts empty, and a rollback returns to its old storage. */
    private static CatalogChange addStorageForNewKeys(Catalog catalog, CatalogChange change) {
        List<CatalogChange> changes = new ArrayList<>(List.of(change));
        for (Table table : catalog.apply(change).listChangedTables(catalog)) {
            Table original = catalog.findTable(table.id());
            if (original != null && CatalogUndo.gainsPrimaryKey(original, table)) {
                changes.add(new CatalogChange.TruncateTable(table.id(), CatalogObject.UNASSIGNED_ID));
            }
        }
        return changes.size() == 1 ? change : new CatalogChange.Batch(changes);
    }

    /** Returns whether publishing invalidates a plan that the open shard transactions have run. */
    private boolean changesUsedTable() {
        Catalog before = getBaseCatalog();
        Catalog after = getLocalCatalog();
        return session.coordinator()
                .rows()
                .getUsedTableIds()
                .intStream()
                .anyMatch(id -> !TableReplacements.listRelatedTables(before, id)
                                .equals(TableReplacements.listRelatedTables(after, id))
                        || (before.findTable(id) == null
                                && session.coordinator().isInBlock()));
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

    void rollBackTo(int stepCount) {
        if (stepCount < publishedCount) {
            throw new SqlException(
                    SqlState.INVALID_SAVEPOINT_SPECIFICATION,
                    "cannot roll back to a savepoint before a schema change that later statements have used");
        }
        steps.subList(stepCount, steps.size()).clear();
    }

    private ChangePreconditions createPreconditions() {
        return ChangePreconditions.create(getBaseCatalog(), getLocalCatalog(), session.findAuthor(Privilege.ADMIN));
    }

    private CatalogChange createBatch(List<CatalogChange> userChanges) {
        List<CatalogChange> changes = new ArrayList<>();

        steps.stream().skip(publishedCount).map(Step::change).forEach(changes::add);
        changes.addAll(userChanges);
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
                .distinct()
                .toList();
    }
}
