package io.lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.shard.ChangeStreamClient;
import io.lockstep.protocol.shard.ChangeSubscription;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.sql.SqlState;
import io.lockstep.storage.KeyCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LargeWriteTest {
    private static final String INSERT = "INSERT INTO documents VALUES (%d, %d, repeat('x', 5000000))";

    private final ShardCluster cluster =
            new ShardCluster(1, "CREATE TABLE documents (k bigint, id bigint, body text, PRIMARY KEY (k, id))");

    @Test
    void concurrentStatementsThatExpandTheirInputTakeTurns() {
        List<ShardResult> results = new ArrayList<>();
        LongStream.iterate(0, k -> k + 1)
                .filter(k -> ShardCluster.getShardId(k) == 0)
                .limit(6)
                .forEach(k -> cluster.clientRuntime
                        .loop(0)
                        .execute(() -> cluster.submitTransaction(
                                KeyCodec.encodeValue(k),
                                cluster.prepareAll(INSERT.formatted(k, 1), INSERT.formatted(k, 2)),
                                ShardCluster.OPTIONS,
                                results::add)));

        cluster.simulation.runUntil(
                () -> {
                    assertThat(cluster.writeSetPools)
                            .allMatch(pool -> pool.getReservedBytes() <= pool.getCapacityBytes());
                    return results.size() == 6;
                },
                Duration.ofMinutes(1));

        assertThat(results).allMatch(ShardResult::committed);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(cluster.writeSetPools).allMatch(pool -> pool.getReservedBytes() == 0);
        assertThat(ShardCluster.NODE_IDS)
                .allMatch(nodeId -> cluster.simulation
                                .node(nodeId)
                                .process()
                                .largeArrays()
                                .getPool()
                                .getReservedBytes()
                        == 0);
    }

    @Test
    void transactionBeyondTheLeadersMemoryIsRefusedWhole() {
        String[] inserts =
                IntStream.range(0, 12).mapToObj(id -> INSERT.formatted(1, id)).toArray(String[]::new);

        assertThat(cluster.fail(1, inserts).sqlState()).isEqualTo(SqlState.OUT_OF_MEMORY);
        assertThat(cluster.query(1, "SELECT id FROM documents WHERE k = 1")).isEmpty();
    }

    @Test
    void entryBeyondTheWindowIsSentOnlyOnRequest() {
        long index = cluster.commit(1, INSERT.formatted(1, 1)).index();
        ChangeSubscription subscription = new ChangeStreamClient(cluster.clientRuntime, 0, cluster.view, () -> {})
                .subscribe(ShardCluster.getShardId(1), 0, 1000);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(subscription.poll(index)).isNull();
        assertThat(subscription.getBlockedEntryBytes()).isGreaterThan(5_000_000);

        cluster.simulation.node(cluster.getLeaderId(1)).crash();
        cluster.clientRuntime.loop(0).execute(subscription::requestBlockedEntry);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(subscription.poll(index)).isNotNull();
    }
}
