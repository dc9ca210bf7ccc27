package io.lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.shard.ParameterBatch;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.storage.KeyCodec;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ConstraintTest {
    private static final long REMOTE_KEY = LongStream.iterate(2, key -> key + 1)
            .filter(key -> ShardCluster.getShardId(key) != ShardCluster.getShardId(1))
            .findFirst()
            .orElseThrow();

    private final ShardCluster cluster = new ShardCluster(
            1,
            "CREATE TABLE products (id bigint PRIMARY KEY)",
            "CREATE TABLE customers (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0))",
            "CREATE TABLE orders (customer bigint REFERENCES customers, id bigint, product bigint REFERENCES products, code text, PRIMARY KEY (customer, id))",
            "CREATE TABLE lines (customer bigint, id bigint, order_id bigint, PRIMARY KEY (customer, id), FOREIGN KEY (customer, order_id) REFERENCES orders ON DELETE CASCADE)");

    @BeforeEach
    void insertCustomer() {
        cluster.commit(1, "INSERT INTO customers VALUES (1, 10)", "INSERT INTO orders VALUES (1, 1, NULL, 'a')");
    }

    @Test
    void undoesWholeTransactionOnViolation() {
        String deposit = "UPDATE customers SET balance = 99 WHERE id = 1";
        assertThat(cluster.fail(1, deposit, "INSERT INTO orders VALUES (1, 1)").detail())
                .isEqualTo("Key (customer, id)=(1, 1) already exists.");
        assertThat(cluster.fail(1, deposit, "UPDATE customers SET balance = -1 WHERE id = 1")
                        .sqlState())
                .isEqualTo("23514");
        assertThat(cluster.fail(1, deposit, "UPDATE customers SET balance = NULL WHERE id = 1")
                        .sqlState())
                .isEqualTo("23502");
        assertThat(cluster.fail(1, deposit, "INSERT INTO customers VALUES (2, 0)")
                        .sqlState())
                .isEqualTo("25000");
        assertThat(cluster.fail(1, deposit, "UPDATE orders SET code = repeat('x', 17000000) WHERE customer = 1")
                        .sqlState())
                .isEqualTo("54000");
        assertThat(cluster.query(1, "SELECT balance FROM customers WHERE id = 1"))
                .containsExactly("[10]");
    }

    @Test
    void enforcesReferencesUnderOneShardKey() {
        assertThat(cluster.fail(1, "INSERT INTO lines VALUES (1, 1, 7)").sqlState())
                .isEqualTo("23503");
        assertThat(cluster.fail(1, "DELETE FROM customers WHERE id = 1").sqlState())
                .isEqualTo("23503");
        cluster.commit(
                1,
                "UPDATE orders SET id = 7 WHERE customer = 1",
                "INSERT INTO lines VALUES (1, 1, 7)",
                "INSERT INTO lines VALUES (1, 2, NULL)");
        assertThat(cluster.fail(1, "UPDATE orders SET id = 8 WHERE customer = 1")
                        .sqlState())
                .isEqualTo("23503");
        cluster.commit(1, "DELETE FROM orders WHERE customer = 1", "DELETE FROM customers WHERE id = 1");
        assertThat(cluster.query(1, "SELECT id FROM lines WHERE customer = 1")).containsExactly("[2]");
    }

    @Test
    void commitsRemoteReferenceOnlyOnceCutCoversParent() {
        String insertOrder = "INSERT INTO orders VALUES (1, 2, " + REMOTE_KEY + ")";
        assertThat(cluster.fail(1, insertOrder).sqlState()).isEqualTo("23503");
        cluster.delayedShardIds.add(ShardCluster.getShardId(REMOTE_KEY));
        cluster.commit(REMOTE_KEY, "INSERT INTO products VALUES (" + REMOTE_KEY + ")");
        assertThat(cluster.fail(1, insertOrder).sqlState()).isEqualTo("55P03");
        assertThat(cluster.fail(1, insertOrder).sqlState())
                .as("after the parent reached the store")
                .isEqualTo("55P03");
        cluster.delayedShardIds.clear();
        cluster.commit(1, insertOrder);
    }

    @Test
    void remembersRemoteParentUntilTheChildTableChanges() {
        cluster.commit(REMOTE_KEY, "INSERT INTO products VALUES (" + REMOTE_KEY + ")");
        cluster.commit(1, "INSERT INTO orders VALUES (1, 2, " + REMOTE_KEY + ")");

        // A repeated check would wait for a cut that covers this update.
        cluster.delayedShardIds.add(ShardCluster.getShardId(REMOTE_KEY));
        cluster.applyDdl("ALTER TABLE products ADD COLUMN price bigint");
        cluster.commit(REMOTE_KEY, "UPDATE products SET price = 1 WHERE id = " + REMOTE_KEY);
        cluster.commit(1, "INSERT INTO orders VALUES (1, 3, " + REMOTE_KEY + ")");
        cluster.delayedShardIds.clear();

        cluster.applyDdl("ALTER TABLE orders DROP CONSTRAINT orders_product_fkey");
        cluster.commit(REMOTE_KEY, "DELETE FROM products WHERE id = " + REMOTE_KEY);
        cluster.applyDdl("ALTER TABLE orders ADD FOREIGN KEY (product) REFERENCES products");
        assertThat(cluster.fail(1, "INSERT INTO orders VALUES (1, 4, " + REMOTE_KEY + ")")
                        .sqlState())
                .isEqualTo("23503");
    }

    @Test
    void enforcesUniqueIndexOnRowsThatPredateIt() {
        cluster.applyDdl("CREATE UNIQUE INDEX orders_code ON orders (customer, code)");
        assertThat(cluster.query(1, "SELECT id FROM orders WHERE customer = 1 AND code = 'a'"))
                .containsExactly("[1]");
        assertThat(cluster.fail(1, "INSERT INTO orders VALUES (1, 2, NULL, 'a')")
                        .constraint())
                .isEqualTo("orders_code");
        cluster.commit(1, "INSERT INTO orders VALUES (1, 2)", "INSERT INTO orders VALUES (1, 3)");
        cluster.commit(
                1,
                "UPDATE orders SET code = 'b' WHERE customer = 1 AND id = 1",
                "INSERT INTO orders VALUES (1, 4, NULL, 'a')");
        assertThat(cluster.query(1, "SELECT id FROM orders WHERE customer = 1 AND code >= 'a' ORDER BY code"))
                .containsExactly("[4]", "[1]");
        assertThat(cluster.commit(1, "INSERT INTO orders VALUES (1, 5, NULL, 'a') ON CONFLICT DO NOTHING")
                        .committed())
                .isFalse();
    }

    @Test
    void detectsDuplicatesInsertedBeforeAndAfterKeyFilterIsBuilt() {
        ShardPlan insert = cluster.prepare("INSERT INTO orders VALUES (1, $1) ON CONFLICT DO NOTHING")
                .plan();
        for (long lastId = 201; lastId < 2000; lastId += 200) {
            ParameterBatch batch = new ParameterBatch();
            LongStream.rangeClosed(1, lastId)
                    .forEach(id -> ShardCluster.addRow(batch, KeyCodec.encodeValue(1L), new Object[] {id}));
            ShardResult result = cluster.await(callback -> cluster.submitBatch(insert, batch, callback));
            assertThat(result.statements().getFirst().rowCount()).isEqualTo(200);
            cluster.simulation.runFor(Duration.ofSeconds(3));
        }
    }

    @Test
    void updatesOnConflict() {
        String upsert =
                "INSERT INTO customers VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET balance = customers.balance + excluded.balance WHERE customers.balance < 15 RETURNING balance";
        assertThat(ShardCluster.formatRows(cluster.commit(1, upsert))).containsExactly("[15]");
        assertThat(ShardCluster.formatRows(cluster.commit(1, upsert))).isEmpty();
    }

    @Test
    void mergesStoredAndRecentRowsInLargeStatements() {
        ParameterBatch batch = new ParameterBatch();
        LongStream.rangeClosed(2, 1000)
                .forEach(id -> ShardCluster.addRow(batch, KeyCodec.encodeValue(1L), new Object[] {id}));
        ShardPlan insert = cluster.prepare("INSERT INTO orders VALUES (1, $1)").plan();
        cluster.<ShardResult>await(callback -> cluster.submitBatch(insert, batch, callback));
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(cluster.commit(1, "DELETE FROM orders WHERE customer = 1 AND id % 2 = 0")
                        .statements()
                        .getFirst()
                        .rowCount())
                .isEqualTo(500);
        cluster.commit(1, "INSERT INTO orders VALUES (1, 996)");
        assertThat(cluster.query(1, "SELECT id FROM orders WHERE customer = 1 ORDER BY id DESC LIMIT 3 OFFSET 1"))
                .containsExactly("[997]", "[996]", "[995]");
        assertThat(cluster.query(1, "SELECT id FROM orders WHERE customer = 1 ORDER BY code, id DESC LIMIT 2 OFFSET 1"))
                .containsExactly("[999]", "[997]");
        cluster.commit(1, "DELETE FROM orders WHERE customer = 1", "DELETE FROM customers WHERE id = 1");
        ShardResult orphans = cluster.await(callback -> cluster.submitBatch(insert, batch, callback));
        assertThat(orphans.error().sqlState()).isEqualTo("23503");
    }
}
