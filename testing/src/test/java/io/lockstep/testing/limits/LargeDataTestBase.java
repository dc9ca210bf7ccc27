package io.lockstep.testing.limits;

import com.google.common.base.Stopwatch;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;

/** Gives a test class a {@link SmallCluster}, and each test the empty tables {@code documents} and {@code links}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class LargeDataTestBase {
    static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(10);

    SmallCluster cluster;

    @BeforeAll
    void startCluster() throws Exception {
        cluster = SmallCluster.start();
    }

    @AfterAll
    void stopCluster() throws Exception {
        cluster.close();
    }

    @BeforeEach
    void createTables() throws Exception {
        cluster.nodes()
                .execute(
                        "DROP TABLE IF EXISTS documents, links CASCADE",
                        "CREATE TABLE documents (k int, id int, body text, PRIMARY KEY (k, id))",
                        "CREATE TABLE links (id int PRIMARY KEY, k int)");
    }

    /** Repeats a statement that was refused with nothing written. */
    boolean executeWithRetry(int nodeId, String sql) throws SQLException, InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (true) {
            try (Connection connection = cluster.nodes().connect(nodeId);
                    Statement statement = connection.createStatement()) {
                return statement.execute(sql);
            } catch (SQLException e) {
                if (!List.of("53000", "53200").contains(e.getSQLState())
                        || stopwatch.elapsed().compareTo(RECOVERY_TIMEOUT) > 0) {
                    throw e;
                }

                Thread.sleep(200);
            }
        }
    }
}
