package io.lockstep.testing.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An UPDATE of the shard key column under {@code per_key} atomicity. */
class ShardKeyUpdateIT extends TwoSessionFixture {
    private static final String MOVE_ROWS = "UPDATE items SET owner = @ + id WHERE owner = @";
    private static final String ORIGINAL_ROWS = "0,1,a,7;0,2,null,7";

    @BeforeEach
    void insertItems() throws Exception {
        first.execute(
                "DROP TABLE IF EXISTS items CASCADE",
                "CREATE TABLE items (owner bigint, dropped int NOT NULL, id int, note text, PRIMARY KEY (owner, id))",
                bind("INSERT INTO items VALUES (@, 0, 1, 'a'), (@, 0, 2, NULL)"),
                "ALTER TABLE items DROP COLUMN dropped",
                "ALTER TABLE items ADD COLUMN quantity int DEFAULT 7");
    }

    @Test
    void movesRowsInTableAndView() throws Exception {
        first.execute("CREATE MATERIALIZED VIEW owners AS SELECT owner FROM items");

        try (PreparedStatement update = first.connection()
                .prepareStatement(
                        bind(
                                "UPDATE items SET owner = owner + id - ?, quantity = ? WHERE owner = @ RETURNING owner - @, id + ?"))) {
            update.setInt(1, 1);
            update.setInt(2, 8);
            update.setInt(3, 10);
            assertThat(SqlSession.format(update.executeQuery())).isEqualTo("0,11;1,12");
        }

        assertThat(queryItems()).isEqualTo("0,1,a,8;1,2,null,8");
        assertThat(first.query(bind("SELECT owner - @ FROM owners ORDER BY 1"))).isEqualTo("0;1");
    }

    @Test
    void constraintViolationAndRollbackWriteNothing() throws Exception {
        first.assertFails("23505", bind("UPDATE items SET owner = @ + 1, id = 1 WHERE owner = @"));
        first.assertFails("23502", bind("UPDATE items SET owner = NULL WHERE owner = @"));
        first.execute("BEGIN", bind(MOVE_ROWS), "ROLLBACK");
        first.execute("BEGIN", "SAVEPOINT s", bind(MOVE_ROWS), "ROLLBACK TO s", "COMMIT");

        assertThat(queryItems()).isEqualTo(ORIGINAL_ROWS);
    }

    @Test
    void lostDestinationFailsTheCommitBeforeAnyKeyCommits() throws Exception {
        first.execute("CREATE TABLE markers (id bigint PRIMARY KEY)");
        first.execute("BEGIN", bind(MOVE_ROWS), bind("INSERT INTO markers VALUES (@ + 2)"));
        second.execute("ALTER TABLE markers ADD COLUMN note text");

        first.assertFails("40001", "COMMIT");

        assertThat(queryItems()).isEqualTo(ORIGINAL_ROWS);
        assertThat(second.query(bind("SELECT id FROM items WHERE owner = @ FOR UPDATE")))
                .isEqualTo("1;2");
    }

    @Test
    void allowsChainedMovesButNotOfAParentWithChildrenOrUnderSingleKey() throws Exception {
        first.execute(bind("INSERT INTO entries (account, id) VALUES (@, 1)"));
        first.assertFails("23503", bind("UPDATE accounts SET id = @ + 7 WHERE id = @"), "foreign key");
        first.execute("BEGIN", bind(MOVE_ROWS));
        first.execute(bind("UPDATE items SET owner = @ + 5 WHERE owner = @ + 1"));
        assertThat(first.query(bind("SELECT count(*) FROM items WHERE owner = @ + 5")))
                .isEqualTo("1");
        first.execute("ROLLBACK", "SET lockstep.atomicity = 'single_key'");
        first.assertFails("25000", bind(MOVE_ROWS));

        assertThat(queryItems()).isEqualTo(ORIGINAL_ROWS);
    }

    @Test
    void changesKeyOfParentOnlyWithoutChildren() throws Exception {
        first.execute(
                "CREATE TABLE parents (id int PRIMARY KEY)",
                "CREATE TABLE children (id int PRIMARY KEY, parent int REFERENCES parents)",
                "INSERT INTO parents VALUES (1)",
                "INSERT INTO children VALUES (5, 1)",
                "UPDATE parents SET id = 1 WHERE id = 1");

        first.assertFails("23503", "UPDATE parents SET id = 2 WHERE id = 1", "children_parent_fkey");
        first.assertFails("25000", "INSERT INTO parents VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 2");
        first.execute("DELETE FROM children");
        assertThat(first.query("UPDATE parents SET id = 2 WHERE id = 1 RETURNING id"))
                .isEqualTo("2");
    }

    private String queryItems() throws SQLException {
        return first.query(bind("SELECT owner - @, id, note, quantity FROM items ORDER BY 1, 2"));
    }
}
