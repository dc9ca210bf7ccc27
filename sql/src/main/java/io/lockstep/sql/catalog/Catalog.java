package io.lockstep.sql.catalog;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import io.lockstep.runtime.codec.EncodedAs;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.expression.BindingRules;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.type.EnumReference;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One immutable version of the schema and the users. Every collection is sorted by id. */
public final class Catalog implements EncodedAs<Catalog.Contents>, BindingRules {
    /** PostgreSQL's first OID for user objects; clients take lower ones for built-in objects. */
    public static final int FIRST_ID = 16384;

    public static final Catalog EMPTY = new Catalog(new Contents(
            0,
            FIRST_ID,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            FeatureVersion.LATEST,
            List.of(),
            List.of()));

    /** The ids from {@code firstId} to {@code endId - 1}. */
    public record IdRange(int firstId, int endId) {}

    /** The stored form of a catalog. Earlier releases store no {@code skippedIds} or {@code declarations}. */
    public record Contents(
            long version,
            int nextId,
            List<Table> tables,
            List<View> views,
            List<Index> indexes,
            List<Sequence> sequences,
            List<User> users,
            List<TableLock> tableLocks,
            int featureVersion,
            @Nullable List<IdRange> skippedIds,
            List<Declaration> declarations) {
        public Contents {
            declarations = Objects.requireNonNullElse(declarations, List.of());
        }

        public List<CatalogObject> listDefinitions() {
            return ImmutableList.copyOf(Iterables.concat(tables, views, indexes, sequences, declarations));
        }
    }

    /**
     * The update that produced the relations, which spares a comparison of consecutive versions. It identifies them by
     * tokens, because a reference would keep every earlier version in memory.
     */
    private record Lineage(Object token, @Nullable Object parentToken, Set<Integer> changedIds) {}

    private final long version;
    private final int nextId;
    private final Relations relations;
    private final Lineage lineage;
    private final List<User> users;
    private final List<TableLock> tableLocks;
    private final int featureVersion;
    private final List<IdRange> skippedIds;

    public Catalog(Contents contents) {
        this(
                contents.version(),
                contents.nextId(),
                addAll(Relations.EMPTY, contents.listDefinitions()),
                new Lineage(new Object(), null, Set.of()),
                contents.users(),
                contents.tableLocks(),
                contents.featureVersion(),
                Objects.requireNonNullElse(contents.skippedIds(), List.of()));
    }

    private Catalog(
            long version,
            int nextId,
            Relations relations,
            Lineage lineage,
            List<User> users,
            List<TableLock> tableLocks,
            int featureVersion,
            List<IdRange> skippedIds) {
        this.version = version;
        this.nextId = nextId;
        this.relations = relations;
        this.lineage = lineage;
        this.users = users;
        this.tableLocks = tableLocks;
        this.featureVersion = featureVersion;
        this.skippedIds = skippedIds;
    }

    public static Catalog fromEncodedForm(Contents contents) {
        return new Catalog(contents);
    }

    @Override
    public Contents toEncodedForm() {
        return new Contents(
                version,
                nextId,
                List.copyOf(tables()),
                List.copyOf(views()),
                List.copyOf(indexes()),
                List.copyOf(sequences()),
                users,
                tableLocks,
                featureVersion,
                skippedIds,
                listDeclarations(Declaration.class));
    }

    public long version() {
        return version;
    }

    /** Returns the id that the next created object gets. */
    public int nextId() {
        return nextId;
    }

    public Collection<Table> tables() {
        return relations.tables().values();
    }

    public Collection<View> views() {
        return relations.views().values();
    }

    /** Returns the indexes that dataflows maintain: those of views, and those of tables that are not local. */
    public Collection<Index> indexes() {
        return relations.indexes().values();
    }

    public Collection<Sequence> sequences() {
        return relations.sequences().values();
    }

    public <T extends Declaration> List<T> listDeclarations(Class<T> type) {
        return ImmutableList.copyOf(Iterables.filter(relations.declarations().values(), type));
    }

    /** Returns the enums that a table or view uses. */
    public List<CatalogObject> listEnums(CatalogObject relation) {
        return listDefinitions(Relations.listEnumIds(relation));
    }

    public Declaration.Database getDatabase() {
        return findDefinition(Declaration.Database.ID) instanceof Declaration.Database database
                ? database
                : Declaration.Database.DEFAULT;
    }

    public Declaration.@Nullable Comment findComment(long objectId, long attributeNumber) {
        return findObject(Declaration.Comment.createName(objectId, attributeNumber))
                        instanceof Declaration.Comment comment
                ? comment
                : null;
    }

    @Override
    public boolean foldsUnicodeCase() {
        return getDatabase().foldsUnicodeCase();
    }

    @Override
    public SqlType attachEnumValues(SqlType type) {
        return type.enumType() != null
                        && findDefinition(type.enumType().id())
                                instanceof Declaration.EnumType(int id, String name, List<String> values)
                ? type.withEnumType(new EnumReference(id, name, values))
                : type;
    }

    public List<User> users() {
        return users;
    }

    public List<TableLock> tableLocks() {
        return tableLocks;
    }

    /** Returns the cluster's {@link FeatureVersion}, under which the definitions were bound. */
    public int featureVersion() {
        return featureVersion;
    }

    /** Returns the next version, or throws {@link SqlException} if {@code change} is invalid in this one. */
    public Catalog apply(CatalogChange change) {
        CatalogEditor editor = new CatalogEditor(this);
        editor.apply(change);
        Catalog result = editor.build(version + 1);
        CatalogValidator.validate(result, this);
        return result;
    }

    public Catalog withVersion(long newVersion) {
        return new Catalog(newVersion, nextId, relations, lineage, users, tableLocks, featureVersion, skippedIds);
    }

    /** Returns this version with the ids from {@code nextId} to {@code nextId + count - 1} marked as used. */
    public Catalog reserveIds(int count) {
        return new Catalog(version, nextId + count, relations, lineage, users, tableLocks, featureVersion, skippedIds);
    }

    /** Reserves {@code count} ids that the versions lost in a forced recovery may have used. */
    public Catalog skipIds(int count) {
        return reserveIds(count)
                .withSkippedIds(Stream.concat(skippedIds.stream(), Stream.of(new IdRange(nextId, nextId + count)))
                        .toList());
    }

    public boolean isSkippedId(int id) {
        return skippedIds.stream().anyMatch(range -> id >= range.firstId() && id < range.endId());
    }

    Catalog withSkippedIds(List<IdRange> newSkippedIds) {
        return new Catalog(version, nextId, relations, lineage, users, tableLocks, featureVersion, newSkippedIds);
    }

    public Catalog withFeatureVersion(int newFeatureVersion) {
        return new Catalog(version, nextId, relations, lineage, users, tableLocks, newFeatureVersion, skippedIds);
    }

    /** Replaces definitions without validating them. If the name of one is taken, it hides the other relation. */
    public Catalog withDefinitions(Collection<CatalogObject> definitions) {
        return update(version, nextId, definitions, List.of(), users, tableLocks);
    }

    public Catalog withTableLocks(List<TableLock> newLocks) {
        return new Catalog(version, nextId, relations, lineage, users, newLocks, featureVersion, skippedIds);
    }

    public Catalog withUsers(List<User> newUsers) {
        return new Catalog(version, nextId, relations, lineage, newUsers, tableLocks, featureVersion, skippedIds);
    }

    /** Returns this version with only the definitions {@code ids}, whose references may then be unresolved. */
    public Catalog retainRelations(Collection<Integer> ids) {
        return EMPTY.update(version, nextId, listDefinitions(ids), List.of(), users, tableLocks)
                .withFeatureVersion(featureVersion)
                .withSkippedIds(skippedIds);
    }

    /** Returns the version in which {@code changed} are created or replaced, and {@code removedIds} dropped. */
    Catalog update(
            long newVersion,
            int newNextId,
            Collection<CatalogObject> changed,
            Collection<Integer> removedIds,
            List<User> newUsers,
            List<TableLock> newTableLocks) {
        Set<Integer> changedIds = ImmutableSortedSet.copyOf(
                Iterables.concat(removedIds, Iterables.transform(changed, CatalogObject::id)));
        Relations remaining = relations;
        for (int id : changedIds) {
            remaining = remaining.minus(id);
        }
        return new Catalog(
                newVersion,
                newNextId,
                addAll(remaining, changed),
                changedIds.isEmpty() ? lineage : new Lineage(new Object(), lineage.token(), changedIds),
                newUsers.equals(users) ? users : newUsers,
                newTableLocks,
                featureVersion,
                skippedIds);
    }

    /**
     * Returns the sorted ids of the tables, views, dataflow-maintained indexes and sequences that differ from those in
     * {@code before}. That takes constant time if this version was derived from it by one change.
     */
    public Set<Integer> listChangedIds(Catalog before) {
        if (before.lineage.token().equals(lineage.token())) {
            return ImmutableSortedSet.of();
        }
        if (before.lineage.token().equals(lineage.parentToken())) {
            return lineage.changedIds();
        }
        return Stream.concat(before.listDefinitions().stream(), listDefinitions().stream())
                .map(CatalogObject::id)
                .filter(id -> !Objects.equals(before.findDefinition(id), findDefinition(id)))
                .collect(ImmutableSortedSet.toImmutableSortedSet(Comparator.naturalOrder()));
    }

    /** Returns the tables that were created or altered since {@code before}. */
    public List<Table> listChangedTables(Catalog before) {
        return listChangedIds(before).stream()
                .map(this::findTable)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns the lock with the provisional changes of the transaction {@code ownerId}. */
    public @Nullable TableLock findProvisionalLock(UUID ownerId) {
        return tableLocks.stream()
                .filter(lock -> lock.undo() != null && lock.ownerId().equals(ownerId))
                .findFirst()
                .orElse(null);
    }

    /** Returns this version as it would be after a rollback of the provisional changes of {@code locks}. */
    public Catalog revertProvisional(List<TableLock> locks) {
        if (locks.isEmpty()) {
            return this;
        }
        CatalogEditor editor = new CatalogEditor(this);
        locks.forEach(lock -> editor.apply(new CatalogChange.RevertProvisional(lock.ownerId())));
        return editor.build(version);
    }

    /** Lists the objects of {@code kind} whose data must be kept: the current ones, and those that a rollback restores. */
    public <T> List<T> listRetained(Function<Catalog, Collection<T>> kind) {
        List<T> objects = new ArrayList<>(kind.apply(this));
        tableLocks.stream()
                .map(TableLock::undo)
                .filter(Objects::nonNull)
                .forEach(undo -> objects.addAll(kind.apply(undo.originals())));
        return objects;
    }

    public @Nullable Table findTable(int id) {
        return relations.tables().get(id);
    }

    public @Nullable Table findTable(String name) {
        return findRelation(name) instanceof Table table ? table : null;
    }

    public @Nullable View findView(int id) {
        return relations.views().get(id);
    }

    public @Nullable Index findIndex(int id) {
        return relations.indexes().get(id);
    }

    public @Nullable Sequence findSequence(int id) {
        return relations.sequences().get(id);
    }

    public @Nullable User findUser(String name) {
        return users.stream()
                .filter(user -> user.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    public User getUser(String name) {
        User user = findUser(name);
        if (user == null) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist");
        }
        return user;
    }

    public Table getTable(int id) {
        return requireFound(findTable(id), id);
    }

    public View getView(int id) {
        return requireFound(findView(id), id);
    }

    public Sequence getSequence(int id) {
        return requireFound(findSequence(id), id);
    }

    /** Describes the visible columns of a table or view. */
    public List<ResultColumn> getColumns(int relationId) {
        View view = findView(relationId);
        if (view == null) {
            return getTable(relationId).getResultColumns();
        }
        return IntStream.range(0, view.columns().size())
                .mapToObj(i -> new ResultColumn(
                        view.columns().get(i).name(), view.columns().get(i).type(), relationId, i + 1))
                .toList();
    }

    /** Returns the dataflow-maintained indexes of a table or view. */
    public List<Index> getIndexes(int relationId) {
        return listDependents(relationId, Index.class);
    }

    /** Returns the tables with a foreign key to {@code parentTableId}. */
    public List<Table> listReferencingTables(int parentTableId) {
        return listDependents(parentTableId, Table.class).stream()
                .filter(table -> table.foreignKeys().stream().anyMatch(key -> key.parentTableId() == parentTableId))
                .toList();
    }

    /** Returns the relations of {@code type} whose definitions name the relation {@code id}. */
    public <T extends CatalogObject> List<T> listDependents(int id, Class<T> type) {
        return relations
                .streamDependents(id)
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    /** Returns the views that read one of the relations {@code ids}, directly or through other views. */
    public List<View> listDerivedViews(Collection<Integer> ids) {
        Map<Integer, View> found = new TreeMap<>();
        Deque<Integer> unvisitedIds = new ArrayDeque<>(ids);
        while (!unvisitedIds.isEmpty()) {
            for (View view : listDependents(unvisitedIds.remove(), View.class)) {
                if (found.put(view.id(), view) == null) {
                    unvisitedIds.add(view.id());
                }
            }
        }
        return List.copyOf(found.values());
    }

    public @Nullable Sequence findSequenceByCounter(int counterId) {
        Sequence sequence = findSequence(counterId);
        return (sequence == null ? sequences().stream() : Stream.of(sequence))
                .filter(candidate -> candidate.getCounterId() == counterId)
                .findFirst()
                .orElse(null);
    }

    public Sequence getSequenceByCounter(int counterId) {
        return requireFound(findSequenceByCounter(counterId), counterId);
    }

    public @Nullable Sequence findOwnedSequence(int tableId, int column) {
        return listDependents(tableId, Sequence.class).stream()
                .filter(sequence -> sequence.ownerColumn() == column)
                .findFirst()
                .orElse(null);
    }

    /** Returns every index as clients see it, including each primary key under the id after its table's. */
    public List<Index> getAllIndexes() {
        List<Index> result = new ArrayList<>();
        tables().forEach(table -> result.addAll(Relations.listLocalIndexes(table)));
        result.addAll(indexes());
        return result;
    }

    /** Returns the tables, views, indexes and sequences, which share one namespace. */
    public List<CatalogObject> getRelations() {
        return ImmutableList.copyOf(Iterables.concat(tables(), views(), getAllIndexes(), sequences()));
    }

    public @Nullable CatalogObject findRelation(String name) {
        CatalogObject object = findObject(name);
        return object instanceof Declaration ? null : object;
    }

    /** Returns the relation or {@link Declaration} with the stored name {@code name}. */
    public @Nullable CatalogObject findObject(String name) {
        return relations.byName().get(name);
    }

    /** Returns the relations and the declarations. */
    List<CatalogObject> listObjects() {
        return ImmutableList.copyOf(
                Iterables.concat(getRelations(), relations.declarations().values()));
    }

    boolean hasObjectIn(Declaration.Schema schema) {
        String next = relations.byName().higherKey(schema.name());
        return next != null && next.startsWith(schema.name());
    }

    public @Nullable CatalogObject findRelation(int id) {
        CatalogObject definition = findDefinition(id);
        return definition != null ? definition : relations.localIndexes().get(id);
    }

    /** Like {@link #findRelation(int)}, without the indexes that are part of the definition of a table. */
    @Nullable
    CatalogObject findDefinition(int id) {
        return relations.findDefinition(id);
    }

    List<CatalogObject> listDefinitions() {
        return toEncodedForm().listDefinitions();
    }

    /** Returns those of the definitions {@code ids} that exist. */
    List<CatalogObject> listDefinitions(Collection<Integer> ids) {
        return ids.stream().map(this::findDefinition).filter(Objects::nonNull).toList();
    }

    @Override
    public String toString() {
        return toEncodedForm().toString();
    }

    private static Relations addAll(Relations relations, Collection<CatalogObject> definitions) {
        Relations result = relations;
        for (CatalogObject definition : definitions) {
            result = result.plus(definition);
        }
        return result;
    }

    static <T> T requireFound(@Nullable T object, int id) {
        if (object == null) {
            throw new SqlException(SqlState.UNDEFINED_TABLE, "relation with OID " + id + " does not exist");
        }
        return object;
    }
}
