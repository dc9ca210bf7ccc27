package io.lockstep.protocol.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.shard.ShardMessage.LeaderQuery;
import io.lockstep.protocol.shard.ShardMessage.Response;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.Message;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitBatcherTest {
    private static final Message FIRST = new LeaderQuery(1);
    private static final Message SECOND = new LeaderQuery(2);

    private final Simulation simulation = new Simulation(1);
    private final List<Message> received = new ArrayList<>();
    private final Endpoint endpoint =
            simulation.node(0).start().network().bindEphemeral(0, (_, message) -> received.add(message));
    private final CommitBatcher batcher = new CommitBatcher(endpoint, endpoint.address());

    @Test
    void holdsCommitsUntilShortlyBeforeTheRound() {
        announceRound(4000, 5000);
        sendCommit(FIRST);
        sendCommit(SECOND);
        assertThat(received).isEmpty();

        simulation.runFor(Duration.ofMillis(1));
        assertThat(received).containsExactly(FIRST, SECOND);
    }

    @Test
    void urgentRequestReleasesEarlierCommitsFirst() {
        announceRound(5000, 5000);
        sendCommit(FIRST);
        batcher.sendNow(SECOND);
        simulation.runFor(Duration.ofMillis(1));

        assertThat(received).containsExactly(FIRST, SECOND);
    }

    @Test
    void doesNotWaitForAnUnpacedLeaderOrAnOutdatedSchedule() {
        announceRound(0, 0);
        sendCommit(FIRST);
        assertThat(received).containsExactly(FIRST);

        announceRound(4000, 5000);
        simulation.runFor(Duration.ofMillis(20));
        sendCommit(SECOND);
        assertThat(received).containsExactly(FIRST, SECOND);
    }

    private void announceRound(long delayMicros, long intervalMicros) {
        ShardResult result = new ShardResult(0, 1, true, List.of(), null);
        batcher.recordSchedule(
                new Response(1, 1, result, delayMicros, intervalMicros),
                endpoint.loop().nowNanos());
    }

    private void sendCommit(Message request) {
        batcher.sendBeforeNextRound(request, endpoint.loop().nowNanos());
        simulation.runFor(Duration.ofMillis(1));
    }
}
