package io.lockstep.testing.limits;

import com.google.common.collect.Lists;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.function.CastContext;
import io.lockstep.sql.function.CastRules;
import io.lockstep.sql.function.FunctionRegistry;
import io.lockstep.sql.function.ScalarFunction;
import io.lockstep.sql.parser.SqlParser;
import io.lockstep.sql.type.EnumReference;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Combines every registered function, operator and cast with arguments that are costly for their types. */
final class CostlyCalls {
    private static final EnumReference SAMPLE_ENUM =
            new EnumReference(Catalog.FIRST_ID, "sample", List.of(EnumReference.createValue(BigDecimal.ONE, "1")));

    private static final List<String> TEXTS = List.of(
            "repeat('a', #)",
            "repeat('a', # / 2) || 'b'",
            "repeat('a,', # / 2)",
            "repeat('я''\"\\', # / 8)",
            "'%' || repeat('a', # / 4) || 'b%'",
            "'%' || repeat('a_', # / 8) || 'b'",
            "repeat('9', #)",
            "repeat('9', least(#, 131072))",
            "'1' || repeat(' ', # - 2) || '!'",
            "'2024-01-01 00:00:00.' || repeat('1', # / 2)",
            "repeat('1 day ', # / 6)",
            "repeat('%1$s', # / 4)",
            "repeat('Day', # / 3)",
            "'{' || repeat('1,', # / 2 - 2) || '1}'",
            "'[' || repeat('[],', # / 3 - 2) || '1]'",
            "'{' || repeat('9e131071,', 100) || '1}'",
            "repeat('(a?)', 2000)",
            "repeat('a{1000}', 100)",
            "'(a|b){200}c'",
            "'a*b|a'",
            "'9e131071'",
            "','",
            "'a'",
            "'g'",
            "'hex'");

    /** An expression over the columns of a row, and the SQL of each column's value. */
    record Call(String name, Expression expression, List<String> arguments) {
        /** Returns this call with arguments that depend on the column {@code id}, so that no planner can fold them. */
        Call withVariableArguments() {
            return new Call(name, expression, Lists.transform(arguments, "(CASE WHEN id >= 0 THEN %s END)"::formatted));
        }

        String toSql() {
            if (expression instanceof Expression.Cast cast) {
                return arguments.getFirst() + "::" + cast.type();
            }
            if (Character.isLetter(name.charAt(0))) {
                return "\"" + name + "\"(" + String.join(", ", arguments) + ")";
            }
            return name.equals("[]")
                    ? "(" + arguments.getFirst() + ")[" + arguments.getLast() + "]"
                    : (arguments.size() == 1 ? "" : arguments.getFirst()) + " " + name + " " + arguments.getLast();
        }
    }

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Call> calls = new ArrayList<>();
    private final int length;
    private final int maxCallsPerOverload;

    private CostlyCalls(int length, int maxCallsPerOverload) {
        this.length = length;
        this.maxCallsPerOverload = maxCallsPerOverload;
    }

    /** Returns calls whose large arguments have about {@code length} bytes. */
    static List<Call> listCalls(int length, int maxCallsPerOverload) {
        CostlyCalls builder = new CostlyCalls(length, maxCallsPerOverload);
        for (ScalarFunction function : FunctionRegistry.listFunctions()) {
            List<SqlType> types = function.parameterTypes().stream()
                    .map(type -> type.withEnumType(SAMPLE_ENUM))
                    .toList();
            List<Expression> columns = IntStream.range(0, types.size())
                    .<Expression>mapToObj(index -> new Expression.Column(index, types.get(index)))
                    .toList();
            builder.addCalls(
                    function.name(),
                    new Expression.Call(function.getSignature(), columns, function.resultType()),
                    types);
        }
        for (SqlType source : listTypes()) {
            for (SqlType target : listTypes()) {
                if (!source.equals(target) && CastRules.isAllowed(source, target, CastContext.EXPLICIT)) {
                    builder.addCalls(
                            "::" + target,
                            new Expression.Cast(new Expression.Column(0, source), target, true),
                            List.of(source));
                }
            }
        }
        return builder.calls;
    }

    private static List<SqlType> listTypes() {
        return Stream.concat(
                        Stream.of(TypeKind.values())
                                .filter(kind -> kind.arrayOid() != 0 && kind.category() != 'A')
                                .map(kind -> SqlType.of(kind).withEnumType(SAMPLE_ENUM)),
                        Stream.of(SqlParser.parseType("char(10485760)")))
                .flatMap(type -> Stream.of(type, type.arrayType()))
                .toList();
    }

    private void addCalls(String name, Expression expression, List<SqlType> types) {
        if (!expression.type().hasVariableSize() && types.stream().noneMatch(SqlType::hasVariableSize)) {
            return;
        }
        List<List<String>> combinations = Lists.cartesianProduct(Lists.transform(types, this::listArguments));
        IntStream indexes = combinations.size() <= maxCallsPerOverload
                ? IntStream.range(0, combinations.size())
                : random.ints(maxCallsPerOverload, 0, combinations.size());
        indexes.forEach(index -> calls.add(new Call(name, expression, combinations.get(index))));
    }

    private List<String> listArguments(SqlType type) {
        return listTemplates(type).stream()
                .map(template -> "(" + template.replace("#", Integer.toString(length)) + ")::" + type)
                .toList();
    }

    private static List<String> listTemplates(SqlType type) {
        if (type.isArray()) {
            String element = getElementText(type.kind());
            return List.of("'{' || repeat('%s,', # / 64) || '%1$s}'".formatted(element));
        }
        return switch (type.kind()) {
            case TEXT, VARCHAR, BPCHAR -> TEXTS;
            case BYTEA -> List.of("repeat('a', # / 2)");
            case NUMERIC ->
                List.of(
                        "9e131071",
                        "repeat('7', 131072)",
                        "repeat('7', 3000)",
                        "'1.' || repeat('3', 3000)",
                        "'1.' || repeat('3', 40)",
                        "5000",
                        "2");
            case JSON, JSONB ->
                List.of(
                        "'[' || repeat('1,', # / 16) || '2]'",
                        "'[' || repeat('[1],', # / 32) || '[2]]'",
                        "'[' || repeat('[2],', # / 32) || '[2]]'",
                        "'{\"a\": \"' || repeat('a', # / 2) || '\"}'",
                        "'[9e131071]'");
            case INTEGER, BIGINT -> List.of("1", "#", "-131072", "2147483647");
            default -> List.of("'" + getElementText(type.kind()) + "'");
        };
    }

    private static String getElementText(TypeKind kind) {
        return switch (kind) {
            case DATE, TIMESTAMP, TIMESTAMPTZ -> "2024-01-01";
            case TIME -> "10:00";
            case UUID -> "0".repeat(32);
            default -> "1";
        };
    }
}
