package io.lockstep.sql.catalog;

import com.google.common.collect.Lists;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import java.util.List;
import java.util.UUID;

/** Refuses the schema changes after which an open transaction could no longer commit whole, or undo its own changes. */
public final class UndoValidator {
    private UndoValidator() {}

    /** Validates {@code change}, which turned {@code before} into {@code after}. */
    public static void validate(Catalog before, CatalogChange change, Catalog after) {
        if (change instanceof CatalogChange.RevertProvisional) {
            return;
        }
        for (TableLock lock : after.tableLocks()) {
            UndoRecord undo = lock.undo();
            boolean isOwner = isOwnedBy(change, lock.ownerId());
            if (undo == null) {
                if (!isOwner
                        && !(change instanceof CatalogChange.Undo)
                        && (affectsAny(before, after, lock.pinnedIds())
                                || takesAnyName(before, after, lock.reservedNames()))) {
                    throw new SqlException(TableLock.CONFLICT);
                }
                continue;
            }
            if (!isOwner
                    && after.listChangedIds(before).stream()
                            .anyMatch(id -> lock.tableIds().contains(id) || dependsOn(after, id, undo.changedIds()))) {
                throw new SqlException(TableLock.CONFLICT);
            }
            try {
                var _ = after.apply(new CatalogChange.RevertProvisional(lock.ownerId()));
            } catch (SqlException e) {
                throw isOwner
                        ? new SqlException(
                                        SqlState.ACTIVE_SQL_TRANSACTION,
                                        "the transaction could not be rolled back after this schema change")
                                .withDetail(e.error().message())
                                .withHint("Run COMMIT before it.")
                        : new SqlException(TableLock.CONFLICT);
            }
        }
    }

    /** Returns whether {@code change} takes or extends a lock of the transaction {@code ownerId}. */
    public static boolean isOwnedBy(CatalogChange change, UUID ownerId) {
        return switch (change) {
            case CatalogChange.Provisional provisional ->
                provisional.lock().ownerId().equals(ownerId);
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
