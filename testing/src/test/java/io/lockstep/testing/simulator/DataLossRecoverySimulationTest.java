package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The state of a cluster after most of its disks were lost. */
class DataLossRecoverySimulationTest extends ScriptedSimulationBase {
    private static final String CREATE_TABLE = "CREATE TABLE orders (id int PRIMARY KEY)";
    private static final String INSERT_ROW = "INSERT INTO orders VALUES (1)";
    private static final String COUNT_ROWS = "SELECT count(*) FROM orders";

    @Test
    void emptyMajorityLosesNoRowWithoutConsent() {
        ScriptedSession session = startCluster();
        session.execute(CREATE_TABLE);
        runForSeconds(2);
        simulation.node(2).kill();
        runForSeconds(5);
        session.execute(INSERT_ROW);
        eraseNode(0);
        eraseNode(1);
        cluster.nodeIds().forEach(cluster::startNode);
        runForSeconds(90);
        String result = cluster.acceptsClients(2) ? openSession(2).query(COUNT_ROWS) : "refused";

        knownBug.expectFailure("\"0\"");
        assertThat(result).matches("1|refused|ERROR .*");
    }

    @Test
    void newColumnDoesNotShowTheValuesOfALostColumn() {
        startCluster(
                4,
                new ClusterSettings(2, 1, 1, 0, 1, 1, 300),
                id -> id < 3 ? List.of(Role.CONTROLLER) : List.of(Role.SHARD, Role.PROJECTOR, Role.VIEW, Role.GATEWAY));
        ScriptedSession session = openSession(3);
        session.execute(CREATE_TABLE, INSERT_ROW);
        runForSeconds(2);
        simulation.node(2).kill();
        runForSeconds(5);
        session.execute("ALTER TABLE orders ADD COLUMN weight int", "UPDATE orders SET weight = 75 WHERE id = 1");
        forceRecoveryWithout(0, 1);
        String discount = openSession(3)
                .execute("ALTER TABLE orders ADD COLUMN discount int", "SELECT discount FROM orders WHERE id = 1");

        knownBug.expectFailure("but was: \"75\"");
        assertThat(discount).isEqualTo("null");
    }

    @Test
    void readySurvivorServesViews() {
        startCluster().execute(CREATE_TABLE, INSERT_ROW, "CREATE MATERIALIZED VIEW totals AS " + COUNT_ROWS);
        runForSeconds(2);
        cluster.stopAndLoseNodes(List.of(1, 2));
        cluster.startNode(0);
        simulation.runUntil(() -> cluster.isCaughtUp(0), SimulatedCluster.RECOVERY_TIMEOUT);
        String result = openSession(0).query("TABLE totals");

        knownBug.expectFailure("ERROR 57P03");
        assertThat(result).isEqualTo("1");
    }

    @Test
    void boundedSequenceIsNotExhausted() {
        String insert = "INSERT INTO categories DEFAULT VALUES RETURNING id > 1";
        startCluster().execute("CREATE TABLE categories (id smallserial PRIMARY KEY)", insert);
        forceRecoveryWithout(1, 2);
        String result = openSession(0).query(insert);

        knownBug.expectFailure("ERROR 2200H");
        assertThat(result).isEqualTo("t");
    }

    private void eraseNode(int nodeId) {
        simulation.node(nodeId).kill();
        simulation.node(nodeId).restoreStorage(SimulatedNode.StorageImage.EMPTY);
    }

    private void forceRecoveryWithout(Integer... lostNodeIds) {
        runForSeconds(6);
        cluster.stopAndLoseNodes(List.of(lostNodeIds));
        cluster.startNodesAndWait();
    }
}
