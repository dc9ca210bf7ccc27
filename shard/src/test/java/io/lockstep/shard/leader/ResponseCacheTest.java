package io.lockstep.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.shard.ShardResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ResponseCacheTest {
    @Test
    void evictionSparesClientWithRunningRequest() {
        ResponseCache cache = new ResponseCache();
        ShardMessage.Request running = new ShardMessage.Request(0, 1, 0, 1, 1, 0, 0, null);
        assertThat(cache.getClient(0, () -> 5).startRequest(running)).isNotNull();

        for (long clientId = 1; clientId <= ResponseCache.MAX_CLIENT_COUNT; clientId++) {
            cache.getClient(clientId, () -> 5);
        }

        assertThat(cache.completeAfterIndex()).isEqualTo(5);
        assertThat(cache.getClient(0, () -> 5).startRequest(running)).isNull();
    }

    @Test
    void recognizesDuplicatesInAnyOrderOfArrival() {
        SplittableRandom random = new SplittableRandom(1);
        ClientRequests client = new ClientRequests();
        Map<Long, ClientRequests.Slot> slotsBySequence = new HashMap<>();
        for (int step = 0; step < 20_000; step++) {
            long lowestPendingSequence = step / 5;
            long sequence = lowestPendingSequence + random.nextInt(-3, 20);
            ClientRequests.Slot known = slotsBySequence.get(sequence);
            ClientRequests.Slot slot =
                    client.startRequest(new ShardMessage.Request(0, 1, 0, sequence, lowestPendingSequence, 0, 0, null));

            assertThat(slot != null).isEqualTo(known == null && sequence >= lowestPendingSequence);
            if (slot != null) {
                slot.result = new ShardResult(0, step, true, List.of(), null);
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
