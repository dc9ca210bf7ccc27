package io.lockstep.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.replication.host.RaftBatch;
import io.lockstep.replication.raft.RaftMessage.SnapshotRequest;
import io.lockstep.simulation.SeedRunner;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class RaftFaultSimulationTest {
    @Test
    void replicasAgreeUnderFaultsAndConvergeAfterHealing() {
        ConcurrentHashMap<String, Long> totals = new ConcurrentHashMap<>();
        SeedRunner.runSeeds(100, seed -> {
            for (GroupHistory history : new RaftFaultScenario(seed).run()) {
                totals.merge("committed entries", history.lastPosition().index(), Long::sum);
                totals.merge("leaders", (long) history.leaderCount(), Long::sum);
                totals.merge("confirmed reads", (long) history.confirmedReadCount, Long::sum);
                totals.merge("installed snapshots", (long) history.snapshotInstallCount, Long::sum);
            }
        });
        System.out.println("Raft simulation: " + totals);
        assertThat(totals.values()).doesNotContain(0L);
    }

    @Test
    void chunksOfTwoSnapshotsAreNeverMixed() {
        RaftCluster cluster = RaftCluster.startCluster(3, 1);
        cluster.commitEntries(0, 1000);
        cluster.restartWithEmptyDisk(2);
        AtomicBoolean injected = new AtomicBoolean();
        cluster.simulation.network().setInterceptor((_, _, message) -> {
            if (message instanceof RaftBatch batch
                    && batch.messages().getFirst() instanceof SnapshotRequest request
                    && request.chunkIndex() == 1
                    && !injected.getAndSet(true)) {
                // Two delayed first requests: one of an older transfer, then a duplicate of this transfer's.
                return new RaftBatch(
                        List.of(
                                new SnapshotRequest(0, request.transferId() - 1, 0, LogPosition.ZERO, 1),
                                new SnapshotRequest(0, request.transferId(), 0, LogPosition.ZERO, 1)),
                        0,
                        batch.tokensByGroupId());
            }
            return message;
        });
        cluster.commitEntries(0, 1000);
        cluster.waitUntilConverged();
        assertThat(injected).isTrue();
    }
}
