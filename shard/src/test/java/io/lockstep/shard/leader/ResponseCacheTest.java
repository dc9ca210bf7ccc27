package io.lockstep.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.shard.ShardMessage;
import org.junit.jupiter.api.Test;

class ResponseCacheTest {
    @Test
    void evictionSparesClientWithRunningRequest() {
        ResponseCache cache = new ResponseCache();
        ShardMessage.Request running = new ShardMessage.Request(0, 1, 0, 1, 1, 0, 0, null);
        assertThat(cache.getClient(0, () -> 5).start(running)).isTrue();

        for (long clientId = 1; clientId <= ResponseCache.MAX_CLIENT_COUNT; clientId++) {
            cache.getClient(clientId, () -> 5);
        }

        assertThat(cache.completeAfterIndex()).isEqualTo(5);
        assertThat(cache.getClient(0, () -> 5).start(running)).isFalse();
    }
}
