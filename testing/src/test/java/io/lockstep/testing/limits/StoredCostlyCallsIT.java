package io.lockstep.testing.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.sql.SqlState;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.type.SqlType;
import io.lockstep.testing.limits.CostlyCalls.Call;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Costly calls in writes and in view definitions, which a restart evaluates again. */
class StoredCostlyCallsIT {
    private static final int ARGUMENT_LENGTH = SmallCluster.chooseSize(300_000, 8 << 20);

    @Test
    void viewsOfCostlyCallsSurviveRestarts() throws Exception {
        try (SmallCluster cluster = SmallCluster.start()) {
            cluster.nodes().execute("CREATE TABLE inputs (id int PRIMARY KEY, digest text)");
            String branches = evaluateCallsInUpdates(cluster);
            cluster.finishPhase("costly calls in updates");
            cluster.nodes()
                    .execute("CREATE MATERIALIZED VIEW results AS SELECT id, CASE id " + branches
                            + " END AS digest FROM inputs");
            String expected = cluster.query(0, "SELECT * FROM inputs ORDER BY id");
            SmallCluster.ContentCheck check = () -> assertThat(cluster.query(1, "SELECT * FROM results ORDER BY id"))
                    .isEqualTo(expected);
            if (SmallCluster.IS_FULL_SIZE) {
                cluster.runLifecycle(check, "results");
            }

            cluster.nodes()
                    .execute(
                            "CREATE TABLE sizes (size int PRIMARY KEY)",
                            "CREATE MATERIALIZED VIEW too_large AS SELECT cardinality(string_to_array(repeat('a,', 10 * size), ',')) FROM sizes",
                            "CREATE MATERIALIZED VIEW endless AS SELECT repeat('a', 4 * size) LIKE '%' || repeat('a_', size) || 'b' AS matches FROM sizes",
                            "INSERT INTO sizes VALUES (1000000)");
            cluster.killAndRestartNodes();
            check.run();
            assertThatThrownBy(() -> cluster.query(0, "TABLE too_large"))
                    .isInstanceOfSatisfying(
                            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(SqlState.OUT_OF_MEMORY));
            cluster.nodes().execute("DROP TABLE sizes CASCADE");
            cluster.finishPhase("views that cannot be computed");
        }
    }

    /** Stores the digest of one call of each function, and returns a WHEN branch for each call that succeeded. */
    private static String evaluateCallsInUpdates(SmallCluster cluster) throws SQLException {
        List<Call> calls = new ArrayList<>(CostlyCalls.listCalls(ARGUMENT_LENGTH, 8));
        Collections.shuffle(calls, new SplittableRandom(2));
        Set<String> names = new HashSet<>();
        // A view refuses casts that depend on the catalog or the time zone.
        calls.removeIf(call -> !Expressions.isDeterministic(new Expression.Cast(call.expression(), SqlType.TEXT, true))
                || call.toSql().matches("(?s).*::(reg|timestamp with|timestamptz).*")
                || !names.add(call.name()));
        int callCount = SmallCluster.chooseSize(40, calls.size());
        List<String> branches = new ArrayList<>();
        try (Connection connection = cluster.nodes().connect(0);
                Statement statement = connection.createStatement()) {
            statement.execute("SET statement_timeout = " + SmallCluster.chooseSize(500, 3000));
            for (int id = 0; id < callCount; id++) {
                String digest = "md5((" + calls.get(id).withVariableArguments().toSql() + ")::text)";
                cluster.nodes().execute("INSERT INTO inputs VALUES (" + id + ")");
                try {
                    statement.execute("UPDATE inputs SET digest = " + digest + " WHERE id = " + id);
                    branches.add("WHEN " + id + " THEN " + digest);
                } catch (SQLException e) {
                    assertThat(e.getSQLState()).as(digest).matches("22...|0A000|42...|53200|54...|57014|08007");
                    cluster.nodes().execute("DELETE FROM inputs WHERE id = " + id);
                }
            }
        }
        assertThat(branches).hasSizeGreaterThan(callCount / 4);
        return String.join(" ", branches);
    }
}
