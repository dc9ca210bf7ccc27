package io.lockstep.testing.jdbc;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.lockstep.gateway.token.Token;
import io.lockstep.testing.process.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Array;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.jdbc.PgResultSet;
import org.postgresql.util.PGInterval;
import org.postgresql.util.PGobject;

class RoutingDriverIT {
    private static final String READ = "SELECT total FROM totals WHERE account = ?";
    private static final String WRITE = "INSERT INTO payments VALUES (?, ?, 1)";
    private static final String ADD_LINE = "INSERT INTO lines VALUES (?, ?, ?)";
    private static final String SUM_LINES = "SELECT sum(line) FROM lines WHERE basket = ?";
    private static final AtomicLong PAYMENT_IDS = new AtomicLong();
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start(TestCluster.SESSION_READS, "--view-partitions", "3", "--view-replicas", "2");
        cluster.execute(
                "CREATE TABLE payments (id bigint PRIMARY KEY, account bigint, cents bigint)",
                "CREATE TABLE lines (basket bigint, line bigint, payload bytea, PRIMARY KEY (basket, line))",
                "CREATE TABLE names (id text PRIMARY KEY)",
                "CREATE TABLE devices (id uuid PRIMARY KEY)",
                "CREATE MATERIALIZED VIEW totals AS SELECT account, sum(cents) AS total FROM payments GROUP BY account");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void sendsStatementsToTheNodeThatTheServerNames() throws SQLException {
        Map<String, List<Object>> keysByTable = Map.of(
                "payments", List.of(0L, -1L, -256L, -257L, 255, 256, (short) 7, Long.MAX_VALUE, Long.MIN_VALUE),
                "names", List.of("", "ada", "größe", "grace", "alan"),
                "devices",
                        LongStream.range(0, 5)
                                .<Object>mapToObj(i -> new UUID(i, -i))
                                .toList());
        try (Connection routed = connect("");
                Connection plain = cluster.connect(0)) {
            for (Map.Entry<String, List<Object>> table : keysByTable.entrySet()) {
                for (Object key : table.getValue()) {
                    assertRoutedToLeader(routed, plain, table.getKey(), key);
                }
            }
        }
    }

    @Test
    void connectionsReadEachOthersWrites() throws SQLException {
        try (Connection writer = connect("");
                Connection reader = connect("")) {
            for (int count = 1; count <= 200; count++) {
                writer.setAutoCommit(count % 2 == 0);
                addPayment(writer, 1);
                writer.setAutoCommit(true);
                assertThat(queryLong(reader, READ, 1L)).isEqualTo(count);
            }
        }
    }

    @Test
    void storesTheValueThatEachParameterHadWhenItWasSet() throws SQLException {
        cluster.execute(
                "CREATE TABLE documents (id bigint PRIMARY KEY, a jsonb, b jsonb, c int[], d text[], e interval)");
        try (Connection connection = connect("")) {
            for (long id = 0; id < 24; id++) {
                try (PreparedStatement insert =
                        connection.prepareStatement("INSERT INTO documents VALUES (?, ?, ?, ?, ?, ?)")) {
                    insert.setLong(1, id);
                    var document = new PGobject();
                    document.setType("jsonb");
                    document.setValue("1");
                    insert.setObject(2, document);
                    document.setValue("2");
                    insert.setObject(3, document);
                    int[] numbers = {3};
                    insert.setObject(4, numbers);
                    numbers[0] = 0;
                    Array words = connection.createArrayOf("text", new String[] {"four"});
                    insert.setArray(5, words);
                    words.free();
                    var interval = new PGInterval(0, 0, 5, 0, 0, 0);
                    insert.setObject(6, id % 2 == 0 ? interval : "5 days", Types.OTHER);
                    interval.setDays(0);
                    insert.executeUpdate();
                }
                assertThat(queryLong(
                                connection,
                                "SELECT count(*) FROM documents WHERE id = ? AND concat(a, b, c, d, e) = '12{3}{four}5 days'",
                                id))
                        .isEqualTo(1);
            }
        }
    }

    @Test
    void transactionThatPgjdbcStartsByItselfReadsTheWritesOfOtherConnections() throws SQLException {
        try (Connection writer = connect("");
                Connection reader = connect("")) {
            reader.setAutoCommit(false);
            for (int count = 1; count <= 200; count++) {
                addPayment(writer, 901);
                var _ = count % 2 == 0 ? reader.setSavepoint() : reader.getSchema();
                assertThat(queryLong(reader, READ, 901L)).isEqualTo(count);
                reader.commit();
            }
        }
    }

    @Test
    void connectionsReadWhatWasCopiedThroughAnUnwrappedOne() throws Exception {
        try (Connection writer = connect("");
                Connection reader = connect("")) {
            CopyManager copier = writer.unwrap(PGConnection.class).getCopyAPI();
            for (int count = 1; count <= 100; count++) {
                copier.copyIn(
                        "COPY payments FROM STDIN", new StringReader(PAYMENT_IDS.incrementAndGet() + "\t902\t1\n"));
                assertThat(queryLong(reader, READ, 902L)).isEqualTo(count);
            }
        }
    }

    @Test
    void blockedUnwrappedConnectionDoesNotBlockTheOthers() throws Exception {
        try (Connection holder = connect("");
                Connection waiter = connect("&options=-c%20lock_timeout=20s")) {
            holder.createStatement().execute("SELECT pg_advisory_lock(904)");
            Statement unwrapped = waiter.unwrap(Connection.class).createStatement();
            var lockWait = new FutureTask<>(() -> unwrapped.execute("SELECT pg_advisory_lock(904)"));
            Thread.ofPlatform().start(lockWait);
            for (int count = 0; count < 50; count++) {
                addPayment(holder, 904);
            }
            holder.createStatement().execute("SELECT pg_advisory_unlock(904)");
            assertThat(lockWait.get()).isTrue();
        }
    }

    @Test
    void commitsATransactionThatAPreparedStatementBegins() throws SQLException {
        try (Connection connection = connect("");
                Statement statement = connection.createStatement();
                PreparedStatement insert = connection.prepareStatement("BEGIN; " + WRITE)) {
            addPayment(connection, 905);
            for (int count = 0; count < 30; count++) {
                insert.setLong(1, PAYMENT_IDS.incrementAndGet());
                insert.setLong(2, 905);
                insert.execute();
                statement.execute("COMMIT");
                assertThat(queryLong(connection, "SELECT count(*) FROM payments WHERE account = ?", 905L))
                        .isEqualTo(count + 2);
            }
        }
    }

    @Test
    void storesAParameterThatWasSetOnTheUnwrappedStatement() throws SQLException {
        try (Connection connection = connect("");
                PreparedStatement insert = connection.prepareStatement(WRITE)) {
            insert.setNull(2, Types.BIGINT);
            for (int count = 0; count < 30; count++) {
                insert.setLong(1, PAYMENT_IDS.incrementAndGet());
                insert.unwrap(PreparedStatement.class).setLong(2, 906);
                insert.executeUpdate();
            }
            assertThat(queryLong(connection, READ, 906L)).isEqualTo(30);
        }
    }

    @Test
    void forgedTokenOfSetLocalDoesNotReachOtherConnections() throws SQLException {
        // Another host list has another shared token, which keeps a failure from affecting the other tests.
        String url = cluster.getJdbcUrl(2, 1, 0).replace("jdbc:postgresql:", "jdbc:lockstep:");
        try (Connection first = DriverManager.getConnection(url);
                Connection second = DriverManager.getConnection(url)) {
            String token = forgeToken(first);
            first.setAutoCommit(false);
            first.createStatement().execute("SET LOCAL lockstep.token = '" + token + "'");
            addPayment(second, 907);
            assertThat(queryLong(second, READ, 907L)).isOne();
        }
    }

    @Test
    void connectionsReadAWriteThatWasSentTogetherWithAToken() throws SQLException {
        try (Connection writer = connect("");
                Connection reader = connect("");
                Statement statement = writer.createStatement()) {
            for (int count = 1; count <= 100; count++) {
                statement.execute("SET lockstep.session = ''; INSERT INTO payments VALUES ("
                        + PAYMENT_IDS.incrementAndGet() + ", 950, 1)");
                assertThat(queryLong(reader, READ, 950L)).isEqualTo(count);
            }
        }
    }

    @Test
    void pendingTokenDoesNotChangeWhatAStatementDoes() throws SQLException {
        try (Connection writer = connect("");
                Connection connection = connect("");
                PreparedStatement query = connection.prepareStatement("SELECT 7");
                PreparedStatement discard = connection.prepareStatement("DISCARD ALL")) {
            addPayment(writer, 903);
            query.closeOnCompletion();
            query.executeQuery().close();
            assertThat(query.isClosed()).isTrue();
            addPayment(writer, 903);
            assertThat(discard.execute()).isFalse();
        }
    }

    @Test
    void sequenceValuesFollowTheConnectionAcrossNodes() throws SQLException {
        String insertTicket = "INSERT INTO tickets VALUES (?) RETURNING id";
        String insertReply = "INSERT INTO replies VALUES (?) RETURNING id";
        cluster.execute(
                "CREATE TABLE tickets (owner bigint PRIMARY KEY, id serial)",
                "CREATE TABLE replies (owner bigint PRIMARY KEY, id int GENERATED ALWAYS AS IDENTITY (START 1000))");
        try (Connection connection = connect("")) {
            for (long owner = 1; owner <= 30; owner++) {
                long ticketId = queryLong(connection, insertTicket, owner);
                long replyId = queryLong(connection, insertReply, -owner);

                assertThat(queryLong(connection, "SELECT currval(?::regclass)", "tickets_id_seq"))
                        .isEqualTo(ticketId);
                assertThat(queryLong(connection, "SELECT lastval() - ?", replyId))
                        .isZero();
            }
            for (long owner = 31; owner <= 60; owner++) {
                queryLong(connection, insertTicket, owner);
                queryLong(connection, "SELECT setval(?::regclass, 500)", "tickets_id_seq");
                assertThat(queryLong(connection, "SELECT currval(?::regclass)", "tickets_id_seq"))
                        .isEqualTo(500);
            }
        }
    }

    @Test
    void forgedTokenOfOneConnectionDoesNotReachTheOthers() throws SQLException {
        try (Connection first = connect("");
                Connection second = connect("")) {
            String cookie = forgeToken(first);

            queryLong(first, "SELECT length(set_config('lockstep.session', ?, false))", cookie);
            addPayment(second, 900);
            queryLong(first, "SELECT length(set_config('lockstep.session', ?, false))", "");
            addPayment(first, 900);

            assertThat(queryLong(second, READ, 900L)).isEqualTo(2);
        }
    }

    @Test
    void unsharedTokenStillFollowsItsConnectionAcrossNodes() throws SQLException {
        try (Connection connection = connect("&shareToken=false");
                Statement statement = connection.createStatement()) {
            for (int count = 1; count <= 100; count++) {
                addPayment(connection, 2);
                ResultSet rows = statement.executeQuery("SELECT total FROM totals WHERE account = 2");
                assertThat(rows.next()).isTrue();
                assertThat(rows.getLong(1)).isEqualTo(count);
            }
        }
    }

    @Test
    void keepsTransactionsBatchesAndSessionStateOnOneNode() throws SQLException {
        try (Connection connection = connect("");
                Statement statement = connection.createStatement();
                PreparedStatement batch = connection.prepareStatement(WRITE)) {
            addPayment(connection, 3);
            for (int i = 0; i < 10; i++) {
                statement.execute("BEGIN");
                addPayment(connection, 3);
                statement.execute("ROLLBACK");
            }
            statement.execute("/* batch */ SET lockstep.atomicity = 'per_key'");
            for (int i = 0; i < 10; i++) {
                batch.setLong(1, PAYMENT_IDS.incrementAndGet());
                batch.setLong(2, 3);
                batch.addBatch();
            }
            assertThat(batch.executeBatch()).hasSize(10);
            assertThat(queryLong(connection, READ, 3L)).isEqualTo(11);
            Set<String> urls = new HashSet<>();
            for (long key = 0; key < 30; key++) {
                urls.add(findExecutingUrl(connection, READ, key));
            }
            assertThat(urls).hasSize(1);
        }
    }

    @Test
    void movesEachWholeTransactionToTheLeaderOfItsKey() throws SQLException {
        try (Connection connection = connect("");
                PreparedStatement batch = connection.prepareStatement(ADD_LINE)) {
            connection.setAutoCommit(false);
            Set<String> urls = new HashSet<>();
            for (long basket = 0; basket < 30; basket++) {
                // This batch is filled before the transaction has chosen its node.
                addLines(batch, basket);
                urls.add(findExecutingUrl(connection, SUM_LINES, basket));
                assertThat(batch.executeBatch()).containsExactly(1, 1, 1);
                assertThat(queryLong(connection, SUM_LINES, basket)).isEqualTo(6);
                if (basket % 2 == 0) {
                    connection.commit();
                } else {
                    connection.rollback();
                }
            }
            assertThat(urls).hasSizeGreaterThan(1);
            connection.setAutoCommit(true);
            for (long basket = 0; basket < 30; basket++) {
                assertThat(queryLong(connection, SUM_LINES, basket)).isEqualTo(basket % 2 == 0 ? 6 : 0);
            }
        }
    }

    @Test
    void keepsTransactionsOnTheNodeOfAStatementThatCannotMove() throws SQLException {
        try (Connection connection = connect("");
                Statement batch = connection.createStatement()) {
            connection.setAutoCommit(false);
            for (long basket = 100; basket < 120; basket++) {
                batch.addBatch("INSERT INTO lines VALUES (" + basket + ", 5, NULL)");
                assertThat(queryLong(connection, SUM_LINES, basket)).isZero();
                batch.executeBatch();
                connection.rollback();
                assertThat(queryLong(connection, SUM_LINES, basket)).isZero();
                connection.rollback();
            }
        }
    }

    @Test
    void routesAnAutoCommitBatchOnceWithTheValuesOfEachRow() throws SQLException {
        try (Connection connection = connect("");
                PreparedStatement batch = connection.prepareStatement(ADD_LINE, new String[] {"payload"})) {
            Set<String> urls = new HashSet<>();
            for (long basket = 200; basket < 230; basket++) {
                addLines(batch, basket);
                assertThat(batch.executeBatch()).containsExactly(1, 1, 1);
                ResultSet rows = batch.getGeneratedKeys();
                for (byte line = 1; line <= 3; line++) {
                    assertThat(rows.next()).isTrue();
                    assertThat(rows.getBytes(1)).containsExactly(line);
                }
                urls.add(rows.unwrap(PgResultSet.class)
                        .getStatement()
                        .getConnection()
                        .getMetaData()
                        .getURL());
            }
            assertThat(urls).hasSizeGreaterThan(1);
        }
    }

    @Test
    void transactionsStartElsewhereAfterTheLossOfTheirLeader() throws Exception {
        try (Connection connection = connect("")) {
            connection.setAutoCommit(false);
            String defaultUrl = connection.getMetaData().getURL();
            for (int count = 1; count <= 60; count++) {
                if (count == 30) {
                    cluster.killNode(defaultUrl.contains(":" + cluster.getSqlPort(0) + "/") ? 1 : 0);
                }
                addPayment(connection, 4);
                connection.commit();
            }
            assertThat(queryLong(connection, READ, 4L)).isEqualTo(60);
        } finally {
            cluster.startStoppedNodes();
        }
    }

    @Test
    void settersSurviveTheLossOfASecondaryNode() throws Exception {
        try (Connection connection = connect("")) {
            for (int count = 0; count < 50; count++) {
                addPayment(connection, 908);
            }
            cluster.killNode((findPrimaryNodeId(connection) + 1) % 3);
            connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
            assertThat(connection.getTransactionIsolation()).isEqualTo(Connection.TRANSACTION_SERIALIZABLE);
        } finally {
            cluster.startStoppedNodes();
        }
    }

    @Test
    void readsSurviveTheLossOfThePrimaryNode() throws Exception {
        try (Connection connection = connect("");
                PreparedStatement read = connection.prepareStatement(READ)) {
            for (long account = 100; account < 130; account++) {
                addPayment(connection, account);
                assertThat(queryLong(connection, READ, account)).isEqualTo(1);
            }
            cluster.killNode(findPrimaryNodeId(connection));
            for (long account = 100; account < 130; account++) {
                read.setLong(1, account);
                assertThat(read.executeQuery().next()).isTrue();
            }
            addPayment(connection, 100);
            assertThat(queryLong(connection, READ, 100L)).isEqualTo(2);
        } finally {
            cluster.startStoppedNodes();
        }
    }

    @Test
    void writesSurviveTheShutdownOfThePrimaryNode() throws Exception {
        long account = 7000;
        try (Connection connection = connect("")) {
            int nodeId = findPrimaryNodeId(connection);
            ProcessHandle process = ProcessHandle.of(
                            cluster.getStatus().get(nodeId).get("pid").asLong())
                    .orElseThrow();
            process.destroy();
            int paymentCount = 0;
            // A process that has ended has no command line, even before its parent reaps it.
            for (; process.info().commandLine().isPresent() || paymentCount < 30; paymentCount++) {
                addPayment(connection, account);
            }
            assertThat(queryLong(connection, READ, account)).isEqualTo(paymentCount);
            assertThat(cluster.directory().resolve("node-" + nodeId + ".log"))
                    .content()
                    .contains("has shut down");
        } finally {
            cluster.startStoppedNodes();
        }
    }

    @Test
    void tokenOfTheUnwrappedConnectionCoversRoutedWrites() throws SQLException {
        try (Connection writer = connect("&shareToken=false");
                Connection reader = cluster.connect(0);
                Statement settings = reader.createStatement()) {
            for (int count = 1; count <= 200; count++) {
                addPayment(writer, 8801);
                settings.execute("SET lockstep.session = '%s'"
                        .formatted(writer.unwrap(PGConnection.class).getParameterStatus("lockstep.token")));
                assertThat(queryLong(reader, READ, 8801L)).isEqualTo(count);
            }
        }
    }

    @Test
    void forcedBinaryTransferWorksWithAPendingToken() throws SQLException {
        try (Connection writer = connect("");
                Connection reader = connect("&prepareThreshold=-1")) {
            addPayment(writer, 8806);

            assertThat(queryLong(reader, "SELECT total, account FROM totals WHERE account = ?", 8806L))
                    .isOne();
        }
    }

    @Test
    void shutdownBeforeTheDriversOwnQueryDoesNotRepeatAWrite() throws Exception {
        assertThat(incrementDuringShutdown(8802, "SHOW lockstep.token", "lockstep.route", /* isPrepared= */ true))
                .isNull();
    }

    @Test
    void shutdownBetweenTheRequestsOfLongSqlDoesNotRepeatAWrite() throws Exception {
        String longSql = "SELECT 1; ".repeat(260) + "SELECT 'last'";

        assertThat(incrementDuringShutdown(8803, longSql, "'last'", /* isPrepared= */ false))
                .isEqualTo("08007");
        assertThat(incrementDuringShutdown(8813, longSql, "'last'", /* isPrepared= */ true))
                .isEqualTo("08007");
    }

    @Test
    void failedReconnectionDoesNotReplaceTheResultOfAWrite() throws Exception {
        try (Connection connection = connect(InterceptingSocketFactory.URL_OPTION);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO lines VALUES (8804, 1)")) {
            InterceptingSocketFactory.runBeforeSending("lockstep.route", socket -> {
                InterceptingSocketFactory.refusesConnections = true;
                socket.close();
            });

            assertThat(insert.executeUpdate()).isOne();
            assertThat(connection.isClosed()).isTrue();
        } finally {
            InterceptingSocketFactory.refusesConnections = false;
        }
    }

    @Test
    void noWriteFollowsAnAbandonedOneOnItsConnection() throws Exception {
        try (Connection lockHolder = cluster.connect(0);
                Statement lock = lockHolder.createStatement();
                Connection connection = connect("");
                Statement statement = connection.createStatement()) {
            lock.execute("BEGIN; INSERT INTO lines VALUES (8805, 1)");
            connection.setNetworkTimeout(Runnable::run, 1000);

            assertThatThrownBy(() -> statement.execute("INSERT INTO lines VALUES (8805, 2)"))
                    .isInstanceOfSatisfying(
                            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("08007"));
            assertThatThrownBy(() -> addPayment(connection, 8805))
                    .isInstanceOfSatisfying(
                            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("08003"));
        }
    }

    /** Stops the node before {@code trigger} is sent, checks that the write happened once, and returns the SQLSTATE or null. */
    private static String incrementDuringShutdown(long basket, String followingSql, String trigger, boolean isPrepared)
            throws Exception {
        cluster.execute("INSERT INTO lines VALUES (" + basket + ", 0)");
        String sql = "UPDATE lines SET line = line + 1 WHERE basket = " + basket + "; " + followingSql;
        try (Connection connection = connect(InterceptingSocketFactory.URL_OPTION);
                PreparedStatement prepared = connection.prepareStatement(sql);
                Statement plain = connection.createStatement()) {
            int nodeId = findPrimaryNodeId(connection);
            InterceptingSocketFactory.runBeforeSending(trigger, _ -> shutDownNode(nodeId));
            try {
                SQLException failure = catchThrowableOfType(
                        SQLException.class, isPrepared ? prepared::execute : () -> plain.execute(sql));
                assertThat(findPrimaryNodeId(connection)).isNotEqualTo(nodeId);
                assertThat(queryLong(connection, SUM_LINES, basket)).isOne();
                return failure == null ? null : failure.getSQLState();
            } finally {
                cluster.startStoppedNodes();
            }
        }
    }

    private static void shutDownNode(int nodeId) throws Exception {
        ProcessHandle process = ProcessHandle.of(
                        cluster.getStatus().get(nodeId).get("pid").asLong())
                .orElseThrow();
        process.destroy();
        while (process.info().commandLine().isPresent()) {
            Thread.sleep(50);
        }
    }

    private static String forgeToken(Connection connection) throws SQLException {
        var forged = new Token();
        forged.addCut(1L << 40);
        forged.addPosition(0, 1L << 40);
        return forged.encode(queryLong(connection, "SELECT cluster_id FROM lockstep.catalog LIMIT ?", 1));
    }

    private static int findPrimaryNodeId(Connection connection) throws SQLException {
        String primaryUrl = connection.getMetaData().getURL();
        return IntStream.range(0, 3)
                .filter(nodeId -> primaryUrl.contains(":" + cluster.getSqlPort(nodeId) + "/"))
                .findFirst()
                .orElseThrow();
    }

    /** Leaders move, and the driver caches node states for some seconds, so each attempt fetches a route for new SQL. */
    private static void assertRoutedToLeader(Connection routed, Connection plain, String table, Object key)
            throws SQLException {
        long deadlineNanos = System.nanoTime() + SECONDS.toNanos(30);
        while (true) {
            String sql = "SELECT id AS c" + PAYMENT_IDS.incrementAndGet() + " FROM " + table + " WHERE id = ?";
            findExecutingUrl(routed, sql, key);
            int leaderId = (int) queryLong(
                    plain, "SELECT leader_node_id FROM lockstep.shards WHERE shard_id = lockstep.shard_of(?)", key);
            if (findExecutingUrl(routed, sql, key).contains(":" + cluster.getSqlPort(leaderId) + "/")) {
                return;
            }
            assertThat(deadlineNanos - System.nanoTime())
                    .as("timeout for routing key %s to node %s", key, leaderId)
                    .isPositive();
        }
    }

    private static Connection connect(String options) throws SQLException {
        return DriverManager.getConnection(
                cluster.getJdbcUrl(0, 1, 2).replace("jdbc:postgresql:", "jdbc:lockstep:") + options);
    }

    private static void addLines(PreparedStatement batch, long basket) throws SQLException {
        byte[] reusedBuffer = new byte[1];
        for (byte line = 1; line <= 3; line++) {
            reusedBuffer[0] = line;
            batch.setLong(1, basket);
            batch.setLong(2, line);
            batch.setBytes(3, reusedBuffer);
            batch.addBatch();
        }
    }

    private static void addPayment(Connection connection, long account) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(WRITE)) {
            statement.setLong(1, PAYMENT_IDS.incrementAndGet());
            statement.setLong(2, account);
            assertThat(statement.executeUpdate()).isEqualTo(1);
        }
    }

    private static long queryLong(Connection connection, String sql, Object key) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            statement.setObject(1, key);
            ResultSet rows = statement.executeQuery();
            return rows.next() ? rows.getLong(1) : 0;
        }
    }

    private static String findExecutingUrl(Connection connection, String sql, Object key) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            statement.setObject(1, key);
            return statement
                    .executeQuery()
                    .unwrap(PgResultSet.class)
                    .getStatement()
                    .getConnection()
                    .getMetaData()
                    .getURL();
        }
    }
}
