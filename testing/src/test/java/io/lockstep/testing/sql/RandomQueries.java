package io.lockstep.testing.sql;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates ad hoc queries that nest joins, subqueries, grouping and limits, to exercise the plan rewrites. */
final class RandomQueries {
    /** Three relations with the same columns: a table with a local index, one with a maintained index, and a view. */
    private static final String SCHEMA = """
            CREATE TABLE r (k int, i int, a int, b bigint, PRIMARY KEY (k, i));
            CREATE TABLE s (k int, i int, a int, b bigint, PRIMARY KEY (k, i));
            INSERT INTO r SELECT n % 3, n / 3, nullif(n * 3 % 5, 4), nullif(n % 4, 1) FROM generate_series(0, 6) n;
            INSERT INTO s SELECT i, k, b, a FROM r;
            CREATE MATERIALIZED VIEW w AS TABLE r;
            CREATE INDEX ON r (k, b);
            CREATE INDEX ON s (a, b DESC);
            CREATE INDEX ON w (a, b DESC, i);
            """;

    private static final int WIDE_VALUE_INTERVAL = 20;

    private record From(String sql, List<String> aliases) {}

    private final SplittableRandom random;
    private final int textWidth;
    private int aliasCount;

    private RandomQueries(long seed) {
        random = new SplittableRandom(seed);
        textWidth = (int) Math.pow(2, random.nextDouble(6, 19));
    }

    /** Returns a script with a query for each seed below {@code queryCount}. */
    static String generateScript(int queryCount) {
        return IntStream.range(0, queryCount)
                .mapToObj(seed ->
                        "SELECT * FROM (" + new RandomQueries(seed).generateQuery(2) + ") q ORDER BY 1, 2, 3, 4;")
                .collect(Collectors.joining("\n", SCHEMA, "DROP TABLE r, s CASCADE"));
    }

    private String generateQuery(int depth) {
        if (depth > 0 && random.nextInt(8) == 0) {
            return "(%s) %s (%s)"
                    .formatted(
                            generateQuery(depth - 1),
                            pickOne("UNION", "UNION ALL", "EXCEPT", "INTERSECT"),
                            generateQuery(depth - 1));
        }
        From from = random.nextInt(8) == 0
                ? combineItems(combineItems(generateFrom(0), ", ", generateFrom(0)), ", ", generateFrom(0))
                : generateFrom(depth);
        String source = " FROM " + from.sql
                + switch (random.nextInt(8)) {
                    case 0, 1, 2 -> " WHERE " + generatePredicate(from, depth);
                    case 3 -> " WHERE " + repeatInBranches(generatePredicate(from, 0), from);
                    case 4 -> " WHERE " + generateSubqueryCondition(from, Math.max(depth, 1));
                    default -> "";
                };
        if (random.nextInt(4) == 0) {
            String key = generateColumn(from);
            return "SELECT %s, count(*), max(%s), count(DISTINCT %s) FILTER (WHERE %s)%s GROUP BY 1%s"
                    .formatted(
                            key,
                            generateValue(from),
                            pickOne(generateColumn(from), generateWideText(generateColumn(from))),
                            generatePredicate(from, 0),
                            source,
                            pickOne("", " HAVING count(*) > 1 AND 0 < " + key));
        }
        return pickOne("SELECT ", "SELECT ", "SELECT DISTINCT ")
                + Stream.generate(() -> generateValue(from)).limit(4).collect(Collectors.joining(", "))
                + source
                + pickOne("", "", " ORDER BY 3 DESC, 1, 2 NULLS FIRST, 4 LIMIT 4 OFFSET 1");
    }

    private From generateFrom(int depth) {
        if (depth == 0 || random.nextBoolean()) {
            String alias = "t" + ++aliasCount;
            String relation =
                    depth == 0 || random.nextBoolean() ? pickOne("r", "s", "w") : "(" + generateQuery(depth - 1) + ")";
            return new From(relation + " " + alias + " (k, i, a, b)", List.of(alias));
        }
        From left = generateFrom(depth - 1);
        From right = generateFrom(random.nextInt(depth));
        From both = combineItems(left, pickOne(" JOIN ", " LEFT JOIN ", " RIGHT JOIN ", " FULL JOIN "), right);
        String equality = random.nextInt(WIDE_VALUE_INTERVAL / 4) == 0
                ? generateWideText(generateColumn(left)) + " = " + generateWideText(generateColumn(right))
                : generateColumn(left) + " = " + generateColumn(right);
        String condition =
                pickOne(equality, equality + " AND " + generatePredicate(both, 0), repeatInBranches(equality, both));
        return new From("(%s ON %s)".formatted(both.sql, condition), both.aliases);
    }

    private String repeatInBranches(String conjunct, From from) {
        return "((%s AND %s) OR (%s AND %s AND %s))"
                .formatted(
                        conjunct,
                        generatePredicate(from, 0),
                        generatePredicate(from, 0),
                        conjunct,
                        generatePredicate(from, 0));
    }

    private String generatePredicate(From from, int depth) {
        return switch (random.nextInt(depth == 0 ? 9 : 10)) {
            case 0, 1 ->
                "(" + generatePredicate(from, depth) + pickOne(" AND ", " AND ", " OR ")
                        + generatePredicate(from, depth) + ")";
            case 2, 3, 4 -> generateColumn(from) + " = " + generateValue(from);
            case 5 -> generateValue(from) + pickOne(" < ", " <> ", " >= ") + generateValue(from);
            case 6, 7 -> generateColumn(from) + pickOne(" IS NULL", " IS NOT NULL", " IN (2, 0)", " IN (1, NULL)");
            case 8 -> "(%s, %s) %s (1, 2)".formatted(generateColumn(from), generateColumn(from), pickOne("<", ">="));
            default -> generateSubqueryCondition(from, depth);
        };
    }

    private String generateSubqueryCondition(From from, int depth) {
        From inner = generateFrom(depth - 1);
        String template = pickOne(
                "EXISTS (SELECT 1%3$s)",
                "NOT EXISTS (SELECT 1%3$s)",
                "%s IN (SELECT %s%s)",
                "%s NOT IN (SELECT %s%s)",
                "%s = (SELECT max(%s)%s)",
                "%s < (SELECT count(%s)%s)",
                "%s <> (SELECT %s%s ORDER BY 1 LIMIT 1)");
        String correlation = Stream.generate(() -> generateValue(inner) + " = " + generateValue(from) + " AND ")
                .limit(random.nextInt(3))
                .collect(Collectors.joining());
        return template.formatted(
                generateValue(from),
                generateColumn(inner),
                " FROM " + inner.sql + " WHERE " + correlation
                        + generatePredicate(combineItems(from, ", ", inner), depth - 1));
    }

    private String generateValue(From from) {
        String column = generateColumn(from);
        if (random.nextInt(WIDE_VALUE_INTERVAL) == 0) {
            return "right(%s, 1)::int".formatted(generateWideText(column));
        }
        return pickOne(
                column, column, column + " + 1", "coalesce(" + column + ", 1)", Integer.toString(random.nextInt(4)));
    }

    /** Returns text whose width is anywhere from a few bytes to beyond a narrow row and a work budget. */
    private String generateWideText(String column) {
        return "(repeat('0', %d) || %s)".formatted(textWidth, column);
    }

    private String generateColumn(From from) {
        return from.aliases.get(random.nextInt(from.aliases.size())) + pickOne(".k", ".i", ".a", ".b");
    }

    private static From combineItems(From left, String separator, From right) {
        return new From(
                left.sql + separator + right.sql,
                Stream.concat(left.aliases.stream(), right.aliases.stream()).toList());
    }

    private String pickOne(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
