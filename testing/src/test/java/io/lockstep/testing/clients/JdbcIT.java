package io.lockstep.testing.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import io.lockstep.sql.SqlState;
import io.lockstep.testing.process.TestPostgres;
import io.lockstep.testing.sql.ResultText;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.springframework.dao.DuplicateKeyException;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.core.simple.SimpleJdbcInsert;
import org.springframework.jdbc.datasource.SingleConnectionDataSource;
import org.springframework.jdbc.support.JdbcTransactionManager;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.support.TransactionTemplate;

/** pgjdbc, alone and under HikariCP and Spring JDBC. */
final class JdbcIT extends ClientTestBase {
    private static final String INSERT_ORDER = "INSERT INTO orders (customer_id, order_id) VALUES (?, ?)";
    private static final String SELECT_HISTORY =
            "SELECT order_id FROM order_history WHERE customer_id = ? ORDER BY order_id";

    @Test
    void metadataEqualsThatOfPostgres() throws Exception {
        try (TestPostgres postgres = TestPostgres.start();
                Connection expected = postgres.connect();
                Connection actual = cluster.connect(1)) {
            createSchema(postgres.getJdbcUrl());
            assertThat(describeSchema(actual).lines())
                    .containsExactlyElementsOf(describeSchema(expected)
                            .replace("postgres|", "lockstep|")
                            .lines()
                            .toList());
        }
    }

    private static String describeSchema(Connection connection) throws SQLException {
        DatabaseMetaData metadata = connection.getMetaData();
        StringJoiner text = new StringJoiner("\n");
        text.add(ResultText.formatRows(metadata.getSchemas()));
        assertThat(ResultText.formatRows(metadata.getCatalogs())).contains(connection.getCatalog());
        text.add(ResultText.formatRows(metadata.getTables(null, "public", "%", null)));
        for (String relation : List.of("customers", "orders", "order_history")) {
            text.add(ResultText.formatRows(metadata.getColumns(null, "public", relation, "%")));
            text.add(ResultText.formatRows(metadata.getPrimaryKeys(null, "public", relation)));
            text.add(ResultText.formatRows(metadata.getImportedKeys(null, "public", relation)));
            text.add(ResultText.formatRows(metadata.getExportedKeys(null, "public", relation)));
            text.add(ResultText.formatRows(
                    metadata.getBestRowIdentifier(null, "public", relation, DatabaseMetaData.bestRowSession, true)));
            text.add(ResultText.formatRows(
                    metadata.getIndexInfo(null, "public", relation, false, true), "CARDINALITY", "PAGES"));
        }
        text.add(ResultText.formatRows(metadata.getFunctions(null, "public", "%")));
        text.add(ResultText.formatRows(metadata.getProcedures(null, "public", "%")));
        assertThat(ResultText.formatRows(metadata.getTypeInfo())).contains("timestamptz|");
        return text.toString();
    }

    @Test
    void fetchesResultInPages() throws SQLException {
        try (Connection connection = cluster.connect(0);
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            statement.setFetchSize(2);
            assertThat(ResultText.formatRows(statement.executeQuery("SELECT generate_series(1, 5)")))
                    .isEqualToIgnoringNewLines("1|2|3|4|5|");
        }
    }

    @Test
    void poolReadsItsWritesWithLatestConsistency() {
        try (HikariDataSource writers = createPool(0);
                HikariDataSource readers = createPool(2)) {
            readers.addDataSourceProperty("options", "-c lockstep.read_consistency=latest");
            long customerId = insertCustomer(writers);
            for (int orderCount = 1; orderCount <= 100; orderCount++) {
                new JdbcTemplate(writers).update(INSERT_ORDER, customerId, orderCount);
                assertThat(new JdbcTemplate(readers).queryForList(SELECT_HISTORY, Long.class, customerId))
                        .hasSize(orderCount);
            }
        }
    }

    @Test
    void poolReadsItsWritesWithToken() throws SQLException {
        try (HikariDataSource writers = createPool(0);
                HikariDataSource readers = createPool(2)) {
            long customerId = insertCustomer(writers);
            for (int orderCount = 1; orderCount <= 100; orderCount++) {
                try (Connection writer = writers.getConnection();
                        Connection reader = readers.getConnection()) {
                    createTemplate(writer).update(INSERT_ORDER, customerId, orderCount);
                    String token = writer.unwrap(PGConnection.class).getParameterStatus("lockstep.token");
                    createTemplate(reader).queryForList("SELECT set_config('lockstep.session', ?, false)", token);
                    assertThat(createTemplate(reader).queryForList(SELECT_HISTORY, Long.class, customerId))
                            .hasSize(orderCount);
                }
            }
        }
    }

    @Test
    void nestedSpringTransactionRollsBackAlone() {
        try (HikariDataSource pool = createPool(1)) {
            long customerId = insertCustomer(pool);
            JdbcTemplate jdbc = new JdbcTemplate(pool);
            TransactionTemplate transaction = new TransactionTemplate(new JdbcTransactionManager(pool));
            transaction.setPropagationBehavior(TransactionDefinition.PROPAGATION_NESTED);
            transaction.executeWithoutResult(_ -> {
                jdbc.update(INSERT_ORDER, customerId, 1);
                List<Object[]> batch = List.of(new Object[] {customerId, 2}, new Object[] {customerId, 1});
                assertThatThrownBy(() -> transaction.executeWithoutResult(_ -> jdbc.batchUpdate(INSERT_ORDER, batch)))
                        .isInstanceOf(DuplicateKeyException.class);
                jdbc.update(INSERT_ORDER, customerId, 3);
            });
            assertThat(jdbc.queryForList(SELECT_HISTORY, Long.class, customerId))
                    .containsExactly(1L, 3L);
        }
    }

    @Test
    void failedInsertOfTwoKeysKeepsPooledConnection() {
        try (HikariDataSource pool = createPool(0)) {
            JdbcTemplate jdbc = new JdbcTemplate(pool);
            Long processId = jdbc.queryForObject("SELECT pg_backend_pid()", Long.class);
            assertThatThrownBy(() -> jdbc.update("INSERT INTO customers VALUES (7, 'a'), (8, 'b'), (8, 'c')"))
                    .cause()
                    .hasFieldOrPropertyWithValue("SQLState", SqlState.UNIQUE_VIOLATION);
            assertThat(jdbc.queryForObject("SELECT pg_backend_pid()", Long.class))
                    .isEqualTo(processId);
        }
    }

    private static long insertCustomer(HikariDataSource pool) {
        return new SimpleJdbcInsert(pool)
                .withTableName("customers")
                .usingGeneratedKeyColumns("customer_id")
                .executeAndReturnKey(Map.of("name", "Grace"))
                .longValue();
    }

    private static JdbcTemplate createTemplate(Connection connection) {
        return new JdbcTemplate(new SingleConnectionDataSource(connection, true));
    }

    private HikariDataSource createPool(int nodeId) {
        HikariDataSource pool = new HikariDataSource();
        pool.setJdbcUrl(cluster.getJdbcUrl(nodeId));
        pool.setMaximumPoolSize(1);
        return pool;
    }
}
