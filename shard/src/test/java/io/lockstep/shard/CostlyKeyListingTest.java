package io.lockstep.shard;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.ParameterBatch;
import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.storage.KeyCodec;
import org.junit.jupiter.api.Test;

class CostlyKeyListingTest {
    /** Skipping this many deleted rows exceeds the work budget of a blocking thread. */
    private static final int DELETED_ROW_COUNT = 70_000;

    /** The listing follows the insertion and the deletion. */
    private static final long LISTING_SEQUENCE = 3;

    private final ShardCluster cluster =
            new ShardCluster(1, 512 << 20, "CREATE TABLE parents (owner bigint, id bigint, PRIMARY KEY (owner, id))");

    @Test
    void listingSurvivesACancellation() {
        int shardId = ShardCluster.getShardId(1);
        ShardPlan insert =
                cluster.prepare("INSERT INTO parents VALUES ($1, $2)").plan();
        ParameterBatch rows = new ParameterBatch();
        for (long id = 0; id <= DELETED_ROW_COUNT; id++) {
            ShardCluster.addRow(rows, KeyCodec.encodeValue(1L), new Object[] {1L, id});
        }
        ShardResult inserted = cluster.await(callback -> cluster.submitBatch(insert, rows, callback));
        assertThat(inserted.error()).isNull();
        cluster.commit(1, "DELETE FROM parents WHERE owner = 1 AND id < " + DELETED_ROW_COUNT);
        cluster.simulation.network().setInterceptor((sender, destination, message) -> {
            if (message instanceof ShardMessage.RequestBatch batch) {
                var cancellation = new ShardMessage.CancelRequest(shardId, batch.clientId(), LISTING_SEQUENCE);
                for (int micros = 0; micros < 20_000; micros += 10) {
                    cluster.simulation.schedule(
                            MICROSECONDS.toNanos(micros),
                            () -> cluster.simulation.network().deliver(sender, destination, cancellation));
                }
            }
            return message;
        });

        var listing = new Operation.ListKeys(
                cluster.view.metadata().catalog().version(),
                StorageKeys.forRow(shardId, cluster.getStorageId("parents"), new byte[0]));
        ShardResult result = cluster.await(callback -> cluster.client.submit(shardId, listing, callback));

        assertThat(result.error()).isNull();
        assertThat((byte[]) result.statements().getFirst().decodeRows().getFirst()[0])
                .endsWith(KeyCodec.encodeValue((long) DELETED_ROW_COUNT));
    }
}
