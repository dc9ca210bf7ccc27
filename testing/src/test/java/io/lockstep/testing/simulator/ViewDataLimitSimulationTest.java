package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Builds beside a view whose keys have a long common prefix, so that its directory takes over half of a node's limit. */
class ViewDataLimitSimulationTest extends ScriptedSimulationBase {
    private static final String READ = "SELECT count(id) FROM bodies";

    private ScriptedSession session;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "REFRESH MATERIALIZED VIEW bodies",
                "CREATE MATERIALIZED VIEW smaller AS SELECT * FROM bodies WHERE id <= 14"
            })
    void buildFailsInsteadOfAnActiveView(String sql) {
        session = startCluster();
        createView();

        assertRefusedWithoutOutage(sql);
    }

    @Test
    void repairReplacesAViewWhoseProjectorsHaveFailed() {
        session = startCluster();
        createView();
        session.execute("UPDATE documents SET size = 18000000 WHERE id = 1");
        runForSeconds(10);
        assertThat(session.query(READ)).isEqualTo("ERROR 53200");

        session.execute("DELETE FROM documents WHERE id = 1");
        runForSeconds(60);

        assertThat(session.query(READ)).isEqualTo("21");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairReplacesAViewWhoseProjectorIsDown(boolean hasStartCutExpired) {
        startCluster(
                4,
                new ClusterSettings(3, 3, 1, 0, 1, 1, 300),
                id -> id < 3 ? List.of(Role.CONTROLLER, Role.SHARD, Role.VIEW, Role.GATEWAY) : List.of(Role.PROJECTOR));
        session = openSession(0);
        createView();
        if (hasStartCutExpired) {
            // Otherwise a new projector replica replays the dataflow, and no second generation is needed.
            for (int index = 0; index < 3; index++) {
                session.execute("UPDATE documents SET size = size + 1 WHERE id = 2");
                runForSeconds(60);
            }
        }
        cluster.addEmptyNode(4);
        cluster.startNodesAndWait();
        simulation.node(3).kill();

        session.execute("DELETE FROM documents WHERE id = 1");
        runForSeconds(60);

        assertThat(session.query(READ)).isEqualTo("21");
    }

    /** Feature version 2 rebuilds the views that call {@code to_char}. */
    private void createView() {
        session.execute(
                "SET lockstep.atomicity = 'per_key'",
                "CREATE TABLE documents (id int PRIMARY KEY, size int DEFAULT 1, created timestamp)",
                "INSERT INTO documents SELECT generate_series(1, 22)",
                """
                CREATE MATERIALIZED VIEW bodies AS
                SELECT repeat('x', 300000) || id::text AS body, id, repeat('x', size), to_char(created, 'YYYY')
                FROM documents""");
    }

    private void assertRefusedWithoutOutage(String sql) {
        ScriptedSession reader = openSession(1);
        session.sendQuery(sql);
        for (int index = 0; index < 20; index++) {
            simulation.runFor(Duration.ofMillis(200));
            assertThat(reader.query(READ)).isEqualTo("22");
        }
        assertThat(session.awaitResult()).isEqualTo("ERROR 53200");
    }
}
