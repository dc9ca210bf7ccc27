package io.lockstep.gateway.write;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchWindowTest {
    private BatchWindow window = new BatchWindow(1);

    @Test
    void keepsOneBatchPerReplicaSet() {
        window = new BatchWindow(7);

        assertThat(runAgainstQueue(BatchWindow.TARGET_LATENCY_NANOS * 5)).isEqualTo(7);
    }

    @Test
    void followsCapacityOfShards() {
        assertThat(runAgainstQueue(BatchWindow.TARGET_LATENCY_NANOS / 100)).isEqualTo(BatchWindow.MAX_SIZE);
        assertThat(runAgainstQueue(BatchWindow.TARGET_LATENCY_NANOS * 5)).isOne();
        assertThat(runAgainstQueue(BatchWindow.TARGET_LATENCY_NANOS / 8)).isBetween(8, 9);
    }

    /** Returns the size of the window after a while, if the batches in flight are served one by one. */
    private int runAgainstQueue(long nanosPerBatch) {
        for (int reply = 0; reply < 2 * BatchWindow.MAX_SIZE; reply++) {
            window.recordLatency(window.getSize() * nanosPerBatch);
        }
        return window.getSize();
    }
}
