package io.lockstep.sql.function;

import io.lockstep.sql.type.ArrayText;
import io.lockstep.sql.type.Series;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TextFormat;
import io.lockstep.sql.type.TypeKind;
import io.lockstep.sql.type.Typmods;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.sql.type.Values;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Array functions, with one overload per element type in place of polymorphic types. A set-returning function returns
 * an array, which its plan unnests.
 */
final class ArrayFunctions {
    private ArrayFunctions() {}

    static void define(FunctionDefinitions functions) {
        functions.addUnary("lockstep.quote_blank_element(text): text", ArrayText::quoteBlankElement);
        for (TypeKind kind : TypeKind.values()) {
            if (kind.category() == 'A') {
                defineAccessors(functions, kind.catalogName(), SqlType.of(kind).elementType(), 0);
            } else if (kind.arrayOid() != 0) {
                defineAccessors(functions, kind.catalogName() + "[]", SqlType.of(kind), 1);
                UnaryOperator<String> typed = declaration -> declaration.replace("T", kind.catalogName());
                defineOperators(functions, typed);
                if (SqlType.of(kind).hasCanonicalValues()) {
                    defineSearches(functions, typed);
                }
                if (kind != TypeKind.JSONB && kind != TypeKind.JSON) {
                    defineExtremes(functions, typed, ValueCosts::compareMetered);
                }
            }
        }
        for (String type : List.of("int4", "int8")) {
            functions.addBinary(
                    "generate_series(T, T): T[]".replace("T", type),
                    (Long first, Long last) -> new Series(first, last, 1));
            functions.addImmutable(
                    "generate_series(T, T, T): T[]".replace("T", type),
                    values -> new Series((Long) values[0], (Long) values[1], (Long) values[2]));
        }
        // No table is a partition.
        functions.addUnary("pg_partition_ancestors(regclass): regclass[]", _ -> List.of());
    }

    private static void defineAccessors(
            FunctionDefinitions functions, String arrayType, SqlType elementType, long lowerBound) {
        String dimension = "(" + arrayType + ", int4): ";
        functions.addBinary(
                "[]" + dimension + elementType.kind().catalogName(),
                (List<?> array, Long subscript) -> subscript >= lowerBound && subscript < lowerBound + array.size()
                        ? array.get((int) (subscript - lowerBound))
                        : null);
        functions.addUnary("cardinality(" + arrayType + "): int4", (List<?> array) -> (long) array.size());
        functions.addBinary(
                "array_length" + dimension + "int4",
                (List<?> array, Long number) -> hasDimension(array, number) ? (Object) (long) array.size() : null);
        functions.addBinary(
                "array_lower" + dimension + "int4",
                (List<?> array, Long number) -> hasDimension(array, number) ? (Object) lowerBound : null);
        functions.addBinary(
                "array_upper" + dimension + "int4",
                (List<?> array, Long number) ->
                        hasDimension(array, number) ? (Object) (lowerBound + array.size() - 1) : null);
        functions.addBinary(
                "generate_subscripts" + dimension + "int4[]",
                (List<?> array, Long number) ->
                        number == 1 ? new Series(lowerBound, lowerBound + array.size() - 1, 1) : List.of());
        for (String parameters : List.of(", text", ", text, text")) {
            functions.addNonStrict(
                    "array_to_string(" + arrayType + parameters + "): text",
                    CastRules.getVolatility(elementType, SqlType.TEXT),
                    (values, context) -> {
                        if (values[0] == null || values[1] == null) {
                            return null;
                        }
                        Object nullText = values.length > 2 ? values[2] : null;
                        Stream<Object> parts = ((List<?>) values[0])
                                .stream()
                                        .map(element -> element == null
                                                ? nullText
                                                : TextFormat.format(element, elementType, context.getTimeZone()));
                        return TextFunctions.joinNonNull(parts.iterator(), (String) values[1]);
                    });
        }
    }

    private static void defineOperators(FunctionDefinitions functions, UnaryOperator<String> typed) {
        functions.addNonStrict(
                typed.apply("|| array_cat(T[], T[]): T[]"),
                Volatility.IMMUTABLE,
                (values, _) -> concatenateArrays(values[0], values[1]));
        functions.addNonStrict(
                typed.apply("|| array_append(T[], T): T[]"),
                Volatility.IMMUTABLE,
                (values, _) -> concatenateArrays(values[0], Collections.singletonList(values[1])));
        functions.addNonStrict(
                typed.apply("|| array_prepend(T, T[]): T[]"),
                Volatility.IMMUTABLE,
                (values, _) -> concatenateArrays(Collections.singletonList(values[0]), values[1]));
    }

    /** Trailing spaces do not count in the order of {@code bpchar}. */
    static void defineRevisions(FunctionDefinitions functions) {
        defineExtremes(
                functions,
                declaration -> declaration.replace("T", "bpchar"),
                Comparator.comparing(value -> Typmods.apply(value, SqlType.BPCHAR, false), ValueCosts::compareMetered));
    }

    private static void defineExtremes(
            FunctionDefinitions functions, UnaryOperator<String> typed, Comparator<Object> order) {
        functions.addUnary(
                typed.apply("greatest(T[]): T"),
                (List<?> values) ->
                        values.stream().filter(Objects::nonNull).max(order).orElse(null));
        functions.addUnary(
                typed.apply("least(T[]): T"),
                (List<?> values) ->
                        values.stream().filter(Objects::nonNull).min(order).orElse(null));
    }

    private static void defineSearches(FunctionDefinitions functions, UnaryOperator<String> typed) {
        functions.addBinary(
                typed.apply("@>(T[], T[]): bool"),
                (List<?> whole, List<?> part) -> part.stream().allMatch(collectNonNull(whole)::contains));
        functions.addBinary(
                typed.apply("<@(T[], T[]): bool"),
                (List<?> part, List<?> whole) -> part.stream().allMatch(collectNonNull(whole)::contains));
        functions.addBinary(
                typed.apply("&&(T[], T[]): bool"),
                (List<?> left, List<?> right) -> left.stream().anyMatch(collectNonNull(right)::contains));
        functions.addNonStrict(
                typed.apply("array_position(T[], T): int4"),
                Volatility.IMMUTABLE,
                (values, _) -> values[0] instanceof List<?> array ? findPosition(array, values[1]) : null);
        functions.addNonStrict(
                typed.apply("array_remove(T[], T): T[]"),
                Volatility.IMMUTABLE,
                (values, _) -> values[0] instanceof List<?> array
                        ? array.stream()
                                .filter(element -> ValueCosts.compareMetered(element, values[1]) != 0)
                                .toList()
                        : null);
    }

    private static boolean hasDimension(List<?> array, long dimension) {
        return dimension == 1 && !array.isEmpty();
    }

    private static Set<Object> collectNonNull(List<?> array) {
        ValueCosts.chargeSortedSet(array.size());
        return array.stream()
                .filter(Objects::nonNull)
                .collect(Collectors.toCollection(() -> new TreeSet<>(ValueCosts::compareMetered)));
    }

    private static @Nullable Object concatenateArrays(@Nullable Object left, @Nullable Object right) {
        if (left instanceof List<?> first && right instanceof List<?> second) {
            Values.checkLength((long) first.size() + second.size());
            return Stream.concat(first.stream(), second.stream()).toList();
        }
        return left == null ? right : left;
    }

    private static @Nullable Long findPosition(List<?> array, @Nullable Object value) {
        for (int i = 0; i < array.size(); i++) {
            if (ValueCosts.compareMetered(array.get(i), value) == 0) {
                return i + 1L;
            }
        }
        return null;
    }
}
