package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.protocol.view.ReplicaId;
import io.lockstep.protocol.view.ViewMessage;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.simulation.FaultInjector;
import io.lockstep.simulation.SimulatedNode;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.SqlState;
import io.lockstep.testing.simulator.SqlClient.Response;
import io.lockstep.view.durability.ReplicaStore;
import io.lockstep.view.table.PartitionKey;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Nodes start without view state that they can use, as after an upgrade that changes the format of views. */
class LostViewsSimulationTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulation, 3, new ClusterSettings(4, 3, 2, 3, 1, 1, 300));

    @Test
    void nodesRecoverUntilViewsAreRebuilt() throws IOException {
        cluster.startNodesAndWait();
        cluster.executeWithRetries("CREATE TABLE items (id bigint PRIMARY KEY, label text)");
        cluster.executeWithRetries("CREATE MATERIALIZED VIEW labels AS SELECT * FROM items");
        cluster.executeWithRetries("INSERT INTO items VALUES (7, 'seven')");
        // Projectors release the start of their output, so that replaying it is no way to recover.
        for (int id = 100; id < 160; id++) {
            cluster.executeWithRetries("INSERT INTO items VALUES (" + id + ", '')");
            simulation.runFor(Duration.ofSeconds(2));
        }
        long oldDataflowId = findStoredDataflowId(0);
        for (int nodeId : cluster.nodeIds()) {
            killAndDeleteViews(simulation.node(nodeId));
        }

        cluster.nodeIds().forEach(cluster::startNode);
        simulation.runUntil(() -> cluster.isCaughtUp(0), Duration.ofMinutes(1));

        Response response =
                cluster.executeAndWait(0, "SET lockstep.wait_timeout = '1ms'", "SELECT * FROM labels WHERE id = 7");
        assertThat(response.isSuccess()).as("%s", response).isTrue();
        assertThat(response.results().getLast()).containsExactly("7,seven");
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(findStoredDataflowId(0)).isGreaterThan(oldDataflowId);
    }

    @Test
    void viewThatNoNodeCanServeMakesNoNodeUnready() throws IOException {
        cluster.startNodesAndWait();
        cluster.executeWithRetries("CREATE TABLE items (id bigint PRIMARY KEY)");
        cluster.executeWithRetries("CREATE MATERIALIZED VIEW ids AS SELECT * FROM items");
        // The projectors release the start of their output.
        for (int id = 0; id < 60; id++) {
            cluster.executeWithRetries("INSERT INTO items VALUES (" + id + ")");
            simulation.runFor(Duration.ofSeconds(2));
        }
        // Without frames from other nodes, the rebuild cannot finish.
        simulation
                .network()
                .setInterceptor((_, _, message) -> message instanceof StreamMessage.Frames ? null : message);
        for (int nodeId : cluster.nodeIds()) {
            RpcEndpoint rpc =
                    RpcEndpoint.bindClient(simulation.node(nodeId).process().network(), 0);
            for (PartitionKey key :
                    ReplicaStore.listPartitions(simulation.node(nodeId).disk())) {
                rpc.endpoint()
                        .send(
                                Service.VIEW.addressOn(nodeId),
                                new ViewMessage.Quarantine(new ReplicaId(key.dataflowId(), key.partition(), nodeId)));
            }
        }

        for (int step = 0; step < 1000; step++) {
            simulation.runFor(Duration.ofMillis(10));
            assertThat(cluster.nodeIds()).allMatch(cluster::isCaughtUp, "is ready");
        }
        simulation.node(2).kill();
        cluster.startNode(2);
        simulation.runUntil(() -> cluster.isCaughtUp(2), Duration.ofSeconds(5));
        assertThat(cluster.executeAndWait(0, "SELECT * FROM ids").sqlState()).isEqualTo(SqlState.CANNOT_CONNECT_NOW);
    }

    /** Fails if the files of views move to where the simulator's fault does not find them. */
    @Test
    void nodeRecoversViewFilesThatTheFaultInjectorDeletes() throws IOException {
        cluster.startNodesAndWait();
        cluster.executeWithRetries("CREATE TABLE items (id bigint PRIMARY KEY)");
        cluster.executeWithRetries("CREATE MATERIALIZED VIEW ids AS SELECT * FROM items");
        FaultInjector faults =
                new FaultInjector(simulation, cluster.nodeIds(), 1, cluster::startNode, cluster::isCaughtUp);
        SimulatedNode node = simulation.node(1);
        int deletedReplicaCount = 0;
        for (int id = 1; id <= 20; id++) {
            cluster.executeWithRetries("INSERT INTO items VALUES (" + id + ")");
            simulation.runFor(Duration.ofSeconds(5));
            node.kill();
            deletedReplicaCount += ReplicaStore.listPartitions(node.disk()).size();
            faults.deleteRandomStores(node);
            deletedReplicaCount -= ReplicaStore.listPartitions(node.disk()).size();
            cluster.startNodesAndWait();

            assertThat(cluster.executeAndWait(1, "SET lockstep.read_consistency = 'latest'", "SELECT * FROM ids")
                            .results()
                            .getLast())
                    .hasSize(id);
        }
        assertThat(deletedReplicaCount).isPositive();
    }

    private long findStoredDataflowId(int nodeId) throws IOException {
        return ReplicaStore.listPartitions(simulation.node(nodeId).disk())
                .getLast()
                .dataflowId();
    }

    private static void killAndDeleteViews(SimulatedNode node) throws IOException {
        node.kill();
        for (PartitionKey key : ReplicaStore.listPartitions(node.disk())) {
            new ReplicaStore(node.disk(), key).delete();
        }
    }
}
