package io.lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.shard.ChangeStreamClient;
import io.lockstep.protocol.shard.ChangeSubscription;
import io.lockstep.protocol.shard.ParameterBatch;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.ShardTransaction;
import io.lockstep.simulation.SimulatedDisk;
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
    void requestsBehindAnEntryOfManyRowsSeeAllOfIt() {
        ShardCluster large = new ShardCluster(
                2, 256 << 20, "CREATE TABLE numbers (k bigint, id bigint, v bigint, PRIMARY KEY (k, id))");
        ParameterBatch batch = new ParameterBatch();
        LongStream.range(0, 131_072)
                .forEach(id -> ShardCluster.addRow(batch, KeyCodec.encodeValue(1L), new Object[] {id}));
        ShardPlan insert =
                large.prepare("INSERT INTO numbers VALUES (1, $1, 0)").plan();
        assertThat(large.<ShardResult>await(callback -> large.submitBatch(insert, batch, callback))
                        .error())
                .isNull();
        String selectLast = "SELECT v FROM numbers WHERE k = 1 AND id = 131071";
        String updateLast = "UPDATE numbers SET v = v + 1 WHERE k = 1 AND id = 131071";
        // This puts the row into the leader's cache.
        large.commit(1, updateLast);

        List<ShardResult> results = new ArrayList<>();
        for (String sql : List.of("UPDATE numbers SET v = v + 10 WHERE k = 1", updateLast)) {
            large.clientRuntime
                    .loop(0)
                    .execute(() -> large.submitTransaction(
                            KeyCodec.encodeValue(1L), large.prepareAll(sql), ShardCluster.OPTIONS, results::add));
        }
        large.simulation.runUntil(() -> results.size() == 2, Duration.ofMinutes(1));
        assertThat(results).allMatch(ShardResult::committed);
        assertThat(large.query(1, selectLast)).containsExactly("[12]");

        large.simulation.node(large.getLeaderId(1)).kill();
        assertThat(large.fail(1, "INSERT INTO numbers VALUES (1, 131071, 0)").sqlState())
                .isEqualTo(SqlState.UNIQUE_VIOLATION);
        assertThat(large.query(1, "SELECT id, v FROM numbers WHERE k = 1 AND v <> 10"))
                .containsExactly("[131071, 12]");
    }

    @Test
    void uncommittedEntriesAreBoundedWhileBothFollowersStall() {
        cluster.commit(0, "INSERT INTO documents VALUES (0, 0, '')");
        cluster.awaitCut();
        int leaderId = cluster.getLeaderId(0);
        SimulatedDisk leaderDisk = cluster.simulation.node(leaderId).disk();
        long initialBytes = leaderDisk.writtenBytes();
        // The followers still answer heartbeats, but sync nothing.
        ShardCluster.NODE_IDS.stream()
                .filter(nodeId -> nodeId != leaderId)
                .forEach(nodeId -> cluster.simulation.node(nodeId).setMaxBlockingTime(Duration.ofMinutes(1)));
        List<ShardResult> results = new ArrayList<>();
        for (int id = 1; id <= 500; id++) {
            var statements = cluster.prepareAll("INSERT INTO documents VALUES (0, " + id + ", repeat('x', 50000))");
            cluster.clientRuntime
                    .loop(0)
                    .execute(() -> cluster.submitTransaction(
                            KeyCodec.encodeValue(0L), statements, ShardCluster.OPTIONS, results::add));
            cluster.simulation.runFor(Duration.ofMillis(1));
        }

        // The whole role has 16 MiB.
        assertThat(leaderDisk.writtenBytes() - initialBytes).isLessThan(8 << 20);
        assertThat(results)
                .isNotEmpty()
                .allMatch(result -> result.error().sqlState().equals(SqlState.INSUFFICIENT_RESOURCES));
        ShardCluster.NODE_IDS.forEach(nodeId -> cluster.simulation.node(nodeId).clearDiskFaults());
        cluster.simulation.runFor(Duration.ofMinutes(2));
        cluster.commit(0, "INSERT INTO documents VALUES (0, -1, '')");
    }

    @Test
    void transactionBeyondTheLeadersMemoryIsRefusedWhole() {
        String[] inserts =
                IntStream.range(0, 12).mapToObj(id -> INSERT.formatted(1, id)).toArray(String[]::new);

        assertThat(cluster.fail(1, inserts).sqlState()).isEqualTo(SqlState.OUT_OF_MEMORY);
        assertThat(cluster.query(1, "SELECT id FROM documents WHERE k = 1")).isEmpty();
    }

    @Test
    void wideRowsAndSortBuffersWaitForMemory() {
        cluster.commit(1, INSERT.formatted(1, 0));
        for (int id = 1; id <= 8; id++) {
            cluster.commit(1, "INSERT INTO documents VALUES (1, %1$d, repeat('%1$d', 300000))".formatted(id));
        }

        assertThat(queryAfterMemoryIsReleased("SELECT length(body) FROM documents WHERE k = 1 AND id = 0"))
                .containsExactly("[5000000]");
        assertThat(queryAfterMemoryIsReleased(
                        "SELECT id FROM documents WHERE k = 1 AND id > 0 ORDER BY body DESC OFFSET 6"))
                .containsExactly("[2]", "[1]");
    }

    @Test
    void openTransactionsShareThePoolOfTheirNode() {
        long[] keys = LongStream.iterate(0, k -> k + 1)
                .filter(k -> ShardCluster.getShardId(k) == 0)
                .limit(2)
                .toArray();
        ShardTransaction first = cluster.client.begin(List.of(KeyCodec.encodeValue(keys[0])), _ -> true);
        ShardTransaction second = cluster.client.begin(List.of(KeyCodec.encodeValue(keys[1])), _ -> true);

        assertThat(insertRows(first, keys[0], 6).error()).isNull();
        assertThat(insertRows(second, keys[1], 1).error().sqlState()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);

        cluster.clientRuntime.loop(0).execute(first::rollback);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        assertThat(insertRows(second, keys[1], 1).error()).isNull();
    }

    private ShardResult insertRows(ShardTransaction transaction, long key, int rowCount) {
        String[] inserts = IntStream.range(0, rowCount)
                .mapToObj(id -> INSERT.formatted(key, id))
                .toArray(String[]::new);
        return cluster.await(
                callback -> transaction.execute(cluster.prepareAll(inserts), ShardCluster.OPTIONS, callback));
    }

    private List<String> queryAfterMemoryIsReleased(String sql) {
        List<ShardResult> results = new ArrayList<>();
        cluster.writeSetPools.forEach(pool -> pool.forceReserve(pool.getCapacityBytes()));
        cluster.clientRuntime
                .loop(0)
                .execute(() -> cluster.client
                        .read(KeyCodec.encodeValue(1L), cluster.prepareAll(sql), ShardCluster.OPTIONS)
                        .addCallback((result, _) -> results.add(result)));
        cluster.simulation.runFor(Duration.ofSeconds(3));
        assertThat(results).as("results of %s while the pool is full", sql).isEmpty();

        cluster.writeSetPools.forEach(pool -> pool.release(pool.getCapacityBytes()));
        cluster.simulation.runUntil(() -> !results.isEmpty(), Duration.ofMinutes(1));
        return ShardCluster.formatRows(results.getFirst());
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
