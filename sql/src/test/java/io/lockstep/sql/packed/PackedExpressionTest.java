package io.lockstep.sql.packed;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.analyzer.TestSchema;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.PortableContext;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRow;
import io.lockstep.storage.RowCodec;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class PackedExpressionTest {
    private static final SqlType[] TYPES = {
        SqlType.SMALLINT,
        SqlType.INTEGER,
        SqlType.BIGINT,
        SqlType.TEXT,
        SqlType.VARCHAR,
        SqlType.BYTEA,
        SqlType.UUID,
        SqlType.DATE,
        SqlType.NUMERIC,
        SqlType.DOUBLE
    };
    private static final Object[][] VALUES = {
        {null, 0L, -1L, 7L, 32767L, -32768L},
        {null, 0L, 128L, 70000L, (long) Integer.MIN_VALUE},
        {null, 1L, 127L, -129L, Long.MAX_VALUE, Long.MIN_VALUE},
        {null, "", "a", "\uffff", "a".repeat(96), "a".repeat(2000)},
        {null, "a", "a\u0001", "\ud83d\ude00", "a".repeat(95)},
        {null, new byte[0], new byte[] {0, 1}, new byte[] {-1}},
        {null, new UUID(0, -1), new UUID(-1, 0)},
        {null, -1L, 9000L},
        {null, new BigDecimal("1.0"), new BigDecimal("1.00"), new BigDecimal("-2.5")},
        {null, 0.0, -0.0, Double.NaN, -1.5}
    };
    /** A grammar: I is an integer, S a string, B a boolean and V any value. The first three rules have no recursion. */
    private static final Map<String, List<String>> RULES = Map.of(
            "I",
                    List.of(
                            "$1",
                            "$2",
                            "$3",
                            "5",
                            "(I + I)",
                            "(I - I)",
                            "(I * I)",
                            "(I / I)",
                            "(I % I)",
                            "I::int2",
                            "I::int4",
                            "I::int8",
                            "abs(I)",
                            "length(S)",
                            "coalesce(I, I)",
                            "(case when B then I else I end)"),
            "S", List.of("$4", "$5", "'a'::text", "(S || S)", "S::varchar(1)", "S::char(3)", "I::text"),
            "B",
                    List.of(
                            "($6 < $6)",
                            "($7 <= $7)",
                            "($8 > $8)",
                            "($9 = $9)",
                            "(I < I)",
                            "(I = I)",
                            "(S <> S)",
                            "(S >= S)",
                            "(B and B)",
                            "(B or B)",
                            "(not B)",
                            "(V is null)"),
            "V", List.of("$6", "$7", "$10", "$8", "$9", "I", "I", "I", "S", "B", "B", "B", "array[I]"));

    private final Random random = new Random(1);

    @Test
    void equalsEvaluationOverDecodedRows() {
        PackedContext context = new PackedContext();
        PackedRow packedRow = new PackedRow();
        for (int trial = 0; trial < 2000; trial++) {
            String sql = expandRule("V", 4);
            Expression expression = bindExpression(sql);
            Evaluator reference = ExpressionCompiler.compile(expression);
            PackedExpression packed = PackedExpression.compile(expression);
            for (int rowIndex = 0; rowIndex < 30; rowIndex++) {
                Object[] row = drawRow();
                PortableContext parameters = new PortableContext(drawRow(), 0, null);
                byte[] parameterBytes = RowCodec.encode(parameters.parameters());
                context.setParameters(parameterBytes, 0, parameterBytes.length);
                packedRow.wrap(RowCodec.encode(row));
                boolean isReversed = random.nextBoolean();

                assertThat(capture(output -> packed.writeField(packedRow, context, output)))
                        .as(sql)
                        .isEqualTo(capture(output -> RowCodec.writeValue(output, reference.evaluate(row, parameters))));
                assertThat(capture(output -> packed.writeKey(packedRow, context, output, isReversed, isReversed)))
                        .as(sql)
                        .isEqualTo(capture(output -> KeyCodec.writeValue(
                                output, reference.evaluate(row, parameters), isReversed, isReversed)));
            }
        }
    }

    @Test
    void extendsShortRowWithDefaults() {
        byte[] bytes = RowCodec.encode(new Object[] {0L, "a", 1L});

        assertThat(new PackedRow()
                        .wrap(bytes, 1, 2, PackedRow.of("x", null, 300L))
                        .decodeFields())
                .containsExactly("a", null, 300L);
    }

    private String expandRule(String symbol, int depth) {
        List<String> rules = RULES.get(symbol);
        return Pattern.compile("[ISBV]")
                .matcher(rules.get(random.nextInt(depth == 0 ? 3 : rules.size())))
                .replaceAll(match -> Matcher.quoteReplacement(expandRule(match.group(), depth - 1)));
    }

    /** Turns about half of the parameters into columns. */
    private Expression bindExpression(String sql) {
        Plan plan =
                ((Command.Query) new TestSchema("").bind("SELECT " + sql, TYPES).command()).plan();
        Expression expression = plan instanceof Plan.Project project
                ? project.expressions().getFirst()
                : ((Plan.Values) plan).rows().getFirst().getFirst();
        return Expressions.rewrite(
                expression,
                node -> node instanceof Expression.Parameter parameter && random.nextBoolean()
                        ? new Expression.Column(parameter.index(), parameter.type())
                        : node);
    }

    private Object[] drawRow() {
        return Arrays.stream(VALUES)
                .map(values -> values[random.nextInt(values.length)])
                .toArray();
    }

    private static String capture(Consumer<ByteWriter> writer) {
        ByteWriter output = new ByteWriter();
        try {
            writer.accept(output);
            return HexFormat.of().formatHex(output.toByteArray());
        } catch (SqlException e) {
            return e.getMessage();
        }
    }
}
