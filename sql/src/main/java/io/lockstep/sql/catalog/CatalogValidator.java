package io.lockstep.sql.catalog;

import com.google.common.collect.Iterables;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Checks the invariants that a change can affect, so that no interleaving of concurrent DDL can break them. */
final class CatalogValidator {
    /** Every role recurses over inlined plans, whose size can double with each level of views. */
    private static final ViewSize MAX_VIEW_SIZE = new ViewSize(3000, 300);

    /** The plan nodes of a view with the views below it inlined: in total, and along the longest chain of views. */
    private record ViewSize(int nodeCount, int chainNodeCount) {}

    private final Catalog catalog;
    private final Catalog previous;
    private final Map<Integer, ViewSize> viewSizes = new HashMap<>();

    private CatalogValidator(Catalog catalog, Catalog previous) {
        this.catalog = catalog;
        this.previous = previous;
    }

    /** Validates {@code catalog}; {@code previous} supplies the names of dropped objects. */
    static void validate(Catalog catalog, Catalog previous) {
        Set<Integer> changedIds = catalog.listChangedIds(previous);
        CatalogValidator validator = new CatalogValidator(catalog, previous);
        checkUniqueNames(validator.listPossibleDuplicates(changedIds), SqlState.DUPLICATE_TABLE, "relation");
        checkUniqueNames(catalog.users(), SqlState.DUPLICATE_OBJECT, "role");
        if (hasAdministrator(previous) && !hasAdministrator(catalog)) {
            throw new SqlException(SqlState.OBJECT_IN_USE, "cannot remove the last user with the admin privilege");
        }
        List<CatalogObject> affected = validator.listAffected(changedIds);
        Iterables.filter(affected, Table.class).forEach(validator::checkTable);
        Iterables.filter(affected, View.class).forEach(view -> validator.checkView(view, new HashSet<>()));
        Iterables.filter(affected, Index.class).forEach(validator::checkIndex);
        Iterables.filter(affected, Sequence.class).forEach(validator::checkSequence);
        affected.forEach(validator::checkEnumsExist);
        Iterables.filter(previous.listDefinitions(changedIds), Declaration.Schema.class)
                .forEach(validator::checkDroppedSchema);
    }

    private void checkSequence(Sequence sequence) {
        if (sequence.ownerTableId() != 0) {
            checkColumnsExist(sequence.ownerTableId(), List.of(sequence.ownerColumn()), "sequence " + sequence.name());
        }
    }

    private void checkEnumsExist(CatalogObject relation) {
        for (int id : Relations.listEnumIds(relation)) {
            if (catalog.findDefinition(id) == null) {
                throw createDependencyError(
                        "type "
                                + Catalog.requireFound(previous.findDefinition(id), id)
                                        .name(),
                        RelationKind.of(relation) + " " + relation.name());
            }
        }
    }

    private void checkDroppedSchema(Declaration.Schema schema) {
        if (catalog.findObject(schema.name()) == null && catalog.hasObjectIn(schema)) {
            throw createDependencyError("schema " + schema.getSchemaName(), "an object in it");
        }
    }

    /** Returns the changed relations, and the unchanged ones that have the name of one of them. */
    private List<CatalogObject> listPossibleDuplicates(Set<Integer> changedIds) {
        List<CatalogObject> changed = catalog.retainRelations(changedIds).listObjects();
        Catalog replaced = previous.retainRelations(changedIds);
        Stream<CatalogObject> unchanged = changed.stream()
                .map(relation -> previous.findObject(relation.name()))
                .filter(Objects::nonNull)
                .filter(relation -> replaced.findRelation(relation.id()) == null);
        return Stream.concat(changed.stream(), unchanged).toList();
    }

    /** Returns the changed relations and those that depend on them. */
    private List<CatalogObject> listAffected(Set<Integer> changedIds) {
        Set<Integer> ids = new TreeSet<>(changedIds);
        for (CatalogObject relation : previous.retainRelations(changedIds).listObjects()) {
            catalog.listDependents(relation.id(), CatalogObject.class).forEach(dependent -> ids.add(dependent.id()));
        }
        catalog.listDerivedViews(changedIds).forEach(view -> ids.add(view.id()));
        return catalog.listDefinitions(ids);
    }

    private static void checkUniqueNames(List<? extends CatalogObject> objects, String sqlState, String kind) {
        Set<String> names = new HashSet<>();
        for (CatalogObject object : objects) {
            if (!names.add(object.name())) {
                throw new SqlException(sqlState, kind + " \"" + object.name() + "\" already exists");
            }
        }
    }

    private static boolean hasAdministrator(Catalog catalog) {
        return catalog.users().stream().anyMatch(user -> user.privilege() == Privilege.ADMIN);
    }

    private void checkTable(Table table) {
        table.listGlobalIndexes().forEach(this::checkIndex);
        for (ForeignKey key : table.foreignKeys()) {
            checkColumnsExist(key.parentTableId(), List.of(), "constraint " + key.name() + " on table " + table.name());
            Table parent = catalog.getTable(key.parentTableId());
            if (!key.referencesPrimaryKey() && parent.findReferableIndex(key.uniqueColumns()) == null) {
                throw createDependencyError(
                                "a unique key of table " + parent.name(),
                                "constraint " + key.name() + " on table " + table.name())
                        .withHint("Drop that foreign key first.");
            }
            Table before = previous.findTable(table.id());
            if (before != null
                    && before.foreignKeys().contains(key)
                    && isTruncated(key.parentTableId())
                    && !isTruncated(table.id())) {
                throw SqlException.unsupported("truncating a table that table \"" + table.name() + "\" references");
            }
        }
        for (TableColumn column : table.columns()) {
            for (int id : column.getReferencedRelationIds()) {
                if (catalog.findRelation(id) == null) {
                    throw createMissingRelationError(
                            id, "default value for column " + column.name() + " of table " + table.name());
                }
            }
        }
    }

    private ViewSize checkView(View view, Set<Integer> ancestorIds) {
        ViewSize knownSize = viewSizes.get(view.id());
        if (knownSize != null) {
            return knownSize;
        }
        String dependent = view.describe();
        if (!ancestorIds.add(view.id())) {
            throw new SqlException(SqlState.INVALID_OBJECT_DEFINITION, dependent + " would depend on itself");
        }
        List<Plan> nodes = new ArrayList<>();
        Plans.forEachNode(view.plan(), nodes::add);
        ViewSize size = new ViewSize(nodes.size(), nodes.size());
        for (Plan node : nodes) {
            if (node instanceof Plan.TableScan scan) {
                checkScan(scan, dependent);
            } else if (node instanceof Plan.ViewScan scan) {
                View input = catalog.findView(scan.viewId());
                if (input == null) {
                    throw createMissingRelationError(scan.viewId(), dependent);
                }
                ViewSize inputSize = checkView(input, ancestorIds);
                size = new ViewSize(
                        size.nodeCount + inputSize.nodeCount,
                        Math.max(size.chainNodeCount, nodes.size() + inputSize.chainNodeCount));
            }
        }
        if (size.nodeCount > MAX_VIEW_SIZE.nodeCount || size.chainNodeCount > MAX_VIEW_SIZE.chainNodeCount) {
            throw new SqlException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "%s expands to %d operators, %d of them in one chain of views; the limits are %d and %d"
                            .formatted(
                                    dependent,
                                    size.nodeCount,
                                    size.chainNodeCount,
                                    MAX_VIEW_SIZE.nodeCount,
                                    MAX_VIEW_SIZE.chainNodeCount));
        }
        viewSizes.put(view.id(), size);
        return size;
    }

    private void checkScan(Plan.TableScan scan, String dependent) {
        checkColumnsExist(scan.table().id(), scan.columns(), dependent);
        if (!scan.types()
                .equals(new Plan.TableScan(catalog.getTable(scan.table().id()), scan.columns()).types())) {
            throw SqlException.unsupported("changing the type of a column that " + dependent + " uses");
        }
    }

    private boolean isTruncated(int tableId) {
        return catalog.getTable(tableId).storageId()
                != previous.getTable(tableId).storageId();
    }

    private void checkIndex(Index index) {
        if (catalog.findView(index.relationId()) == null) {
            checkColumnsExist(index.relationId(), index.getColumns(), "index " + index.name());
            List<TableColumn> columns = catalog.getTable(index.relationId()).columns();
            if (index.listComputations().stream()
                    .anyMatch(root -> Expressions.anyMatch(
                            root,
                            node -> node instanceof Expression.Column(int ordinal, SqlType type)
                                    && !type.equals(columns.get(ordinal).type())))) {
                throw SqlException.unsupported(
                        "changing the type of a column in an expression of index " + index.name());
            }
        }
    }

    private void checkColumnsExist(int tableId, List<Integer> columns, String dependent) {
        Table table = catalog.findTable(tableId);
        if (table == null) {
            throw createMissingRelationError(tableId, dependent);
        }
        for (int ordinal : columns) {
            TableColumn column = table.columns().get(ordinal);
            if (column.isDropped()) {
                throw createDependencyError("column " + column.name() + " of table " + table.name(), dependent);
            }
        }
    }

    private SqlException createMissingRelationError(int id, String dependent) {
        CatalogObject dropped = Catalog.requireFound(previous.findRelation(id), id);
        return createDependencyError(RelationKind.of(dropped) + " " + dropped.name(), dependent);
    }

    private static SqlException createDependencyError(String dropped, String dependent) {
        return new SqlException(
                        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                        "cannot drop " + dropped + " because other objects depend on it")
                .withDetail(dependent + " depends on " + dropped)
                .withHint("Use DROP ... CASCADE to drop the dependent objects too.");
    }
}
