package io.lockstep.testing.session;

import static org.assertj.core.api.Assertions.assertThat;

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
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            for (int delayMillis = 0; delayMillis < 60; delayMillis += 3) {
                String table = "raced_" + delayMillis;
                first.execute(
                        "CREATE TABLE " + table + " (id int PRIMARY KEY)",
                        "BEGIN",
                        "ALTER TABLE " + table + " ADD CHECK (id > 0)",
                        "ALTER TABLE " + table + " ADD CHECK (id < 9)");
                Future<Boolean> isAltered = executor.submit(() -> executeUnlessViolated(first, "COMMIT"));
                Thread.sleep(delayMillis);
                boolean isInserted = executeUnlessViolated(second, "INSERT INTO " + table + " VALUES (-1)");

                assertThat(isAltered.get()).isNotEqualTo(isInserted);
                assertThat(first.query("SELECT count(*) FROM pg_constraint WHERE contype = 'c' AND conrelid = '" + table
                                + "'::regclass"))
                        .isEqualTo(isInserted ? "0" : "2");
            }
        }
    }

    @Test
    void rollbackNeverRestoresAConstraintThatWasNotEnforced() throws Exception {
        first.execute("BEGIN", "ALTER TABLE accounts DROP CONSTRAINT accounts_balance_check");
        first.assertFails("25001", bind("UPDATE accounts SET balance = -1 WHERE id = @"));
        second.assertFails("23514", bind("UPDATE accounts SET balance = -1 WHERE id = @"));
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
