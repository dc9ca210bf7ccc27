package io.lockstep.sql.analyzer;

import com.google.common.collect.Iterables;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.Grant;
import io.lockstep.sql.catalog.Namespace;
import io.lockstep.sql.catalog.RelationKind;
import io.lockstep.sql.catalog.Sequence;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.syntax.RelationName;
import io.lockstep.sql.system.SystemCatalog;
import io.lockstep.sql.type.SqlType;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Resolves the names of relations and types, and records what a statement needs of them. */
final class RelationResolver {
    private final Namespace namespace;
    private final Catalog catalog;
    private final Set<String> extendedSchemas = new TreeSet<>();
    private final Map<String, List<ResultColumn>> systemViews;
    private final Set<Grant> requiredGrants = new LinkedHashSet<>();
    private int writtenTableId;
    private boolean expandsViews;

    RelationResolver(Namespace namespace, Map<String, List<ResultColumn>> systemViews) {
        this.namespace = namespace;
        this.catalog = namespace.catalog();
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

    Namespace getNamespace() {
        return namespace;
    }

    SqlType resolveType(SqlType type) {
        return namespace.resolveType(type);
    }

    /** Returns the schemas other than {@code public} in which the statement creates objects. */
    Set<String> getExtendedSchemas() {
        return extendedSchemas;
    }

    @Nullable
    CatalogObject findRelation(RelationName name) {
        return namespace.findRelation(name.schema(), name.name());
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
        CatalogObject relation =
                getRelation(name, RelationKind.TABLE, RelationKind.MATERIALIZED_VIEW, RelationKind.VIEW);
        if (relation instanceof View view) {
            view.checkValid();
        }
        return relation;
    }

    /** Like {@link #getTableOrView}, but refuses a plain view. */
    CatalogObject getStoredRelation(RelationName name) {
        var _ = getRelation(name, RelationKind.TABLE, RelationKind.MATERIALIZED_VIEW);
        return getTableOrView(name);
    }

    /** Returns a scan of the visible columns of a system relation, table or view. {@code plainViewExpander} takes that of a view. */
    BoundQuery scanRelation(RelationName name, UnaryOperator<Plan> plainViewExpander) {
        BoundQuery systemScan = findSystemRelation(name);
        if (systemScan != null) {
            return systemScan;
        }
        if (findRelation(name) instanceof Sequence sequence) {
            return readSequence(sequence);
        }
        CatalogObject relation = getTableOrView(name);
        requireGrant(relation.id(), Grant.Operation.SELECT);
        Plan scan = relation instanceof Table table
                ? new Plan.TableScan(table, table.getVisibleColumns())
                : plainViewExpander.apply(Plans.scanView((View) relation));
        return new BoundQuery(
                expandsViews ? Plans.expandScans(scan, catalog) : scan, catalog.getColumns(relation.id()));
    }

    private static BoundQuery readSequence(Sequence sequence) {
        Plan lastValue = new Plan.Project(
                Plans.SINGLE_ROW,
                List.of(new Expression.Call(
                        "pg_sequence_last_value(regclass)",
                        List.of(new Expression.Literal((long) sequence.id(), SqlType.REGCLASS)),
                        SqlType.BIGINT)));
        Expression value = Plans.getColumnReferences(lastValue).getFirst();
        return new BoundQuery(
                new Plan.Project(
                        lastValue,
                        List.of(
                                new Expression.Coalesce(
                                        List.of(value, new Expression.Literal(sequence.start(), SqlType.BIGINT)),
                                        SqlType.BIGINT),
                                new Expression.Literal(0L, SqlType.BIGINT),
                                new Expression.Not(new Expression.IsNull(value)))),
                List.of(
                        ResultColumn.of("last_value", SqlType.BIGINT),
                        ResultColumn.of("log_cnt", SqlType.BIGINT),
                        ResultColumn.of("is_called", SqlType.BOOLEAN)));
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

    /** Returns the stored name of an object that is to be created. */
    String getNewName(RelationName name) {
        String schema =
                name.schema() != null ? name.schema() : Iterables.getFirst(namespace.listSearchedSchemas(), null);
        if (schema == null) {
            throw new SqlException(SqlState.INVALID_SCHEMA_NAME, "no schema has been selected to create in");
        }
        namespace.checkSchema(schema);
        String storedName = Namespace.toStoredName(schema, name.name());
        if (!namespace.getSchemaName(storedName).equals(schema)) {
            throw new SqlException(
                    SqlState.RESERVED_NAME,
                    "the name \"" + name.name() + "\" starts with the name of a schema and a dot");
        }
        if (!schema.equals(Namespace.PUBLIC)) {
            extendedSchemas.add(schema);
        }
        return storedName;
    }

    /** Like {@link #getNewName}, for an object that belongs in the schema of the relation {@code storedName}. */
    String getNewSiblingName(String storedName, RelationName name) {
        String schema = namespace.getSchemaName(storedName);
        if (name.schema() != null && !name.schema().equals(schema)) {
            throw SqlException.unsupported("creating \"" + name + "\" outside the schema of its table");
        }
        return getNewSiblingName(storedName, name.name());
    }

    String getNewSiblingName(String storedName, String localName) {
        return getNewName(new RelationName(namespace.getSchemaName(storedName), localName, 0));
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
