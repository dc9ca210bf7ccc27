package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.catalog.Catalog;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Statements through a node that has missed a schema change, and reconnects while they run. */
class StaleCatalogSimulationTest {
    private final SimulationLogFilter logFilter = SimulationLogFilter.install();
    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulation, 3, new ClusterSettings(3, 3, 1, 0, 1, 2, 300));

    @BeforeEach
    void createTableWhileNodeTwoIsCutOff() {
        cluster.startNodesAndWait();
        simulation.network().partition(List.of(0, 1), List.of(2));
        cluster.executeSql(0, "CREATE TABLE events (id bigint PRIMARY KEY)");
        cluster.executeSql(0, "INSERT INTO events VALUES (1)");
        simulation.schedule(SECONDS.toNanos(1), simulation.network()::heal);
    }

    @AfterEach
    void removeLogFilter() {
        logFilter.close();
    }

    @Test
    void exportedCatalogHasTheTable() {
        SqlClient.Response response =
                cluster.executeAndWait(2, "BEGIN READ ONLY", "SELECT encode(definition, 'hex') FROM lockstep.catalog");
        byte[] definition = HexFormat.of().parseHex(response.results().getLast().getFirst());
        assertThat(Codec.of(Catalog.class).decode(definition).findTable("events"))
                .isNotNull();
    }

    @Test
    void latestReadOfTheSystemCatalogHasTheTable() {
        SqlClient.Response response = cluster.executeAndWait(
                2, "SET lockstep.read_consistency = 'latest'", "SELECT relname FROM pg_class WHERE relkind = 'r'");
        assertThat(response.results().getLast()).contains("events");
    }

    @Test
    void conditionalDdlIsBoundAgainAfterItLosesARace() {
        SqlClient.Response response =
                cluster.executeAndWait(2, "CREATE TABLE IF NOT EXISTS events (id bigint PRIMARY KEY)");
        assertThat(response.message()).isNull();
        assertThat(response.notices()).anyMatch(notice -> notice.contains("already exists"));
    }
}
