package io.lockstep.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.replication.host.RaftHost;
import io.lockstep.simulation.SeedRunner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The machine of node 2 is replaced while its process keeps running. Node 0 leads at first. */
class DuplicateProcessTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacedProcessFormsNoQuorum(boolean restartsPeers) {
        RaftCluster cluster = RaftCluster.startCluster(3, 1);
        replaceNode(cluster);
        if (restartsPeers) {
            cluster.simulation.network().partition(List.of(2), List.of(0, 1));
            cluster.simulation.network().connectReplacedNode(2, List.of(0));
            List.of(0, 1).forEach(cluster::restartNode);
            cluster.simulation.runFor(Duration.ofSeconds(5));
        }
        LogPosition committed = cluster.histories.getFirst().lastPosition();

        isolateWithReplacedNode(cluster);
        cluster.findLeader(0).ifPresent(cluster::proposeRandomCommand);
        cluster.simulation.network().partition(List.of(1), List.of(2));
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(cluster.findReplica(0, 0).isLeader()).isFalse();
        assertThat(cluster.histories.getFirst().lastPosition()).isEqualTo(committed);
    }

    @Test
    void termOfAReplacedProcessConfirmsNoRead() {
        RaftCluster cluster = RaftCluster.startCluster(3, 1);
        RaftHost replacedHost = cluster.getHost(2);
        replaceNode(cluster);
        isolateWithReplacedNode(cluster);
        List<Boolean> outcomes = new ArrayList<>();

        cluster.findReplica(0, 0).readIndex(2, replacedHost.getVoterTerm(0), new ReplicatedGroup.ReadIndexCallback() {
            @Override
            public void onConfirmed(LogPosition appliedPosition) {
                outcomes.add(true);
            }

            @Override
            public void onNotLeader() {
                outcomes.add(false);
            }
        });
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(outcomes).containsExactly(false);
    }

    @Test
    void replicasAgreeUnderFaultsWithDuplicateProcesses() {
        SeedRunner.runSeeds(
                100,
                seed -> new RaftFaultScenario(seed).enableDuplicateProcesses().run());
    }

    private static void replaceNode(RaftCluster cluster) {
        cluster.commitEntries(0, 3);
        cluster.simulation.replaceNode(2);
        cluster.startNode(2);
        cluster.waitUntilConverged();
    }

    private static void isolateWithReplacedNode(RaftCluster cluster) {
        cluster.simulation.network().connectReplacedNode(2, List.of(0));
        cluster.simulation.network().partition(List.of(0), List.of(1, 2));
    }
}
