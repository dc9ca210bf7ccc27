package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Covers what the comparison of one session with PostgreSQL does not: other sessions and maintained views. */
class PlainViewSimulationTest extends ScriptedSimulationBase {
    private ScriptedSession session;

    @BeforeEach
    void createViews() {
        session = startCluster();
        session.execute(
                "CREATE TABLE items (id int PRIMARY KEY, price int)",
                "INSERT INTO items VALUES (1, 10), (2, 20), (3, 30)",
                "CREATE VIEW cheap AS SELECT id, price FROM items WHERE price < 15",
                "CREATE VIEW total AS SELECT sum(price) AS price FROM cheap");
    }

    @Test
    void otherSessionsNeverSeeAnUncommittedDefinition() {
        ScriptedSession reader = openSession(1);
        session.execute("BEGIN", "CREATE OR REPLACE VIEW cheap AS SELECT id, price FROM items");
        runForSeconds(1);

        reader.sendQuery("SELECT * FROM total");
        runForSeconds(1);
        session.execute("ROLLBACK");

        assertThat(reader.awaitResult()).isEqualTo("10");
    }

    @Test
    void materializedViewFollowsThePlainViewBelowIt() {
        session.execute(
                "CREATE MATERIALIZED VIEW stored AS SELECT * FROM total",
                "CREATE OR REPLACE VIEW cheap AS SELECT id, price FROM items WHERE price < 25",
                "UPDATE items SET price = 11 WHERE id = 1");
        assertThat(session.execute("SELECT * FROM stored")).isEqualTo("31");

        assertThat(session.query("CREATE OR REPLACE VIEW cheap AS SELECT id, price FROM items WHERE random() < 2"))
                .isEqualTo("ERROR 0A000");

        assertThat(session.execute("SELECT * FROM total")).isEqualTo("31");
        assertThat(session.execute("SELECT lockstep.verify('stored') ->> 'mismatch_count'"))
                .isEqualTo("0");
    }

    @Test
    void pageOfAPlainViewIsAnIndexRange() {
        session.execute(
                "CREATE MATERIALIZED VIEW stored AS SELECT price, id FROM items",
                "CREATE INDEX ON stored (price, id DESC)",
                "CREATE VIEW page AS SELECT price, id, id * 2 AS doubled FROM stored");

        assertThat(session.execute("EXPLAIN SELECT * FROM page WHERE price = 10 ORDER BY id DESC LIMIT 5"))
                .contains("index range")
                .doesNotContain("followed by a sort");
    }

    @Test
    void forUpdateLocksTheRowsOfItsTable() {
        session.execute("BEGIN", "SELECT * FROM cheap FOR UPDATE");

        assertThat(openSession(1).query("SELECT * FROM items WHERE id = 1 FOR UPDATE NOWAIT"))
                .isEqualTo("ERROR 55P03");
    }
}
