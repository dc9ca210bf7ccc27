package io.lockstep.testing.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.zaxxer.hikari.HikariDataSource;
import io.lockstep.testing.KnownBug;
import io.lockstep.testing.process.TestCluster;
import io.lockstep.testing.session.SqlSession;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Less common JDBC calls keep the driver's promises: one session for all connections, atomic batches and failover. */
class DriverSessionIT {
    private static final AtomicLong ORDER_IDS = new AtomicLong();

    @AutoClose
    private static TestCluster cluster;

    @RegisterExtension
    final KnownBug knownBug = new KnownBug();

    private interface OrderWriter {
        void insertOrder(Connection connection, long id) throws SQLException;
    }

    private interface ConnectionMapper {
        Connection mapConnection(Connection connection) throws SQLException;
    }

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start();
        cluster.execute(
                "CREATE TABLE orders (id bigint PRIMARY KEY)",
                "CREATE MATERIALIZED VIEW totals AS SELECT id, count(*) FROM orders GROUP BY id");
    }

    @Test
    void sharedTokenCoversAnUpdatableResultSet() throws SQLException {
        int staleCount = countStaleReads(DriverSessionIT::insertThroughResultSet, reader -> reader);

        assertThat(staleCount).as("stale reads").isZero();
    }

    @Test
    void sharedTokenCoversAWriteBeforeASessionReset() throws SQLException {
        int staleCount = countStaleReads(
                createWriter("BEGIN; INSERT INTO orders VALUES (?); COMMIT; SET lockstep.session = ''"),
                reader -> reader);

        knownBug.expectIntermittentFailure("stale reads");
        assertThat(staleCount).as("stale reads").isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"getMetaData", "getStatement", "unwrap"})
    void sharedTokenReachesAnExposedConnection(String method) throws SQLException {
        int staleCount = countStaleReads(createWriter("INSERT INTO orders VALUES (?)"), reader -> switch (method) {
            case "getMetaData" -> reader.getMetaData().getConnection();
            case "getStatement" ->
                reader.createStatement().executeQuery("SELECT 1").getStatement().getConnection();
            default -> (Connection) reader.unwrap(PGConnection.class);
        });

        knownBug.expectIntermittentFailure("stale reads");
        assertThat(staleCount).as("stale reads").isZero();
    }

    @Test
    void failedAutoCommitBatchLeavesNoRow() throws Exception {
        cluster.execute("CREATE TABLE lines (k int, i int CHECK (i < 300), PRIMARY KEY (k, i))");
        try (Connection connection = connect(cluster);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO lines VALUES (1, ?)")) {
            for (int i = 1; i <= 300; i++) {
                insert.setInt(1, i);
                insert.addBatch();
            }
            assertThatThrownBy(insert::executeBatch).hasMessageContaining("violates check constraint");
            String rowCount = queryValue(connection, "SELECT count(*) FROM lines WHERE k = 1");

            knownBug.expectFailure("but was: \"255\"");
            assertThat(rowCount).isEqualTo("0");
        }
    }

    /** Follows the recipe of docs/clients.md. */
    @Test
    void hikariRecipeReadsLatestWithoutAutoCommit() throws SQLException {
        try (HikariDataSource pool = new HikariDataSource()) {
            pool.setJdbcUrl(cluster.getJdbcUrl(0));
            pool.setAutoCommit(false);
            pool.setConnectionInitSql("SET lockstep.read_consistency = 'latest'");
            try (Connection connection = pool.getConnection()) {
                // The pool does this when a connection that has only read is returned.
                connection.rollback();
                String consistency = queryValue(connection, "SHOW lockstep.read_consistency");

                knownBug.expectFailure("but was: \"session\"");
                assertThat(consistency).isEqualTo("latest");
            }
        }
    }

    @Test
    void plainStatementsSurviveTheLossOfTheOnlySeed() throws Exception {
        // The kill would disturb the other tests, so this one has its own cluster.
        try (TestCluster ownCluster = TestCluster.start();
                Connection connection = connect(ownCluster)) {
            for (int i = 0; i < 20; i++) {
                queryValue(connection, "SELECT pg_sleep(0.1)");
            }
            ownCluster.killNode(0);
            SQLException failure = catchThrowableOfType(SQLException.class, () -> queryValue(connection, "SELECT 1"));

            knownBug.expectFailure("08006");
            assertThat(failure == null ? null : failure.getSQLState()).isNull();
        }
    }

    private static int countStaleReads(OrderWriter orderWriter, ConnectionMapper readerMapper) throws SQLException {
        try (Connection writer = connect(cluster);
                Connection reader = connect(cluster)) {
            Connection mappedReader = readerMapper.mapConnection(reader);
            int staleCount = 0;
            for (int i = 0; i < 200; i++) {
                long id = ORDER_IDS.incrementAndGet();
                orderWriter.insertOrder(writer, id);
                staleCount += queryValue(mappedReader, "SELECT count(*) FROM totals WHERE id = " + id)
                                .equals("0")
                        ? 1
                        : 0;
            }
            return staleCount;
        }
    }

    private static OrderWriter createWriter(String sql) {
        return (connection, id) -> {
            try (PreparedStatement statement = connection.prepareStatement(sql)) {
                statement.setLong(1, id);
                statement.execute();
            }
        };
    }

    private static void insertThroughResultSet(Connection connection, long id) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(
                "SELECT id FROM orders WHERE id = ?", ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE)) {
            statement.setLong(1, id);
            ResultSet rows = statement.executeQuery();
            rows.moveToInsertRow();
            rows.updateLong("id", id);
            rows.insertRow();
        }
    }

    private static String queryValue(Connection connection, String sql) throws SQLException {
        return new SqlSession(connection).query(sql);
    }

    private static Connection connect(TestCluster target) throws SQLException {
        return DriverManager.getConnection(target.getJdbcUrl(0).replace("jdbc:postgresql:", "jdbc:lockstep:")
                + "&options=-c%20lockstep.wait_timeout=2min");
    }
}
