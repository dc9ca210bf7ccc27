package io.lockstep.sql.system;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.analyzer.ViewText;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.Declaration;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Namespace;
import io.lockstep.sql.catalog.Sequence;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.parser.SqlParser;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.syntax.RelationName;
import io.lockstep.sql.type.SqlType;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Implements the session functions that need only the catalog, and the casts of the {@code reg*} types. */
final class CatalogFunctions {
    /** Arguments are not null, except those of {@code format_type}. */
    interface Implementation {
        @Nullable
        Object evaluate(Namespace namespace, Object[] arguments);
    }

    /** These describe kinds of objects that do not exist here, so no OID has a result. */
    private static final String FUNCTIONS_OF_ABSENT_OBJECTS = """
            shobj_description pg_get_triggerdef pg_get_ruledef pg_get_partkeydef
            pg_get_statisticsobjdef_columns pg_get_function_result pg_get_function_arguments pg_tablespace_location
            pg_get_function_identity_arguments
            """;

    private static final long UTF8_ENCODING_ID = 6;

    static final ImmutableMap<String, Implementation> BY_NAME = defineFunctions();

    private CatalogFunctions() {}

    private static ImmutableMap<String, Implementation> defineFunctions() {
        ImmutableMap.Builder<String, Implementation> functions = ImmutableMap.builder();
        Identifiers.splitWords(FUNCTIONS_OF_ABSENT_OBJECTS).forEach(name -> functions.put(name, (_, _) -> null));
        functions.put("pg_function_is_visible", (_, _) -> true);
        functions.put("pg_collation_is_visible", (_, _) -> true);
        functions.put(
                "pg_table_is_visible",
                (namespace, arguments) -> Optional.ofNullable(findRelation(namespace, arguments[0]))
                        .map(relation -> namespace.isVisible(relation.name()))
                        .orElse(true));
        functions.put(
                "pg_type_is_visible",
                (namespace, arguments) -> Optional.ofNullable(findType(namespace.catalog(), (Long) arguments[0]))
                        .map(SqlType::enumType)
                        .map(type -> namespace.isVisible(type.name()))
                        .orElse(true));
        functions.put("current_schema", (namespace, _) -> Iterables.getFirst(namespace.listSearchedSchemas(), null));
        functions.put(
                "current_schemas",
                (namespace, arguments) -> Stream.concat(
                                (boolean) arguments[0] ? Stream.of("pg_catalog") : Stream.empty(),
                                namespace.listSearchedSchemas().stream())
                        .toList());
        functions.put("obj_description", (namespace, arguments) -> findComment(namespace, (Long) arguments[0], 0));
        functions.put(
                "col_description",
                (namespace, arguments) -> findComment(namespace, (Long) arguments[0], (Long) arguments[1]));
        functions.put("acldefault", (namespace, arguments) -> {
            String owner = Identifiers.quote(
                    DatabaseDescriber.getRoleNames(namespace.catalog()).getOrDefault((Long) arguments[1], ""));
            return List.of(owner + "=" + DatabaseDescriber.getOwnerPrivileges((String) arguments[0]) + "/" + owner);
        });
        functions.put("pg_is_other_temp_schema", (_, _) -> false);
        functions.put("pg_my_temp_schema", (_, _) -> 0L);
        functions.put("pg_relation_is_publishable", (_, _) -> false);
        functions.put("pg_encoding_to_char", (_, arguments) -> arguments[0].equals(UTF8_ENCODING_ID) ? "UTF8" : "");
        functions.put(
                "pg_get_userbyid",
                (namespace, arguments) -> DatabaseDescriber.getRoleNames(namespace.catalog())
                        .getOrDefault((Long) arguments[0], "unknown (OID=" + arguments[0] + ")"));
        // The system relations hold expressions as SQL text already.
        functions.put("pg_get_expr", (_, arguments) -> arguments[0]);
        functions.put(
                "pg_get_viewdef",
                (namespace, arguments) -> findRelation(namespace, arguments[0]) instanceof View view
                        ? ViewText.formatQuery(namespace, view) + ";"
                        : null);
        functions.put("pg_get_indexdef", CatalogFunctions::getIndexDefinition);
        functions.put("pg_get_constraintdef", CatalogFunctions::getConstraintDefinition);
        functions.put(
                "oidvectortypes",
                (namespace, arguments) -> ((List<?>) arguments[0])
                        .stream()
                                .map(oid -> formatType(namespace, (Long) oid, -1))
                                .collect(Collectors.joining(", ")));
        // Sizes are not tracked per relation, so the size column of psql's listings is null.
        functions.put("pg_size_pretty", (_, arguments) -> formatSize((Long) arguments[0]));
        functions.put("pg_get_serial_sequence", CatalogFunctions::getSerialSequence);
        functions.put(
                "format_type",
                (namespace, arguments) -> arguments[0] instanceof Long oid
                        ? formatType(namespace, oid, arguments[1] instanceof Long typmod ? typmod.intValue() : -1)
                        : null);
        defineObjectType(
                functions,
                "regclass",
                "relation",
                CatalogFunctions::findRelationOid,
                CatalogFunctions::getRelationName);
        defineObjectType(
                functions,
                "regtype",
                "type",
                CatalogFunctions::findTypeOid,
                (namespace, oid) -> formatType(namespace, oid, -1));
        defineNamedType(functions, "regnamespace", "schema", DatabaseDescriber::getSchemaNames);
        defineNamedType(functions, "regrole", "role", DatabaseDescriber::getRoleNames);
        defineNamedType(
                functions, "regproc", "function", _ -> ImmutableMap.of(DatabaseDescriber.ARRAY_INPUT_OID, "array_in"));
        return functions.buildOrThrow();
    }

    private static void defineNamedType(
            ImmutableMap.Builder<String, Implementation> functions,
            String type,
            String objectKind,
            Function<Catalog, Map<Long, String>> names) {
        defineObjectType(
                functions,
                type,
                objectKind,
                (namespace, text) -> names.apply(namespace.catalog()).entrySet().stream()
                        .filter(entry -> entry.getValue()
                                .equals(SqlParser.parseRelationName(text).name()))
                        .map(Map.Entry::getKey)
                        .findFirst(),
                (namespace, oid) -> names.apply(namespace.catalog()).getOrDefault(oid, oid.toString()));
    }

    private static void defineObjectType(
            ImmutableMap.Builder<String, Implementation> functions,
            String type,
            String objectKind,
            BiFunction<Namespace, String, Optional<Long>> oidFinder,
            BiFunction<Namespace, Long, String> namePrinter) {
        functions.put(
                "to_" + type,
                (namespace, arguments) ->
                        oidFinder.apply(namespace, (String) arguments[0]).orElse(null));
        functions.put(
                type + "out",
                (namespace, arguments) ->
                        arguments[0].equals(0L) ? "-" : namePrinter.apply(namespace, (Long) arguments[0]));
        functions.put(type + "in", (namespace, arguments) -> {
            String text = (String) arguments[0];
            return Optional.ofNullable(Longs.tryParse(text))
                    .or(() -> oidFinder.apply(namespace, text))
                    .orElseThrow(() -> createMissingObjectError(objectKind, text));
        });
    }

    private static SqlException createMissingObjectError(String objectKind, Object name) {
        return new SqlException(
                objectKind.equals("relation") ? SqlState.UNDEFINED_TABLE : SqlState.UNDEFINED_OBJECT,
                objectKind + " \"" + name + "\" does not exist");
    }

    private static Optional<Long> findRelationOid(Namespace namespace, String text) {
        RelationName name = SqlParser.parseRelationName(text);
        SystemRelation systemRelation = SystemRelation.BY_NAME.get(name.toSystemName());
        if (systemRelation != null) {
            return Optional.of(systemRelation.oid());
        }
        return Optional.ofNullable(namespace.findRelation(name.schema(), name.name()))
                .map(relation -> (long) relation.id());
    }

    static String getRelationName(Namespace namespace, Long oid) {
        CatalogObject relation = findRelation(namespace, oid);
        return relation != null
                ? namespace.formatName(relation.name())
                : SystemRelation.BY_NAME.values().stream()
                        .filter(candidate -> candidate.oid() == oid)
                        .map(candidate -> candidate.qualifiedName().replace("pg_catalog.", ""))
                        .findFirst()
                        .orElse(oid.toString());
    }

    private static Optional<Long> findTypeOid(Namespace namespace, String name) {
        try {
            return Optional.of(
                    (long) namespace.resolveType(SqlParser.parseType(name)).oid());
        } catch (SqlException _) {
            return Optional.empty();
        }
    }

    /** Uses the smallest unit in which the size is below 10,240. */
    private static String formatSize(long byteCount) {
        List<String> units = List.of("bytes", "kB", "MB", "GB", "TB", "PB");
        for (int exponent = 0; ; exponent++) {
            long size = com.google.common.math.LongMath.divide(byteCount, 1L << (10 * exponent), RoundingMode.HALF_UP);
            if ((size > -10_240 && size < 10_240) || exponent == units.size() - 1) {
                return size + " " + units.get(exponent);
            }
        }
    }

    private static String formatType(Namespace namespace, long oid, int typmod) {
        SqlType type = findType(namespace.catalog(), oid);
        return type == null
                ? "???"
                : namespace.formatType(new SqlType(type.kind(), typmod, type.isArray(), type.enumType()));
    }

    private static @Nullable SqlType findType(Catalog catalog, long oid) {
        if (catalog.findRelation((int) oid) instanceof Declaration.EnumType type) {
            return type.toType();
        }
        return catalog.findRelation((int) oid - 1) instanceof Declaration.EnumType type
                ? type.toType().arrayType()
                : SqlType.findByOid((int) oid);
    }

    private static @Nullable String findComment(Namespace namespace, long oid, long attributeNumber) {
        Declaration.Comment comment = namespace.catalog().findComment(oid, attributeNumber);
        return comment == null ? null : comment.text();
    }

    private static @Nullable Object getIndexDefinition(Namespace namespace, Object[] arguments) {
        if (!(findRelation(namespace, arguments[0]) instanceof Index index)) {
            return null;
        }
        int keyNumber = arguments.length > 1 ? ((Long) arguments[1]).intValue() : 0;
        if (keyNumber == 0) {
            return new Definitions(namespace).printIndex(index);
        }
        return keyNumber < 0 || keyNumber > index.keys().size()
                ? ""
                : new Definitions(namespace)
                        .printKeys(
                                index,
                                List.of(SortKey.ascending(
                                        index.keys().get(keyNumber - 1).column())));
    }

    private static @Nullable Object getConstraintDefinition(Namespace namespace, Object[] arguments) {
        ConstraintDescription constraint = ConstraintDescription.findByOid(namespace.catalog(), (Long) arguments[0]);
        return constraint == null ? null : constraint.printDefinition(namespace);
    }

    private static @Nullable Object getSerialSequence(Namespace namespace, Object[] arguments) {
        Catalog catalog = namespace.catalog();
        Table table = catalog.getTable(findRelationOid(namespace, (String) arguments[0])
                .orElseThrow(() -> createMissingObjectError("relation", arguments[0]))
                .intValue());
        Sequence sequence = catalog.findOwnedSequence(table.id(), table.findColumn((String) arguments[1]));
        return sequence == null ? null : namespace.formatQualifiedName(sequence.name());
    }

    private static @Nullable CatalogObject findRelation(Namespace namespace, Object oid) {
        CatalogObject object = namespace.catalog().findRelation(((Long) oid).intValue());
        return object instanceof Declaration ? null : object;
    }
}
