package io.lockstep.testing.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.testing.process.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A read-only transaction whose node was paused for longer than the lease on its cut. */
class ExpiredCutIT {
    private static final Duration PAUSE_DURATION = Duration.ofSeconds(45);

    @Test
    void failsWithRetryableError() throws Exception {
        try (TestCluster cluster = TestCluster.start(TestCluster.SESSION_READS, "--shards=4");
                SqlSession reader = new SqlSession(cluster.connect(2))) {
            reader.execute(
                    "SET lockstep.wait_timeout = '120s'",
                    "CREATE TABLE items (id bigint PRIMARY KEY, price bigint)",
                    "INSERT INTO items VALUES (1, 10)",
                    "CREATE MATERIALIZED VIEW prices AS SELECT id, price FROM items",
                    "BEGIN READ ONLY");
            assertThat(reader.query("SELECT price FROM prices")).isEqualTo("10");

            cluster.sendSignal(2, "STOP");
            try {
                cluster.execute(
                        "SET lockstep.wait_timeout = '120s'",
                        "UPDATE items SET price = 20 WHERE id = 1",
                        "REFRESH MATERIALIZED VIEW prices");
                Thread.sleep(PAUSE_DURATION);
            } finally {
                cluster.sendSignal(2, "CONT");
            }
            try (SqlSession observer = new SqlSession(cluster.connect(2))) {
                observer.execute("SET lockstep.wait_timeout = '120s'", "SET lockstep.read_consistency = 'latest'");
                assertThat(observer.query("SELECT price FROM prices")).isEqualTo("20");
            }

            reader.assertFails("40001", "SELECT price FROM prices", "cut");
            reader.execute("ROLLBACK", "BEGIN READ ONLY");
            assertThat(reader.query("SELECT price FROM prices")).isEqualTo("20");
        }
    }
}
