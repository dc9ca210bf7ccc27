package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write locks the values under which it both reads and writes before it reads, and no others. */
class WriteLocksSimulationTest extends ScriptedSimulationBase {
    private static final String PER_KEY = "SET lockstep.atomicity = 'per_key'";
    private static final String BACKFILL =
            "UPDATE orders o SET total = (SELECT price + o.i FROM products WHERE id = o.product_id)";
    private static final String LAST_ID = "(SELECT max(i) FROM orders WHERE k = 7)";
    private static final String ANN_ID = "(SELECT id FROM customers WHERE name = 'Ann')";

    private ScriptedSession writer;
    private ScriptedSession other;

    @BeforeEach
    void createTables() {
        writer = startClusterWithGateway();
        other = openSession(0);
        writer.execute(
                "CREATE TABLE customers (id int PRIMARY KEY, name text)",
                "CREATE TABLE products (id int PRIMARY KEY, price int)",
                "CREATE TABLE orders (k int, i int, total int, product_id int DEFAULT 3, PRIMARY KEY (k, i))",
                "INSERT INTO customers VALUES (7, 'Ann')",
                "INSERT INTO products VALUES (3, 30)",
                "INSERT INTO products VALUES (7, 70)",
                "INSERT INTO orders VALUES (7, 1, 0)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO orders SELECT 7, 2, price FROM products WHERE id = 3",
                "INSERT INTO orders SELECT 7, i + 1, price FROM orders, products WHERE k = 7 AND id = 3",
                "UPDATE orders SET total = (SELECT price FROM products WHERE id = 3) WHERE k = 7",
                "UPDATE orders SET total = price FROM products WHERE k = 7 AND id IN (3, 4)"
            })
    void writeDoesNotLockASourceThatItReadsUnderAnotherValue(String write) {
        other.execute("BEGIN", "UPDATE products SET price = 0 WHERE id = 7");
        writer.execute("SET lock_timeout = '1s'");

        assertThat(writer.query(write + " RETURNING total")).isEqualTo("30");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void autocommitWriteRestartsAfterAnAddedColumn(int elapsedTrips) {
        delayMessagesFrom(GATEWAY_ID, Duration.ofMillis(200));
        writer.sendQuery("INSERT INTO orders SELECT 7, max(i) + 1 FROM orders WHERE k = 7 RETURNING i");
        simulation.runFor(Duration.ofMillis(100L * elapsedTrips));
        other.execute("ALTER TABLE orders ADD COLUMN note text");

        assertThat(writer.awaitResult()).isEqualTo("2");
        assertThat(other.execute("SELECT count(*) FROM orders WHERE k = 7")).isEqualTo("2");
    }

    @Test
    void autocommitWriteFinishesAfterAColumnIsAddedBetweenItsShards() {
        // The controller balances the leaders.
        runForSeconds(30);
        int delayedNodeId = writer.queryInt("SELECT leader_node_id FROM lockstep.shards WHERE shard_id = 1");
        int firstKey = writer.findKeyOfShard(
                writer.queryInt("SELECT min(shard_id) FROM lockstep.shards WHERE leader_node_id <> " + delayedNodeId));
        int delayedKey = writer.findKeyOfShard(1);
        writer.execute(PER_KEY, "INSERT INTO orders VALUES (%d, 5, 0), (%d, 5, 0)".formatted(firstKey, delayedKey));
        SimulatedNetwork network = simulation.network();
        network.setInterceptor((sender, destination, message) -> {
            if (sender.nodeId() != GATEWAY_ID || destination.nodeId() != delayedNodeId) {
                return message;
            }
            simulation.schedule(Duration.ofMillis(400).toNanos(), () -> network.deliver(sender, destination, message));
            return null;
        });

        String indexQuery =
                "SELECT commit_index FROM lockstep.shards WHERE shard_id = lockstep.shard_of(" + firstKey + ")";
        runForSeconds(1);
        int initialIndex = other.queryInt(indexQuery);
        writer.sendQuery(
                "UPDATE orders SET total = total + 1 FROM (VALUES (%d), (%d)) v (id) WHERE k = id AND i = 5 RETURNING total"
                        .formatted(firstKey, delayedKey));
        while (other.queryInt(indexQuery) == initialIndex && !writer.hasResponse()) {
            simulation.runFor(Duration.ofMillis(1));
        }
        assertThat(other.execute("SELECT total FROM orders WHERE i = 5")).isEqualTo("0;0");
        other.execute("ALTER TABLE orders ADD COLUMN note text DEFAULT 'new'");

        assertThat(writer.awaitResult()).isEqualTo("1;1");
        assertThat(other.execute("SELECT total, note FROM orders WHERE i = 5")).isEqualTo("1,new;1,new");
    }

    @Test
    void backfillsDoNotDeadlockOverARowThatTheFirstHasNotSeen() {
        ScriptedSession lockHolder = openSession(1);
        lockHolder.execute("BEGIN", "UPDATE orders SET total = 1 WHERE k = 7");
        writer.execute(PER_KEY);
        other.execute(PER_KEY);
        writer.sendQuery(BACKFILL);
        runForSeconds(1);
        other.execute("INSERT INTO orders VALUES (2, 2)");
        other.sendQuery(BACKFILL);
        runForSeconds(1);
        lockHolder.execute("COMMIT");

        assertThat(List.of(writer.awaitResult(), other.awaitResult())).containsOnly("");
        assertThat(writer.execute("SELECT total FROM orders ORDER BY k")).isEqualTo("32;31");
    }

    @Test
    void backfillInABlockDoesNotDeadlockWithOneOutside() {
        writer.execute(PER_KEY, "INSERT INTO orders SELECT g, 3 FROM generate_series(-25, 5) g");
        other.execute(PER_KEY);
        writer.sendQuery("BEGIN; " + BACKFILL + "; COMMIT");
        other.sendQuery(BACKFILL);

        assertThat(List.of(writer.awaitResult(), other.awaitResult())).containsOnly("");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO orders SELECT k, i + 1 FROM orders WHERE k = 8",
                "DELETE FROM orders WHERE k = 8 AND clock_timestamp() IS NOT NULL",
                "UPDATE orders SET total = price FROM products WHERE k = 7 AND id = total",
                "UPDATE orders SET total = (SELECT max(price) FROM products) WHERE k = NULL",
                "DELETE FROM orders WHERE k = NULL"
            })
    void writeWithoutRowsLeavesTheValueOfItsTransactionOpen(String write) {
        writer.execute("BEGIN", write);

        assertThat(writer.query("INSERT INTO orders VALUES (9, 1) RETURNING k; COMMIT"))
                .doesNotStartWith("ERROR");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT sum(price) FROM products", "SELECT price + 30 FROM products WHERE id = 7"})
    void serializableQueryStringReadsOtherValuesAfterAKeyedRead(String query) {
        writer.execute("SET default_transaction_isolation = 'serializable'");
        String reads = "SELECT price FROM products WHERE id = 3; " + query;
        assertThat(writer.query(reads)).isEqualTo("100");
        assertThat(writer.query(reads + "; DELETE FROM products WHERE id = 3")).isEqualTo("ERROR 25000");

        writer.sendQuery(reads + "; SELECT pg_sleep(2); " + query);
        runForSeconds(1);
        other.execute("UPDATE products SET price = 0 WHERE id = 7");

        assertThat(writer.awaitResult()).isEqualTo("100");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "VALUES (" + ANN_ID + ", (SELECT max(i) + 1 FROM orders WHERE k = " + ANN_ID + "))",
                "SELECT k, max(i) + 1 FROM orders JOIN customers ON id = k WHERE name = 'Ann' GROUP BY k",
                "SELECT k, max(i) + 1, nextval('numbers') FROM orders GROUP BY k",
                "SELECT k, max(i) + 1, random() FROM orders GROUP BY k"
            })
    void insertReadsUnderTheLockOfAValueThatItLooksUp(String source) {
        other.execute("CREATE SEQUENCE numbers", "BEGIN", "INSERT INTO orders VALUES (7, 2)");
        writer.sendQuery("INSERT INTO orders " + source + " RETURNING i");
        runForSeconds(1);
        other.execute("COMMIT");

        assertThat(writer.awaitResult()).isEqualTo("3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(SELECT max(i) FROM orders) WHERE k = " + ANN_ID + " AND i = 1",
                "(SELECT max(i) FROM orders) WHERE i = 1",
                "m.i FROM (SELECT k, max(i) AS i FROM orders GROUP BY k) m WHERE m.k = orders.k AND orders.i = 1"
            })
    void updateReadsUnderTheLockOfAValueThatItLooksUp(String assignment) {
        other.execute("BEGIN", "INSERT INTO orders VALUES (7, 2)");
        writer.sendQuery("UPDATE orders SET total = " + assignment + " RETURNING total");
        runForSeconds(1);
        other.execute("COMMIT");

        assertThat(writer.awaitResult()).isEqualTo("2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO orders VALUES (7, 3, " + LAST_ID + "), (7, 4, 0)",
                "INSERT INTO orders SELECT 7, 3, " + LAST_ID + " UNION ALL SELECT 7, 4, 0",
                "UPDATE orders SET total = " + LAST_ID + " WHERE k IN (7, 7) AND i = 1",
                "UPDATE orders SET total = " + LAST_ID + " WHERE (k, i) IN ((7, 0), (7, 1))",
                "UPDATE orders SET total = " + LAST_ID + " WHERE k = 7.0 AND i = 1",
                PER_KEY + "; INSERT INTO orders VALUES (7, 3, " + LAST_ID + "), (8, 4, 0)"
            })
    void writeReadsUnderTheLockHoweverItNamesItsValue(String write) {
        other.execute("BEGIN", "INSERT INTO orders VALUES (7, 2, 0)");
        writer.sendQuery(write + " RETURNING total");
        runForSeconds(1);
        other.execute("COMMIT");

        assertThat(writer.awaitResult()).startsWith("2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"now() <= clock_timestamp()", "k IN (SELECT id FROM customers WHERE now() <= clock_timestamp())"
            })
    void updateWhoseConditionReadsTheClockReadsUnderTheLock(String condition) {
        other.execute("BEGIN", "INSERT INTO orders VALUES (7, 2)");
        writer.sendQuery("UPDATE orders SET total = " + LAST_ID + " WHERE i = 1 AND " + condition + " RETURNING total");
        runForSeconds(1);
        other.execute("COMMIT");

        assertThat(writer.awaitResult()).isEqualTo("2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE orders SET total = 2 WHERE k IN (SELECT k FROM orders WHERE total = 0 ORDER BY k LIMIT 1)",
                "UPDATE orders SET total = 2 WHERE k = ANY (ARRAY(SELECT min(k) FROM orders WHERE total = 0))",
                "DELETE FROM orders WHERE k IN (SELECT min(k) FROM orders WHERE total = 0 AND now() <= clock_timestamp())",
                PER_KEY + "; DELETE FROM orders WHERE k IN (SELECT k FROM orders WHERE total = 0)",
                PER_KEY + "; DELETE FROM orders WHERE k IN (-1, (SELECT min(k) FROM orders WHERE total = 0))"
            })
    void subqueryThatListsTheValuesReadsUnderTheirLocks(String write) {
        other.execute("INSERT INTO orders VALUES (8, 1, 0)", "BEGIN", "UPDATE orders SET total = 1 WHERE k = 7");
        writer.sendQuery(write + " RETURNING k");
        runForSeconds(1);
        other.execute("COMMIT");

        assertThat(writer.awaitResult()).isEqualTo("8");
        assertThat(other.execute("SELECT total FROM orders WHERE k = 7")).isEqualTo("1");
    }

    @Test
    void deadlockWithAWriteWhoseValuesAnotherTableListsHasOneVictim() {
        writer.execute(PER_KEY, "INSERT INTO orders VALUES (3, 1, 0)");
        other.execute(PER_KEY, "BEGIN", "UPDATE orders SET total = 1 WHERE k = 7");
        writer.sendQuery("UPDATE orders SET total = total + 1 WHERE k IN (SELECT id FROM products)");
        runForSeconds(1);

        String otherResult = other.query("UPDATE orders SET total = 1 WHERE k = 3; COMMIT");

        assertThat(List.of(otherResult, writer.awaitResult())).containsExactlyInAnyOrder("", "ERROR 40P01");
        assertThat(writer.execute("SELECT total FROM orders")).isEqualTo("1;1");
    }

    @Test
    void lockingSubqueryOfAnotherTableReadsUnderItsLocks() {
        other.execute(
                "BEGIN", "UPDATE orders SET total = 1 WHERE k = 7", "UPDATE customers SET name = 'Bo' WHERE id = 7");
        writer.sendQuery(
                "DELETE FROM orders WHERE k IN (SELECT id FROM customers WHERE name = 'Ann' FOR UPDATE) RETURNING k");
        runForSeconds(1);
        other.execute("COMMIT");

        assertThat(writer.awaitResult()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"FROM customers WHERE id = k", "FROM (VALUES (7), (8)) v (id) WHERE id = k"})
    void updateFindsARowWhosePrimaryKeyChangesDuringItsLockWait(String join) {
        other.execute("BEGIN", "UPDATE orders SET i = 2 WHERE k = 7");
        writer.sendQuery("UPDATE orders SET total = id " + join + " RETURNING i");
        runForSeconds(1);
        other.execute("COMMIT");

        assertThat(writer.awaitResult()).isEqualTo("2");
    }

    @Test
    void writeFollowsAValueThatChangesDuringItsLockWait() {
        other.execute(PER_KEY, "BEGIN", "UPDATE orders SET total = 1 WHERE k = 7");
        writer.sendQuery("INSERT INTO orders SELECT k, i + 1 FROM orders WHERE total = 0 RETURNING k");
        runForSeconds(1);
        openSession(1).execute("INSERT INTO orders VALUES (8, 1, 0)");
        other.execute("COMMIT");

        assertThat(writer.awaitResult()).isEqualTo("8");
    }
}
