package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code TRUNCATE ... RESTART IDENTITY}, which must never let a sequence repeat the id of a row that exists. */
final class RestartIdentitySimulationTest extends ScriptedSimulationBase {
    private static final String INSERT = "INSERT INTO t DEFAULT VALUES RETURNING id";

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void restartsOnEveryNodeAndRollsBackWithTheRows(int cacheSize) {
        ScriptedSession session = startCluster();
        ScriptedSession other = openSession(1);
        session.execute(
                "CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY (START 10 CACHE " + cacheSize + ") PRIMARY KEY)");
        session.execute("INSERT INTO t SELECT FROM generate_series(1, 50)");

        session.execute("BEGIN", "TRUNCATE t RESTART IDENTITY");
        assertThat(session.query("SELECT nextval('t_id_seq')")).isEqualTo("10");
        assertThat(session.query(INSERT)).isEqualTo("11");
        other.sendQuery(INSERT);
        runForSeconds(1);
        session.execute("ROLLBACK");
        assertThat(Integer.parseInt(other.awaitResult())).isGreaterThanOrEqualTo(60);
        assertThat(Integer.parseInt(session.query(INSERT))).isGreaterThanOrEqualTo(60);

        for (int i = 0; i < 2; i++) {
            session.execute("TRUNCATE t RESTART IDENTITY", "ALTER SEQUENCE t_id_seq AS bigint");
            assertThat(other.query(INSERT)).isEqualTo("10");
            assertThat(session.query(INSERT)).isEqualTo("11");
        }
        session.execute("TRUNCATE t CONTINUE IDENTITY");
        assertThat(session.query(INSERT)).isEqualTo("12");
        session.execute("SELECT setval('t_id_seq', 500)");
        assertThat(other.query(INSERT)).isEqualTo("501");
        assertThat(other.query("SELECT last_value FROM t_id_seq")).isEqualTo("501");
    }

    @Test
    void idFromBeforeTheRestartDoesNotEnterTheEmptiedTable() {
        ScriptedSession session = startCluster();
        ScriptedSession blocker = openSession(1);
        session.execute("CREATE TABLE t (id serial PRIMARY KEY)", INSERT);
        blocker.execute("BEGIN", "INSERT INTO t VALUES (2)");
        session.sendQuery(INSERT);
        runForSeconds(1);
        assertThat(session.hasResponse()).isFalse();

        openSession(2).execute("TRUNCATE t RESTART IDENTITY");
        blocker.execute("ROLLBACK");

        assertThat(session.awaitResult()).isEqualTo("ERROR 40001");
        assertThat(session.execute(INSERT, INSERT)).isEqualTo("2");
    }

    @Test
    void restartsOnlyOwnedSequencesOfTheTruncatedTables() {
        ScriptedSession session = startCluster();
        session.execute(
                "CREATE SEQUENCE shared",
                "CREATE TABLE t (id serial PRIMARY KEY, number int DEFAULT nextval('shared'))",
                "CREATE TABLE child (id int PRIMARY KEY, parent_id int REFERENCES t)",
                "CREATE SEQUENCE child_ids",
                "ALTER SEQUENCE child_ids OWNED BY child.id",
                INSERT,
                "INSERT INTO child VALUES (nextval('child_ids'), 1)");

        assertThat(session.query("TRUNCATE t RESTART IDENTITY CASCADE; " + INSERT + " + 10 * number"))
                .isEqualTo("21");
        assertThat(session.query("SELECT nextval('child_ids')")).isEqualTo("1");
    }
}
