package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that use one part of their plan several times. The timeouts only end an exponential computation. */
class QueryPlanSimulationTest extends ScriptedSimulationBase {
    private ScriptedSession session;

    @BeforeEach
    void createTable() {
        // Remote shards reply in a random order, unlike local ones.
        session = startClusterWithGateway();
        session.execute(
                "SET lockstep.atomicity = 'per_key'",
                "CREATE TABLE t (id int PRIMARY KEY, n int)",
                "INSERT INTO t SELECT g, g FROM generate_series(1, 5) g");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH w AS (SELECT array_agg(id) AS v FROM t) SELECT a.v = b.v FROM w a, w b",
                "WITH w AS MATERIALIZED (SELECT sum(1 / (n + 0.1::float8) ^ 3) AS v FROM t) SELECT v = (TABLE w) FROM w",
                "WITH w AS (SELECT min(round(1, n)) AS v FROM t) SELECT a.v::text = b.v::text FROM w a, w b",
                "SELECT bool_and((WITH w AS (SELECT array_agg(id) AS v FROM t WHERE n <= o.n)"
                        + " SELECT a.v = b.v AND cardinality(a.v) = o.n FROM w a, w b)) FROM t o"
            })
    void referencesToOneWithQueryAgree(String query) {
        assertThat(IntStream.range(0, 100).mapToObj(_ -> session.query(query))).containsOnly("t");
    }

    @Test
    void repeatableWithQueryStillReadsOnlyTheSelectedKey() {
        session.execute("BEGIN ISOLATION LEVEL SERIALIZABLE");

        assertThat(session.query("WITH w AS MATERIALIZED (SELECT id, sum(n) AS total FROM t GROUP BY id)"
                        + " SELECT a.total + b.total FROM w a JOIN w b USING (id) WHERE a.id = 2"))
                .isEqualTo("4");
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void runsLongChainOfJoins() {
        String joins = IntStream.range(1, 60)
                .mapToObj(i -> " JOIN t a%d ON a%d.id = a%d.n %% 5 + 1".formatted(i, i, i - 1))
                .collect(Collectors.joining());

        assertThat(session.query("SELECT a59.id FROM t a0" + joins + " WHERE a0.id = 2"))
                .isEqualTo("1");
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void runsNestedProjectionsThatRepeatAColumn() {
        String query = "SELECT id, (n + n) % 7 AS n FROM (".repeat(42) + "TABLE t" + ") s".repeat(42);
        session.execute("EXPLAIN " + query, "CREATE MATERIALIZED VIEW doubled AS " + query);

        assertThat(session.query(query + " ORDER BY id")).isEqualTo("1,1;2,2;3,3;4,4;5,5");
        assertThat(session.query("SELECT n FROM doubled WHERE id = 3")).isEqualTo("3");
    }
}
