package io.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardLanesTest {
    @ParameterizedTest
    @CsvSource({"2, 4096, 3, 1", "8, 4096, 3, 2", "8, 4096, 24, 1", "32, 4096, 24, 4", "32, 300, 3, 2", "32, 0, 3, 1"})
    void countFollowsLoopsMemoryAndClusterSize(int loopCount, long mebibytes, int nodeCount, int expected) {
        assertThat(ShardLanes.chooseLaneCount(loopCount, mebibytes << 20, nodeCount))
                .isEqualTo(expected);
    }
}
