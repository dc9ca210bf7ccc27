package io.lockstep.shard;

import static io.lockstep.shard.ShardCluster.OPTIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.runtime.Address;
import io.lockstep.storage.KeyCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RequestBatchTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final ShardCluster cluster = new ShardCluster(1, "CREATE TABLE notes (id bigint PRIMARY KEY, body text)");
    private final Map<Long, ShardResult> resultsById = new TreeMap<>();

    @Test
    void requestsOfOneIterationShareAMessagePerLeader() {
        LongStream.range(100, 120).forEach(id -> cluster.commit(id, "INSERT INTO notes VALUES (" + id + ", '')"));
        List<Address> destinations = new ArrayList<>();
        cluster.simulation.network().setInterceptor((_, destination, message) -> {
            if (message instanceof ShardMessage.RequestBatch) {
                destinations.add(destination);
            }
            return message;
        });

        LongStream.range(0, 50).forEach(id -> submitInsert(id, "note " + id));
        cluster.simulation.runUntil(() -> resultsById.size() == 50, TIMEOUT);

        assertThat(destinations).isNotEmpty().doesNotHaveDuplicates();
        resultsById.forEach(
                (id, result) -> assertThat(ShardCluster.formatRows(result)).containsExactly("[note " + id + "]"));
    }

    @Test
    void inlineValuesAttachmentsAndFailuresKeepTheirRequests() {
        LongStream.of(3, 20, 21).forEach(id -> cluster.commit(id, "INSERT INTO notes VALUES (" + id + ", '')"));

        LongStream.range(0, 40).forEach(id -> submitInsert(id, "x".repeat(4075 + (int) id)));
        cluster.simulation.runUntil(() -> resultsById.size() == 40, TIMEOUT);

        LongStream.of(3, 20, 21)
                .forEach(id ->
                        assertThat(resultsById.remove(id).error().detail()).contains("(" + id + ")"));
        resultsById.forEach((id, result) -> assertThat(ShardCluster.formatRows(result))
                .containsExactly("[" + "x".repeat(4075 + id.intValue()) + "]"));
    }

    @Test
    void pendingRequestFollowsANewLeaderWithoutPolling() {
        cluster.commit(1, "DELETE FROM notes WHERE id = 1");
        cluster.awaitCut();
        cluster.simulation
                .network()
                .setInterceptor((_, _, message) -> message instanceof ShardMessage.LeaderQuery ? null : message);
        cluster.simulation.node(cluster.getLeaderId(1)).crash();

        submitInsert(1, "after the failover");
        cluster.simulation.runUntil(() -> !resultsById.isEmpty(), TIMEOUT);

        assertThat(resultsById.get(1L).committed()).isTrue();
    }

    private void submitInsert(long id, String body) {
        cluster.submitTransaction(
                KeyCodec.encodeValue(id),
                List.of(cluster.prepare("INSERT INTO notes VALUES ($1, $2) RETURNING body", id, body)),
                OPTIONS,
                result -> resultsById.put(id, result));
    }
}
