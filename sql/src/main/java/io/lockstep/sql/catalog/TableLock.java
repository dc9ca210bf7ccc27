package io.lockstep.sql.catalog;

import com.google.common.collect.Lists;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.WritePlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Keeps other sessions from using what the rollback of an open transaction would change, or from writing rows that it would
 * discard or invalidate. It ends with that transaction, or with the process {@code incarnation} of its node.
 *
 * @param undo what reverts the owner's {@link CatalogChange.Provisional} changes; null if there are none, or if a gateway of
 *     feature version 1 undoes them
 * @param pinnedIds the relations whose definitions others may neither change nor build on, although they may write them
 * @param reservedNames the former names of renamed relations, which others may not take
 * @param cascadingTableIds the tables whose keys others may not delete or change, because that would cascade through an uncommitted key
 * @param commitPoint present while the owner commits
 * @param completeUndo present if {@code undo} omits changes that have committed ahead of the owner's rows, and stay hidden until then
 */
public record TableLock(
        UUID ownerId,
        int nodeId,
        long incarnation,
        List<Integer> tableIds,
        @Nullable UndoRecord undo,
        List<Integer> pinnedIds,
        List<String> reservedNames,
        List<Integer> cascadingTableIds,
        @Nullable CommitPoint commitPoint,
        @Nullable UndoRecord completeUndo) {
    /**
     * What decides whether a transaction's provisional changes last.
     *
     * @param shardId the shard in whose log the transaction commits, or null if this record itself commits it
     * @param userChanges the transaction's changes of users, which take effect with the confirmation
     */
    public record CommitPoint(@Nullable Integer shardId, List<CatalogChange> userChanges) {}

    /** Refuses a schema change that conflicts with the lock of another transaction. */
    public static final SqlError CONFLICT = new SqlError(
            SqlState.LOCK_NOT_AVAILABLE, "an open transaction has dropped, truncated or altered a related relation");

    public TableLock {
        // Absent from the stored locks of earlier releases.
        pinnedIds = Objects.requireNonNullElse(pinnedIds, List.of());
        reservedNames = Objects.requireNonNullElse(reservedNames, List.of());
        cascadingTableIds = Objects.requireNonNullElse(cascadingTableIds, List.of());
    }

    /** Returns a lock of the transaction {@code ownerId} that only keeps the definitions of {@code pinnedIds} as they are. */
    public static TableLock createPin(UUID ownerId, int nodeId, long incarnation, List<Integer> pinnedIds) {
        return new TableLock(
                ownerId, nodeId, incarnation, List.of(), null, pinnedIds, List.of(), List.of(), null, null);
    }

    /** Returns whether another session's write to {@code tableId} has to wait. */
    boolean blocksWrite(int tableId, boolean removesKeys) {
        return tableIds.contains(tableId) || (removesKeys && cascadingTableIds.contains(tableId));
    }

    /** Like {@link #blocksWrite(int, boolean)}. An upsert also waits if an uncommitted unique index could change its effect. */
    public boolean blocksWrite(Catalog catalog, WritePlan write) {
        Table original = undo == null ? null : undo.originals().findTable(write.tableId());
        if (original != null && write instanceof WritePlan.Insert insert && insert.onConflict() != null) {
            int arbiterId = insert.onConflict().arbiterId();
            List<Integer> originalIds = Lists.transform(original.localIndexes(), Index::id);
            if (catalog.getTable(original.id()).localIndexes().stream()
                    .filter(index -> index.isUnique() && !originalIds.contains(index.id()))
                    .anyMatch(index -> arbiterId == index.id() || arbiterId == WritePlan.OnConflict.ANY_CONSTRAINT)) {
                return true;
            }
        }
        Table table = catalog.getTable(write.tableId());
        return blocksWrite(
                        table.id(),
                        write instanceof WritePlan.Delete || write.mayChangeColumns(table, table.primaryKey()))
                || extendsEnumOf(table);
    }

    /** A row must not get a label that a rollback removes. */
    private boolean extendsEnumOf(Table table) {
        return undo != null && !Collections.disjoint(undo.changedIds(), Relations.listEnumIds(table));
    }

    /** Returns the tables that the owner has provisionally created or truncated, which nobody else may read yet. */
    public List<Integer> listRefilledTableIds(Catalog catalog) {
        UndoRecord changes = getHiddenChanges();
        return changes == null
                ? List.of()
                : changes.changedIds().stream()
                        .map(catalog::findTable)
                        .filter(Objects::nonNull)
                        .filter(changes::discardsRows)
                        .map(Table::id)
                        .toList();
    }

    private @Nullable UndoRecord getHiddenChanges() {
        return completeUndo == null ? undo : completeUndo;
    }

    /** Returns whether the result of {@code plan}, which is bound against {@code catalog}, could show the owner's changes. */
    public boolean blocksRead(Catalog catalog, Plan plan) {
        UndoRecord changes = getHiddenChanges();
        if (changes == null) {
            return false;
        }
        return UndoValidator.scansAny(catalog, plan, listReplacedIds(catalog, changes))
                || Plans.getScans(plan).stream()
                        .anyMatch(scan -> scan instanceof Plan.TableScan(Table table, List<Integer> columns)
                                && changes.changesColumns(table, columns));
    }

    /** Like {@link #blocksRead}, for all rows and columns of the table or view {@code relationId}. */
    public boolean blocksFeed(Catalog catalog, int relationId) {
        View view = catalog.findView(relationId);
        Table table = catalog.findTable(relationId);
        UndoRecord changes = getHiddenChanges();
        return changes != null
                && (table != null
                        ? changes.discardsRows(table) || changes.changesColumns(table, table.getVisibleColumns())
                        : view != null
                                && UndoValidator.dependsOn(catalog, relationId, listReplacedIds(catalog, changes)));
    }

    /** Returns the tables and views whose rows are not those that a rollback leaves. */
    private List<Integer> listReplacedIds(Catalog catalog, UndoRecord changes) {
        List<Integer> ids = new ArrayList<>(listRefilledTableIds(catalog));
        changes.changedIds().stream().filter(id -> catalog.findView(id) != null).forEach(ids::add);
        return ids;
    }

    List<CatalogChange> listUserChanges() {
        return commitPoint == null ? List.of() : commitPoint.userChanges();
    }

    public TableLock withTableIds(List<Integer> newTableIds) {
        return new TableLock(
                ownerId,
                nodeId,
                incarnation,
                newTableIds,
                undo,
                pinnedIds,
                reservedNames,
                cascadingTableIds,
                commitPoint,
                completeUndo);
    }

    TableLock withCommitPoint(@Nullable CommitPoint newCommitPoint) {
        return new TableLock(
                ownerId,
                nodeId,
                incarnation,
                tableIds,
                undo,
                pinnedIds,
                reservedNames,
                cascadingTableIds,
                newCommitPoint,
                completeUndo);
    }

    /** Returns this lock with an undo that keeps the owner's changes up to {@code catalog}. */
    TableLock commitChanges(Catalog catalog) {
        return new TableLock(
                ownerId,
                nodeId,
                incarnation,
                tableIds,
                Objects.requireNonNull(undo).resetTo(catalog),
                pinnedIds,
                reservedNames,
                cascadingTableIds,
                commitPoint,
                undo);
    }

    /** Returns this lock after its owner has provisionally changed {@code before} to {@code after}. */
    TableLock extend(Catalog before, Catalog after) {
        Set<Integer> lockedIds = new TreeSet<>(tableIds);
        Set<Integer> cascadingIds = new TreeSet<>(cascadingTableIds);
        for (int id : after.listChangedIds(before)) {
            Table original = before.findTable(id);
            Table changed = after.findTable(id);
            if (original != null && (changed == null || !CatalogUndo.isExtension(original, changed))) {
                // A deletion in a former ancestor would not find the rows that an undo restores, and leave them without
                // a parent.
                lockedIds.addAll(CatalogUndo.listSelfAndAncestorIds(before, id, _ -> true));
                if (changed != null) {
                    // A deletion in a new ancestor could cascade to the rows that an undo keeps.
                    lockedIds.addAll(CatalogUndo.listSelfAndAncestorIds(after, id, ForeignKey::changesChildren));
                }
            } else if (original != null && changed != null) {
                cascadingIds.addAll(CatalogUndo.listCascadingTableIds(original, after));
                if (!CatalogUndo.addsOnlyConstraints(original, changed)) {
                    lockedIds.add(id);
                }
                if (!changed.listGlobalIndexesAddedTo(original).isEmpty()) {
                    // The owner writes the entries of the existing rows, which must not change meanwhile.
                    lockedIds.addAll(CatalogUndo.listSelfAndAncestorIds(after, id, ForeignKey::changesChildren));
                }
            } else if (changed != null) {
                lockedIds.add(id);
            }
        }
        UndoRecord extended = Objects.requireNonNullElse(undo, UndoRecord.EMPTY).extend(before, after);
        return new TableLock(
                ownerId,
                nodeId,
                incarnation,
                List.copyOf(lockedIds),
                extended,
                pinnedIds,
                reservedNames,
                List.copyOf(cascadingIds),
                commitPoint,
                completeUndo == null ? null : completeUndo.extend(before, after));
    }
}
