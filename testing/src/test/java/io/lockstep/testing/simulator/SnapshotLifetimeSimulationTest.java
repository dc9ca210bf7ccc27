package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When the snapshot of a cursor, a portal or a read-only transaction starts and ends. */
class SnapshotLifetimeSimulationTest extends ScriptedSimulationBase {
    private static final String QUERY = "SELECT id FROM orders WHERE id = 1";

    private ScriptedSession session;

    @BeforeEach
    void createTable() {
        session = startCluster();
        session.execute("CREATE TABLE orders (id int PRIMARY KEY)");
    }

    @ParameterizedTest
    @CsvSource({"BEGIN, WITH HOLD, ROLLBACK", "BEGIN; SAVEPOINT s, WITHOUT HOLD, ROLLBACK TO s"})
    void rollbackClosesItsCursors(String begin, String holdClause, String rollback) {
        session.execute(
                begin, "INSERT INTO orders VALUES (1)", "DECLARE c CURSOR " + holdClause + " FOR " + QUERY, rollback);
        String result = session.query("FETCH ALL c");

        assertThat(result).isEqualTo("ERROR 34000");
    }

    /** pg_dump locks its tables, reads the catalogs, and then copies the rows. */
    @ParameterizedTest
    @ValueSource(strings = {"latest", "session"})
    void catalogReadKeepsTheCutOfAReadOnlyTransaction(String consistency) {
        session.execute(
                "SET lockstep.read_consistency = '" + consistency + "'",
                "INSERT INTO orders VALUES (1)",
                "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY",
                "LOCK TABLE orders IN ACCESS SHARE MODE");
        openSession(1).execute("INSERT INTO orders VALUES (2)");
        runForSeconds(1);

        assertThat(session.query("SELECT tablename FROM pg_tables")).isEqualTo("orders");
        assertThat(session.query("TABLE orders")).isEqualTo("1");
    }

    @Test
    void rollbackKeepsOlderCursors() {
        session.execute(
                "INSERT INTO orders VALUES (1)",
                "DECLARE held CURSOR WITH HOLD FOR " + QUERY,
                "BEGIN; DECLARE c CURSOR FOR " + QUERY,
                "SAVEPOINT s; ROLLBACK TO s");
        assertThat(session.query("FETCH ALL c")).isEqualTo("1");
        session.execute("ROLLBACK");

        assertThat(session.query("FETCH ALL held")).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {QUERY, "SELECT id FROM orders", "SELECT id FROM order_list"})
    void portalTakesItsSnapshotAtBind(String sql) {
        session.execute(
                "INSERT INTO orders VALUES (1)",
                "CREATE MATERIALIZED VIEW order_list AS SELECT id FROM orders",
                "BEGIN");
        session.sendMessages(new FrontendMessages()
                .addParse("query", sql)
                .addBind("portal", "query")
                .addSync());
        assertThat(session.awaitResult()).isEmpty();
        openSession(1).execute("INSERT INTO orders VALUES (2)");
        runForSeconds(1);
        session.execute("DELETE FROM orders WHERE id = 1");
        session.sendMessages(new FrontendMessages().addExecute("portal", 100).addSync());
        String result = session.awaitResult();

        assertThat(result).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "WHERE id = 1", "WHERE id = 2"})
    void failingPortalAffectsItsTransactionOnlyIfItIsExecuted(String filter) {
        session.execute("INSERT INTO orders VALUES (1)");
        for (boolean isExecuted : new boolean[] {true, false}) {
            session.execute("BEGIN", "INSERT INTO orders VALUES (2)");
            session.sendMessages(new FrontendMessages()
                    .addParse("", "SELECT 1 / (id - id) FROM orders " + filter)
                    .addBind("portal", "")
                    .addSync());
            assertThat(session.awaitResult()).isEmpty();
            assertThat(session.query("SELECT id FROM orders WHERE id = 2")).isEqualTo("2");
            if (isExecuted) {
                session.sendMessages(
                        new FrontendMessages().addExecute("portal", 0).addSync());
                assertThat(session.awaitResult()).isEqualTo("ERROR 22012");
            }
            session.execute("COMMIT");

            assertThat(session.query("SELECT count(*) FROM orders")).isEqualTo(isExecuted ? "1" : "2");
        }
    }

    @Test
    void boundPortalJoinsAReadOnlyTransaction() {
        session.execute("INSERT INTO orders VALUES (1)");
        session.sendMessages(new FrontendMessages()
                .addParse("query", "SELECT id FROM orders")
                .addBind("portal", "query")
                .addParse("begin", "BEGIN READ ONLY")
                .addBind("", "begin")
                .addExecute("", 0)
                .addExecute("portal", 0)
                .addSync());

        assertThat(session.awaitResult()).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"REFRESH MATERIALIZED VIEW order_list", "ALTER SYSTEM SET view_partitions = 2"})
    void readOnlyTransactionOutlivesARebuild(String rebuild) {
        session.execute(
                "INSERT INTO orders VALUES (1)",
                "CREATE MATERIALIZED VIEW order_list AS SELECT id FROM orders",
                "BEGIN READ ONLY",
                "SELECT id FROM order_list");
        openSession(1).execute(rebuild);
        runForSeconds(20);
        String result = session.query("SELECT id FROM order_list");

        assertThat(result).isEqualTo("1");
    }

    @Test
    void replacedGenerationIsRemovedAfterItsLastReader() {
        session.execute(
                "INSERT INTO orders VALUES (1)",
                "CREATE MATERIALIZED VIEW order_list AS SELECT id FROM orders",
                "BEGIN READ ONLY",
                "SELECT id FROM order_list");
        ScriptedSession other = openSession(1);
        other.execute(
                "DELETE FROM orders", "REFRESH MATERIALIZED VIEW order_list", "REFRESH MATERIALIZED VIEW order_list");
        runForSeconds(120);
        assertThat(session.query("SELECT id FROM order_list")).isEqualTo("1");
        assertThat(simulation.node(0).disk().list("views")).hasSize(2);

        session.execute("COMMIT");
        runForSeconds(5);

        assertThat(simulation.node(0).disk().list("views")).hasSize(1);
    }

    /** Keys with a long common prefix fill the directories, of which either view's would fit alone. */
    @Test
    void droppedViewReleasesItsMemoryBeforeALiveViewFails() {
        String query = "SELECT repeat('x', 300000) || id::text AS body, id FROM ";
        session.execute(
                "SET lockstep.atomicity = 'per_key'",
                "CREATE TABLE documents (id int PRIMARY KEY)",
                "INSERT INTO orders SELECT generate_series(1, 14)",
                "CREATE MATERIALIZED VIEW dropped AS " + query + "orders",
                "CREATE MATERIALIZED VIEW live AS " + query + "documents");
        openSession(1).execute("BEGIN READ ONLY", "SELECT count(id) FROM dropped");
        session.execute("DROP MATERIALIZED VIEW dropped", "INSERT INTO documents SELECT generate_series(1, 22)");
        runForSeconds(30);

        assertThat(session.query("SELECT count(id) FROM live")).isEqualTo("22");
        assertThat(simulation.node(0).disk().list("views")).hasSize(1);
    }

    @Test
    void readOnlyTransactionOutlivesTheDrainOfItsOnlyReplica() {
        session = startCluster(4);
        session.execute(
                "ALTER SYSTEM SET view_replicas = 1",
                "ALTER SYSTEM SET history_retention_seconds = 5",
                "CREATE TABLE orders (id int PRIMARY KEY)",
                "INSERT INTO orders VALUES (1)",
                "CREATE MATERIALIZED VIEW order_list AS SELECT id FROM orders");
        int drainedId = session.queryInt("SELECT node_id FROM lockstep.nodes WHERE hosted_roles LIKE '%view%'");
        session.execute("BEGIN READ ONLY", "SELECT id FROM order_list");
        ScriptedSession other = openSession(1);
        other.execute("DELETE FROM orders");
        // A new replica can no longer replay the pinned cut.
        runForSeconds(90);
        other.execute("ALTER SYSTEM SET drain_node = " + drainedId);
        runForSeconds(40);

        assertThat(session.query("SELECT id FROM order_list")).isEqualTo("1");
        session.execute("COMMIT");
        runForSeconds(10);
        assertThat(other.execute("SELECT hosted_roles FROM lockstep.nodes WHERE node_id = " + drainedId))
                .isEmpty();
    }
}
