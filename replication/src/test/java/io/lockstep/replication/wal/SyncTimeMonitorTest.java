package io.lockstep.replication.wal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.replication.raft.DiskHealth;
import org.junit.jupiter.api.Test;

class SyncTimeMonitorTest {
    private final SyncTimeMonitor monitor = new SyncTimeMonitor();
    private long nowNanos;

    @Test
    void halfASecondOfSlowSyncsSufficesUnderLoad() {
        recordSyncs(10, 1, 50);
        assertThat(recordSyncs(4, 100, 50)).isEqualTo(DiskHealth.MODERATE);
        assertThat(recordSyncs(1, 100, 50)).isEqualTo(DiskHealth.SLOW);
    }

    @Test
    void fewEntriesNeedThreeSeconds() {
        recordSyncs(10, 1, 1);
        assertThat(recordSyncs(30, 100, 1)).isEqualTo(DiskHealth.MODERATE);
        assertThat(recordSyncs(10, 100, 1)).isEqualTo(DiskHealth.SLOW);
    }

    @Test
    void pausesBetweenFastSyncsAreNoSeries() {
        for (int round = 0; round < 20; round++) {
            recordSyncs(10, 1, 500);
            assertThat(recordSyncs(2, 400, 500)).isEqualTo(DiskHealth.MODERATE);
        }
    }

    private DiskHealth recordSyncs(int syncCount, long durationMillis, int entriesPerSync) {
        for (int i = 0; i < syncCount; i++) {
            nowNanos += MILLISECONDS.toNanos(durationMillis);
            monitor.recordSync(MILLISECONDS.toNanos(durationMillis), entriesPerSync, nowNanos);
        }
        return monitor.getHealth();
    }
}
