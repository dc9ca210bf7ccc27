package io.lockstep.sql.catalog;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.EnumReference;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeNames;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Translates between the names that a session writes and the stored ones. An object in {@code public} is stored under its own
 * name, and any other as {@code schema.name}, so nothing below the analyzer knows of schemas.
 *
 * @param searchPath may name schemas that do not exist
 */
public record Namespace(Catalog catalog, List<String> searchPath) {
    public static final String PUBLIC = "public";
    public static final ImmutableList<String> DEFAULT_SEARCH_PATH = ImmutableList.of(PUBLIC);
    public static final long PUBLIC_OID = 2200;

    /** Without a {@code searchPath}, all schemas are searched, {@code public} first. */
    public static Namespace create(Catalog catalog, @Nullable List<String> searchPath) {
        return new Namespace(
                catalog,
                searchPath != null
                        ? searchPath
                        : Stream.concat(
                                        Stream.of(PUBLIC),
                                        catalog.listDeclarations(Declaration.Schema.class).stream()
                                                .map(Declaration.Schema::getSchemaName))
                                .toList());
    }

    public static String toStoredName(String schema, String localName) {
        return schema.equals(PUBLIC) ? localName : Declaration.Schema.createPrefix(schema) + localName;
    }

    public Declaration.@Nullable Schema findSchema(String schema) {
        return catalog.findObject(Declaration.Schema.createPrefix(schema)) instanceof Declaration.Schema found
                ? found
                : null;
    }

    public boolean hasSchema(String schema) {
        return schema.equals(PUBLIC) || findSchema(schema) != null;
    }

    public void checkSchema(String schema) {
        if (!hasSchema(schema)) {
            throw new SqlException(SqlState.INVALID_SCHEMA_NAME, "schema \"" + schema + "\" does not exist");
        }
    }

    /** Returns the schemas of the search path that exist. New objects are created in the first. */
    public List<String> listSearchedSchemas() {
        return searchPath.stream().filter(this::hasSchema).distinct().toList();
    }

    public String getSchemaName(String storedName) {
        int dotIndex = storedName.indexOf('.');
        return dotIndex > 0 && findSchema(storedName.substring(0, dotIndex)) != null
                ? storedName.substring(0, dotIndex)
                : PUBLIC;
    }

    public long getSchemaOid(String storedName) {
        Declaration.Schema schema = findSchema(getSchemaName(storedName));
        return schema == null ? PUBLIC_OID : schema.id();
    }

    public String getLocalName(String storedName) {
        return storedName.substring(toStoredName(getSchemaName(storedName), "").length());
    }

    /** Returns the stored name for {@code localName} in the schema of the object {@code storedName}. */
    public String toSiblingName(String storedName, String localName) {
        return toStoredName(getSchemaName(storedName), localName);
    }

    /** Returns the relations and enums of {@code schema}. */
    public List<CatalogObject> listMembers(String schema) {
        checkSchema(schema);
        return Stream.concat(
                        catalog.getRelations().stream(), catalog.listDeclarations(Declaration.EnumType.class).stream())
                .filter(object -> getSchemaName(object.name()).equals(schema))
                .toList();
    }

    public @Nullable CatalogObject findRelation(@Nullable String schema, String name) {
        return findFirst(schema, name, catalog::findRelation);
    }

    public Declaration.@Nullable EnumType findEnum(@Nullable String schema, String name) {
        return findFirst(
                schema,
                name,
                storedName -> catalog.findObject(storedName) instanceof Declaration.EnumType type ? type : null);
    }

    /** Returns {@code type} with its enum looked up, if the parser has left one unresolved. */
    public SqlType resolveType(SqlType type) {
        EnumReference reference = type.enumType();
        if (reference == null || reference.id() != EnumReference.UNRESOLVED_ID) {
            return type;
        }
        List<String> parts = Splitter.on('.').limit(2).splitToList(reference.name());
        Declaration.EnumType found = parts.size() == 2 && hasSchema(parts.getFirst())
                ? findEnum(parts.getFirst(), parts.getLast())
                : findEnum(null, reference.name());
        if (found == null) {
            throw TypeNames.createMissingTypeError(reference.name());
        }
        return type.withEnumType(found.toType().enumType());
    }

    /** Returns whether the unqualified name of the object {@code storedName} denotes it. */
    public boolean isVisible(String storedName) {
        CatalogObject found = findFirst(null, getLocalName(storedName), catalog::findObject);
        return found != null && found.name().equals(storedName);
    }

    /** Returns the shortest SQL that names the object {@code storedName}. */
    public String formatName(String storedName) {
        return isVisible(storedName) ? Identifiers.quote(getLocalName(storedName)) : formatQualifiedName(storedName);
    }

    public String formatQualifiedName(String storedName) {
        return Identifiers.quote(getSchemaName(storedName)) + "." + Identifiers.quote(getLocalName(storedName));
    }

    public String formatType(SqlType type) {
        EnumReference reference = type.enumType();
        return reference == null ? type.toString() : formatName(reference.name()) + (type.isArray() ? "[]" : "");
    }

    private <T> @Nullable T findFirst(@Nullable String schema, String name, Function<String, @Nullable T> finder) {
        for (String candidate : schema == null ? searchPath : List.of(schema)) {
            T found = hasSchema(candidate) ? finder.apply(toStoredName(candidate, name)) : null;
            if (found != null) {
                return found;
            }
        }
        return null;
    }
}
