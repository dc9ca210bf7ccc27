package io.lockstep.testing.limits;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.analyzer.Analyzer;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.function.FunctionRegistry;
import io.lockstep.sql.function.ScalarFunction;
import io.lockstep.sql.parser.SqlParser;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Plans;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fails for a function or cast that does much more work, or allocates much more memory, than it charges. */
class CostlyCallsTest {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final long MAX_CPU_NANOS = 50 * WorkMeter.BUDGET_UNITS;
    private static final long MAX_ALLOCATED_BYTES = 16 << 20;

    /** The first attempts may run in the interpreter, or load classes. */
    private static final int MAX_ATTEMPT_COUNT = 3;

    private final Map<String, Optional<Object>> valuesBySql = new HashMap<>();

    @ParameterizedTest
    @ValueSource(ints = {4000, 60_000})
    void everyCallFinishesOrIsInterruptedWithinTheBudgetOfALoop(int length) {
        List<CostlyCalls.Call> calls = CostlyCalls.listCalls(length, 150);
        Map<Expression, String> violations = new LinkedHashMap<>();
        for (CostlyCalls.Call call : calls) {
            if (!violations.containsKey(call.expression())
                    && IntStream.range(0, MAX_ATTEMPT_COUNT).allMatch(_ -> exceedsLimits(call))) {
                violations.put(call.expression(), call.toSql());
            }
        }
        assertThat(calls).hasSizeGreaterThan(10_000);
        assertThat(valuesBySql.values()).filteredOn(Optional::isPresent).hasSizeGreaterThan(valuesBySql.size() * 3 / 4);
        assertThat(violations.values()).isEmpty();
    }

    static Stream<Arguments> listShortCostlyCalls() {
        String deepestJson = "(repeat('[', 1000) || repeat(']', 1000))::jsonb";
        return Stream.of(
                Arguments.of("~*(text,text)", List.of("''", "'\\' || chr(7296)")),
                Arguments.of("~(text,text)", List.of("''", "repeat('[[:', 320)")),
                Arguments.of("~(text,text)@2", List.of("''", "repeat('[[.', 300)")),
                Arguments.of("regexp_match(text,text)@2", List.of("repeat('a', 3000)", "'(a|a.*b)*'")),
                Arguments.of("power(numeric,numeric)", List.of("1e-2000", "0.5")),
                Arguments.of("@>(jsonb,jsonb)", List.of(deepestJson, deepestJson)),
                Arguments.of(
                        "generate_series(timestamp,timestamp,interval)",
                        List.of("timestamp '2000-01-01'", "timestamp 'infinity'", "interval '1 month -29 days'")));
    }

    @ParameterizedTest
    @MethodSource("listShortCostlyCalls")
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void callWithShortArgumentsStaysWithinTheBudgetOfALoop(String signature, List<String> arguments) {
        ScalarFunction function = FunctionRegistry.getBySignature(signature);
        List<Expression> columns = IntStream.range(0, arguments.size())
                .<Expression>mapToObj(index ->
                        new Expression.Column(index, function.parameterTypes().get(index)))
                .toList();
        CostlyCalls.Call call = new CostlyCalls.Call(
                function.name(), new Expression.Call(signature, columns, function.resultType()), arguments);

        assertThat(IntStream.range(0, MAX_ATTEMPT_COUNT).allMatch(_ -> exceedsLimits(call)))
                .isFalse();
        assertThat(valuesBySql.values()).allMatch(Optional::isPresent);
    }

    private boolean exceedsLimits(CostlyCalls.Call call) {
        Object[] row = call.arguments().stream()
                .map(sql -> valuesBySql
                        .computeIfAbsent(sql, CostlyCallsTest::evaluateSql)
                        .orElse(null))
                .toArray();
        Evaluator evaluator = ExpressionCompiler.compile(call.expression());
        long startNanos = THREADS.getCurrentThreadCpuTime();
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        var _ = WorkMeter.tryWithinBudget(() -> tryEvaluate(() -> evaluator.evaluate(row, EvaluationContext.EMPTY)));
        return THREADS.getCurrentThreadCpuTime() - startNanos > MAX_CPU_NANOS
                || THREADS.getCurrentThreadAllocatedBytes() - startBytes > MAX_ALLOCATED_BYTES;
    }

    private static Optional<Object> evaluateSql(String sql) {
        return tryEvaluate(() -> {
            Command command = new Analyzer(Catalog.EMPTY, Map.of(), EvaluationContext.EMPTY)
                    .analyze(SqlParser.parse("SELECT " + sql), List.of())
                    .command();
            Expression value =
                    Plans.getExpressions(((Command.Query) command).plan()).getFirst();
            return ExpressionCompiler.compile(value).evaluate(new Object[0], EvaluationContext.EMPTY);
        });
    }

    private static Optional<Object> tryEvaluate(Supplier<@Nullable Object> evaluation) {
        try {
            return Optional.ofNullable(evaluation.get());
        } catch (SqlException _) {
            return Optional.empty();
        }
    }
}
