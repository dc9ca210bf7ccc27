package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.simulation.SimulatedNetwork;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that is running when another session changes the schema behaves as if it had started afterwards. */
class StatementRestartSimulationTest extends ScriptedSimulationBase {
    private static final String ADD_COLUMN = "ALTER TABLE prices ADD tax int DEFAULT 7";

    private ScriptedSession session;
    private ScriptedSession migration;

    @BeforeEach
    void createTable() {
        session = startClusterWithGateway();
        migration = openSession(0);
        session.execute("CREATE TABLE prices (id int PRIMARY KEY, cents int)", "INSERT INTO prices VALUES (1, 100)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM prices",
                "SELECT * FROM prices WHERE id = 1",
                "SET lockstep.wait_timeout = '5s'; SELECT * FROM prices ORDER BY id"
            })
    void simpleQueryGainsAColumnThatIsAddedDuringItsRead(String sql) {
        delayNextRequests();
        session.sendQuery(sql);
        migration.execute(ADD_COLUMN);

        assertThat(session.awaitResult()).isEqualTo("1,100,7");
        assertThat(session.getDescribedColumnCounts()).containsExactly(3);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''   | PORTAL    | false | 3 | 1,100,7
            ''   | PORTAL    | true  | 2 | ERROR 40001
            ''   | STATEMENT | false | 2 | ERROR 0A000
            page | PORTAL    | false | 2 | ERROR 0A000
            """)
    void columnsChangeOnlyIfTheClientCannotKnowThem(
            String statementName,
            FrontendMessages.Target target,
            boolean isFlushed,
            int expectedColumnCount,
            String expectedResult) {
        delayNextRequests();
        FrontendMessages messages = new FrontendMessages()
                .addParse(statementName, "SELECT * FROM prices")
                .addBind("", statementName)
                .addDescribe(target, "");
        session.sendMessages(
                (isFlushed ? messages.addFlush() : messages).addExecute("", 0).addSync());
        migration.execute(ADD_COLUMN);

        assertThat(session.awaitResult()).isEqualTo(expectedResult);
        assertThat(session.getDescribedColumnCounts()).containsExactly(expectedColumnCount);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO orders (note) VALUES ('') RETURNING id | ROLLBACK | 1
            INSERT INTO orders (note) VALUES ('') RETURNING id | COMMIT   | 50
            SELECT setval('orders_id_seq', 9)                  | ROLLBACK | 9
            """)
    void sequenceCallWaitsForAnUncommittedDrop(String sql, String ending, String expectedResult) {
        session.execute("CREATE TABLE orders (id serial PRIMARY KEY, note text)");
        delayNextRequests();
        session.sendQuery(sql);
        migration.execute(
                "BEGIN",
                "DROP TABLE orders",
                "CREATE TABLE orders (id int PRIMARY KEY DEFAULT 50, note text)",
                "INSERT INTO orders VALUES (2, '')");
        runForSeconds(1);
        migration.execute(ending);

        assertThat(session.awaitResult()).isEqualTo(expectedResult);
    }

    @ParameterizedTest
    @CsvSource({"ROLLBACK, 9", "COMMIT, ERROR 23503"})
    void shardKeyUpdateWaitsForAnUncommittedForeignKey(String ending, String expectedResult) {
        session.execute("SET lockstep.atomicity = 'per_key'");
        migration.execute(
                "BEGIN", "CREATE TABLE offers (id int PRIMARY KEY REFERENCES prices)", "INSERT INTO offers VALUES (1)");
        session.sendQuery("UPDATE prices SET id = 9 WHERE id = 1 RETURNING id");
        runForSeconds(1);
        migration.execute(ending);

        assertThat(session.awaitResult()).isEqualTo(expectedResult);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET lockstep.atomicity = per_key; CREATE SEQUENCE ids",
                "CREATE SEQUENCE ids",
                "DROP SEQUENCE IF EXISTS ids"
            })
    void lockTimeoutRollsBackTheDdlBeforeItsBlock(String ddl) {
        session.execute("BEGIN", "UPDATE prices SET cents = 200 WHERE id = 1");
        migration.execute("SET lock_timeout = '1s'");

        assertThat(migration.query(ddl + "; BEGIN; UPDATE prices SET cents = 300 WHERE id = 1; COMMIT"))
                .isEqualTo("ERROR 55P03");
        migration.execute("ROLLBACK");
        assertThat(migration.query("SELECT nextval('ids')")).isEqualTo("ERROR 42P01");
    }

    /** Lets the migration overtake what {@link #session} asks of the shards and the controller. */
    private void delayNextRequests() {
        SimulatedNetwork network = simulation.network();
        long releaseNanos = simulation.nowNanos() + Duration.ofMillis(500).toNanos();
        network.setInterceptor((sender, destination, message) -> {
            long delayNanos = releaseNanos - simulation.nowNanos();
            if (sender.nodeId() != GATEWAY_ID || delayNanos <= 0 || message instanceof FeedMessage) {
                return message;
            }
            simulation.schedule(delayNanos, () -> network.deliver(sender, destination, message));
            return null;
        });
    }
}
