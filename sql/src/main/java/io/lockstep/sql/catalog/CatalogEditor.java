package io.lockstep.sql.catalog;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A mutable copy of a catalog, to which changes are applied. {@link CatalogValidator} checks the outcome. */
final class CatalogEditor {
    private final TreeMap<Integer, CatalogObject> objects = new TreeMap<>();
    private final List<TableLock> tableLocks;
    private int nextId;

    CatalogEditor(Catalog catalog) {
        nextId = catalog.nextId();
        tableLocks = new ArrayList<>(catalog.tableLocks());
        Stream.of(catalog.tables(), catalog.views(), catalog.indexes(), catalog.sequences(), catalog.users())
                .flatMap(List::stream)
                .forEach(this::put);
    }

    Catalog build(long version) {
        return new Catalog(
                version,
                nextId,
                getAll(Table.class),
                getAll(View.class),
                getAll(Index.class),
                getAll(Sequence.class),
                getAll(User.class),
                List.copyOf(tableLocks));
    }

    void apply(CatalogChange change) {
        switch (change) {
            case CatalogChange.CreateTable(Table table, List<Sequence> sequences) -> {
                int id = nextId;
                nextId += 2; // The second id belongs to the primary key's index.
                putTable(id, id, table, sequences);
            }
            case CatalogChange.AlterTable(Table table, List<Sequence> sequences) -> alterTable(table, sequences);
            case CatalogChange.TruncateTable(int tableId, int storageId) ->
                put(get(Table.class, tableId).withStorageId(assignId(storageId)));
            case CatalogChange.CreateView(View view) -> put(view.withIdentity(assignId(view.id()), view.name()));
            case CatalogChange.ReplaceView(View view) -> replaceView(view);
            case CatalogChange.CreateIndex(Index index) -> put(index.withIds(assignId(index.id()), index.relationId()));
            case CatalogChange.CreateSequence(Sequence sequence) ->
                put(sequence.withIdentity(nextId++, sequence.name(), 0));
            case CatalogChange.Rename(int id, String newName) -> rename(id, newName);
            case CatalogChange.Drop(int id) -> drop(id);
            case CatalogChange.CreateUser(String name, String verifier, Privilege privilege) ->
                put(new User(nextId++, name, verifier, privilege));
            case CatalogChange.AlterUser alter -> {
                User user = getUser(alter.name());
                put(new User(
                        user.id(),
                        user.name(),
                        Objects.requireNonNullElse(alter.scramVerifier(), user.scramVerifier()),
                        Objects.requireNonNullElse(alter.privilege(), user.privilege())));
            }
            case CatalogChange.DropUser(String name) ->
                objects.remove(getUser(name).id());
            case CatalogChange.LockTables(TableLock lock) -> tableLocks.add(lock);
            case CatalogChange.UnlockTables(UUID ownerId) ->
                tableLocks.removeIf(
                        lock -> lock.undo() == null && lock.ownerId().equals(ownerId));
            case CatalogChange.Provisional provisional -> applyProvisionally(provisional);
            case CatalogChange.ConfirmProvisional(UUID ownerId) -> {
                if (removeProvisionalLock(ownerId) == null) {
                    throw new SqlException(CatalogChange.Provisional.REVERTED);
                }
            }
            case CatalogChange.RevertProvisional(UUID ownerId) -> revertProvisional(ownerId);
            case CatalogChange.Restore(Catalog saved) -> restore(saved);
            case CatalogChange.Batch(List<CatalogChange> changes) -> changes.forEach(this::apply);
        }
    }

    private void applyProvisionally(CatalogChange.Provisional provisional) {
        TableLock lock = provisional.isFirst()
                ? provisional.lock()
                : removeProvisionalLock(provisional.lock().ownerId());
        if (lock == null) {
            throw new SqlException(CatalogChange.Provisional.REVERTED);
        }
        Catalog before = build(0);
        apply(provisional.change());
        tableLocks.add(lock.extend(before, build(0)));
    }

    private void revertProvisional(UUID ownerId) {
        TableLock lock = removeProvisionalLock(ownerId);
        UndoRecord undo = lock == null ? null : lock.undo();
        if (undo != null) {
            undo.changedIds().forEach(objects::remove);
            CatalogUndo.listObjects(undo.originals()).forEach(this::put);
            // A new revision invalidates the plans and the ALTER TABLE statements that were bound meanwhile.
            undo.originals().tables().forEach(table -> putTable(table.id(), table.storageId(), table, List.of()));
        }
    }

    private @Nullable TableLock removeProvisionalLock(UUID ownerId) {
        TableLock lock = build(0).findProvisionalLock(ownerId);
        tableLocks.remove(lock);
        return lock;
    }

    private void restore(Catalog saved) {
        nextId = Math.max(nextId, saved.nextId());
        List<User> users = Stream.concat(getAll(User.class).stream(), saved.users().stream())
                .toList();
        for (Table table : saved.tables()) {
            put(table.withStorageId(
                    objects.get(table.id()) instanceof Table existing ? existing.storageId() : nextId++));
        }
        Stream.of(saved.views(), saved.indexes(), saved.sequences())
                .flatMap(List::stream)
                .forEach(this::put);
        // This also gives a new id to an existing user whose id a saved relation has taken.
        for (User user : users) {
            if (getAll(User.class).stream().noneMatch(other -> other.name().equals(user.name()))) {
                apply(new CatalogChange.CreateUser(user.name(), user.scramVerifier(), user.privilege()));
            }
        }
    }

    private void alterTable(Table table, List<Sequence> newSequences) {
        Table current = get(Table.class, table.id());
        if (current.revision() != table.revision()) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE, "table \"" + current.name() + "\" was altered concurrently");
        }
        for (Sequence sequence : getAll(Sequence.class)) {
            if (sequence.ownerTableId() == table.id()) {
                // Unlike in PostgreSQL this includes serial columns, because there is no ALTER SEQUENCE ... AS.
                SqlType columnType = table.columns().get(sequence.ownerColumn()).type();
                put(columnType.length() > sequence.type().length() ? sequence.withType(columnType) : sequence);
            }
        }
        putTable(table.id(), current.storageId(), table, newSequences);
        objects.values().removeIf(object -> switch (object) {
            case Index index ->
                index.relationId() == table.id() && !table.getVisibleColumns().containsAll(index.getColumns());
            case Sequence sequence ->
                sequence.ownerTableId() == table.id()
                        && table.columns().get(sequence.ownerColumn()).identity() == TableColumn.Identity.NONE;
            default -> false;
        });
    }

    private void putTable(int id, int storageId, Table table, List<Sequence> newSequences) {
        List<ForeignKey> foreignKeys = table.foreignKeys().stream()
                .map(key -> key.parentTableId() == CatalogObject.UNASSIGNED_ID
                        ? new ForeignKey(key.name(), key.columns(), id, key.onDelete())
                        : key)
                .toList();
        List<Index> localIndexes = table.localIndexes().stream()
                .map(index -> index.withIds(assignId(index.id()), id))
                .toList();
        put(new Table(
                id,
                storageId,
                table.revision() + 1,
                table.name(),
                table.columns(),
                table.primaryKeyName(),
                table.primaryKey(),
                table.checks(),
                foreignKeys,
                localIndexes));
        newSequences.forEach(sequence -> put(sequence.withIdentity(nextId++, sequence.name(), id)));
    }

    private void replaceView(View view) {
        View current = get(View.class, view.id());
        for (int i = 0; i < current.columns().size(); i++) {
            ResultColumn column = current.columns().get(i);
            if (i >= view.columns().size()
                    || !column.name().equals(view.columns().get(i).name())
                    || !column.type().equals(view.columns().get(i).type())) {
                throw new SqlException(
                                SqlState.INVALID_TABLE_DEFINITION,
                                "cannot drop, rename or change the type of view column \"%s\" (%s)"
                                        .formatted(column.name(), column.type()))
                        .withHint("Add new columns at the end, or create a view under another name.");
            }
        }
        put(view.withIdentity(current.id(), current.name()));
    }

    private void rename(int id, String newName) {
        put(
                switch (get(CatalogObject.class, id)) {
                    case View view -> view.withIdentity(id, newName);
                    case Index index -> index.withName(newName);
                    case Sequence sequence -> sequence.withIdentity(id, newName, sequence.ownerTableId());
                    default ->
                        throw new SqlException(
                                SqlState.WRONG_OBJECT_TYPE, "object " + id + " is not a view, index or sequence");
                });
    }

    private void drop(int id) {
        Catalog.requireFound(objects.remove(id), id);
        objects.values()
                .removeIf(object -> (object instanceof Index index && index.relationId() == id)
                        || (object instanceof Sequence sequence && sequence.ownerTableId() == id));
    }

    private int assignId(int requestedId) {
        int id = requestedId == CatalogObject.UNASSIGNED_ID ? nextId : requestedId;
        nextId = Math.max(nextId, id + 1);
        return id;
    }

    private User getUser(String name) {
        return getAll(User.class).stream()
                .filter(user -> user.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new SqlException(SqlState.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist"));
    }

    void put(CatalogObject object) {
        objects.put(object.id(), object);
    }

    private <T> T get(Class<T> type, int id) {
        CatalogObject object = objects.get(id);
        return Catalog.requireFound(type.isInstance(object) ? type.cast(object) : null, id);
    }

    private <T> List<T> getAll(Class<T> type) {
        return objects.values().stream()
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }
}
