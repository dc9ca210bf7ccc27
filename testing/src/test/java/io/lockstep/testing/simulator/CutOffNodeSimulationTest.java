package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node answers after it has had no contact with the other nodes for a minute. */
class CutOffNodeSimulationTest extends ScriptedSimulationBase {
    private ScriptedSession connected;
    private ScriptedSession isolated;

    @BeforeEach
    void createViewAndIsolateNode() {
        connected = startCluster();
        connected.execute(
                "CREATE TABLE prices (id int PRIMARY KEY, cents int)",
                "INSERT INTO prices VALUES (1, 100)",
                "CREATE MATERIALIZED VIEW price_list AS SELECT id, cents FROM prices");
        runForSeconds(2);
        isolated = openSession(2);
        assertThat(isolated.execute("SELECT cents FROM price_list")).isEqualTo("100");
        isolateNode(2);
        runForSeconds(5);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE prices SET cents = 200 WHERE id = 1",
                "CREATE OR REPLACE MATERIALIZED VIEW price_list AS SELECT id, cents * 2 AS cents FROM prices"
            })
    void viewReadIsCurrentOrRefused(String change) {
        connected.execute(change);
        runForSeconds(60);
        String result = isolated.query("SELECT cents FROM price_list");

        assertThat(result).matches("200|ERROR .*");
    }

    @Test
    void deadMajorityIsNotReportedAsUp() {
        simulation.node(0).kill();
        simulation.node(1).kill();
        runForSeconds(60);
        String result = isolated.query("SELECT count(*) FROM lockstep.nodes WHERE node_id < 2 AND state = 'up'");

        assertThat(result).matches("0|ERROR .*");
    }
}
