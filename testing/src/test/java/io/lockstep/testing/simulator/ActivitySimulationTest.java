package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.activity.ActivityMessage;
import io.lockstep.runtime.rpc.RpcEndpoint;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An operator on node 0 sees and stops the work of sessions on other nodes. */
final class ActivitySimulationTest extends ScriptedSimulationBase {
    private ScriptedSession operator;
    private ScriptedSession holder;
    private ScriptedSession waiter;
    private int holderId;
    private int waiterId;

    @BeforeEach
    void openSessions() {
        operator = startCluster();
        operator.execute(
                "CREATE TABLE accounts (id int PRIMARY KEY, balance int)", "INSERT INTO accounts VALUES (1, 100)");
        holder = openSession(1);
        waiter = openSession(2);
        holderId = holder.queryInt("SELECT pg_backend_pid()");
        waiterId = waiter.queryInt("SELECT pg_backend_pid()");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE accounts SET balance = 5 WHERE id = 1 | UPDATE accounts SET balance = 6 WHERE id = 1 | transactionid
            SELECT pg_advisory_lock(7)                   | SELECT pg_advisory_lock(7)                   | advisory
            TRUNCATE accounts; TABLE accounts            | DELETE FROM accounts WHERE id = 1            | relation
            """)
    void findsAndTerminatesTheHolderOfALock(String holderSql, String waiterSql, String lockType) {
        holder.execute("BEGIN", holderSql);
        waiter.sendQuery(waiterSql);
        runForSeconds(2);

        assertThat(operator.execute("""
                SELECT node_id, state, wait_event, pg_blocking_pids(pid), now() - xact_start > '1 s'
                FROM pg_stat_activity WHERE pid <> pg_backend_pid() ORDER BY pid"""))
                .isEqualTo("1,idle in transaction,ClientRead,{},t;2,active,%s,{%d},t", lockType, holderId);
        assertThat(operator.execute("SELECT query FROM pg_stat_activity WHERE wait_event_type = 'Lock'"))
                .isEqualTo(waiterSql);
        assertThat(operator.execute(
                        "SELECT pid, granted FROM pg_locks WHERE locktype = '" + lockType + "' ORDER BY pid"))
                .isEqualTo("%d,t;%d,f", holderId, waiterId);

        assertThat(operator.execute("SELECT pg_terminate_backend(" + holderId + ")"))
                .isEqualTo("t");
        assertThat(waiter.awaitResult()).doesNotContain("ERROR");
        assertThat(operator.execute("SELECT state, xact_start IS NULL FROM pg_stat_activity WHERE node_id > 0"))
                .isEqualTo("idle,t");
    }

    /** Output behind a queued write is held back, so the first client only sees its connection close. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT 1                                            | UPDATE accounts SET balance = 5 WHERE id = 1 | 08006 | 5
            BEGIN; UPDATE accounts SET balance = 5 WHERE id = 1 | COMMIT                                       | 08007 | 5
            BEGIN                                               | DELETE FROM accounts; SELECT pg_sleep(60)    | 57P01 | 100
            UPDATE accounts SET balance = 6 WHERE id = 1        | SELECT pg_sleep(60)                          | 57P01 | 6
            """)
    void terminationGivesADefiniteErrorOnlyIfNothingCanCommit(
            String earlierSql, String runningSql, String expectedState, int expectedBalance) {
        ScriptedSession localOperator = openSession(2);
        waiter.execute(earlierSql);
        delayMessages((senderId, destinationId) -> senderId != 2 && destinationId == 2, Duration.ofMillis(200));
        waiter.sendQuery(runningSql);
        simulation.runFor(Duration.ofMillis(50));

        localOperator.execute("SELECT pg_terminate_backend(" + waiterId + ")");
        runForSeconds(2);

        assertThat(operator.queryInt("SELECT balance FROM accounts WHERE id = 1"))
                .isEqualTo(expectedBalance);
        assertThat(waiter.awaitResult()).isEqualTo("ERROR " + expectedState);
    }

    @Test
    void acceptsTheExtensionsThatADumpNamesWithoutNeedingThem() {
        ScriptedSession session = openSession(0);

        session.execute(
                "CREATE EXTENSION IF NOT EXISTS pg_stat_statements WITH SCHEMA public",
                "COMMENT ON EXTENSION pg_stat_statements IS 'statistics'",
                "CREATE EXTENSION IF NOT EXISTS \"plpgsql\"");

        assertThat(session.query("CREATE EXTENSION postgis")).isEqualTo("ERROR 0A000");
        assertThat(session.query("DROP EXTENSION pg_stat_statements")).isEqualTo("ERROR 0A000");
    }

    @Test
    void estimatesTheSizesOfTablesAndIndexes() {
        operator.execute(
                "CREATE TABLE notes (id int PRIMARY KEY, body text)",
                "CREATE INDEX notes_by_body ON notes (id, body)",
                "CREATE TABLE drafts (id int PRIMARY KEY)",
                "SET lockstep.atomicity = 'per_key'",
                "INSERT INTO notes SELECT n, repeat('x', 1000) FROM generate_series(1, 100) n");
        runForSeconds(1);

        assertThat(waiter.execute("""
                SELECT relname, pg_table_size(oid) / 100000, pg_indexes_size(oid) / 100000, pg_total_relation_size(oid) / 100000
                FROM pg_class WHERE relname IN ('notes', 'notes_by_body', 'drafts') ORDER BY 1""")).isEqualTo("drafts,0,0,0;notes,1,1,2;notes_by_body,1,0,1");
        assertThat(waiter.execute("SELECT pg_relation_size(0) IS NULL")).isEqualTo("t");
        operator.execute("TRUNCATE notes");
        assertThat(operator.execute("SELECT pg_total_relation_size('notes')")).isEqualTo("0");
    }

    @Test
    void cancelsEveryStatementThatAQuerySelects() {
        holder.sendQuery("SELECT pg_sleep(1000)");
        waiter.sendQuery("SELECT pg_sleep(2000)");
        runForSeconds(1);

        assertThat(
                        operator.execute(
                                "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE state = 'active' AND pid <> pg_backend_pid()"))
                .isEqualTo("t;t");

        assertThat(holder.awaitResult()).isEqualTo("ERROR 57014");
        assertThat(waiter.awaitResult()).isEqualTo("ERROR 57014");
        assertThat(holder.execute("SELECT 1")).isEqualTo("1");
        assertThat(operator.execute("SELECT pg_cancel_backend(99), pg_terminate_backend(-1)"))
                .isEqualTo("f,f");
    }

    @Test
    void omitsANodeThatDoesNotRespond() {
        simulation
                .network()
                .setInterceptor((sender, _, message) -> sender.nodeId() == 2
                                && message instanceof RpcEndpoint.Response response
                                && response.body() instanceof ActivityMessage
                        ? null
                        : message);

        assertThat(operator.execute("SELECT node_id FROM pg_stat_activity ORDER BY 1"))
                .isEqualTo("0;1");
        assertThat(operator.query("SELECT pg_cancel_backend(" + waiterId + ")")).isEqualTo("ERROR 57P03");
    }

    @Test
    void sumsTheStatementsOfAllNodes() {
        operator.execute("SELECT pg_stat_statements_reset()");
        for (int call = 0; call < 100; call++) {
            (call % 2 == 0 ? holder : waiter).execute("SELECT balance FROM accounts WHERE id = " + call % 4);
        }
        holder.execute("UPDATE accounts SET balance = 1 WHERE id = 1", "SELECT pg_sleep(2)", "SELECT pg_sleep(1)");

        assertThat(operator.execute(
                        "SELECT query, calls, rows FROM pg_stat_statements WHERE query ~ 'accounts' ORDER BY 1"))
                .isEqualTo(
                        "SELECT balance FROM accounts WHERE id = $1,100,25;UPDATE accounts SET balance = $1 WHERE id = $2,1,1");
        assertThat(
                        operator.execute(
                                "SELECT round(sum(total_exec_time) / 100), round(max(max_exec_time) / 100) FROM pg_stat_statements WHERE query ~ 'pg_sleep'"))
                .isEqualTo("30,20");
        waiter.execute("SELECT pg_stat_statements_reset()");
        assertThat(operator.execute("SELECT count(*) FROM pg_stat_statements WHERE query ~ 'accounts'"))
                .isEqualTo("0");
    }

    @Test
    void hidesPasswords() {
        holder.execute("BEGIN", "CREATE USER clerk PASSWORD 'secret'");

        assertThat(operator.execute("SELECT query FROM pg_stat_activity WHERE node_id = 1"))
                .isEqualTo("CREATE USER clerk PASSWORD <hidden>");
        assertThat(operator.execute("SELECT query FROM pg_stat_statements"))
                .contains("clerk")
                .doesNotContain("secret");
    }

    @Test
    void explainAnalyzeRunsTheStatement() {
        operator.execute("INSERT INTO accounts VALUES (2, 7)", "INSERT INTO accounts VALUES (3, 8)");

        assertThat(
                        operator.execute(
                                "EXPLAIN ANALYZE SELECT balance FROM accounts WHERE balance < 100 OR id = 5 ORDER BY 1 OFFSET 1"))
                .contains("Table Scan on accounts", "Rows Received from accounts: 2;Rows: 1;Execution Time: ");
        assertThat(operator.execute("EXPLAIN (ANALYZE) UPDATE accounts SET balance = 9 WHERE id = 2"))
                .contains("Update on accounts", "Rows: 1;");
        operator.execute(
                "EXPLAIN (ANALYZE false) DELETE FROM accounts WHERE id = 2",
                "BEGIN",
                "EXPLAIN ANALYZE DELETE FROM accounts WHERE id = 2",
                "ROLLBACK");
        assertThat(operator.execute("SELECT balance FROM accounts WHERE id = 2"))
                .isEqualTo("9");
        assertThat(operator.query("EXPLAIN ANALYZE SELECT 1 / (balance - 9) FROM accounts"))
                .isEqualTo("ERROR 22012");
        operator.execute("BEGIN READ ONLY");
        assertThat(operator.query("EXPLAIN ANALYZE DELETE FROM accounts WHERE id = 2"))
                .isEqualTo("ERROR 25006");
    }
}
