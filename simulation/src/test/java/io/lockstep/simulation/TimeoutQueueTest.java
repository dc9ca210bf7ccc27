package io.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.async.TimeoutQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TimeoutQueueTest {
    @Test
    void onlyQueuedEntriesExpireInTheOrderOfTheirLatestDeadlines() {
        Simulation simulation = new Simulation(1);
        EventLoop loop = simulation.node(0).start().loop(0);
        TimeoutQueue queue = new TimeoutQueue(loop);
        Map<TimeoutQueue.Entry, Integer> timeoutSeconds = new HashMap<>();
        List<Integer> expired = new ArrayList<>();
        List<TimeoutQueue.Entry> entries = Stream.<TimeoutQueue.Entry>generate(() -> new TimeoutQueue.Entry() {
                    @Override
                    protected void onTimeout() {
                        expired.add(timeoutSeconds.get(this));
                    }
                })
                .limit(200)
                .toList();
        Random random = new Random(1);
        for (int step = 0; step < 2000; step++) {
            TimeoutQueue.Entry entry = entries.get(random.nextInt(entries.size()));
            if (random.nextInt(3) == 0) {
                queue.remove(entry);
                timeoutSeconds.remove(entry);
            } else {
                timeoutSeconds.put(entry, random.nextInt(100));
                queue.add(entry, Duration.ofSeconds(timeoutSeconds.get(entry)).toNanos());
            }
        }
        List<Integer> expected = timeoutSeconds.values().stream().sorted().toList();

        simulation.runFor(Duration.ofMillis(50_500));
        assertThat(expired)
                .isEqualTo(expected.stream().filter(seconds -> seconds <= 50).toList());
        simulation.runFor(Duration.ofSeconds(50));
        assertThat(expired).isEqualTo(expected);
    }
}
