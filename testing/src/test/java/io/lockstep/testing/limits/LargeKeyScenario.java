package io.lockstep.testing.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;

/** One index key with very many rows, in an index that sorts them and in one that does not. */
final class LargeKeyScenario implements ViewScenario {
    private static final long ROW_COUNT = SmallCluster.chooseSize(50_000, 10_000_000);

    @Override
    public List<String> createViews(SmallCluster cluster) throws SQLException {
        cluster.nodes()
                .execute(
                        "CREATE TABLE events (batch bigint, id bigint, tenant bigint, PRIMARY KEY (batch, id))",
                        "CREATE MATERIALIZED VIEW tenant_events AS SELECT tenant, id FROM events",
                        "CREATE INDEX ON tenant_events (tenant, id)",
                        "CREATE INDEX ON tenant_events (tenant)",
                        "SET lockstep.atomicity = 'per_key'",
                        "INSERT INTO events SELECT i / 1000, i, 1 FROM generate_series(1, " + ROW_COUNT + ") i");
        return List.of("tenant_events");
    }

    @Override
    public void checkViews(SmallCluster cluster) throws SQLException {
        assertThat(cluster.query(0, "SELECT count(*), sum(id) FROM tenant_events WHERE tenant = 1"))
                .isEqualTo(ROW_COUNT + "," + ROW_COUNT * (ROW_COUNT + 1) / 2);
        assertThat(cluster.query(1, "SELECT id FROM tenant_events WHERE tenant = 1 ORDER BY id DESC LIMIT 1"))
                .isEqualTo(Long.toString(ROW_COUNT));
        assertThat(cluster.query(
                        2, "SELECT id FROM tenant_events WHERE tenant = 1 ORDER BY id OFFSET " + (ROW_COUNT - 1)))
                .isEqualTo(Long.toString(ROW_COUNT));
    }
}
