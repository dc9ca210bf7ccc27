package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Prepared reads through a node that has missed the swap of two views, and reconnects while they wait. */
class RenamedViewSimulationTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final SimulationLogFilter logFilter = SimulationLogFilter.install();
    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulation, 3, new ClusterSettings(3, 3, 1, 0, 1, 2, 300));

    @AfterEach
    void removeLogFilter() {
        logFilter.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            token = '%s'                | SELECT price FROM prices WHERE id = 1               | 240
            token = '%s'                | SELECT sum(price) FROM prices                       | 240
            token = '%s'                | SELECT count(*) FROM pg_class WHERE relname = 'old' | 1
            read_consistency = 'latest' | SELECT price FROM prices WHERE id = 1               | 240
            read_consistency = 'latest' | SELECT sum(price) FROM prices                       | 240
            """)
    void readUsesTheSchemaOfItsToken(String setting, String query, String expected) {
        cluster.startNodesAndWait();
        cluster.executeSql(2, "CREATE TABLE products (id int PRIMARY KEY, price int)");
        cluster.executeSql(2, "INSERT INTO products VALUES (1, 200)");
        cluster.executeSql(2, "CREATE MATERIALIZED VIEW prices AS SELECT id, price + 20 AS price FROM products");
        cluster.executeSql(2, "CREATE MATERIALIZED VIEW raised AS SELECT id, price + 40 AS price FROM products");
        SqlClient reader = new SqlClient(cluster, 2);
        cluster.executeAndWait(reader, TIMEOUT, "PREPARE page AS " + query);

        simulation.network().partition(List.of(0, 1), List.of(2));
        SqlClient migration = new SqlClient(cluster, 0);
        cluster.executeAndWait(migration, TIMEOUT, "ALTER MATERIALIZED VIEW prices RENAME TO old");
        cluster.executeAndWait(migration, TIMEOUT, "ALTER MATERIALIZED VIEW raised RENAME TO prices");
        cluster.executeAndWait(reader, TIMEOUT, "SET lockstep." + setting.formatted(migration.token()));
        simulation.schedule(SECONDS.toNanos(1), simulation.network()::heal);

        assertThat(cluster.executeAndWait(reader, TIMEOUT, "EXECUTE page").results())
                .containsExactly(List.of(expected));
    }
}
