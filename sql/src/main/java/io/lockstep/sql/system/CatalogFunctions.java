package io.lockstep.sql.system;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Longs;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.analyzer.ViewText;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.Index;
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
import org.jspecify.annotations.Nullable;

/** Implements the session functions that need only the catalog, and the casts of the {@code reg*} types. */
final class CatalogFunctions {
    /** Arguments are not null, except those of {@code format_type}. */
    interface Implementation {
        @Nullable
        Object evaluate(Catalog catalog, Object[] arguments);
    }

    /** These describe comments and kinds of objects that do not exist here, so no OID has a result. */
    private static final String FUNCTIONS_OF_ABSENT_OBJECTS = """
            obj_description shobj_description col_description pg_get_triggerdef pg_get_ruledef pg_get_partkeydef
            pg_get_statisticsobjdef_columns pg_get_function_result pg_get_function_arguments pg_tablespace_location
            pg_get_function_identity_arguments
            """;

    private static final long UTF8_ENCODING_ID = 6;

    static final ImmutableMap<String, Implementation> BY_NAME = defineFunctions();

    private CatalogFunctions() {}

    private static ImmutableMap<String, Implementation> defineFunctions() {
        ImmutableMap.Builder<String, Implementation> functions = ImmutableMap.builder();
        Identifiers.splitWords(FUNCTIONS_OF_ABSENT_OBJECTS).forEach(name -> functions.put(name, (_, _) -> null));
        // Every object is in the search path.
        List.of("pg_table_is_visible", "pg_type_is_visible", "pg_function_is_visible")
                .forEach(name -> functions.put(name, (_, _) -> true));
        functions.put("pg_is_other_temp_schema", (_, _) -> false);
        functions.put("pg_my_temp_schema", (_, _) -> 0L);
        functions.put("pg_relation_is_publishable", (_, _) -> false);
        functions.put("pg_encoding_to_char", (_, arguments) -> arguments[0].equals(UTF8_ENCODING_ID) ? "UTF8" : "");
        functions.put(
                "pg_get_userbyid",
                (catalog, arguments) -> DatabaseDescriber.getRoleNames(catalog)
                        .getOrDefault((Long) arguments[0], "unknown (OID=" + arguments[0] + ")"));
        // The system relations hold expressions as SQL text already.
        functions.put("pg_get_expr", (_, arguments) -> arguments[0]);
        functions.put(
                "pg_get_viewdef",
                (catalog, arguments) -> findRelation(catalog, arguments[0]) instanceof View view
                        ? ViewText.formatQuery(catalog, view) + ";"
                        : null);
        functions.put("pg_get_indexdef", CatalogFunctions::getIndexDefinition);
        functions.put("pg_get_constraintdef", CatalogFunctions::getConstraintDefinition);
        functions.put(
                "oidvectortypes",
                (_, arguments) -> ((List<?>) arguments[0])
                        .stream().map(oid -> formatType((Long) oid, -1)).collect(Collectors.joining(", ")));
        // Sizes are not tracked per relation, so the size column of psql's listings is null.
        functions.put("pg_table_size", (_, _) -> null);
        functions.put("pg_size_pretty", (_, arguments) -> formatSize((Long) arguments[0]));
        functions.put("pg_get_serial_sequence", CatalogFunctions::getSerialSequence);
        functions.put(
                "format_type",
                (_, arguments) -> arguments[0] instanceof Long oid
                        ? formatType(oid, arguments[1] instanceof Long typmod ? typmod.intValue() : -1)
                        : null);
        defineObjectType(
                functions,
                "regclass",
                "relation",
                CatalogFunctions::findRelationOid,
                CatalogFunctions::getRelationName);
        defineObjectType(functions, "regtype", "type", (_, name) -> findTypeOid(name), (_, oid) -> formatType(oid, -1));
        defineNamedType(functions, "regnamespace", "schema", _ -> DatabaseDescriber.SCHEMAS);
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
                (catalog, text) -> names.apply(catalog).entrySet().stream()
                        .filter(entry -> entry.getValue()
                                .equals(SqlParser.parseRelationName(text).name()))
                        .map(Map.Entry::getKey)
                        .findFirst(),
                (catalog, oid) -> names.apply(catalog).getOrDefault(oid, oid.toString()));
    }

    private static void defineObjectType(
            ImmutableMap.Builder<String, Implementation> functions,
            String type,
            String objectKind,
            BiFunction<Catalog, String, Optional<Long>> oidFinder,
            BiFunction<Catalog, Long, String> namePrinter) {
        functions.put(
                "to_" + type,
                (catalog, arguments) ->
                        oidFinder.apply(catalog, (String) arguments[0]).orElse(null));
        functions.put(
                type + "out",
                (catalog, arguments) ->
                        arguments[0].equals(0L) ? "-" : namePrinter.apply(catalog, (Long) arguments[0]));
        functions.put(type + "in", (catalog, arguments) -> {
            String text = (String) arguments[0];
            return Optional.ofNullable(Longs.tryParse(text))
                    .or(() -> oidFinder.apply(catalog, text))
                    .orElseThrow(() -> createMissingObjectError(objectKind, text));
        });
    }

    private static SqlException createMissingObjectError(String objectKind, Object name) {
        return new SqlException(
                objectKind.equals("relation") ? SqlState.UNDEFINED_TABLE : SqlState.UNDEFINED_OBJECT,
                objectKind + " \"" + name + "\" does not exist");
    }

    private static Optional<Long> findRelationOid(Catalog catalog, String text) {
        RelationName name = SqlParser.parseRelationName(text);
        SystemRelation systemRelation = SystemRelation.BY_NAME.get(name.toSystemName());
        if (systemRelation != null) {
            return Optional.of(systemRelation.oid());
        }
        return Optional.ofNullable(name.isInUserSchema() ? catalog.findRelation(name.name()) : null)
                .map(relation -> (long) relation.id());
    }

    static String getRelationName(Catalog catalog, Long oid) {
        CatalogObject relation = findRelation(catalog, oid);
        return relation != null
                ? Identifiers.quote(relation.name())
                : SystemRelation.BY_NAME.values().stream()
                        .filter(candidate -> candidate.oid() == oid)
                        .map(candidate -> candidate.qualifiedName().replace("pg_catalog.", ""))
                        .findFirst()
                        .orElse(oid.toString());
    }

    private static Optional<Long> findTypeOid(String name) {
        try {
            return Optional.of((long) SqlParser.parseType(name).oid());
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

    private static String formatType(long oid, int typmod) {
        SqlType type = SqlType.findByOid((int) oid);
        return type == null ? "???" : new SqlType(type.kind(), typmod, type.isArray()).toString();
    }

    private static @Nullable Object getIndexDefinition(Catalog catalog, Object[] arguments) {
        if (!(findRelation(catalog, arguments[0]) instanceof Index index)) {
            return null;
        }
        int keyNumber = arguments.length > 1 ? ((Long) arguments[1]).intValue() : 0;
        if (keyNumber == 0) {
            return Definitions.printIndex(catalog, index);
        }
        return keyNumber < 0 || keyNumber > index.keys().size()
                ? ""
                : Definitions.printKeys(
                        catalog,
                        index,
                        List.of(SortKey.ascending(index.getColumns().get(keyNumber - 1))));
    }

    private static @Nullable Object getConstraintDefinition(Catalog catalog, Object[] arguments) {
        ConstraintDescription constraint = ConstraintDescription.findByOid(catalog, (Long) arguments[0]);
        return constraint == null ? null : constraint.printDefinition(catalog);
    }

    private static @Nullable Object getSerialSequence(Catalog catalog, Object[] arguments) {
        Table table = catalog.getTable(findRelationOid(catalog, (String) arguments[0])
                .orElseThrow(() -> createMissingObjectError("relation", arguments[0]))
                .intValue());
        Sequence sequence = catalog.findOwnedSequence(table.id(), table.findColumn((String) arguments[1]));
        return sequence == null ? null : "public." + Identifiers.quote(sequence.name());
    }

    private static @Nullable CatalogObject findRelation(Catalog catalog, Object oid) {
        return catalog.findRelation(((Long) oid).intValue());
    }
}
