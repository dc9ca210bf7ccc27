package io.lockstep.sql.catalog;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.plan.ResultColumn;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the effects of changes on top of a catalog. {@link CatalogValidator} checks the outcome. */
final class CatalogEditor {
    private final Catalog base;
    private final Map<Integer, CatalogObject> changed = new TreeMap<>();
    private final Set<Integer> removedIds = new TreeSet<>();
    private final List<User> users;
    private final List<TableLock> tableLocks;
    private int nextId;
    private int featureVersion;

    CatalogEditor(Catalog base) {
        this.base = base;
        nextId = base.nextId();
        featureVersion = base.featureVersion();
        users = new ArrayList<>(base.users());
        tableLocks = new ArrayList<>(base.tableLocks());
    }

    Catalog build(long version) {
        return base.update(version, nextId, changed.values(), removedIds, List.copyOf(users), List.copyOf(tableLocks))
                .withFeatureVersion(featureVersion);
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
            case CatalogChange.ReplaceSequence(Sequence sequence) -> {
                Sequence current = get(Sequence.class, sequence.id());
                put(sequence.withIdentity(sequence.id(), current.name(), sequence.ownerTableId())
                        .withCounter(current.restartCounterId()));
            }
            case CatalogChange.RestartSequence(int id) ->
                put(get(Sequence.class, id).withCounter(nextId++));
            case CatalogChange.CreateSchema(String name) ->
                createSchema(new Declaration.Schema(nextId++, Declaration.Schema.createPrefix(name)));
            case CatalogChange.RequireSchema(String name) -> new Namespace(build(0), List.of()).checkSchema(name);
            case CatalogChange.CreateEnum(Declaration.EnumType type) -> {
                put(new Declaration.EnumType(nextId, type.name(), type.values()));
                nextId += 2;
            }
            case CatalogChange.AddEnumLabel add ->
                put(get(Declaration.EnumType.class, add.typeId())
                        .addLabel(add.label(), add.neighbor(), add.isBefore()));
            case CatalogChange.SetComment(Declaration.Comment comment) -> setComment(comment);
            case CatalogChange.SetDatabaseDefault set -> {
                Declaration.Database database = build(0).getDatabase();
                put(new Declaration.Database(
                        changeSetting(database.settings(), set.parameterName(), set.value()),
                        database.foldsUnicodeCase()));
            }
            case CatalogChange.Rename(int id, String newName) -> rename(id, newName);
            case CatalogChange.Drop(int id) -> drop(id);
            case CatalogChange.CreateUser(String name, String verifier, Privilege privilege) ->
                users.add(new User(nextId++, name, verifier, privilege, List.of(), Map.of()));
            case CatalogChange.AlterUser alter ->
                updateUser(
                        alter.name(),
                        user -> new User(
                                user.id(),
                                user.name(),
                                Objects.requireNonNullElse(alter.scramVerifier(), user.scramVerifier()),
                                Objects.requireNonNullElse(alter.privilege(), user.privilege()),
                                user.grants(),
                                user.settings()));
            case CatalogChange.ChangeGrants grants ->
                grants.userNames().forEach(name -> updateUser(name, user -> changeGrants(user, grants)));
            case CatalogChange.SetUserDefault set ->
                updateUser(
                        set.userName(),
                        user -> user.withSettings(changeSetting(user.settings(), set.parameterName(), set.value())));
            case CatalogChange.DropUser(String name) -> users.remove(getUser(name));
            case CatalogChange.LockTables(TableLock lock) -> tableLocks.add(lock);
            case CatalogChange.UnlockTables(UUID ownerId) ->
                tableLocks.removeIf(
                        lock -> lock.undo() == null && lock.ownerId().equals(ownerId));
            case CatalogChange.Provisional provisional -> applyProvisionally(provisional);
            case CatalogChange.PrepareProvisional(UUID ownerId, var commitPoint) ->
                tableLocks.add(takeProvisionalLock(ownerId).withCommitPoint(commitPoint));
            case CatalogChange.ConfirmProvisional(UUID ownerId) ->
                takeProvisionalLock(ownerId).listUserChanges().forEach(this::apply);
            case CatalogChange.RevertProvisional(UUID ownerId) -> revertProvisional(ownerId);
            case CatalogChange.Undo(List<CatalogChange> changes) -> changes.forEach(this::apply);
            case CatalogChange.Restore(Catalog saved) -> restore(saved);
            case CatalogChange.Upgrade upgrade -> {
                featureVersion = upgrade.featureVersion();
                upgrade.tables().forEach(table -> alterTable(table, List.of()));
                upgrade.views().forEach(this::put);
            }
            case CatalogChange.RequireFeatureVersion(int boundVersion) -> {
                if (boundVersion != featureVersion) {
                    throw new SqlException(SqlState.SERIALIZATION_FAILURE, "feature_version was raised concurrently");
                }
            }
            case CatalogChange.Batch(List<CatalogChange> changes) -> changes.forEach(this::apply);
        }
    }

    private void applyProvisionally(CatalogChange.Provisional provisional) {
        TableLock lock = provisional.isFirst()
                ? provisional.lock()
                : takeProvisionalLock(provisional.lock().ownerId());
        Catalog before = build(0);
        apply(provisional.change());
        tableLocks.add(
                (provisional.commitsEarlierChanges() ? lock.commitChanges(before) : lock).extend(before, build(0)));
    }

    private void revertProvisional(UUID ownerId) {
        TableLock lock = removeProvisionalLock(ownerId);
        UndoRecord undo = lock == null ? null : lock.undo();
        if (undo != null) {
            undo.changedIds().forEach(this::remove);
            undo.originals().listDefinitions().forEach(this::put);
            // A new revision invalidates the plans and the ALTER TABLE statements that were bound meanwhile.
            undo.originals().tables().forEach(table -> putTable(table.id(), table.storageId(), table, List.of()));
        }
    }

    /** Removes and returns the lock of {@code ownerId}, or throws if its changes have been reverted. */
    private TableLock takeProvisionalLock(UUID ownerId) {
        TableLock lock = removeProvisionalLock(ownerId);
        if (lock == null) {
            throw new SqlException(CatalogChange.Provisional.REVERTED);
        }
        return lock;
    }

    private @Nullable TableLock removeProvisionalLock(UUID ownerId) {
        TableLock lock = build(0).findProvisionalLock(ownerId);
        tableLocks.remove(lock);
        return lock;
    }

    private void restore(Catalog saved) {
        if (saved.featureVersion() != base.featureVersion()) {
            throw new SqlException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "the restored catalog has feature version %d, but the cluster has version %d"
                                    .formatted(saved.featureVersion(), base.featureVersion()))
                    .withHint(
                            "Upgrade the cluster at least to the release that took the backup, and use its lockstep restore.");
        }
        nextId = Math.max(nextId, saved.nextId());
        for (Table table : saved.tables()) {
            put(table.withStorageId(find(table.id()) instanceof Table existing ? existing.storageId() : nextId++));
        }
        remove(Declaration.Database.ID);
        Stream.of(saved.views(), saved.indexes(), saved.sequences(), saved.listDeclarations(Declaration.class))
                .flatMap(Collection::stream)
                .forEach(this::put);
        // Existing users keep their ids, which identify their sessions, even if a saved relation has the same id.
        // Their grants name dropped relations, whose ids may now be those of saved ones.
        users.replaceAll(user -> user.withGrants(List.of()));
        for (User user : saved.users()) {
            if (users.stream().noneMatch(other -> other.name().equals(user.name()))) {
                apply(new CatalogChange.CreateUser(user.name(), user.scramVerifier(), user.privilege()));
            }
            updateUser(
                    user.name(), restored -> restored.withGrants(user.grants()).withSettings(user.settings()));
        }
    }

    private void alterTable(Table table, List<Sequence> newSequences) {
        Table current = get(Table.class, table.id());
        if (current.revision() != table.revision()) {
            throw ChangePreconditions.createStaleBindingError(current);
        }
        for (Sequence sequence : listOwned(table.id(), Sequence.class, Sequence::ownerTableId)) {
            TableColumn column = table.columns().get(sequence.ownerColumn());
            boolean hadIdentity = current.columns().get(sequence.ownerColumn()).identity() != TableColumn.Identity.NONE;
            if (column.isDropped() || (hadIdentity && column.identity() == TableColumn.Identity.NONE)) {
                drop(sequence.id());
            } else if (hadIdentity && column.type().length() > sequence.type().length()) {
                // Unlike in PostgreSQL this includes serial columns.
                put(sequence.withType(column.type()));
            }
        }
        for (Index index : listOwned(table.id(), Index.class, Index::relationId)) {
            if (!table.getVisibleColumns().containsAll(index.getColumns())) {
                drop(index.id());
            }
        }
        putTable(
                table.id(),
                current.storageId(),
                table,
                newSequences.stream()
                        .filter(sequence ->
                                table.columns().get(sequence.ownerColumn()).identity() != TableColumn.Identity.NONE)
                        .toList());
    }

    private void putTable(int id, int storageId, Table table, List<Sequence> newSequences) {
        List<ForeignKey> foreignKeys = table.foreignKeys().stream()
                .map(key -> key.parentTableId() == CatalogObject.UNASSIGNED_ID ? key.withParentTableId(id) : key)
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
                localIndexes,
                table.isFollowed()));
        newSequences.forEach(sequence -> put(sequence.withIdentity(nextId++, sequence.name(), id)));
    }

    private void createSchema(Declaration.Schema schema) {
        Catalog current = build(0);
        if (current.findObject(schema.name()) == null && current.hasObjectIn(schema)) {
            throw new SqlException(
                    SqlState.DUPLICATE_SCHEMA,
                    "the name of a relation in schema \"public\" starts with \"" + schema.name() + "\"");
        }
        put(schema);
    }

    private void setComment(Declaration.Comment comment) {
        int ownerId = get(CatalogObject.class, comment.ownerId()).id();
        Declaration.Comment current = build(0).findComment(comment.objectId(), comment.attributeNumber());
        if (!comment.text().isEmpty()) {
            put(new Declaration.Comment(
                    current == null ? nextId++ : current.id(),
                    ownerId,
                    comment.objectId(),
                    comment.attributeNumber(),
                    comment.text()));
        } else if (current != null) {
            remove(current.id());
        }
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
        remove(get(CatalogObject.class, id).id());
        listOwned(id, Index.class, Index::relationId).forEach(index -> drop(index.id()));
        listOwned(id, Sequence.class, Sequence::ownerTableId).forEach(sequence -> drop(sequence.id()));
        listOwned(id, Declaration.Comment.class, Declaration.Comment::ownerId).forEach(comment -> remove(comment.id()));
    }

    private int assignId(int requestedId) {
        int id = requestedId == CatalogObject.UNASSIGNED_ID ? nextId : requestedId;
        nextId = Math.max(nextId, id + 1);
        return id;
    }

    private User changeGrants(User user, CatalogChange.ChangeGrants change) {
        Set<Grant> grants = new TreeSet<>(user.grants());
        if (tableLocks.isEmpty()) {
            // No rollback can restore these relations.
            grants.removeIf(grant -> find(grant.relationId()) == null);
        }
        change.grants().forEach(change.isRevoke() ? grants::remove : grants::add);
        return user.withGrants(grants);
    }

    private static Map<String, String> changeSetting(
            Map<String, String> settings, @Nullable String name, @Nullable String value) {
        Map<String, String> result = new TreeMap<>();
        if (name != null) {
            result.putAll(settings);
            result.compute(name, (_, _) -> value);
        }
        return result;
    }

    private void updateUser(String name, UnaryOperator<User> update) {
        User user = getUser(name);
        users.set(users.indexOf(user), update.apply(user));
    }

    private User getUser(String name) {
        return users.stream()
                .filter(user -> user.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new SqlException(SqlState.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist"));
    }

    void put(CatalogObject relation) {
        removedIds.remove(relation.id());
        if (relation.equals(base.findDefinition(relation.id()))) {
            changed.remove(relation.id());
        } else {
            changed.put(relation.id(), relation);
        }
    }

    private void remove(int id) {
        changed.remove(id);
        if (base.findDefinition(id) != null) {
            removedIds.add(id);
        }
    }

    private @Nullable CatalogObject find(int id) {
        return removedIds.contains(id) ? null : changed.getOrDefault(id, base.findDefinition(id));
    }

    private <T> T get(Class<T> type, int id) {
        CatalogObject object = find(id);
        return Catalog.requireFound(type.isInstance(object) ? type.cast(object) : null, id);
    }

    private <T extends CatalogObject> List<T> listOwned(int ownerId, Class<T> type, ToIntFunction<T> getOwnerId) {
        return Stream.concat(
                        base.listDependents(ownerId, type).stream().map(CatalogObject::id), changed.keySet().stream())
                .map(this::find)
                .filter(type::isInstance)
                .map(type::cast)
                .filter(relation -> getOwnerId.applyAsInt(relation) == ownerId)
                .distinct()
                .toList();
    }
}
