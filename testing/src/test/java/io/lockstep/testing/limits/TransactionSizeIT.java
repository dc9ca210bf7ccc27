package io.lockstep.testing.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;

/** Transactions whose rows are spread over all shards, so that only the limit on their total size applies. */
class TransactionSizeIT {
    private static final int ROW_BYTES = 100_000;
    private static final int ROWS_PER_STATEMENT = 50;

    @Test
    void commitsBelowTheLimitAndWritesNothingAboveIt() throws Exception {
        try (SmallCluster cluster = SmallCluster.start();
                Connection connection = cluster.nodes().connect(0);
                Statement statement = connection.createStatement()) {
            statement.execute("SET lockstep.wait_timeout = '10min'");
            statement.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)");
            connection.setAutoCommit(false);

            assertThatThrownBy(() -> insertRows(statement, 1000))
                    .isInstanceOfSatisfying(
                            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("54000"));
            connection.rollback();
            assertThat(cluster.query(1, "SELECT count(*) FROM documents")).isEqualTo("0");

            insertRows(statement, 500);
            connection.commit();
            assertThat(cluster.query(1, "SELECT count(*), min(length(body)) FROM documents"))
                    .isEqualTo("500," + ROW_BYTES);
        }
    }

    private static void insertRows(Statement statement, int rowCount) throws SQLException {
        for (int first = 0; first < rowCount; first += ROWS_PER_STATEMENT) {
            statement.execute("INSERT INTO documents SELECT g, repeat('x', %d) FROM generate_series(%d, %d) g"
                    .formatted(ROW_BYTES, first, first + ROWS_PER_STATEMENT - 1));
        }
    }
}
