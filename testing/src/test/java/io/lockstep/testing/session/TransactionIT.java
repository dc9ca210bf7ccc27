package io.lockstep.testing.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransactionIT extends TwoSessionFixture {

    /** Each script is repeated, because a page read bypasses the transaction only once its plan is cached. */
    @Test
    void pageReadBelongsToTheImplicitTransactionThatFollowsIt() throws Exception {
        String pageRead = bind("SELECT balance FROM balances WHERE id = @");
        String update = bind("UPDATE accounts SET balance = 1 WHERE id = @");
        first.execute("SET default_transaction_isolation = 'serializable'");
        for (int count = 0; count < 3; count++) {
            first.assertFails("25001", pageRead + "; BEGIN READ ONLY");
            first.execute("ROLLBACK");
            first.assertFails("25000", pageRead + ";" + update);
            first.execute(pageRead, update);
        }
    }

    @Test
    void pageReadLeavesNoTimestampToTheNextTransaction() throws Exception {
        for (String condition : List.of("balance <> 12345", "now() > '2001-01-01'", "now() > '2001-01-01'")) {
            first.execute(bind("SELECT balance FROM balances WHERE id = @ AND " + condition));
            String laterTime = second.query("SELECT now()");

            assertThat(first.query("SELECT now() >= '" + laterTime + "'")).isEqualTo("t");
        }
    }

    @Test
    void secondShardKeyValueWritesNothingUnderSingleKey() throws Exception {
        first.execute("SET lockstep.atomicity = 'single_key'");
        first.assertFails("25000", bind("INSERT INTO accounts VALUES (@ + 1, 0), (@ + 2, 0)"), "lockstep.atomicity");
        first.execute("BEGIN", bind("DELETE FROM accounts WHERE id = @"));
        first.assertFails("25000", bind("INSERT INTO accounts VALUES (@ + 1, 0)"));
        first.execute("ROLLBACK");

        assertThat(first.query(bind("SELECT id - @ FROM accounts WHERE id >= @")))
                .isEqualTo("0");
    }

    @Test
    void uncommittedWritesShowInOwnTableReadsOnly() throws Exception {
        first.execute("BEGIN", bind("UPDATE accounts SET balance = 1 WHERE id = @"));

        assertThat(first.query(bind("SELECT balance FROM accounts WHERE id = @")))
                .isEqualTo("1");
        assertThat(first.query(bind("SELECT sum(balance) FROM accounts WHERE id >= @")))
                .isEqualTo("1");
        assertThat(first.query(bind("SELECT balance FROM balances WHERE id = @")))
                .isEqualTo("100");
        assertThat(second.query(bind("SELECT balance FROM accounts WHERE id = @")))
                .isEqualTo("100");
    }

    @Test
    void forUpdateLocksTheKeyUntilTheClientDisconnects() throws Exception {
        first.execute("BEGIN", bind("SELECT * FROM accounts WHERE id = @ FOR UPDATE"));
        second.execute("SET lock_timeout = 100");
        second.assertFails("55P03", bind("UPDATE accounts SET balance = 1 WHERE id = @"));
        second.execute("RESET lock_timeout", "SET statement_timeout = 100");
        second.assertFails("57014", bind("UPDATE accounts SET balance = 2 WHERE id = @"));

        first.close();

        second.execute("RESET ALL");
        assertThat(second.query(bind("UPDATE accounts SET balance = balance + 1 WHERE id = @ RETURNING balance")))
                .isEqualTo("101");
    }

    @Test
    void serializableTransactionIsConfinedToOneKey() throws Exception {
        for (String access : List.of(
                "SELECT * FROM accounts WHERE id = @ + 1",
                "SELECT * FROM balances WHERE id = @",
                "SELECT count(*) FROM accounts")) {
            first.execute("BEGIN ISOLATION LEVEL SERIALIZABLE", bind("INSERT INTO entries VALUES (@, 1, 'a')"));
            assertThat(first.query(
                            bind("SELECT note, balance FROM entries e, accounts a WHERE a.id = @ AND e.account = @")))
                    .isEqualTo("a,100");
            first.assertFails("25000", bind(access));
            first.execute("ROLLBACK");
        }
    }

    @Test
    void serializableWriteOutsideABlockMayReadItsOwnKey() throws Exception {
        first.execute("SET default_transaction_isolation = 'serializable'");

        assertThat(first.query(bind("INSERT INTO entries SELECT id, balance FROM accounts WHERE id = @ RETURNING id")))
                .isEqualTo("100");
        first.assertFails("25000", bind("INSERT INTO entries SELECT id, 1 FROM balances WHERE id = @"));
    }

    @Test
    void tableScanOfAWriteIncludesTheWritesOfOtherSessions() throws Exception {
        for (int id = 0; id < 100; id++) {
            second.execute(bind("UPDATE accounts SET balance = " + id + " WHERE id = @"));
            String source = id % 2 == 0
                    ? "SELECT id, balance FROM accounts WHERE id >= @"
                    : "VALUES (@, (SELECT balance FROM accounts WHERE id >= @))";

            assertThat(first.query(bind("INSERT INTO entries " + source + " RETURNING id")))
                    .isEqualTo(Integer.toString(id));
        }
    }

    @Test
    void rollbackToSavepointKeepsTheLockOfASerializableRead() throws Exception {
        first.execute(
                "BEGIN ISOLATION LEVEL SERIALIZABLE",
                "SAVEPOINT s",
                bind("SELECT balance FROM accounts WHERE id = @"),
                bind("UPDATE accounts SET balance = 1 WHERE id = @"),
                "ROLLBACK TO s");

        second.execute("SET lock_timeout = 100");
        second.assertFails("55P03", bind("UPDATE accounts SET balance = 2 WHERE id = @"));
        first.assertFails("25000", bind("SELECT balance FROM accounts WHERE id = @ + 1"));
        first.execute("ROLLBACK TO s", "COMMIT");

        assertThat(second.query(bind("UPDATE accounts SET balance = balance + 1 WHERE id = @ RETURNING balance")))
                .isEqualTo("101");
    }

    @Test
    void readOnlyTransactionHoldsACutThatCoversItsFirstKeyedRead() throws Exception {
        first.execute(bind("UPDATE accounts SET balance = 1 WHERE id = @"));
        second.execute("BEGIN READ ONLY");
        assertThat(second.query(bind("SELECT balance FROM accounts WHERE id = @")))
                .isEqualTo("1");

        first.execute(bind("UPDATE accounts SET balance = 2 WHERE id = @"));
        assertThat(first.query(bind("SELECT balance FROM balances WHERE id = @")))
                .isEqualTo("2");

        assertThat(second.query(bind("SELECT balance FROM balances WHERE id = @")))
                .isEqualTo("1");
        assertThat(second.query(bind("SELECT sum(balance) FROM accounts WHERE id >= @")))
                .isEqualTo("1");
        second.assertFails("25006", bind("DELETE FROM accounts WHERE id = @"));
    }

    @Test
    void perKeyBatchAndKeylessUpdateWriteEveryKey() throws Exception {
        first.execute("SET lockstep.atomicity = 'per_key'");
        try (PreparedStatement insert = first.connection().prepareStatement("INSERT INTO accounts VALUES (?, 100)")) {
            for (int i = 1; i < 2000; i++) {
                insert.setLong(1, account + i);
                insert.addBatch();
            }
            assertThat(insert.executeBatch()).hasSize(1999).containsOnly(1);
        }
        first.execute(bind("UPDATE accounts SET balance = balance + 1 WHERE id >= @"));

        assertThat(first.query(bind("SELECT count(*), min(balance), max(balance) FROM balances WHERE id >= @")))
                .isEqualTo("2000,101,101");
    }

    @Test
    void smallPerKeyWriteIsAtomic() throws Exception {
        first.execute(
                "SET lockstep.atomicity = 'per_key'",
                "BEGIN",
                bind("INSERT INTO accounts VALUES (@ + 4, 0), (@ + 5, 0)"),
                "ROLLBACK");

        first.assertFails("23514", bind("INSERT INTO accounts VALUES (@ + 1, 0), (@ + 2, -1), (@ + 3, 0)"));

        assertThat(first.query(bind("SELECT id - @ FROM accounts WHERE id > @ ORDER BY id")))
                .isEmpty();
    }

    @Test
    void schemaChangesOfABlockAppearAtCommit() throws Exception {
        first.execute("BEGIN", "DROP TABLE entries CASCADE", "ROLLBACK", "SELECT * FROM history LIMIT 1");
        first.execute(
                "BEGIN",
                "CREATE TABLE migrations (rank int NOT NULL, success boolean)",
                "ALTER TABLE migrations ADD PRIMARY KEY (rank)",
                "CREATE INDEX ON migrations (success)");
        second.assertFails("42P01", "SELECT * FROM migrations");

        first.execute("COMMIT");

        second.execute("INSERT INTO migrations VALUES (1, true)");
        assertThat(second.query("SELECT rank FROM migrations WHERE success")).isEqualTo("1");
    }

    @Test
    void rollbackUndoesSchemaChangesThatTheBlockHasUsed() throws Exception {
        first.execute(
                "BEGIN",
                "CREATE TABLE drafts (account bigint PRIMARY KEY)",
                "ALTER TABLE accounts ADD COLUMN tier int",
                bind("INSERT INTO drafts VALUES (@)"),
                bind("UPDATE accounts SET tier = 1 WHERE id = @"),
                "ROLLBACK");

        first.assertFails("42P01", "SELECT * FROM drafts");
        assertThat(first.query(bind("SELECT * FROM accounts WHERE id = @"))).isEqualTo(bind("@,100"));
    }

    @Test
    void advisoryLockExcludesOtherNodesUntilReleased() throws Exception {
        first.execute("BEGIN", "SELECT pg_advisory_xact_lock(1)", "SELECT pg_advisory_lock(2)");
        assertThat(second.query("SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(2)"))
                .isEqualTo("f,f");

        first.execute("COMMIT");
        assertThat(second.query("SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(2)"))
                .isEqualTo("t,f");

        first.close();
        second.execute("SELECT pg_advisory_lock(2)");
        assertThat(second.query("SELECT pg_advisory_unlock(2), pg_advisory_unlock(2)"))
                .isEqualTo("t,f");
    }

    @Test
    void versionRowOfAMigrationCommitsOnlyWithItsSchemaChange() throws Exception {
        first.execute("CREATE TABLE legacy (id int PRIMARY KEY)", "INSERT INTO legacy VALUES (-1)");
        first.execute(
                "BEGIN", "ALTER TABLE legacy ADD CHECK (id > 0)", bind("UPDATE accounts SET balance = 1 WHERE id = @"));
        first.assertFails("23514", "COMMIT");
        assertThat(second.query(bind("SELECT balance FROM accounts WHERE id = @")))
                .isEqualTo("100");

        first.execute("BEGIN", "DROP TABLE legacy", bind("UPDATE accounts SET balance = 2 WHERE id = @"), "COMMIT");

        assertThat(second.query(bind("SELECT balance FROM accounts WHERE id = @")))
                .isEqualTo("2");
        second.assertFails("42P01", "SELECT * FROM legacy");
    }

    @Test
    void writesOnBothSidesOfAnAlterTableCommitTogether() throws Exception {
        first.execute(
                "BEGIN",
                bind("UPDATE accounts SET balance = 1 WHERE id = @"),
                "ALTER TABLE accounts ADD COLUMN level int");

        first.execute(bind("UPDATE accounts SET level = 2 WHERE id = @"), "COMMIT");

        assertThat(first.query(bind("SELECT balance, level FROM accounts WHERE id = @")))
                .isEqualTo("1,2");
        first.execute("ALTER TABLE accounts DROP level");
    }

    @Test
    void failureAfterALargeWriteRollsItBack() throws Exception {
        first.execute("SET lockstep.atomicity = 'per_key'");

        first.assertFails(
                "22012",
                bind(
                        "INSERT INTO accounts SELECT @ + n, 0 FROM generate_series(1, 300) n; SELECT 1 / (count(*) - 300) FROM accounts WHERE id > @"));

        assertThat(first.query(bind("SELECT count(*) FROM accounts WHERE id > @")))
                .isEqualTo("0");
    }
}
