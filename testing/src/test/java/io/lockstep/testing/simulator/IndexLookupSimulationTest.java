package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A query through a global unique index reads the entries of its cut. */
class IndexLookupSimulationTest extends ScriptedSimulationBase {
    @Test
    void readOnlyTransactionFindsARowWhoseEntryTheStoreHasDeleted() {
        ScriptedSession reader = startClusterWithGateway();
        reader.execute(
                "CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE)",
                "INSERT INTO users VALUES (1, 'ann')",
                "BEGIN READ ONLY",
                "SELECT count(*) FROM users");
        openSession(0).execute("DELETE FROM users");
        // The stores get the deletion, and a restart makes each replica derive the cut's rows from its log.
        runForSeconds(65);
        List.of(0, 1, 2).forEach(nodeId -> simulation.node(nodeId).kill());
        cluster.startNodesAndWait();

        assertThat(reader.query("SELECT id FROM users WHERE email = 'ann'")).isEqualTo("1");
    }
}
