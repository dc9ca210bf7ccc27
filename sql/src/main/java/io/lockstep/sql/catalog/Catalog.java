package io.lockstep.sql.catalog;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.plan.ResultColumn;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of the schema and the users. Every list is sorted by id.
 *
 * @param nextId the id that the next created object gets
 * @param indexes the indexes that dataflows maintain: those of views, and those of tables that are not local
 */
public record Catalog(
        long version,
        int nextId,
        List<Table> tables,
        List<View> views,
        List<Index> indexes,
        List<Sequence> sequences,
        List<User> users,
        List<TableLock> tableLocks) {
    /** PostgreSQL's first OID for user objects; clients take lower ones for built-in objects. */
    public static final int FIRST_ID = 16384;

    public static final Catalog EMPTY =
            new Catalog(0, FIRST_ID, List.of(), List.of(), List.of(), List.of(), List.of(), List.of());

    /** Returns the next version, or throws {@link SqlException} if {@code change} is invalid in this one. */
    public Catalog apply(CatalogChange change) {
        CatalogEditor editor = new CatalogEditor(this);
        editor.apply(change);
        Catalog result = editor.build(version + 1);
        CatalogValidator.validate(result, this);
        return result;
    }

    public Catalog withVersion(long newVersion) {
        return new Catalog(newVersion, nextId, tables, views, indexes, sequences, users, tableLocks);
    }

    /** Returns this version with the ids from {@code nextId} to {@code nextId + count - 1} marked as used. */
    public Catalog reserveIds(int count) {
        return new Catalog(version, nextId + count, tables, views, indexes, sequences, users, tableLocks);
    }

    /** Returns the lock with the provisional changes of the transaction {@code ownerId}. */
    public @Nullable TableLock findProvisionalLock(UUID ownerId) {
        return tableLocks.stream()
                .filter(lock -> lock.undo() != null && lock.ownerId().equals(ownerId))
                .findFirst()
                .orElse(null);
    }

    /** Lists the objects of {@code kind} whose data must be kept: the current ones, and those that a rollback restores. */
    public <T> List<T> listRetained(Function<Catalog, List<T>> kind) {
        List<T> objects = new ArrayList<>(kind.apply(this));
        tableLocks.stream()
                .map(TableLock::undo)
                .filter(Objects::nonNull)
                .forEach(undo -> objects.addAll(kind.apply(undo.originals())));
        return objects;
    }

    public @Nullable Table findTable(int id) {
        return findById(tables, id);
    }

    public @Nullable Table findTable(String name) {
        return findByName(tables, name);
    }

    public @Nullable View findView(int id) {
        return findById(views, id);
    }

    public @Nullable Index findIndex(int id) {
        return findById(indexes, id);
    }

    public @Nullable Sequence findSequence(int id) {
        return findById(sequences, id);
    }

    public @Nullable User findUser(String name) {
        return findByName(users, name);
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
        return indexes.stream()
                .filter(index -> index.relationId() == relationId)
                .toList();
    }

    public @Nullable Sequence findOwnedSequence(int tableId, int column) {
        return sequences.stream()
                .filter(sequence -> sequence.ownerTableId() == tableId && sequence.ownerColumn() == column)
                .findFirst()
                .orElse(null);
    }

    /** Returns every index as clients see it, including each primary key under the id after its table's. */
    public List<Index> getAllIndexes() {
        List<Index> result = new ArrayList<>();
        for (Table table : tables) {
            if (table.hasPrimaryKey()) {
                result.add(new Index(
                        table.getPrimaryKeyIndexId(),
                        table.primaryKeyName(),
                        table.id(),
                        table.getPrimaryKeyOrder(),
                        true,
                        true));
            }
            result.addAll(table.localIndexes());
        }
        result.addAll(indexes);
        return result;
    }

    /** Returns the tables, views, indexes and sequences, which share one namespace. */
    public List<CatalogObject> getRelations() {
        return ImmutableList.<CatalogObject>builder()
                .addAll(tables)
                .addAll(views)
                .addAll(getAllIndexes())
                .addAll(sequences)
                .build();
    }

    public @Nullable CatalogObject findRelation(String name) {
        return findByName(getRelations(), name);
    }

    public @Nullable CatalogObject findRelation(int id) {
        return getRelations().stream()
                .filter(relation -> relation.id() == id)
                .findFirst()
                .orElse(null);
    }

    private static <T extends CatalogObject> @Nullable T findById(List<T> objects, int id) {
        int index = Collections.binarySearch(Lists.transform(objects, CatalogObject::id), id);
        return index < 0 ? null : objects.get(index);
    }

    private static <T extends CatalogObject> @Nullable T findByName(List<T> objects, String name) {
        return objects.stream()
                .filter(object -> object.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    static <T> T requireFound(@Nullable T object, int id) {
        if (object == null) {
            throw new SqlException(SqlState.UNDEFINED_TABLE, "relation with OID " + id + " does not exist");
        }
        return object;
    }
}
