package io.lockstep.sql.system;

import static java.util.Objects.requireNonNull;

import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.plan.ResultColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Serves the system relations and catalog functions of one catalog version. */
public final class SystemCatalog {
    private final Catalog catalog;

    public SystemCatalog(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Returns the columns of the relation {@code qualifiedName}, or null if it is not served here. */
    public static @Nullable List<ResultColumn> findColumns(String qualifiedName) {
        SystemRelation relation = SystemRelation.BY_NAME.get(qualifiedName);
        return relation == null ? null : relation.columns();
    }

    /** Returns the rows of the relation {@code qualifiedName}, or null if it is not served here. */
    public @Nullable List<Object[]> getRows(String qualifiedName) {
        SystemRelation relation = SystemRelation.BY_NAME.get(qualifiedName);
        if (relation == null) {
            return null;
        }
        SystemRows rows = new SystemRows(relation);
        DatabaseDescriber.describe(catalog, rows);
        new RelationDescriber(catalog, rows).describe();
        ConstraintDescription.listAll(catalog).forEach(constraint -> constraint.describe(catalog, rows));
        return rows.getRows();
    }

    public static boolean hasFunction(String name) {
        return CatalogFunctions.BY_NAME.containsKey(name);
    }

    /** Evaluates a function for which {@link #hasFunction} is true. */
    public @Nullable Object callFunction(String name, Object[] arguments) {
        return requireNonNull(CatalogFunctions.BY_NAME.get(name), name).evaluate(catalog, arguments);
    }
}
