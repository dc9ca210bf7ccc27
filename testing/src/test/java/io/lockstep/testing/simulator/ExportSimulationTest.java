package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.simulator.SqlClient.Response;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads one snapshot through several sessions and nodes, as {@code lockstep backup} does. */
class ExportSimulationTest {
    private static final int ROW_COUNT = 20;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulation, 3, new ClusterSettings(2, 3, 1, 1, 1, 1, 300));
    private String snapshot;
    private int storageId;

    @BeforeEach
    void exportSnapshot() {
        cluster.startNodesAndWait();
        executeSql("CREATE TABLE items (id bigint PRIMARY KEY, label text)");
        executeSql("INSERT INTO items SELECT n, 'old' FROM generate_series(1, " + ROW_COUNT + ") n");
        storageId = Integer.parseInt(executeSql("SELECT 'items'::regclass::oid").getFirst());
        snapshot = executeSql("SELECT snapshot FROM lockstep.snapshot").getFirst();
    }

    /** Once the table is dropped, only the pin keeps its rows. */
    @Test
    void cutLastsWhileItIsExportedAndExpiresAfterwards() {
        List<String> expected = exportRows(0, "0 TO 1").results().getLast();
        assertThat(expected).hasSize(ROW_COUNT);
        executeSql("UPDATE items SET label = 'new'");
        executeSql("DROP TABLE items");

        for (int round = 0; round < 6; round++) {
            simulation.runFor(Duration.ofSeconds(25));
            assertThat(exportRows(round % 3, "0 TO 1").results().getLast())
                    .containsExactlyInAnyOrderElementsOf(expected);
        }

        simulation.runFor(Duration.ofSeconds(70));
        assertThat(exportRows(0, "0 TO 1").sqlState()).isEqualTo("72000");
    }

    @Test
    void refusesUnknownShardsAndDamagedSnapshots() {
        assertThat(exportRows(0, "1 TO 2").message()).contains("shards 1 to 2 are not among the 2 shards");
        assertThat(exportRows(0, "1 TO 0").sqlState()).isEqualTo("22023");
        for (String damaged : List.of("", "not base64!", snapshot.substring(4), "AAAA" + snapshot.substring(4))) {
            snapshot = damaged;
            assertThat(exportRows(0, "0 TO 1").message()).contains("is not a value of lockstep.snapshot");
        }
    }

    @Test
    void refusesASnapshotFromBeforeAForcedRecovery() {
        cluster.stopAndLoseNodes(List.of(1, 2));
        cluster.startNodesAndWait();

        assertThat(exportRows(0, "0 TO 1").message()).contains("precedes a forced recovery");
    }

    private Response exportRows(int nodeId, String shards) {
        return cluster.executeAndWait(
                nodeId, "COPY (EXPORT %d SHARDS %s AT '%s') TO STDOUT".formatted(storageId, shards, snapshot));
    }

    private List<String> executeSql(String sql) {
        return cluster.executeSql(0, "SET lockstep.atomicity = 'per_key'", sql);
    }
}
