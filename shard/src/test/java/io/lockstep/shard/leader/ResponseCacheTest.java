package io.lockstep.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.StatementResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ResponseCacheTest {
    private final RetainedResults retainedResults = new RetainedResults(1 << 20);

    @Test
    void evictionSparesClientWithRunningRequest() {
        ResponseCache cache = new ResponseCache();
        ShardMessage.Request running = new ShardMessage.Request(0, 1, 0, 1, 1, 0, 0, null);
        assertThat(cache.getClient(0, retainedResults, () -> 5).startRequest(running))
                .isNotNull();

        for (long clientId = 1; clientId <= ResponseCache.MAX_CLIENT_COUNT; clientId++) {
            cache.getClient(clientId, retainedResults, () -> 5);
        }

        assertThat(cache.completeAfterIndex()).isEqualTo(5);
        assertThat(cache.getClient(0, retainedResults, () -> 5).startRequest(running))
                .isNull();
    }

    @Test
    void pendingRequestRetainsBoundedResultsAndNoDuplicateRuns() {
        ClientRequests client = new ClientRequests(retainedResults);
        LongFunction<ShardMessage.Request> createRequest =
                sequence -> new ShardMessage.Request(0, 1, 0, sequence, 1, 0, 0, null);
        ShardResult result = new ShardResult(0, 1, true, List.of(new StatementResult(1, new byte[60_000])), null);
        long[] answeredSequences =
                LongStream.rangeClosed(1, 500).map(index -> 2 * index).toArray();
        for (long sequence : answeredSequences) {
            client.finishRequest(client.startRequest(createRequest.apply(sequence)), result);
        }

        assertThat(LongStream.of(answeredSequences).filter(sequence -> client.findResult(sequence) != null))
                .hasSize(17)
                .contains(1000L);
        for (long sequence : answeredSequences) {
            assertThat(client.startRequest(createRequest.apply(sequence)))
                    .as("a duplicate")
                    .isNull();
            assertThat(client.startRequest(createRequest.apply(sequence - 1)))
                    .as("a delayed request")
                    .isNotNull();
        }
    }

    @Test
    void recognizesDuplicatesInAnyOrderOfArrival() {
        SplittableRandom random = new SplittableRandom(1);
        ClientRequests client = new ClientRequests(retainedResults);
        Map<Long, ClientRequests.Slot> slotsBySequence = new HashMap<>();
        for (int step = 0; step < 20_000; step++) {
            long lowestPendingSequence = step / 5;
            long sequence = lowestPendingSequence + random.nextInt(-3, 20);
            ClientRequests.Slot known = slotsBySequence.get(sequence);
            ClientRequests.Slot slot =
                    client.startRequest(new ShardMessage.Request(0, 1, 0, sequence, lowestPendingSequence, 0, 0, null));

            assertThat(slot != null).isEqualTo(known == null && sequence >= lowestPendingSequence);
            if (slot != null) {
                client.finishRequest(slot, new ShardResult(0, step, true, List.of(), null));
                slotsBySequence.put(sequence, slot);
            } else if (known != null && random.nextInt(3) == 0) {
                client.removeSlot(slotsBySequence.remove(sequence));
            } else {
                assertThat(client.findResult(sequence))
                        .isEqualTo(sequence < lowestPendingSequence ? null : known.result);
            }
        }
    }
}
