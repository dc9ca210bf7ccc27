package io.lockstep.sql.system;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.ImmutableSet;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Declaration;
import io.lockstep.sql.catalog.Namespace;
import io.lockstep.sql.plan.ResultColumn;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Serves the system relations and catalog functions of one catalog version. */
public final class SystemCatalog {
    public static final int DATABASE_OID = Declaration.Database.ID;

    /** All sessions share the rows of a catalog version, which may take megabytes. */
    private static final LoadingCache<Catalog, Map<String, List<Object[]>>> ROWS_BY_RELATION_NAME =
            CacheBuilder.newBuilder()
                    .weakKeys()
                    .softValues()
                    .maximumSize(2)
                    .build(CacheLoader.from(_ -> new ConcurrentHashMap<>()));

    /** These hold definitions as text, whose names depend on the search path. */
    private static final ImmutableSet<String> RELATIONS_WITH_SQL = Identifiers.splitWords(
            "pg_catalog.pg_attrdef pg_catalog.pg_constraint pg_catalog.pg_index pg_catalog.pg_indexes pg_catalog.pg_matviews pg_catalog.pg_views information_schema.views information_schema.columns");

    private final Catalog catalog;

    public SystemCatalog(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Returns the columns of the relation {@code qualifiedName}, or null if it is not served here. */
    public static @Nullable List<ResultColumn> findColumns(String qualifiedName) {
        SystemRelation relation = SystemRelation.BY_NAME.get(qualifiedName);
        return relation == null ? null : relation.columns();
    }

    /**
     * Returns the rows of the relation {@code qualifiedName}, which must not be modified, or null if it is not served here.
     * Thread-safe. The first call for a catalog version describes all its relations.
     */
    public @Nullable List<Object[]> getRows(List<String> searchPath, String qualifiedName) {
        SystemRelation relation = SystemRelation.BY_NAME.get(qualifiedName);
        if (relation == null) {
            return null;
        }
        Namespace namespace = new Namespace(catalog, searchPath);
        return (RELATIONS_WITH_SQL.contains(qualifiedName)
                        && !namespace.listSearchedSchemas().equals(Namespace.DEFAULT_SEARCH_PATH))
                ? computeRows(namespace, relation)
                : ROWS_BY_RELATION_NAME
                        .getUnchecked(catalog)
                        .computeIfAbsent(qualifiedName, _ -> computeRows(namespace, relation));
    }

    private List<Object[]> computeRows(Namespace namespace, SystemRelation relation) {
        SystemRows rows = new SystemRows(namespace, relation);
        DatabaseDescriber.describe(catalog, rows);
        new RelationDescriber(namespace, rows).describe();
        ConstraintDescription.listAll(catalog).forEach(constraint -> constraint.describe(namespace, rows));
        return rows.getRows();
    }

    public static @Nullable Long findRoleOid(Catalog catalog, String userName) {
        return HashBiMap.create(DatabaseDescriber.getRoleNames(catalog))
                .inverse()
                .get(userName);
    }

    public static boolean hasFunction(String name) {
        return CatalogFunctions.BY_NAME.containsKey(name);
    }

    /** Evaluates a function for which {@link #hasFunction} is true. */
    public @Nullable Object callFunction(List<String> searchPath, String name, Object[] arguments) {
        return requireNonNull(CatalogFunctions.BY_NAME.get(name), name)
                .evaluate(new Namespace(catalog, searchPath), arguments);
    }
}
