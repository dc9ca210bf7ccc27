package io.lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.shard.ShardClient;
import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.runtime.Address;
import io.lockstep.simulation.SimulatedNetwork;
import io.lockstep.storage.KeyCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class EvictedResultTest {
    private final ShardCluster cluster =
            new ShardCluster(1, "CREATE TABLE counters (id bigint PRIMARY KEY, total bigint)");

    @Test
    void retransmittedCommitGetsItsResultFromTheHistory() {
        cluster.commit(1, "INSERT INTO counters VALUES (1, 0)");
        ShardResult result = executeWithLostResponse(
                "UPDATE counters SET total = total + 1 WHERE id = 1 RETURNING total",
                "SELECT repeat('x', 60000 + total::int) FROM counters WHERE id = 1");
        assertThat(ShardCluster.formatRows(result)).containsExactly("[1]");
        assertThat(cluster.query(1, "SELECT total FROM counters WHERE id = 1")).containsExactly("[1]");
    }

    @Test
    void retransmittedFailureDoesNotRunAgain() {
        cluster.commit(1, "INSERT INTO counters VALUES (1, 0)");
        ShardResult result = executeWithLostResponse(
                "UPDATE counters SET total = 1000 / total WHERE id = 1",
                "UPDATE counters SET total = 5 WHERE id = 1 AND total = 0",
                "SELECT repeat('x', 60000 + total::int) FROM counters WHERE id = 1");
        assertThat(result.error().sqlState()).isEqualTo("40001");
        assertThat(cluster.query(1, "SELECT total FROM counters WHERE id = 1")).containsExactly("[5]");
    }

    /** Drops the responses to {@code sql} until repeats of {@code laterStatements} by other clients have evicted its result. */
    private ShardResult executeWithLostResponse(String sql, String... laterStatements) {
        List<Address> blockedAddresses = new ArrayList<>();
        cluster.simulation.network().setInterceptor((_, destination, message) -> {
            if (!(message instanceof ShardMessage.ResponseBatch)) {
                return message;
            }
            if (blockedAddresses.isEmpty()) {
                blockedAddresses.add(destination);
            }
            return blockedAddresses.contains(destination) ? null : message;
        });
        List<ShardResult> results = new ArrayList<>();
        commitFromNewClient(results::add, sql);
        cluster.simulation.runUntil(() -> !blockedAddresses.isEmpty(), Duration.ofSeconds(10));
        for (int index = 0; index < 50; index++) {
            assertThat(cluster.<ShardResult>await(callback -> commitFromNewClient(callback, laterStatements))
                            .error())
                    .isNull();
        }
        cluster.simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        cluster.simulation.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(10));
        return results.getFirst();
    }

    /** A client that sends no further request never acknowledges its result. */
    private void commitFromNewClient(Consumer<ShardResult> callback, String... statements) {
        new ShardClient(cluster.clientRuntime, 0, cluster.view)
                .begin(List.of(KeyCodec.encodeValue(1L)), _ -> true)
                .commit(cluster.prepareAll(statements), ShardCluster.OPTIONS, callback);
    }
}
