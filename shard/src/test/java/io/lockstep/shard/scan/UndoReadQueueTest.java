package io.lockstep.shard.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UndoReadQueueTest {
    @Test
    void runsOneReadAtATimeEvenIfItsOwnerCancels() {
        UndoReadQueue<Integer> queue = new UndoReadQueue<>();
        Map<Integer, Runnable> completionsByOwner = new HashMap<>();
        List.of(1, 2, 3).forEach(owner -> queue.submit(owner, onFinished -> completionsByOwner.put(owner, onFinished)));
        queue.cancel(1);
        queue.cancel(2);
        assertThat(completionsByOwner).containsOnlyKeys(1);

        completionsByOwner.get(1).run();
        assertThat(completionsByOwner).containsOnlyKeys(1, 3);
    }
}
