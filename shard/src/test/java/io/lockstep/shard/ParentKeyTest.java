package io.lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.shard.ParameterBatch;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.storage.KeyCodec;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader that often checks references loads the keys of the parent table. */
class ParentKeyTest {
    private static final int PARENT_SHARD_ID = (ShardCluster.getShardId(1) + 1) % ShardCluster.SHARD_COUNT;
    private static final int PRODUCT_COUNT = 5000;
    private static final int WARM_UP_COUNT = 50;

    /** The even elements exist. */
    private static final List<Long> IDS = LongStream.iterate(0, id -> id + 1)
            .filter(id -> ShardCluster.getShardId(id) == PARENT_SHARD_ID)
            .limit(2 * PRODUCT_COUNT)
            .boxed()
            .toList();

    private final ShardCluster cluster = new ShardCluster(
            1,
            "CREATE TABLE products (id bigint PRIMARY KEY)",
            "CREATE TABLE orders (customer bigint, id bigint, product bigint REFERENCES products, PRIMARY KEY (customer, id))");
    private int orderCount;

    @BeforeEach
    void insertProducts() {
        ShardPlan insert = cluster.prepare("INSERT INTO products VALUES ($1)").plan();
        ParameterBatch batch = new ParameterBatch();
        for (int index = 0; index < IDS.size(); index += 2) {
            ShardCluster.addRow(batch, KeyCodec.encodeValue(IDS.get(index)), new Object[] {IDS.get(index)});
        }
        ShardResult result = cluster.await(callback -> cluster.submitBatch(insert, batch, callback));
        assertThat(result.error()).isNull();
        cluster.awaitCut();
    }

    @Test
    void checksNeedNoRequestAfterAFewMisses() {
        warmUp();
        double requestCount = countRequests();

        for (int index = 0; index < IDS.size(); index += 26) {
            cluster.commit(1, formatOrder(index));
        }

        assertThat(requestCount).isPositive();
        assertThat(countRequests()).isEqualTo(requestCount);
    }

    @Test
    void missingKeysBetweenLoadedOnesAreRefused() {
        warmUp();

        for (int index = 1; index < IDS.size(); index += 98) {
            assertThat(cluster.fail(1, formatOrder(index)).sqlState()).isEqualTo("23503");
        }
    }

    @Test
    void keyIsNotLoadedBeforeACutCoversIt() {
        cluster.delayedShardIds.add(PARENT_SHARD_ID);
        cluster.commit(IDS.get(1), "INSERT INTO products VALUES (" + IDS.get(1) + ")");
        warmUp();

        assertThat(cluster.fail(1, formatOrder(1)).sqlState()).isEqualTo("55P03");
        cluster.delayedShardIds.clear();
        cluster.commit(1, formatOrder(1));
    }

    @Test
    void loadedKeysEndWithTheirForeignKey() {
        warmUp();

        cluster.applyDdl("ALTER TABLE orders DROP CONSTRAINT orders_product_fkey");
        cluster.commit(IDS.get(0), "DELETE FROM products WHERE id = " + IDS.get(0));
        cluster.applyDdl("ALTER TABLE orders ADD FOREIGN KEY (product) REFERENCES products");
        warmUp();

        assertThat(cluster.fail(1, formatOrder(0)).sqlState()).isEqualTo("23503");
    }

    /** Misses the highest keys, which are loaded last. */
    private void warmUp() {
        for (int count = 1; count <= WARM_UP_COUNT; count++) {
            cluster.commit(1, formatOrder(IDS.size() - 2 * count));
        }
        cluster.simulation.runFor(Duration.ofSeconds(1));
    }

    private String formatOrder(int productIndex) {
        return "INSERT INTO orders VALUES (1, " + ++orderCount + ", " + IDS.get(productIndex) + ")";
    }

    private double countRequests() {
        return cluster.simulation
                .node(cluster.getLeaderId(1))
                .process()
                .metrics()
                .counter("lockstep.shard.reference.requests")
                .count();
    }
}
