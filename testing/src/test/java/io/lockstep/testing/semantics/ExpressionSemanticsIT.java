package io.lockstep.testing.semantics;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.analyzer.Analyzer;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Declaration;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.parser.SqlParser;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.type.BinaryFormat;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TextFormat;
import io.lockstep.sql.type.TimeZones;
import io.lockstep.testing.process.TestPostgres;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Compares the type, text format, binary format and SQLSTATE of thousands of expressions with a real PostgreSQL. */
class ExpressionSemanticsIT {
    /** The file header, a field count and a field length precede the only value of a binary COPY. */
    private static final int COPY_VALUE_OFFSET = 19 + Short.BYTES + Integer.BYTES;

    @ParameterizedTest
    @CsvSource({"UTC, true", "UTC, false", "America/New_York, true"})
    void evaluatesExpressionsLikePostgres(String timeZone, boolean foldsUnicodeCase) throws Exception {
        compareWithPostgres(StatementTemplates.readStatements("expressions.txt"), timeZone, foldsUnicodeCase);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void evaluatesRandomPatternsLikePostgres(boolean foldsUnicodeCase) throws Exception {
        RandomPatterns patterns = new RandomPatterns(Long.getLong("patterns.seed", 1));
        compareWithPostgres(
                Stream.generate(patterns::drawExpression)
                        .filter(expression -> !foldsUnicodeCase || !hasWordBoundary(expression))
                        .limit(Integer.getInteger("patterns.count", 10_000))
                        .toList(),
                "UTC",
                foldsUnicodeCase);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dividesMatchesAmongGroupsLikePostgres(boolean foldsUnicodeCase) throws Exception {
        RandomPatterns patterns = new RandomPatterns(Long.getLong("patterns.seed", 1));
        compareWithPostgres(
                Stream.generate(patterns::drawGroupExtraction)
                        .filter(expression -> !foldsUnicodeCase || !hasWordBoundary(expression))
                        .limit(Integer.getInteger("patterns.count", 10_000))
                        .toList(),
                "UTC",
                foldsUnicodeCase);
    }

    /** Word boundaries know only ASCII letters, as docs/functions.md says. */
    private static boolean hasWordBoundary(String expression) {
        return expression.contains("\\y") || expression.contains("\\Y");
    }

    private static void compareWithPostgres(List<String> expressions, String timeZone, boolean foldsUnicodeCase)
            throws Exception {
        Catalog catalog = Catalog.EMPTY.withDefinitions(List.of(new Declaration.Database(Map.of(), foldsUnicodeCase)));
        List<String> differences = new ArrayList<>();
        int valueCount = 0;
        try (TestPostgres postgres = TestPostgres.start(foldsUnicodeCase);
                Connection connection = postgres.connect();
                Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.execute("SET TIME ZONE '" + timeZone + "'");
            for (String expression : expressions) {
                String expected = evaluateInPostgres(statement, "SELECT " + expression);
                String actual = evaluateInProcess(catalog, "SELECT " + expression, TimeZones.parse(timeZone));
                valueCount += expected.matches("[0-9A-Z]{5}") ? 0 : 1;
                if (!actual.equals(expected)) {
                    differences.add("%n%s: expected %s, actual %s".formatted(expression, expected, actual));
                }
            }
        }
        assertThat(valueCount)
                .as("expressions that gave a value, not a SQLSTATE")
                .isGreaterThan(expressions.size() / 3);
        assertThat(differences)
                .as("differences in %d expressions", expressions.size())
                .isEmpty();
    }

    private static String evaluateInPostgres(Statement statement, String query) throws IOException {
        try (ResultSet result = statement.executeQuery(query)) {
            assertThat(result.next()).isTrue();
            ByteArrayOutputStream copy = new ByteArrayOutputStream();
            statement
                    .getConnection()
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (" + query + ") TO STDOUT (FORMAT binary)", copy);
            return describeValue(
                    result.getMetaData().getColumnTypeName(1),
                    result.getString(1),
                    Arrays.copyOfRange(copy.toByteArray(), COPY_VALUE_OFFSET, copy.size() - Short.BYTES));
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }

    private static String evaluateInProcess(Catalog catalog, String query, ZoneId zone) {
        EvaluationContext context = new EvaluationContext() {
            @Override
            public ZoneId getTimeZone() {
                return zone;
            }
        };
        try {
            Plan plan = ((Command.Query) new Analyzer(catalog, Map.of(), context)
                            .analyze(SqlParser.parse(query), List.of())
                            .command())
                    .plan();
            Expression expression = Iterables.getOnlyElement(Plans.getExpressions(plan));
            Object value = ExpressionCompiler.compile(expression).evaluate(new Object[0], context);
            SqlType type = expression.type();
            String typeName = (type.isArray() ? "_" : "") + type.kind().catalogName();
            return value == null
                    ? describeValue(typeName, null, new byte[0])
                    : describeValue(typeName, TextFormat.format(value, type, zone), BinaryFormat.encode(value, type));
        } catch (SqlException e) {
            return e.sqlState();
        }
    }

    private static String describeValue(String typeName, @Nullable String text, byte[] binary) {
        return typeName + " [" + text + "] " + HexFormat.of().formatHex(binary);
    }
}
