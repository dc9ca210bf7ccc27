package io.lockstep.testing.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.sql.SQLException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Constraints on existing rows, upserts, and transactions that mix schema and row changes. */
class MigrationIT extends TwoSessionFixture {
    @Test
    void upsertRefusesDuplicatesInSeparateRequests() throws Exception {
        first.assertFails(
                "21000",
                bind(
                        "INSERT INTO entries SELECT @, i % 5000, 'a' FROM generate_series(0, 5000) i ON CONFLICT (account, id) DO UPDATE SET note = 'b'"));
        first.execute("SET lockstep.atomicity = 'per_key'");
        String upsert = " ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + excluded.balance";
        first.assertFails("21000", bind("INSERT INTO accounts VALUES (@, 1), (@ + 1, 1), (@, 1)" + upsert));
        first.execute(bind("INSERT INTO accounts VALUES (@, 1), (@ + 1, 1)" + upsert));

        assertThat(first.query(bind("SELECT count(*) FROM entries WHERE account = @")))
                .isEqualTo("0");
        assertThat(first.query(bind("SELECT balance FROM accounts WHERE id >= @ ORDER BY id")))
                .isEqualTo("101;1");
    }

    @Test
    void constraintsThatRaceWithAViolatingWriteAreAllOrNothing() throws Exception {
        Multiset<Boolean> outcomes = HashMultiset.create();
        // The winner of a round starts later in the next, so the rounds converge on the race at any machine speed.
        int insertDelayMillis = 0;
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            while (Math.min(outcomes.count(true), outcomes.count(false)) < 8) {
                assertThat(outcomes).as("rounds by whether the INSERT won").hasSizeLessThan(200);
                String table = "raced_" + outcomes.size();
                int commitDelayMillis = Math.max(0, -insertDelayMillis);
                first.execute(
                        "CREATE TABLE " + table + " (id int PRIMARY KEY)",
                        "BEGIN",
                        "ALTER TABLE " + table + " ADD CHECK (id > 0)",
                        "ALTER TABLE " + table + " ADD CHECK (id < 9)");
                Future<Boolean> isAltered = executor.submit(() -> {
                    Thread.sleep(commitDelayMillis);
                    return executeUnlessViolated(first, "COMMIT");
                });
                Thread.sleep(Math.max(0, insertDelayMillis));
                boolean isInserted = executeUnlessViolated(second, "INSERT INTO " + table + " VALUES (-1)");

                assertThat(isAltered.get()).isNotEqualTo(isInserted);
                assertThat(first.query("SELECT count(*) FROM pg_constraint WHERE contype = 'c' AND conrelid = '" + table
                                + "'::regclass"))
                        .isEqualTo(isInserted ? "0" : "2");
                outcomes.add(isInserted);
                insertDelayMillis += isInserted ? 3 : -3;
            }
        }
    }

    @Test
    void rollbackDropsAddedColumnsWithBinaryDefaults() throws Exception {
        first.execute("CREATE TABLE files (id int PRIMARY KEY)", "INSERT INTO files VALUES (1)");
        first.execute(
                "BEGIN",
                "ALTER TABLE files ADD content bytea DEFAULT 'a'",
                "ALTER TABLE files ADD parts bytea[] DEFAULT '{a}'",
                "SELECT * FROM files",
                "ROLLBACK");

        assertThat(first.query("SELECT * FROM files")).isEqualTo("1");
    }

    @Test
    void rollbackNeverRestoresAConstraintThatWasNotEnforced() throws Exception {
        first.execute("BEGIN", "ALTER TABLE accounts DROP CONSTRAINT accounts_balance_check");
        first.execute(bind("UPDATE accounts SET balance = -1 WHERE id = @"));
        second.execute("SET lockstep.wait_timeout = '200ms'");
        second.assertFails("55P03", bind("INSERT INTO accounts VALUES (@ + 1, -1)"));

        first.execute("ROLLBACK");
        second.execute("RESET ALL");
        assertThat(second.query("SELECT count(*) FROM accounts WHERE balance < 0"))
                .isEqualTo("0");
        second.assertFails("23514", bind("UPDATE accounts SET balance = -1 WHERE id = @"));
    }

    @Test
    void ddlMayFollowAWriteOfItsTable() throws Exception {
        first.execute(
                "BEGIN",
                "CREATE TABLE parents (id int PRIMARY KEY)",
                "INSERT INTO parents VALUES (1)",
                "CREATE TABLE children (id int PRIMARY KEY REFERENCES parents)");
        first.execute("INSERT INTO children VALUES (1)");
        first.assertFails("23503", "INSERT INTO children VALUES (2)");

        first.execute(
                "ROLLBACK",
                "CREATE TABLE unrelated (id bigint PRIMARY KEY)",
                "BEGIN",
                bind("UPDATE accounts SET balance = 1 WHERE id = @"),
                "ALTER TABLE unrelated ADD level int",
                bind("INSERT INTO unrelated VALUES (@, 2)"),
                "COMMIT");
        first.execute(
                "BEGIN",
                bind("UPDATE accounts SET balance = 3 WHERE id = @"),
                "ALTER TABLE unrelated ADD CHECK (level > 2)");
        first.assertFails("23514", "COMMIT");

        assertThat(first.query("SELECT balance, level FROM accounts JOIN unrelated USING (id)"))
                .isEqualTo("1,2");
    }

    @Test
    void violatedNewConstraintRollsBackTheRowsBeforeIt() throws Exception {
        first.execute(
                "BEGIN",
                bind("UPDATE accounts SET balance = 5000 WHERE id = @"),
                "ALTER TABLE accounts ADD CHECK (balance < 5000)");

        first.assertFails("23514", "COMMIT");

        assertThat(first.query(bind("SELECT balance FROM accounts WHERE id = @")))
                .isEqualTo("100");
    }

    @Test
    void setvalRefusesAValueFromWhichTheSequenceCannotContinue() throws Exception {
        first.execute("CREATE SEQUENCE pooled INCREMENT 50");

        first.assertFails("0A000", "SELECT setval('pooled', 1234)", "1251");
        assertThat(first.query("SELECT setval('pooled', 1251), nextval('pooled')"))
                .isEqualTo("1251,1301");
    }

    @Test
    void rollbackLeavesNothingCommitted() throws Exception {
        try (java.sql.Statement statement = first.connection().createStatement()) {

            first.execute("CREATE TABLE kept (id int PRIMARY KEY CHECK (id > 0))");
            assertThatThrownBy(() -> statement.execute(
                            "ALTER TABLE kept DROP CONSTRAINT kept_id_check; INSERT INTO kept VALUES (0);"
                                    + " CREATE SEQUENCE kept_ids; INSERT INTO kept VALUES (-1); SELECT 1 / 0"))
                    .hasMessageContaining("division by zero");
            assertThat(first.query("TABLE kept")).isEmpty();
            first.assertFails("23514", "INSERT INTO kept VALUES (0)");

            first.execute(
                    "SET lockstep.atomicity = 'per_key'",
                    "BEGIN",
                    "INSERT INTO kept VALUES (1)",
                    "ALTER TABLE kept ADD level int",
                    "INSERT INTO kept VALUES (2, 2)");
            statement.execute("ROLLBACK");
            assertThat(first.query("TABLE kept")).isEmpty();
        }
    }

    @Test
    void othersCannotWriteWhatARollbackWouldDiscard() throws Exception {
        first.execute("BEGIN", "CREATE TABLE pending (id int PRIMARY KEY)", "INSERT INTO pending VALUES (1)");
        second.execute("SET lockstep.wait_timeout = '500ms'");
        second.assertFails("55P03", "INSERT INTO pending VALUES (2)", "open transaction");

        first.execute("COMMIT");
        second.execute("RESET ALL", "INSERT INTO pending VALUES (2)");
        assertThat(second.query("SELECT count(*) FROM pending WHERE id IN (1, 2)"))
                .isEqualTo("2");
    }

    @Test
    void othersCannotAlterOrBuildOnWhatARollbackWouldRestore() throws Exception {
        first.execute(
                "CREATE TABLE pinned (id int PRIMARY KEY)",
                "BEGIN",
                "ALTER TABLE pinned ADD CHECK (id > 0)",
                "TABLE pinned");
        second.execute("SET lockstep.wait_timeout = '200ms'");

        second.assertFails("55P03", "ALTER TABLE pinned ADD note text");
        second.assertFails("55P03", "CREATE MATERIALIZED VIEW pinned_ids AS SELECT id FROM pinned");
        second.execute("RESET ALL", "INSERT INTO pinned VALUES (1)");

        first.execute("ROLLBACK");
        second.execute("INSERT INTO pinned VALUES (-1)", "ALTER TABLE pinned ADD note text");
    }

    @Test
    void failedCommitRestoresTheUsers() throws Exception {
        first.execute(
                "CREATE TABLE grants (id int PRIMARY KEY)",
                "BEGIN",
                "CREATE USER reporter PASSWORD 'secret'",
                "INSERT INTO grants VALUES (1)");
        second.execute("ALTER TABLE grants ADD note text");

        first.assertFails("40001", "COMMIT");
        first.assertFails("42704", "DROP USER reporter");
    }

    @Test
    void nodeRestartReleasesItsTableLocks() throws Exception {
        first.execute("BEGIN", "CREATE TABLE abandoned (id int PRIMARY KEY)", "TABLE abandoned");
        cluster.killNode(0);
        cluster.startStoppedNodes();

        second.execute("CREATE TABLE abandoned (id int PRIMARY KEY)");
        assertThat(second.query("INSERT INTO abandoned VALUES (1) RETURNING id"))
                .isEqualTo("1");
    }

    private static boolean executeUnlessViolated(SqlSession session, String sql) {
        try {
            session.execute(sql);
            return true;
        } catch (SQLException e) {
            assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo("23514");
            return false;
        }
    }
}
