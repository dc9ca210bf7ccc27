package io.lockstep.protocol.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PendingRequestListTest {
    @Test
    void behavesLikeASortedMapUnderResponsesInAnyOrder() {
        PendingRequestList list = new PendingRequestList();
        TreeMap<Long, PendingRequest> expected = new TreeMap<>();
        Random random = new Random(1);
        for (long sequence = 1; sequence <= 1000; sequence++) {
            PendingRequest request = new PendingRequest.Control(new Operation.ReadPosition(null), _ -> {});
            request.sequence = sequence;
            list.append(request);
            expected.put(sequence, request);
            for (int responseCount = random.nextInt(12); responseCount > 0; responseCount--) {
                long answeredSequence = random.nextLong(sequence + 2);
                PendingRequest found = list.find(answeredSequence);
                assertThat(found).isSameAs(expected.remove(answeredSequence));
                if (found != null) {
                    list.remove(found);
                }
            }
            assertThat(list.copyRequests()).isEqualTo(List.copyOf(expected.values()));
        }
    }
}
