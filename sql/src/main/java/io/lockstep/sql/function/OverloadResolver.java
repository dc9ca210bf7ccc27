package io.lockstep.sql.function;

import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Chooses among overloads by the steps of the "Type Conversion" chapter of PostgreSQL's manual. */
public final class OverloadResolver {
    private OverloadResolver() {}

    /** Returns the best overloads of {@code name}: none if no overload applies, several if the call is ambiguous. */
    public static List<ScalarFunction> findBestOverloads(String name, List<SqlType> argumentTypes, boolean isOperator) {
        List<SqlType> types = argumentTypes.stream()
                .map(type -> type.withoutTypmod().withEnumType(null))
                .toList();
        List<ScalarFunction> candidates = FunctionRegistry.getOverloads(name).stream()
                .filter(function -> containsEnum(types) || !containsEnum(function.parameterTypes()))
                .filter(function -> acceptsArguments(function, types))
                .toList();
        List<SqlType> knownTypes =
                types.stream().filter(type -> !type.isUnknown()).distinct().toList();
        List<SqlType> assumedTypes =
                knownTypes.size() == 1 ? Collections.nCopies(types.size(), knownTypes.getFirst()) : types;
        for (ScalarFunction candidate : candidates) {
            if (candidate.parameterTypes().equals(isOperator ? assumedTypes : types)) {
                return List.of(candidate);
            }
        }
        candidates = keepMostMatches(candidates, types, SqlType::equals);
        candidates = keepMostMatches(
                candidates,
                types,
                (argument, parameter) -> argument.equals(parameter)
                        || (argument.category() == parameter.category() && CastRules.isPreferred(parameter)));
        for (int i = 0; i < types.size(); i++) {
            if (types.get(i).isUnknown()) {
                candidates = resolveUnknownArgument(candidates, i);
            }
        }
        List<ScalarFunction> assumed = candidates.stream()
                .filter(function -> acceptsArguments(function, assumedTypes))
                .toList();
        return assumed.size() == 1 ? assumed : candidates;
    }

    private static boolean containsEnum(List<SqlType> types) {
        return types.stream().anyMatch(type -> type.kind() == TypeKind.ENUM);
    }

    static boolean acceptsArguments(ScalarFunction function, List<SqlType> types) {
        return function.parameterTypes().size() == types.size()
                && countMatches(
                                function,
                                types,
                                (argument, parameter) -> CastRules.isAllowed(argument, parameter, CastContext.IMPLICIT))
                        == types.size();
    }

    private static List<ScalarFunction> keepMostMatches(
            List<ScalarFunction> candidates, List<SqlType> types, BiPredicate<SqlType, SqlType> matcher) {
        long best = candidates.stream()
                .mapToLong(function -> countMatches(function, types, matcher))
                .max()
                .orElse(0);
        return candidates.stream()
                .filter(function -> countMatches(function, types, matcher) == best)
                .toList();
    }

    private static long countMatches(
            ScalarFunction function, List<SqlType> types, BiPredicate<SqlType, SqlType> matcher) {
        return IntStream.range(0, types.size())
                .filter(i ->
                        matcher.test(types.get(i), function.parameterTypes().get(i)))
                .count();
    }

    /** An unknown argument takes the string category if it can, else the only category, and then its preferred type. */
    private static List<ScalarFunction> resolveUnknownArgument(List<ScalarFunction> candidates, int index) {
        List<ScalarFunction> remaining = preferParameter(candidates, index, type -> type.category() == 'S');
        long categoryCount = remaining.stream()
                .map(function -> function.parameterTypes().get(index).category())
                .distinct()
                .count();
        return categoryCount == 1 ? preferParameter(remaining, index, CastRules::isPreferred) : remaining;
    }

    private static List<ScalarFunction> preferParameter(
            List<ScalarFunction> candidates, int index, Predicate<SqlType> isPreferred) {
        List<ScalarFunction> preferred = candidates.stream()
                .filter(function -> isPreferred.test(function.parameterTypes().get(index)))
                .toList();
        return preferred.isEmpty() ? candidates : preferred;
    }
}
