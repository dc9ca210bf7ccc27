package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** What a cluster enforces for {@code lockstep follow}. */
final class FollowedTableSimulationTest extends ScriptedSimulationBase {
    @Test
    void onlyTheFollowerChangesAFollowedTable() {
        ScriptedSession follower = startCluster();
        follower.execute(
                "SET lockstep.follower = on",
                "CREATE TABLE t (k int PRIMARY KEY, v int)",
                "ALTER TABLE t SET (followed = true)",
                "INSERT INTO t VALUES (1, 10)");
        ScriptedSession other = openSession(1);

        for (String sql : List.of(
                "INSERT INTO t VALUES (2, 20)",
                "UPDATE t SET v = 0",
                "DELETE FROM t WHERE k = 1",
                "COPY t FROM STDIN",
                "TRUNCATE t",
                "DROP TABLE t",
                "ALTER TABLE t RENAME TO u",
                "ALTER TABLE t DROP COLUMN v",
                "ALTER TABLE t ADD CHECK (v > 0)",
                "CREATE UNIQUE INDEX ON t (k, v)")) {
            assertThat(other.query(sql)).as(sql).isEqualTo("ERROR 55000");
        }
        other.execute("CREATE INDEX ON t (k, v)", "CREATE MATERIALIZED VIEW total AS SELECT sum(v) FROM t");
        other.execute("ALTER TABLE t SET (followed = false)", "INSERT INTO t VALUES (2, 20)");

        assertThat(other.execute("TABLE total")).isEqualTo("30");
    }

    @Test
    void readerWaitsForAnLsnAndThenSeesItsRows() {
        ScriptedSession follower = startCluster();
        assertThat(follower.query("SELECT lockstep.wait_for_lsn('0/1')")).isEqualTo("ERROR 55000");
        follower.execute(
                "SET lockstep.follower = on",
                "CREATE SCHEMA lockstep_follow",
                "CREATE TABLE lockstep_follow.progress (name text PRIMARY KEY, applied_lsn text)",
                "ALTER TABLE lockstep_follow.progress SET (followed = true)",
                "INSERT INTO lockstep_follow.progress VALUES ('source', '0/FF')",
                "CREATE TABLE t (k int PRIMARY KEY)",
                "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t");
        ScriptedSession reader = openSession(1);
        assertThat(reader.query("SELECT lockstep.wait_for_lsn('FF')")).isEqualTo("ERROR 22P02");
        assertThat(reader.query("SELECT lockstep.wait_for_lsn('1/0')")).isEqualTo("ERROR 55P03");

        reader.sendQuery("SELECT lockstep.wait_for_lsn('1/0'); TABLE total");
        runForSeconds(1);
        assertThat(reader.hasResponse()).isFalse();
        follower.execute("INSERT INTO t VALUES (1), (2); UPDATE lockstep_follow.progress SET applied_lsn = '1/0'");

        assertThat(reader.awaitResult()).isEqualTo("2");
    }
}
