package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Adding a primary key moves every row, and must lose none to a concurrent write or a crash. */
final class PrimaryKeyChangeSimulationTest extends ScriptedSimulationBase {
    private static final String[] SETUP = {
        "CREATE TABLE t (k int, v int)",
        "CREATE MATERIALIZED VIEW total AS SELECT count(*), sum(k) FROM t",
        "CREATE MATERIALIZED VIEW copy AS SELECT k, v FROM t",
        "INSERT INTO t SELECT g, 0 FROM generate_series(1, 100) g"
    };

    @ParameterizedTest
    @ValueSource(strings = {"ALTER TABLE t ADD PRIMARY KEY (k)", "BEGIN; ALTER TABLE t ADD PRIMARY KEY (k); COMMIT"})
    void keepsEveryAcknowledgedRow(String alteration) {
        ScriptedSession session = startCluster();
        session.execute(SETUP);
        ScriptedSession writer = openSession(1);
        ScriptedSession other = openSession(2);
        delayMessagesFrom(0, Duration.ofMillis(5));

        session.sendQuery(alteration);
        int rowCount = 100;
        while (!session.hasResponse()) {
            writer.execute("INSERT INTO t VALUES (" + ++rowCount + ", 0)");
            other.execute("ALTER DATABASE lockstep SET unrelated.number = " + rowCount);
        }

        assertThat(session.awaitResult()).isEmpty();
        assertThat(rowCount).isGreaterThan(100);
        String expected = rowCount + "," + rowCount * (rowCount + 1) / 2;
        assertThat(writer.execute("SELECT count(*), sum(k) FROM t")).isEqualTo(expected);
        assertThat(writer.execute("TABLE total")).isEqualTo(expected);
        assertThat(writer.execute("SELECT count(*), sum(k) FROM copy")).isEqualTo(expected);
        assertThat(writer.query("INSERT INTO t VALUES (1, 1)")).isEqualTo("ERROR 23505");
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 100, 200, 300, 450, 600, 800, 1200})
    void crashLeavesTheOldOrTheNewTable(int delayMillis) {
        ScriptedSession session = startClusterWithGateway();
        session.execute(SETUP);
        delayMessagesFrom(GATEWAY_ID, Duration.ofMillis(20));

        session.sendQuery("ALTER TABLE t ADD PRIMARY KEY (k)");
        simulation.runFor(Duration.ofMillis(delayMillis));
        crashGateway();

        ScriptedSession reader = openSession(0);
        assertThat(reader.execute("SELECT tablename FROM pg_tables")).isEqualTo("t");
        assertThat(reader.execute("SELECT count(*), sum(k) FROM t")).isEqualTo("100,5050");
        assertThat(reader.execute("TABLE total")).isEqualTo("100,5050");
        boolean hasKey = reader.queryInt("SELECT count(*) FROM pg_constraint") == 1;
        assertThat(reader.query("INSERT INTO t VALUES (1, 1)")).isEqualTo(hasKey ? "ERROR 23505" : "");
    }
}
