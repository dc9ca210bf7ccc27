package io.lockstep.sql.system;

import static java.util.Objects.requireNonNull;

import io.lockstep.sql.Identifiers;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.Declaration;
import io.lockstep.sql.catalog.Namespace;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.catalog.User;
import io.lockstep.sql.function.CastRules;
import io.lockstep.sql.type.EnumReference;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Describes the database, its schemas and users, and the built-in types. */
final class DatabaseDescriber {
    /** PostgreSQL's OID of the bootstrap superuser. Here it is the oldest administrator, who is shown as every owner. */
    static final long OWNER_OID = 10;

    static final int HEAP_METHOD_OID = 2;
    static final int BTREE_METHOD_OID = 403;
    /** One default operator class stands for those of all types. */
    static final long OPERATOR_CLASS_OID = 1978;

    private static final long CATALOG_SCHEMA_OID = 11;
    private static final long INFORMATION_SCHEMA_OID = 13_000;

    /** Drivers recognize an array type by this input function. */
    static final long ARRAY_INPUT_OID = 750;

    private static final int DEFAULT_COLLATION_OID = 100;

    private DatabaseDescriber() {}

    static void describe(Catalog catalog, SystemRows rows) {
        rows.addRow("pg_database")
                .set("oid", SystemCatalog.DATABASE_OID)
                .set("datname", "lockstep")
                .set("datctype", catalog.getDatabase().getCharacterType());
        rows.addRow("pg_am").set("oid", HEAP_METHOD_OID).set("amname", "heap").set("amtype", "t");
        rows.addRow("pg_am").set("oid", BTREE_METHOD_OID).set("amname", "btree").set("amtype", "i");
        rows.addRow("pg_collation").set("oid", DEFAULT_COLLATION_OID).set("collname", "default");
        Identifiers.RESERVED_WORDS.forEach(
                word -> rows.addRow("pg_get_keywords()").set("word", word));
        rows.addRow("pg_opclass").set("oid", OPERATOR_CLASS_OID).set("opcname", "default_ops");
        rows.addRow("pg_description")
                .set("objoid", Namespace.PUBLIC_OID)
                .set("classoid", SystemRelation.getOid("pg_namespace"))
                .set("description", "standard public schema");
        catalog.listDeclarations(Declaration.Comment.class).forEach(comment -> describeComment(catalog, comment, rows));
        catalog.listDeclarations(Declaration.EnumType.class)
                .forEach(type -> describeEnum(new Namespace(catalog, List.of()), type, rows));
        String owner = Identifiers.quote(getRoleNames(catalog).getOrDefault(OWNER_OID, ""));
        getSchemaNames(catalog).forEach((oid, name) -> {
            rows.addRow("pg_namespace")
                    .set("oid", oid)
                    .set("nspname", name)
                    .set("nspacl", oid == Namespace.PUBLIC_OID ? List.of(owner + "=UC/" + owner, "=U/" + owner) : null);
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
        for (TypeKind kind : EnumSet.complementOf(EnumSet.of(TypeKind.ENUM))) {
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

    private static void describeComment(Catalog catalog, Declaration.Comment comment, SystemRows rows) {
        CatalogObject object = catalog.findRelation(comment.objectId());
        if (object != null) {
            String className = object instanceof Declaration.Schema
                    ? "pg_namespace"
                    : object instanceof Declaration.EnumType ? "pg_type" : "pg_class";
            rows.addRow("pg_description")
                    .set("objoid", object.id())
                    .set("classoid", SystemRelation.getOid(className))
                    .set("objsubid", comment.attributeNumber())
                    .set("description", comment.text());
        }
    }

    private static void describeEnum(Namespace namespace, Declaration.EnumType type, SystemRows rows) {
        SqlType arrayType = type.toType().arrayType();
        addType(rows, type.toType())
                .setName("typnamespace", "typname", type.name())
                .set("typtype", "e")
                .set("typarray", arrayType.oid());
        addType(rows, arrayType)
                .setName("typnamespace", "typname", getArrayName(namespace, type.name()))
                .set("typelem", type.id())
                .set("typinput", ARRAY_INPUT_OID);
        rows.addDependency("pg_type", type.id(), "pg_namespace", namespace.getSchemaOid(type.name()));
        for (int i = 0; i < type.values().size(); i++) {
            String value = type.values().get(i);
            rows.addRow("pg_enum")
                    .set("oid", Integer.toUnsignedLong(type.id() * Declaration.EnumType.MAX_LABEL_COUNT + i))
                    .set("enumtypid", type.id())
                    .set("enumsortorder", i + 1.0)
                    .set("enumlabel", EnumReference.getLabel(value));
        }
    }

    static String getArrayName(Namespace namespace, String enumName) {
        return namespace.toSiblingName(enumName, "_" + namespace.getLocalName(enumName));
    }

    static Map<Long, String> getSchemaNames(Catalog catalog) {
        Map<Long, String> names = new TreeMap<>(Map.of(
                CATALOG_SCHEMA_OID,
                "pg_catalog",
                Namespace.PUBLIC_OID,
                Namespace.PUBLIC,
                INFORMATION_SCHEMA_OID,
                "information_schema"));
        catalog.listDeclarations(Declaration.Schema.class)
                .forEach(schema -> names.put((long) schema.id(), schema.getSchemaName()));
        return names;
    }

    /** Returns the letters of an owner's privileges on an object whose kind has the code {@code kind} in {@code acldefault}. */
    static String getOwnerPrivileges(String kind) {
        return switch (kind) {
            case "r" -> "arwdDxt";
            case "s" -> "rwU";
            case "n" -> "UC";
            default -> "U";
        };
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
