package io.lockstep.gateway.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.EventLoop;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TurnQueueTest {
    @Test
    void otherWorkRunsBetweenTwoTurns() {
        Simulation simulation = new Simulation(1);
        EventLoop loop = simulation.node(0).start().loop(0);
        TurnQueue queue = new TurnQueue(loop);
        List<String> events = new ArrayList<>();

        for (String name : List.of("first", "second", "third")) {
            var _ = queue.awaitTurn().thenRun(() -> events.add(name));
        }
        loop.execute(() -> events.add("other"));
        simulation.runFor(Duration.ofMillis(1));

        assertThat(events).containsExactly("first", "other", "second", "third");
    }
}
