package io.lockstep.sql.system;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.catalog.User;
import io.lockstep.sql.function.CastRules;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Describes the database, its schemas and users, and the built-in types. */
final class DatabaseDescriber {
    /** PostgreSQL's OID of the bootstrap superuser. Here it is the oldest administrator, who is shown as every owner. */
    static final long OWNER_OID = 10;

    static final int HEAP_METHOD_OID = 2;
    static final int BTREE_METHOD_OID = 403;
    static final ImmutableMap<Long, String> SCHEMAS =
            ImmutableMap.of(11L, "pg_catalog", 2200L, "public", 13_000L, "information_schema");

    /** Drivers recognize an array type by this input function. */
    static final long ARRAY_INPUT_OID = 750;

    private static final int DEFAULT_COLLATION_OID = 100;

    private DatabaseDescriber() {}

    static void describe(Catalog catalog, SystemRows rows) {
        rows.addRow("pg_database").set("oid", SystemCatalog.DATABASE_OID).set("datname", "lockstep");
        rows.addRow("pg_am").set("oid", HEAP_METHOD_OID).set("amname", "heap").set("amtype", "t");
        rows.addRow("pg_am").set("oid", BTREE_METHOD_OID).set("amname", "btree").set("amtype", "i");
        rows.addRow("pg_collation").set("oid", DEFAULT_COLLATION_OID).set("collname", "default");
        Identifiers.RESERVED_WORDS.forEach(
                word -> rows.addRow("pg_get_keywords()").set("word", word));
        SCHEMAS.forEach((oid, name) -> {
            rows.addRow("pg_namespace").set("oid", oid).set("nspname", name);
            rows.addRow("information_schema.schemata")
                    .set("schema_name", name)
                    .set("schema_owner", getRoleNames(catalog).get(OWNER_OID));
        });
        getRoleNames(catalog).forEach((oid, name) -> {
            boolean isAdministrator = requireNonNull(catalog.findUser(name)).privilege() == Privilege.ADMIN;
            rows.addRow("pg_roles")
                    .set("oid", oid)
                    .set("rolname", name)
                    .set("rolsuper", isAdministrator)
                    .set("rolcreaterole", isAdministrator)
                    .set("rolconfig", formatSettings(catalog.getUser(name).settings()));
            rows.addRow("pg_user")
                    .set("usesysid", oid)
                    .set("usename", name)
                    .set("usesuper", isAdministrator)
                    .set("useconfig", formatSettings(catalog.getUser(name).settings()));
        });
        for (TypeKind kind : TypeKind.values()) {
            addType(rows, SqlType.of(kind))
                    .set("typarray", kind.arrayOid())
                    .set("typtype", kind.arrayOid() == 0 ? "p" : "b");
            if (kind.arrayOid() != 0) {
                addType(rows, SqlType.of(kind).arrayType())
                        .set("typelem", kind.oid())
                        .set("typinput", ARRAY_INPUT_OID);
            }
        }
    }

    private static @Nullable List<String> formatSettings(Map<String, String> settings) {
        return settings.isEmpty()
                ? null
                : settings.entrySet().stream()
                        .map(entry -> entry.getKey() + "=" + entry.getValue())
                        .toList();
    }

    static Map<Long, String> getRoleNames(Catalog catalog) {
        Map<Long, String> names = new LinkedHashMap<>();
        for (User user : catalog.users()) {
            names.put(
                    user.privilege() == Privilege.ADMIN && !names.containsKey(OWNER_OID) ? OWNER_OID : user.id(),
                    user.name());
        }
        return names;
    }

    private static SystemRows.Row addType(SystemRows rows, SqlType type) {
        return rows.addRow("pg_type")
                .set("oid", type.oid())
                .set("typname", getTypeName(type))
                .set("typlen", type.length())
                .set("typbyval", type.length() > 0 && type.length() <= Long.BYTES)
                .set("typcategory", String.valueOf(type.category()))
                .set("typispreferred", CastRules.isPreferred(type))
                .set("typstorage", getStorage(type))
                .set("typcollation", getCollation(type));
    }

    static String getTypeName(SqlType type) {
        return (type.isArray() ? "_" : "") + type.kind().catalogName();
    }

    static String getStorage(SqlType type) {
        return type.length() > 0 ? "p" : "x";
    }

    static int getCollation(SqlType type) {
        return type.kind().category() == 'S' ? DEFAULT_COLLATION_OID : 0;
    }
}
