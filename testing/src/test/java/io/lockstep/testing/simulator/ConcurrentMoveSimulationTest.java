package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement finds a row with a scan, and another transaction changes the row's shard key while the statement waits for the lock. */
class ConcurrentMoveSimulationTest extends ScriptedSimulationBase {
    private ScriptedSession waiter;
    private ScriptedSession holder;

    @BeforeEach
    void createTables() {
        waiter = startClusterWithGateway();
        holder = openSession(0);
        waiter.execute(
                "CREATE TABLE orders (customer_id int, order_id int, code int UNIQUE, note text, quantity int DEFAULT 0,"
                        + " PRIMARY KEY (customer_id, order_id))",
                "CREATE INDEX ON orders (note)",
                "INSERT INTO orders VALUES (1, 10, 100, 'a'), (1, 11, 101, 'b'), (3, 12, 102, 'c')");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE orders SET quantity = quantity + 1 WHERE order_id = 10 RETURNING customer_id, quantity | 2,1
            UPDATE orders SET quantity = quantity + 1 WHERE code = 100 RETURNING customer_id, quantity | 2,1
            UPDATE orders SET quantity = quantity + 1 WHERE note = 'a' RETURNING customer_id, quantity | 2,1
            UPDATE orders SET code = 200 WHERE code = 100 RETURNING customer_id, code | 2,200
            UPDATE orders SET customer_id = customer_id + 5 WHERE code = 100 RETURNING customer_id | 7
            UPDATE orders SET quantity = q FROM (VALUES (100, 5)) v(c, q) WHERE code = c RETURNING customer_id, quantity | 2,5
            DELETE FROM orders WHERE code = 100 RETURNING customer_id | 2
            UPDATE orders SET quantity = 1 WHERE customer_id IN (1, 4) AND order_id = 10 RETURNING customer_id | ''
            UPDATE orders SET quantity = 1 WHERE order_id IN (10, 12) RETURNING 'x' | x;x
            UPDATE orders SET quantity = 1 FROM (VALUES (100), (102)) v(c) WHERE code = c RETURNING 'x' | x;x
            UPDATE orders SET quantity = (SELECT count(*) FROM orders) RETURNING quantity | 3;3;3
            SELECT customer_id FROM orders WHERE code = 100 FOR UPDATE | 2
            SELECT customer_id FROM orders WHERE code = 100 LIMIT 1 FOR UPDATE | 2
            SELECT count(*), sum(customer_id) FROM (SELECT customer_id FROM orders FOR UPDATE) s | 3,6
            SELECT order_id FROM orders WHERE customer_id = 1 FOR UPDATE | 11
            """)
    void followsTheRowToItsNewShardKey(String statement, String expectedRows) {
        assertThat(runBesideChange("customer_id = 2", statement)).isEqualTo(expectedRows);

        waiter.execute("DELETE FROM orders WHERE order_id = 10", "INSERT INTO orders VALUES (1, 10, 100, 'a')");
        waiter.execute("BEGIN");
        assertThat(runBesideChange("customer_id = 2", statement)).isEqualTo(expectedRows);
        waiter.execute("COMMIT");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE orders SET quantity = quantity + 1 | 2,10,100,1;1,11,101,1;3,12,102,1
            UPDATE orders SET quantity = quantity + 1 WHERE random() >= 0 | 2,10,100,1;1,11,101,1;3,12,102,1
            UPDATE orders SET code = code + 100 | 2,10,200,0;1,11,201,0;3,12,202,0
            UPDATE orders SET customer_id = customer_id + 10 | 12,10,100,0;11,11,101,0;13,12,102,0
            DELETE FROM orders WHERE order_id <> 11 | 1,11,101,0
            """)
    void changesEachOfSeveralRowsOnce(String statement, String expectedRows) {
        String query = "SELECT customer_id, order_id, code, quantity FROM orders ORDER BY order_id";
        waiter.execute("BEGIN");
        runBesideChange("customer_id = 2", statement);
        assertThat(waiter.execute(query)).isEqualTo(expectedRows);
        waiter.execute("ROLLBACK", "UPDATE orders SET customer_id = 1 WHERE order_id = 10");

        runBesideChange("customer_id = 2", statement);
        assertThat(holder.execute(query)).isEqualTo(expectedRows);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE orders SET quantity = 1 WHERE note = 'a' RETURNING order_id",
                "SELECT order_id FROM orders WHERE note = 'a' FOR UPDATE"
            })
    void followsRowThatAnInsertionReplaces(String statement) {
        holder.execute("BEGIN", "INSERT INTO orders VALUES (1, 13, 103, 'a')");

        assertThat(runBesideChange("customer_id = 2", statement)).contains("10");
    }

    @Test
    void keepsEarlierStatementsOfTheBlock() {
        waiter.execute("BEGIN", "UPDATE orders SET quantity = 5 WHERE customer_id = 3");
        runBesideChange("customer_id = 2", "UPDATE orders SET quantity = quantity + 1");
        waiter.execute("COMMIT");

        assertThat(holder.execute("SELECT quantity FROM orders ORDER BY order_id"))
                .isEqualTo("1;1;6");
    }

    @Test
    void commitsTheChangeOfTheMovedRowOnce() {
        runBesideChange("customer_id = 2", "UPDATE orders SET quantity = quantity + 1 WHERE code = 100");

        assertThat(holder.execute("SELECT customer_id, quantity FROM orders WHERE order_id = 10"))
                .isEqualTo("2,1");
    }

    @Test
    void skipsRowThatNoLongerMatches() {
        assertThat(runBesideChange("code = 300", "DELETE FROM orders WHERE code = 100 RETURNING order_id"))
                .isEmpty();
    }

    private String runBesideChange(String assignment, String statement) {
        holder.execute("BEGIN", "UPDATE orders SET " + assignment + " WHERE customer_id = 1 AND order_id = 10");
        waiter.sendQuery(statement);
        runForSeconds(1);
        assertThat(waiter.hasResponse()).isFalse();
        holder.execute("COMMIT");
        return waiter.awaitResult();
    }
}
