package io.lockstep.testing.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.collect.ObjectArrays;
import com.zaxxer.hikari.HikariDataSource;
import io.lockstep.testing.KnownBug;
import io.lockstep.testing.process.TestCluster;
import io.lockstep.testing.session.SqlSession;
import java.io.ByteArrayInputStream;
import java.io.StringReader;
import java.io.Writer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** Less common JDBC calls keep the driver's promises: one session for all connections, atomic batches and failover. */
class DriverSessionIT {
    private static final String[] SCHEMA = {
        "CREATE TABLE orders (id bigint PRIMARY KEY)",
        "CREATE MATERIALIZED VIEW totals AS SELECT id, count(*) FROM orders GROUP BY id"
    };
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
        cluster = TestCluster.start(TestCluster.SESSION_READS);
        cluster.execute(SCHEMA);
    }

    @Test
    void sharedTokenCoversAnUpdatableResultSet() throws SQLException {
        int staleCount = countStaleReads(DriverSessionIT::insertThroughResultSet, reader -> reader);

        assertThat(staleCount).as("stale reads").isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "; DELETE FROM orders WHERE id = 0"})
    void sharedTokenCoversAWriteBeforeASessionReset(String followingSql) throws SQLException {
        int staleCount = countStaleReads(
                createWriter("BEGIN; INSERT INTO orders VALUES (?); COMMIT; SET lockstep.session = ''" + followingSql),
                reader -> reader);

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

        assertThat(staleCount).as("stale reads").isZero();
    }

    @Test
    void sharedTokenReachesTheCopyApi() throws Exception {
        try (Connection writer = connect(cluster);
                Connection reader = connect(cluster)) {
            CopyManager copies = reader.unwrap(PGConnection.class).getCopyAPI();
            for (int i = 0; i < 200; i++) {
                long id = ORDER_IDS.incrementAndGet();
                createWriter("INSERT INTO orders VALUES (?)").insertOrder(writer, id);
                String sql = "COPY (SELECT * FROM totals WHERE id = " + id + ") TO STDOUT";

                assertThat(copies.copyOut(sql, Writer.nullWriter())).isOne();
            }
        }
    }

    @Test
    void failedAutoCommitBatchLeavesNoRow() throws Exception {
        cluster.execute("CREATE TABLE lines (k int, i int CHECK (i < 300), PRIMARY KEY (k, i))");
        try (Connection connection = connect(cluster);
                PreparedStatement insert = connection.prepareStatement(
                        "-- A comment\nINSERT INTO lines VALUES (1, ? + 0 * length('; end'))")) {
            for (int i = 1; i <= 300; i++) {
                insert.setInt(1, i);
                insert.addBatch();
            }
            assertThatThrownBy(insert::executeBatch).hasMessageContaining("violates check constraint");
            String rowCount = queryValue(connection, "SELECT count(*) FROM lines WHERE k = 1");

            assertThat(rowCount).isEqualTo("0");
            for (int i = 0; i < 300; i++) {
                insert.setInt(1, i);
                insert.addBatch();
            }
            assertThat(insert.executeBatch()).hasSize(300).containsOnly(1);
            assertThat(connection.getAutoCommit()).isTrue();
            try (Connection other = cluster.connect(1)) {
                assertThat(queryValue(other, "SELECT count(*) FROM lines WHERE k = 1"))
                        .isEqualTo("300");
            }
        }
    }

    @Test
    void perKeyBatchMayHaveMoreValuesThanATransaction() throws Exception {
        cluster.execute("CREATE TABLE visitors (id int PRIMARY KEY)");
        try (Connection connection = connect(cluster);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO visitors VALUES (?)")) {
            new SqlSession(connection).execute("SET lockstep.atomicity = 'per_key'");
            for (int id = 0; id < 12_000; id++) {
                insert.setInt(1, id);
                insert.addBatch();
            }

            assertThat(insert.executeBatch()).hasSize(12_000).containsOnly(1);
            assertThat(connection.unwrap(Connection.class)).isInstanceOf(PGConnection.class);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"logServerErrorDetail=true", "logServerErrorDetail=false"})
    void definiteErrorAfterAPartialBulkWriteKeepsTheConnection(String property) throws Exception {
        String table = "entries_" + ORDER_IDS.incrementAndGet();
        cluster.execute("CREATE TABLE " + table + " (k int PRIMARY KEY)");
        try (Connection connection = connectWithProperty(property);
                SqlSession lockHolder = new SqlSession(cluster.connect(0))) {
            SqlSession session = new SqlSession(connection);
            lockHolder.execute("BEGIN", "INSERT INTO " + table + " VALUES (5000)");
            session.execute("SET lockstep.atomicity = 'per_key'", "SET lock_timeout = '500ms'");

            assertThatThrownBy(() -> session.execute("INSERT INTO " + table + " SELECT generate_series(1, 5000)"))
                    .hasFieldOrPropertyWithValue("SQLState", "08007");

            assertThat(queryValue(connection, "SELECT count(*) > 0 FROM " + table))
                    .isEqualTo("t");
        }
    }

    @ParameterizedTest
    @CsvSource({"1, true", "1, false", "2, true"})
    void failedPerKeyBatchLeavesNoPartOfAValue(int valueCount, boolean isPrepared) throws Exception {
        String table = "entries_" + ORDER_IDS.incrementAndGet();
        cluster.execute("CREATE TABLE " + table + " (k int, i int CHECK (i < 300), PRIMARY KEY (k, i))");
        String sql = "INSERT INTO " + table + " VALUES (? % " + valueCount + ", ?)";
        try (Connection connection = connect(cluster);
                Statement batch = isPrepared ? connection.prepareStatement(sql) : connection.createStatement()) {
            new SqlSession(connection).execute("SET lockstep.atomicity = 'per_key'");
            for (int i = 1; i <= 300; i++) {
                if (batch instanceof PreparedStatement insert) {
                    insert.setInt(1, i);
                    insert.setInt(2, i);
                    insert.addBatch();
                } else {
                    batch.addBatch(sql.replace("?", Integer.toString(i)));
                }
            }
            assertThatThrownBy(batch::executeBatch).hasMessageContaining("violates check constraint");
            assertThat(queryValue(connection, "SHOW lockstep.atomicity")).isEqualTo("per_key");
            String rowCount = queryValue(connection, "SELECT count(*) FROM " + table + " WHERE k = 0");

            assertThat(rowCount).isEqualTo("0");
        }
    }

    @ParameterizedTest
    @CsvSource({"true, ''", "false, RETURNING note"})
    void failedPerKeyBatchThatReturnsRowsLeavesNoRow(boolean requestsKeys, String suffix) throws Exception {
        String table = "notes_" + ORDER_IDS.incrementAndGet();
        cluster.execute("CREATE TABLE " + table + " (k int, i int CHECK (i < 10), note text, PRIMARY KEY (k, i))");
        String sql = "INSERT INTO " + table + " VALUES (0, ?) " + suffix;
        try (Connection connection = connect(cluster);
                PreparedStatement insert = requestsKeys
                        ? connection.prepareStatement(sql, Statement.RETURN_GENERATED_KEYS)
                        : connection.prepareStatement(sql)) {
            new SqlSession(connection).execute("SET lockstep.atomicity = 'per_key'");
            for (int i = 1; i <= 10; i++) {
                insert.setInt(1, i);
                insert.addBatch();
            }

            assertThatThrownBy(insert::executeBatch).hasMessageContaining("violates check constraint");
            assertThat(queryValue(connection, "SELECT count(*) FROM " + table + " WHERE k = 0"))
                    .isEqualTo("0");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void perKeyBatchReturnsEachGeneratedKeyOnce(int valueCount) throws Exception {
        String table = "notes_" + ORDER_IDS.incrementAndGet();
        cluster.execute("CREATE TABLE " + table + " (k int, i int, note text, PRIMARY KEY (k, i))");
        try (Connection connection = connect(cluster);
                PreparedStatement insert = connection.prepareStatement(
                        "INSERT INTO " + table + " VALUES (?, ?)", Statement.RETURN_GENERATED_KEYS)) {
            new SqlSession(connection).execute("SET lockstep.atomicity = 'per_key'");
            for (int i = 0; i < 5; i++) {
                insert.setInt(1, i % valueCount);
                insert.setInt(2, i);
                insert.addBatch();
            }

            assertThat(insert.executeBatch()).hasSize(5).containsOnly(1);
            try (ResultSet keys = insert.getGeneratedKeys()) {
                for (int i = 0; i < 5; i++) {
                    assertThat(keys.next()).isTrue();
                    assertThat(keys.getInt("i")).isEqualTo(i);
                }
                assertThat(keys.next()).isFalse();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"3000, 1", "3000, 500", "12000, 7", "12000, 11000"})
    void failedLongPerKeyBatchLeavesNoPartOfAValue(int batchSize, int valueCount) throws Exception {
        String table = "entries_" + ORDER_IDS.incrementAndGet();
        cluster.execute("CREATE TABLE " + table + " (k int, i int CHECK (i < " + batchSize + "), PRIMARY KEY (k, i))");
        try (Connection connection = connect(cluster)) {
            assertThatThrownBy(() -> insertPerKeyBatch(connection, table, 1, batchSize, i -> i % valueCount))
                    .hasMessageContaining("violates check constraint");
            String rowCount =
                    queryValue(connection, "SELECT count(*) FROM " + table + " WHERE k = " + batchSize % valueCount);

            assertThat(rowCount).isEqualTo("0");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"simple", "extendedForPrepared"})
    void failedPerKeyBatchOfSimpleQueriesLeavesNoRow(String queryMode) throws Exception {
        String table = "entries_" + ORDER_IDS.incrementAndGet();
        cluster.execute("CREATE TABLE " + table + " (k int, i int CHECK (i < 2), PRIMARY KEY (k, i))");
        try (Connection connection = connectWithProperty("preferQueryMode=" + queryMode);
                Statement batch = connection.createStatement()) {
            batch.execute("SET lockstep.atomicity = 'per_key'");
            batch.addBatch("INSERT INTO " + table + " VALUES (0, 1)");
            batch.addBatch("INSERT INTO " + table + " VALUES (0, 2)");

            assertThatThrownBy(batch::executeBatch).hasMessageContaining("violates check constraint");
            assertThat(queryValue(connection, "SELECT count(*) FROM " + table)).isEqualTo("0");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"simple", "extended"})
    void perKeyBatchRunsEachLargeWriteOnce(String queryMode) throws Exception {
        String table = "counters_" + ORDER_IDS.incrementAndGet();
        cluster.execute("CREATE TABLE " + table + " (k int PRIMARY KEY, n int)");
        String increment = "INSERT INTO " + table
                + " AS c SELECT g, 1 FROM generate_series(%d, %d) g ON CONFLICT (k) DO UPDATE SET n = c.n + 1";
        try (Connection connection = connectWithProperty("preferQueryMode=" + queryMode);
                Statement batch = connection.createStatement()) {
            batch.execute("SET lockstep.atomicity = 'per_key'");
            batch.addBatch(increment.formatted(-5000, -1));
            for (int firstKey = 0; firstKey < 12_000; firstKey += 40) {
                batch.addBatch(increment.formatted(firstKey, firstKey + 39));
            }

            batch.executeBatch();

            assertThat(queryValue(connection, "SELECT count(*) FROM " + table)).isEqualTo("17000");
            assertThat(queryValue(connection, "SELECT max(n) FROM " + table)).isEqualTo("1");
        }
    }

    /** A timeout would stop a bulk write of the batch after some of its rows have committed. */
    @Test
    void perKeyBatchSetsNoLockTimeoutOfItsOwn() throws Exception {
        cluster.execute("CREATE TABLE timeouts (k int PRIMARY KEY, setting text)");
        try (Connection connection = connect(cluster);
                Statement batch = connection.createStatement()) {
            batch.execute("SET lockstep.atomicity = 'per_key'");
            for (int key = 0; key < 300; key++) {
                batch.addBatch("INSERT INTO timeouts VALUES (" + key + ", current_setting('lock_timeout'))");
            }
            batch.executeBatch();

            assertThat(queryValue(connection, "SELECT max(setting) FROM timeouts"))
                    .isEqualTo("0");
        }
    }

    @Test
    void concurrentPerKeyBatchesSucceedInAnyOrderOfValues() throws Exception {
        cluster.execute("CREATE TABLE readings (k int, i int, PRIMARY KEY (k, i))");
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<?>> writers = new ArrayList<>();
            for (int step : List.of(1, 7, 11, 599)) {
                writers.add(executor.submit(() -> {
                    try (Connection connection = connect(cluster)) {
                        for (int round = 0; round < 5; round++) {
                            insertPerKeyBatch(
                                    connection, "readings", (step * 5 + round) * 600, 600, i -> (i + 1) * step % 600);
                        }
                    }
                    return step;
                }));
            }
            for (Future<?> writer : writers) {
                writer.get();
            }
        }

        try (Connection connection = connect(cluster)) {
            assertThat(queryValue(connection, "SELECT count(*) FROM readings")).isEqualTo("12000");
        }
    }

    private static void insertPerKeyBatch(
            Connection connection, String table, int firstId, int batchSize, IntUnaryOperator keyById)
            throws SQLException {
        new SqlSession(connection).execute("SET lockstep.atomicity = 'per_key'");
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO " + table + " VALUES (?, ?)")) {
            for (int id = firstId; id < firstId + batchSize; id++) {
                insert.setInt(1, keyById.applyAsInt(id));
                insert.setInt(2, id);
                insert.addBatch();
            }
            assertThat(insert.executeBatch()).hasSize(batchSize).containsOnly(1);
        }
    }

    @Test
    void perKeyBatchBeyondTheLimitOfATransactionLeavesNoRow() throws Exception {
        cluster.execute("CREATE TABLE blobs (k int, i int, data text, PRIMARY KEY (k, i))");
        try (Connection connection = connect(cluster);
                PreparedStatement insert =
                        connection.prepareStatement("INSERT INTO blobs VALUES (0, ?, repeat('x', 120000))")) {
            new SqlSession(connection).execute("SET lockstep.atomicity = 'per_key'");
            for (int i = 0; i <= 600; i++) {
                insert.setInt(1, i % 600);
                insert.addBatch();
            }

            assertThatThrownBy(insert::executeBatch).isInstanceOf(SQLException.class);
            assertThat(queryValue(connection, "SELECT count(*) FROM blobs WHERE k = 0"))
                    .isEqualTo("0");
        }
    }

    @Test
    void failedPerKeyBatchWithStreamsLeavesNoRow() throws Exception {
        cluster.execute("CREATE TABLE chunks (k int, i int CHECK (i < 300), data bytea, PRIMARY KEY (k, i))");
        try (Connection connection = connect(cluster);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO chunks VALUES (0, ?, ?)")) {
            new SqlSession(connection).execute("SET lockstep.atomicity = 'per_key'");
            for (int i = 1; i <= 300; i++) {
                insert.setInt(1, i);
                insert.setBinaryStream(2, new ByteArrayInputStream(new byte[3]), 3);
                insert.addBatch();
            }
            assertThatThrownBy(insert::executeBatch).hasMessageContaining("violates check constraint");
            String rowCount = queryValue(connection, "SELECT count(*) FROM chunks WHERE k = 0");

            assertThat(rowCount).isEqualTo("0");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 300})
    void perKeyBatchRunsEachStatementOnce(int valueCount) throws Exception {
        String table = "counters_" + ORDER_IDS.incrementAndGet();
        cluster.execute("CREATE TABLE " + table + " (k int PRIMARY KEY, n int)");
        try (Connection connection = connect(cluster);
                PreparedStatement upsert = connection.prepareStatement(
                        "INSERT INTO " + table + " AS c VALUES (?, 1) ON CONFLICT (k) DO UPDATE SET n = c.n + 1")) {
            new SqlSession(connection).execute("SET lockstep.atomicity = 'per_key'");
            for (int i = 0; i < 600; i++) {
                upsert.setInt(1, i < 300 ? 0 : i % valueCount);
                upsert.addBatch();
            }

            assertThat(upsert.executeBatch()).hasSize(600).containsOnly(1);
            assertThat(upsert.executeBatch()).isEmpty();
            assertThat(queryValue(connection, "SELECT sum(n) FROM " + table)).isEqualTo("600");
        }
    }

    @Test
    void stockDriverBatchLeavesNoRow() throws Exception {
        cluster.execute("CREATE TABLE parts (k int, i int CHECK (i < 300), PRIMARY KEY (k, i))");
        try (Connection connection = cluster.connect(0);
                Statement batch = connection.createStatement()) {
            for (int i = 1; i <= 300; i++) {
                batch.addBatch("INSERT INTO parts VALUES (1, " + i + ")");
            }
            assertThatThrownBy(batch::executeBatch).hasMessageContaining("violates check constraint");
            String rowCount = queryValue(connection, "SELECT count(*) FROM parts WHERE k = 1");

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
            pool.addDataSourceProperty("options", "-c lockstep.read_consistency=latest");
            try (Connection connection = pool.getConnection()) {
                // The pool does this when a connection that has only read is returned.
                connection.rollback();
                String consistency = queryValue(connection, "SHOW lockstep.read_consistency");

                assertThat(consistency).isEqualTo("latest");
            }
        }
    }

    @Test
    void plainStatementsSurviveTheLossOfTheOnlySeed() throws Exception {
        // The kill would disturb the other tests, so this one has its own cluster.
        try (TestCluster ownCluster = TestCluster.start(TestCluster.SESSION_READS);
                Connection connection = connect(ownCluster)) {
            for (int i = 0; i < 20; i++) {
                queryValue(connection, "SELECT pg_sleep(0.1)");
            }
            ownCluster.killNode(0);
            SQLException failure = catchThrowableOfType(SQLException.class, () -> queryValue(connection, "SELECT 1"));

            assertThat(failure == null ? null : failure.getSQLState()).isNull();
        }
    }

    @Test
    void idleConnectionsSurviveARestartOfAllNodes() throws Exception {
        try (TestCluster ownCluster = TestCluster.start(TestCluster.SESSION_READS);
                Connection writer = connect(ownCluster);
                Connection reader = connect(ownCluster);
                Connection batcher = connect(ownCluster);
                Statement batch = batcher.createStatement()) {
            ownCluster.execute(SCHEMA);
            PGConnection unwrapped = writer.unwrap(PGConnection.class);
            OrderWriter inserter = createWriter("INSERT INTO orders VALUES (?)");
            for (long id = 0; id < 50; id++) {
                inserter.insertOrder(writer, id);
            }
            for (int nodeId = 0; nodeId < 3; nodeId++) {
                ownCluster.killNode(nodeId);
                ownCluster.startStoppedNodes();
            }
            assertThat(queryValue(writer, "SELECT count(*) FROM orders")).isEqualTo("50");
            for (long id = 50; id < 150; id += 2) {
                inserter.insertOrder(writer, id);
                unwrapped.getCopyAPI().copyIn("COPY orders FROM STDIN", new StringReader(id + 1 + "\n"));

                assertThat(queryValue(reader, "SELECT count(*) FROM totals WHERE id = " + (id + 1)))
                        .isEqualTo("1");
            }
            batch.addBatch("INSERT INTO orders VALUES (-1)");
            batch.addBatch("DELETE FROM orders WHERE id = -1");
            assertThat(batch.executeBatch()).containsExactly(1, 1);
        }
    }

    @Test
    void unknownOutcomeFromANodeClosesTheConnection() throws Exception {
        try (TestCluster ownCluster = TestCluster.start(TestCluster.SESSION_READS, "--shards=1");
                Connection plain = ownCluster.connect(0)) {
            ownCluster.execute(SCHEMA);
            int leaderId = Integer.parseInt(queryValue(plain, "SELECT leader_node_id FROM lockstep.shards"));
            Connection connection = connect(ownCluster, (leaderId + 1) % 3);
            connection.setAutoCommit(false);
            queryValue(connection, "INSERT INTO orders VALUES (1) RETURNING id");
            List<Integer> otherNodeIds = List.of((leaderId + 2) % 3, leaderId);
            otherNodeIds.forEach(nodeId -> ownCluster.sendSignal(nodeId, "STOP"));
            SQLException failure = catchThrowableOfType(SQLException.class, connection::commit);
            otherNodeIds.forEach(nodeId -> ownCluster.sendSignal(nodeId, "CONT"));

            assertThat(failure.getSQLState()).isEqualTo("08007");
            assertThat(connection.isClosed()).isTrue();
        }
    }

    @Test
    void shownPositionsFollowRoutedStatements() throws SQLException {
        Set<String> commitPositions = new HashSet<>();
        Set<String> readPositions = new HashSet<>();
        try (Connection connection = connect(cluster)) {
            for (int i = 0; i < 50; i++) {
                createWriter("INSERT INTO orders VALUES (?)").insertOrder(connection, ORDER_IDS.incrementAndGet());
                queryByKey(connection, "SELECT id FROM orders WHERE id = ?", i);
                commitPositions.add(queryValue(connection, "SHOW lockstep.commit_position"));
                queryByKey(connection, "SELECT * FROM totals WHERE id = ?", i);
                readPositions.add(queryValue(connection, "SHOW lockstep.read_positions"));
            }
        }

        assertThat(commitPositions).hasSize(50);
        assertThat(readPositions).hasSize(50);
    }

    @Test
    void emptyBatchStartsNoTransaction() throws SQLException {
        try (Connection writer = connect(cluster);
                Connection connection = connect(cluster);
                Statement batch = connection.createStatement()) {
            createWriter("INSERT INTO orders VALUES (?)").insertOrder(writer, ORDER_IDS.incrementAndGet());
            connection.setAutoCommit(false);

            assertThat(batch.executeBatch()).isEmpty();
            assertThat(connection.unwrap(BaseConnection.class).getTransactionState())
                    .isEqualTo(TransactionState.IDLE);
        }
    }

    @Test
    void connectionsFollowTheirUrlToAnotherCluster() throws Exception {
        try (TestCluster oldCluster = TestCluster.start(TestCluster.SESSION_READS);
                TestCluster newCluster = TestCluster.start(TestCluster.SESSION_READS)) {
            String createUser = "CREATE USER shop SUPERUSER PASSWORD 'secret'";
            int urlPort = newCluster.getSqlPort(0);
            String url = "jdbc:lockstep://127.0.0.1:" + urlPort + "/lockstep?user=shop&password=secret"
                    + InterceptingSocketFactory.URL_OPTION;
            OrderWriter inserter = createWriter("INSERT INTO orders VALUES (?)");
            List<Connection> connections = new ArrayList<>();
            for (TestCluster target : List.of(oldCluster, newCluster)) {
                target.execute(ObjectArrays.concat(SCHEMA, createUser));
                InterceptingSocketFactory.redirectPort(urlPort, target.getSqlPort(0));
                Connection connection = DriverManager.getConnection(url);
                connections.add(connection);
                connection.setAutoCommit(false);
                for (long id = 0; id < 50; id++) {
                    inserter.insertOrder(connection, id);
                    connection.commit();
                }
            }

            try (Connection plain = newCluster.connect(0);
                    Connection _ = connections.getLast()) {
                assertThat(queryValue(plain, "SELECT count(*) FROM orders")).isEqualTo("50");
            }
            assertThatThrownBy(() -> inserter.insertOrder(connections.getFirst(), 50))
                    .hasMessageContaining("another cluster");
            assertThat(connections.getFirst().isClosed()).isTrue();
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

    private static void queryByKey(Connection connection, String sql, long key) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            statement.setLong(1, key);
            statement.executeQuery();
        }
    }

    private static String queryValue(Connection connection, String sql) throws SQLException {
        return new SqlSession(connection).query(sql);
    }

    private static Connection connect(TestCluster target) throws SQLException {
        return connect(target, 0);
    }

    private static Connection connect(TestCluster target, int nodeId) throws SQLException {
        return DriverManager.getConnection(formatUrl(target, nodeId));
    }

    private static Connection connectWithProperty(String property) throws SQLException {
        return DriverManager.getConnection(formatUrl(cluster, 0) + "&" + property);
    }

    private static String formatUrl(TestCluster target, int nodeId) {
        return target.getJdbcUrl(nodeId).replace("jdbc:postgresql:", "jdbc:lockstep:")
                + "&options=-c%20lockstep.wait_timeout=2min";
    }
}
