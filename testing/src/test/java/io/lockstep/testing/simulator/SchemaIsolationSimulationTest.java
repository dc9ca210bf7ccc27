package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.ControllerCommand;
import io.lockstep.protocol.cluster.ControllerMessage;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.testing.simulator.SqlClient.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL that is uncommitted, fails, or arrives late must not damage what other sessions have done. */
class SchemaIsolationSimulationTest {
    private static final Duration TIMEOUT = SimulatedCluster.RECOVERY_TIMEOUT;
    /** Longer than the controller keeps the locks of a silent node. */
    private static final Duration LOCK_EXPIRY = Duration.ofSeconds(35);
    /** Has only the gateway role, so its faults affect nothing but the migration. */
    private static final int MIGRATION_NODE_ID = 3;

    private static final String CREATE_PRICES = "CREATE TABLE prices (id int PRIMARY KEY, cents int)";

    private final SimulationLogFilter logFilter = SimulationLogFilter.install();
    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            simulation,
            4,
            new ClusterSettings(2, 3, 1, 2, 1, 2, 300),
            nodeId -> nodeId == MIGRATION_NODE_ID ? List.of(Role.GATEWAY) : List.of(Role.values()));
    private SqlClient migration;
    private Response migrationResponse;
    private int droppedMessageCount;

    @BeforeEach
    void startCluster() {
        cluster.startNodesAndWait();
        migration = new SqlClient(cluster, MIGRATION_NODE_ID);
    }

    @AfterEach
    void removeLogFilter() {
        logFilter.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE staging",
                "DROP TABLE staging",
                "CREATE MATERIALIZED VIEW ids AS SELECT id FROM staging"
            })
    void blockFailsAfterItsTableWasRenamed(String statement) {
        execute(CREATE_PRICES, "CREATE TABLE staging (id int PRIMARY KEY)", "INSERT INTO staging VALUES (1)");
        migrate("BEGIN", "ALTER TABLE prices ADD note text");
        execute("ALTER TABLE staging RENAME TO live");

        assertThat(tryMigrate(statement, "COMMIT").sqlState()).isEqualTo("40001");
        assertThat(cluster.executeWithRetries("TABLE live")).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP SEQUENCE staging", "SELECT setval('staging', 100)"})
    void blockFailsAfterItsSequenceWasRenamed(String statement) {
        execute(CREATE_PRICES, "CREATE SEQUENCE staging");
        migrate("BEGIN", "ALTER TABLE prices ADD note text");
        execute("ALTER SEQUENCE staging RENAME TO live");

        assertThat(tryMigrate(statement, "COMMIT").sqlState()).isEqualTo("40001");
        assertThat(cluster.executeSql(0, "SELECT nextval('live')")).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"TRUNCATE prices", "DROP TABLE prices", "TRUNCATE prices;SELECT 1"})
    void delayedStatementIsBoundAgainAfterARename(String request) {
        execute(CREATE_PRICES, "INSERT INTO prices VALUES (1, 400)");
        startMigration(request.split(";", -1));
        holdChange(CatalogChange.class);
        execute("ALTER TABLE prices RENAME TO live", CREATE_PRICES);

        assertThat(finishMigration().message()).isNull();
        assertThat(cluster.executeWithRetries("TABLE live")).containsExactly("1,400");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE TABLE refunds (id int PRIMARY KEY) | INSERT INTO refunds VALUES (1)
            ALTER TABLE prices ADD paid int           | UPDATE prices SET cents = 1, paid = 500 WHERE id = 1
            """)
    void writeThatAFailedRowCheckWouldDiscardWaits(String ddl, String write) {
        startFailingMigration(ddl);

        assertThat(cluster.executeAndWait(0, write).sqlState()).isEqualTo("55P03");
        assertThat(finishMigration().sqlState()).isEqualTo("23514");
    }

    @ParameterizedTest
    @CsvSource({"SELECT 1,", "ALTER TABLE orders DROP code, 55P03"})
    void deletionDoesNotCascadeThroughAnUncommittedKey(String firstStatement, String expectedInsertState) {
        execute(
                "CREATE TABLE customers (id int PRIMARY KEY)",
                "CREATE TABLE carts (id int PRIMARY KEY REFERENCES customers ON DELETE CASCADE)",
                "CREATE TABLE orders (id int PRIMARY KEY, code text)",
                "INSERT INTO customers VALUES (1)",
                "INSERT INTO carts VALUES (1)",
                "INSERT INTO orders VALUES (1, 'A')");
        migrate(
                "BEGIN",
                firstStatement,
                "ALTER TABLE orders ADD FOREIGN KEY (id) REFERENCES carts ON DELETE CASCADE",
                "TABLE orders");

        for (String table : List.of("carts", "customers")) {
            assertThat(cluster.executeAndWait(0, "DELETE FROM " + table + " WHERE id = 1")
                            .sqlState())
                    .isEqualTo("55P03");
        }
        assertThat(cluster.executeAndWait(0, "INSERT INTO customers VALUES (2)").sqlState())
                .isEqualTo(expectedInsertState);
        migrate("ROLLBACK");
        execute("DELETE FROM customers WHERE id = 1");
        assertThat(cluster.executeWithRetries("TABLE orders")).containsExactly("1,A");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "CREATE TABLE refunds (id int PRIMARY KEY);TABLE refunds"})
    void rollbackAfterTheLockExpiredKeepsTheTable(String requestAfterPause) {
        migrate("BEGIN", CREATE_PRICES, "TABLE prices");
        simulation.node(MIGRATION_NODE_ID).pauseFor(LOCK_EXPIRY.plusSeconds(5));
        simulation.runFor(LOCK_EXPIRY);
        execute(CREATE_PRICES, "INSERT INTO prices VALUES (1, 400)");
        simulation.runFor(Duration.ofSeconds(10));

        tryMigrate(requestAfterPause.split(";", -1));
        migrate("ROLLBACK");

        assertThat(cluster.executeSql(0, "TABLE prices")).containsExactly("1,400");
    }

    @Test
    void constraintIsCheckedAgainstTheRowsAfterAConcurrentTruncate() {
        execute(CREATE_PRICES);
        startMigration("ALTER TABLE prices ADD CHECK (cents > 0)");
        holdChange(CatalogChange.Provisional.class);
        execute("TRUNCATE prices", "INSERT INTO prices VALUES (1, -5)");

        assertThat(finishMigration().sqlState()).isEqualTo("23514");
    }

    @Test
    void foreignKeyIsCheckedAgainstTheParentAfterAConcurrentTruncate() {
        execute(
                CREATE_PRICES,
                "CREATE TABLE products (id int PRIMARY KEY)",
                "INSERT INTO products VALUES (1)",
                "INSERT INTO prices VALUES (1, 400)");
        startMigration("ALTER TABLE prices ADD FOREIGN KEY (id) REFERENCES products");
        holdChange(CatalogChange.Provisional.class);
        execute("TRUNCATE products", "INSERT INTO products VALUES (1)");

        assertThat(finishMigration().message()).isNull();
    }

    @Test
    void rolledBackPrimaryKeyLeavesNoRows() {
        execute("CREATE TABLE accounts (id int, email text)");
        migrate("SET lockstep.atomicity = 'per_key'");
        migrate(
                "BEGIN",
                "ALTER TABLE accounts ADD PRIMARY KEY (id)",
                "INSERT INTO accounts SELECT i, 'a' FROM generate_series(1, 2000) i");

        assertThat(cluster.executeAndWait(0, "INSERT INTO accounts VALUES (0, 'b')")
                        .sqlState())
                .isEqualTo("55P03");
        migrate("ROLLBACK");
        execute("ALTER TABLE accounts ADD PRIMARY KEY (email)");
        assertThat(cluster.executeWithRetries("SELECT count(*) FROM accounts")).containsExactly("0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT setval('tag_ids', 1, false)", "SELECT nextval('tag_ids')"})
    void newSequenceIsNotTheOneThatTookItsId(String statement) {
        migrate("BEGIN", "CREATE SEQUENCE tag_ids");
        execute("CREATE SEQUENCE order_ids", "SELECT nextval('order_ids')");

        assertThat(tryMigrate(statement).sqlState()).isEqualTo("40001");
        assertThat(cluster.executeSql(1, "SELECT nextval('order_ids') > 1")).containsExactly("t");
    }

    @ParameterizedTest
    @ValueSource(strings = {"prices", "price_list"})
    void feedWaitsForARefill(String relation) {
        execute(
                CREATE_PRICES,
                "INSERT INTO prices VALUES (1, 400)",
                "CREATE MATERIALIZED VIEW price_list AS TABLE prices");
        migrate("BEGIN", "TRUNCATE prices", "INSERT INTO prices VALUES (1, 500)");
        List<String> rows = subscribe(relation);
        simulation.runFor(Duration.ofSeconds(2));

        migrate("ROLLBACK");

        simulation.runUntil(() -> !rows.isEmpty(), TIMEOUT);
        assertThat(rows.getFirst()).endsWith(",1,1,400");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            prices     | TRUNCATE prices
            prices     | ALTER TABLE prices ADD tax int
            prices     | ALTER TABLE prices RENAME TO costs
            price_list | DROP TABLE prices CASCADE
            price_list | CREATE OR REPLACE MATERIALIZED VIEW price_list AS SELECT id, -cents AS cents FROM prices
            """)
    void feedOutlastsARollback(String relation, String ddl) {
        execute(CREATE_PRICES, "CREATE MATERIALIZED VIEW price_list AS TABLE prices");
        List<String> rows = subscribe(relation);
        simulation.runUntil(() -> !rows.isEmpty(), TIMEOUT);

        migrate("BEGIN", ddl, "CREATE TABLE mine (id int PRIMARY KEY)", "TABLE mine");
        simulation.runFor(Duration.ofSeconds(2));
        migrate("ROLLBACK");
        execute("INSERT INTO prices VALUES (1, 400)");

        simulation.runUntil(() -> rows.stream().anyMatch(row -> row.endsWith(",1,1,400")), TIMEOUT);
    }

    @Test
    void sequenceListOfAnEarlierCutReportsAConflictAfterADrop() {
        execute(CREATE_PRICES, "CREATE SEQUENCE ids");
        migrate("BEGIN READ ONLY", "TABLE prices");
        execute("DROP SEQUENCE ids");

        assertThat(tryMigrate("TABLE lockstep.sequences").sqlState()).isEqualTo("40001");
    }

    @Test
    void backupHasTheRowsOfTheMigrationThatItContains() {
        execute(CREATE_PRICES, "INSERT INTO prices VALUES (1, 400)");
        migrate("BEGIN", "ALTER TABLE prices ADD tax int", "UPDATE prices SET tax = 20 WHERE id = 1");
        dropMessages((_, message) -> message instanceof FeedMessage.GroupReport);
        startMigration("COMMIT");
        simulation.runFor(Duration.ofSeconds(20));

        String[] backup = {
            "BEGIN READ ONLY",
            "SELECT id FROM prices",
            "SELECT length(definition) FROM lockstep.catalog",
            "TABLE prices"
        };
        assertThat(cluster.executeAndWait(0, backup).sqlState()).isEqualTo("40001");
        assertThat(finishMigration().message()).isNull();
        cluster.waitUntil(
                TIMEOUT,
                () -> Strings.nullToEmpty(cluster.executeAndWait(0, backup).message()));
        assertThat(cluster.executeSql(0, backup)).containsExactly("1,400,20");
    }

    /** Returns the list that receives the rows of a feed. */
    private List<String> subscribe(String relation) {
        List<String> rows = new ArrayList<>();
        SqlClient subscriber = new SqlClient(cluster, 0);
        subscriber.setCopyListener(rows::add);
        subscriber.execute(
                List.of(new SqlClient.Statement("COPY (SUBSCRIBE " + relation + ") TO STDOUT (FORMAT csv)")),
                TIMEOUT,
                _ -> {});
        return rows;
    }

    /** Commits {@code ddl} with a constraint, and runs until the second check of the rows has failed. */
    private void startFailingMigration(String ddl) {
        execute(CREATE_PRICES);
        startMigration("BEGIN", ddl, "ALTER TABLE prices ADD CHECK (cents > 0)", "COMMIT");
        holdChange(CatalogChange.Provisional.class);
        execute("INSERT INTO prices VALUES (1, -5)");
        holdChange(CatalogChange.RevertProvisional.class);
    }

    /** Runs until the migration's node sends a change of {@code type}, which is dropped until the next call or {@link #finishMigration}. */
    private void holdChange(Class<? extends CatalogChange> type) {
        dropMessages((senderId, message) -> senderId == MIGRATION_NODE_ID
                && message instanceof ControllerMessage.Execute request
                && request.command() instanceof ControllerCommand.ChangeCatalog command
                && type.isInstance(command.change()));
        simulation.runUntil(() -> droppedMessageCount > 0, TIMEOUT);
    }

    private void dropMessages(BiPredicate<Integer, Message> isDropped) {
        droppedMessageCount = 0;
        simulation.network().setInterceptor((sender, _, message) -> {
            if (isDropped.test(
                    sender.nodeId(), message instanceof RpcEndpoint.Request request ? request.body() : message)) {
                droppedMessageCount++;
                return null;
            }
            return message;
        });
    }

    /** Runs each statement as a transaction of another session. */
    private void execute(String... statements) {
        for (String statement : statements) {
            cluster.executeSql(0, statement);
        }
    }

    private void migrate(String... statements) {
        assertThat(tryMigrate(statements).message()).isNull();
    }

    private Response tryMigrate(String... statements) {
        startMigration(statements);
        return finishMigration();
    }

    private void startMigration(String... statements) {
        migrationResponse = null;
        migration.execute(
                Stream.of(statements).map(SqlClient.Statement::new).toList(),
                TIMEOUT,
                response -> migrationResponse = response);
    }

    private Response finishMigration() {
        dropMessages((_, _) -> false);
        simulation.runUntil(() -> migrationResponse != null, TIMEOUT);
        return migrationResponse;
    }
}
