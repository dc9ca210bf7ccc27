package io.lockstep.sql.analyzer;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.Grant;
import io.lockstep.sql.catalog.RelationKind;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.syntax.RelationName;
import io.lockstep.sql.system.SystemCatalog;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Resolves relation names. Users' relations are all in the schema {@code public}. */
final class RelationResolver {
    private final Catalog catalog;
    private final Map<String, List<ResultColumn>> systemViews;
    private final Set<Grant> requiredGrants = new LinkedHashSet<>();
    private int writtenTableId;
    private boolean expandsViews;

    RelationResolver(Catalog catalog, Map<String, List<ResultColumn>> systemViews) {
        this.catalog = catalog;
        this.systemViews = systemViews;
    }

    /** Makes {@link #scanRelation} return the query of a view instead of its stored rows. */
    void enableViewExpansion() {
        expandsViews = true;
    }

    /** Records that the statement's user must be allowed {@code operation} on the relation {@code relationId}. */
    void requireGrant(int relationId, Grant.Operation operation) {
        requiredGrants.add(new Grant(relationId, operation));
        if (operation != Grant.Operation.SELECT) {
            writtenTableId = relationId;
        }
    }

    /** Records that the statement reads {@code column}. Of the table that it writes, only this shows that it needs SELECT. */
    void recordColumnRead(ResultColumn column) {
        if (column.relationId() != 0 && column.relationId() == writtenTableId) {
            requireGrant(column.relationId(), Grant.Operation.SELECT);
        }
    }

    List<Grant> listRequiredGrants() {
        return List.copyOf(requiredGrants);
    }

    void checkSchema(String schema) {
        if (!schema.equals("public")) {
            throw new SqlException(SqlState.INVALID_SCHEMA_NAME, "schema \"" + schema + "\" does not exist");
        }
    }

    List<CatalogObject> listRelations(String schema) {
        checkSchema(schema);
        return catalog.getRelations();
    }

    @Nullable
    CatalogObject findRelation(RelationName name) {
        return name.isInUserSchema() ? catalog.findRelation(name.name()) : null;
    }

    CatalogObject getRelation(RelationName name, RelationKind... allowedKinds) {
        CatalogObject relation = findRelation(name);
        if (relation == null) {
            throw findSystemRelation(name) != null
                    ? new SqlException(
                            SqlState.INSUFFICIENT_PRIVILEGE, "permission denied: \"" + name + "\" is a system catalog")
                    : new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist")
                            .withPosition(name.position());
        }
        if (!List.of(allowedKinds).contains(RelationKind.of(relation))) {
            throw new SqlException(
                            SqlState.WRONG_OBJECT_TYPE,
                            "\"%s\" is not %s %s"
                                    .formatted(
                                            name, allowedKinds[0] == RelationKind.INDEX ? "an" : "a", allowedKinds[0]))
                    .withDetail("Its kind is " + RelationKind.of(relation) + ".");
        }
        return relation;
    }

    Table getTable(RelationName name) {
        return (Table) getRelation(name, RelationKind.TABLE);
    }

    CatalogObject getTableOrView(RelationName name) {
        CatalogObject relation = getRelation(name, RelationKind.TABLE, RelationKind.MATERIALIZED_VIEW);
        if (relation instanceof View view) {
            view.checkValid();
        }
        return relation;
    }

    /** Returns a scan of the visible columns of a system relation, table or view. */
    BoundQuery scanRelation(RelationName name) {
        BoundQuery systemScan = findSystemRelation(name);
        if (systemScan != null) {
            return systemScan;
        }
        CatalogObject relation = getTableOrView(name);
        requireGrant(relation.id(), Grant.Operation.SELECT);
        Plan scan = relation instanceof Table table
                ? new Plan.TableScan(table, table.getVisibleColumns())
                : Plans.scanView((View) relation);
        return new BoundQuery(
                expandsViews ? Plans.expandScans(scan, catalog) : scan, catalog.getColumns(relation.id()));
    }

    private @Nullable BoundQuery findSystemRelation(RelationName name) {
        String qualifiedName = name.toSystemName();
        List<ResultColumn> columns = systemViews.containsKey(qualifiedName)
                ? systemViews.get(qualifiedName)
                : SystemCatalog.findColumns(qualifiedName);
        return columns == null
                ? null
                : new BoundQuery(
                        new Plan.SystemScan(qualifiedName, Plans.getOrdinals(columns.size()), columns), columns);
    }

    /** Returns the unqualified name of a relation that is to be created. */
    static String getNewName(RelationName name) {
        if (!name.isInUserSchema()) {
            throw new SqlException(
                    SqlState.INVALID_SCHEMA_NAME,
                    "cannot create \"" + name + "\": the only schema for relations is \"public\"");
        }
        return name.name();
    }

    static int getColumn(Table table, String name) {
        int ordinal = table.findColumn(name);
        if (ordinal < 0) {
            throw new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"%s\" of relation \"%s\" does not exist".formatted(name, table.name()));
        }
        return ordinal;
    }

    static List<Integer> getColumns(Table table, List<String> names) {
        checkDistinctColumns(names);
        return names.stream().map(name -> getColumn(table, name)).toList();
    }

    static void checkDistinctColumns(List<String> names) {
        Set<String> seen = new HashSet<>();
        for (String name : names) {
            if (!seen.add(name)) {
                throw new SqlException(SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
            }
        }
    }
}
