package io.lockstep.sql.catalog;

import com.google.common.collect.Lists;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Refuses the schema changes after which an open transaction could no longer commit whole, or undo its own changes. */
public final class UndoValidator {
    private UndoValidator() {}

    /** Validates {@code change}, which turned {@code before} into {@code after}. */
    public static void validate(Catalog before, CatalogChange change, Catalog after) {
        if (change instanceof CatalogChange.RevertProvisional) {
            return;
        }
        for (TableLock lock : after.tableLocks()) {
            if (isOwnedBy(change, lock.ownerId())) {
                validateOwnLock(lock, after);
            } else if (conflictsWith(lock, before, after)
                    && !(lock.undo() == null && change instanceof CatalogChange.Undo)) {
                throw new SqlException(TableLock.CONFLICT);
            }
        }
    }

    /** Returns whether another transaction's change from {@code before} to {@code after} has to wait for {@code lock}. */
    public static boolean conflictsWith(TableLock lock, Catalog before, Catalog after) {
        UndoRecord undo = lock.undo();
        if (undo == null) {
            return affectsAny(before, after, lock.pinnedIds()) || takesAnyName(before, after, lock.reservedNames());
        }
        return affectsAny(before, after, undo.changedIds())
                || after.listChangedIds(before).stream().anyMatch(id -> lock.blocksWrite(id, true))
                || findError(after, new CatalogChange.RevertProvisional(lock.ownerId())) != null
                || (!lock.listUserChanges().isEmpty()
                        && findError(after, new CatalogChange.ConfirmProvisional(lock.ownerId())) != null);
    }

    private static void validateOwnLock(TableLock lock, Catalog catalog) {
        if (catalog.tableLocks().stream()
                .anyMatch(other -> !other.ownerId().equals(lock.ownerId()) && dependsOnOutcome(lock, other))) {
            throw new SqlException(TableLock.CONFLICT);
        }
        if (lock.commitPoint() != null) {
            // Once the transaction has committed, its confirmation must succeed.
            var _ = catalog.apply(new CatalogChange.ConfirmProvisional(lock.ownerId()));
        }
        SqlError undoError =
                lock.undo() == null ? null : findError(catalog, new CatalogChange.RevertProvisional(lock.ownerId()));
        if (undoError != null) {
            throw new SqlException(
                            SqlState.ACTIVE_SQL_TRANSACTION,
                            "the transaction could not be rolled back after this schema change")
                    .withDetail(undoError.message())
                    .withHint("Run COMMIT before it.");
        }
    }

    /** Returns whether {@code lock} could stop protecting its owner when the transaction of {@code other} ends. */
    private static boolean dependsOnOutcome(TableLock lock, TableLock other) {
        UndoRecord undo = other.undo();
        if (undo != null
                && undo.changedIds().stream()
                        .anyMatch(id ->
                                lock.blocksWrite(id, true) || lock.pinnedIds().contains(id))) {
            return true;
        }
        TableLock.CommitPoint point = lock.commitPoint();
        TableLock.CommitPoint otherPoint = other.commitPoint();
        // A shard remembers only its latest decision, and two changes of users may each be valid only alone.
        return point != null
                && otherPoint != null
                && ((point.shardId() != null && point.shardId().equals(otherPoint.shardId()))
                        || !(point.userChanges().isEmpty()
                                || otherPoint.userChanges().isEmpty()));
    }

    private static @Nullable SqlError findError(Catalog catalog, CatalogChange change) {
        try {
            var _ = catalog.apply(change);
            return null;
        } catch (SqlException e) {
            return e.error();
        }
    }

    /** Returns whether {@code change} takes or extends a lock of the transaction {@code ownerId}. */
    public static boolean isOwnedBy(CatalogChange change, UUID ownerId) {
        return switch (change) {
            case CatalogChange.Provisional provisional ->
                provisional.lock().ownerId().equals(ownerId);
            case CatalogChange.PrepareProvisional preparation ->
                preparation.ownerId().equals(ownerId);
            case CatalogChange.LockTables(TableLock added) -> added.ownerId().equals(ownerId);
            case CatalogChange.Batch batch -> batch.changes().stream().anyMatch(part -> isOwnedBy(part, ownerId));
            default -> false;
        };
    }

    /** Returns whether a change alters or drops one of the relations {@code ids}, or adds a view, index, foreign key or default that uses one. */
    private static boolean affectsAny(Catalog before, Catalog after, List<Integer> ids) {
        return after.listChangedIds(before).stream().anyMatch(id -> dependsOn(after, id, ids))
                || ids.stream()
                        .anyMatch(id -> !Lists.transform(before.listDependents(id, Table.class), Table::id)
                                .containsAll(Lists.transform(after.listDependents(id, Table.class), Table::id)));
    }

    private static boolean takesAnyName(Catalog before, Catalog after, List<String> names) {
        return names.stream().anyMatch(name -> before.findRelation(name) == null && after.findRelation(name) != null);
    }

    /** Returns whether the relation {@code id} is one of {@code ids}, or a view or index that is computed from one. */
    public static boolean dependsOn(Catalog catalog, int id, List<Integer> ids) {
        View view = catalog.findView(id);
        Index index = catalog.findIndex(id);
        return ids.contains(id)
                || (index != null && dependsOn(catalog, index.relationId(), ids))
                || (view != null && scansAny(catalog, view.plan(), ids));
    }

    /** Returns whether {@code plan} reads one of the relations {@code ids}, directly or through views. */
    public static boolean scansAny(Catalog catalog, Plan plan, List<Integer> ids) {
        return Plans.getScans(plan).stream().anyMatch(scan -> switch (scan) {
            case Plan.TableScan table -> ids.contains(table.table().id());
            case Plan.ViewScan view -> dependsOn(catalog, view.viewId(), ids);
            case Plan.SystemScan _ -> false;
        });
    }
}
