package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Several statements in one simple query. */
class QueryStringSimulationTest extends ScriptedSimulationBase {
    private ScriptedSession session;

    @BeforeEach
    void createTable() {
        session = startCluster();
        session.execute("CREATE TABLE orders (id int PRIMARY KEY)");
    }

    @Test
    void shownTokenCoversTheEarlierWrite() {
        session.execute("INSERT INTO orders VALUES (1)");
        String tokenBeforeWrite = session.execute("SHOW lockstep.token");
        String shownToken = session.execute("DELETE FROM orders WHERE id = 1; SHOW lockstep.token");
        assertThat(session.getReportedToken()).isNotEqualTo(tokenBeforeWrite);

        assertThat(shownToken).isEqualTo(session.getReportedToken());
    }

    @Test
    void errorRollsBackEarlierWritesAndDdl() {
        assertThat(session.query("INSERT INTO orders VALUES (1); CREATE TABLE notes (id int PRIMARY KEY); SELECT 1/0"))
                .isEqualTo("ERROR 22012");
        List<String> counts =
                List.of(session.query("SELECT count(*) FROM orders"), session.query("SELECT count(*) FROM notes"));

        knownBug.expectFailure("[\"1\", \"0\"]");
        assertThat(counts).containsExactly("0", "ERROR 42P01");
    }

    @Test
    void statementTimeoutAppliesToEachStatement() {
        session.execute("SET statement_timeout = '1s'");
        String result = session.query("SELECT pg_sleep(0.6); SELECT pg_sleep(0.6); SELECT 1");

        assertThat(result).isEqualTo("1");
    }

    @Test
    void statementTimeoutFollowsAnEarlierSet() {
        String result =
                session.query("SELECT pg_sleep(0.01); SET statement_timeout = '200ms'; SELECT pg_sleep(2); SELECT 1");

        assertThat(result).isEqualTo("ERROR 57014");
    }
}
