package io.lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.StuckTaskErrors;
import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.runtime.work.TaskOwner;
import java.util.List;
import org.junit.jupiter.api.Test;

class StuckRequestTest {
    @Test
    void leaderRefusesOnlyTheRequestThatWasStuck() {
        var cluster = new ShardCluster(1, "CREATE TABLE items (id bigint PRIMARY KEY)");
        cluster.simulation.network().setInterceptor((_, destination, message) -> {
            if (message instanceof ShardMessage.RequestBatch batch) {
                var firstRequest = new TaskOwner.ShardRequest(batch.clientId(), ShardCluster.getShardId(1), 1);
                var loop =
                        cluster.simulation.node(destination.nodeId()).process().loop(destination.lane());
                loop.taskTracker().setStuckOwners(List.of(firstRequest));
            }
            return message;
        });

        assertThat(cluster.fail(1, "INSERT INTO items VALUES (1)")).isEqualTo(StuckTaskErrors.REQUEST);
        assertThat(cluster.execute(1, "INSERT INTO items VALUES (1)").committed())
                .isTrue();
    }
}
