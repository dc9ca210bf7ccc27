package io.lockstep.replication;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.PacingPolicy;
import io.lockstep.simulation.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplicationRoundTest {
    private static final int GROUP_COUNT = 12;

    private final RaftCluster cluster = new RaftCluster(1, 3, GROUP_COUNT);

    private record Proposal(int groupId, LogPosition position, long proposedNanos) {}

    @BeforeEach
    void startCluster() {
        cluster.options = ReplicationOptions.forMemoryBudget(64 << 20);
        cluster.startStoppedNodes();
        cluster.waitUntilConverged();
    }

    @Test
    void loadedNodesSyncOncePerRoundAndEntriesWaitForOneRound() {
        proposeEntries(5000, MICROSECONDS.toNanos(50));
        long syncCount = cluster.simulation.node(0).disk().syncCount();

        LongSummaryStatistics latencies = proposeEntries(10_000, MICROSECONDS.toNanos(50));

        long intervalNanos = PacingPolicy.LOADED_ROUND_INTERVAL_NANOS;
        long roundCount = MILLISECONDS.toNanos(500) / intervalNanos;
        assertThat(cluster.simulation.node(0).disk().syncCount() - syncCount).isBetween(roundCount - 1, roundCount + 1);
        assertThat(latencies.getCount()).isGreaterThan(9800);
        assertThat(latencies.getMax()).isLessThan(intervalNanos * 3 / 2);
    }

    @Test
    void silentPeerDelaysOnlyOneRound() {
        proposeEntries(5000, MICROSECONDS.toNanos(50));
        cluster.simulation.node(2).crash();
        proposeEntries(400, MICROSECONDS.toNanos(50));
        long intervalNanos = PacingPolicy.LOADED_ROUND_INTERVAL_NANOS;

        LongSummaryStatistics latencies = proposeEntries(3000, MICROSECONDS.toNanos(50));

        assertThat(latencies.getCount()).isGreaterThan(1000);
        assertThat(latencies.getMax()).isLessThan(intervalNanos * 3 / 2);
    }

    @Test
    void roundsLengthenWhileTheNetworkIsSlowAndThenReturn() {
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.getHost(nodeId).setPacingPolicy(PacingPolicy.forCluster(12, 4));
        }
        cluster.simulation
                .network()
                .setConditions(new NetworkConditions(Duration.ofMillis(30), 0, 0, 0, Duration.ZERO));
        proposeEntries(30_000, MICROSECONDS.toNanos(50));
        assertThat(measureRoundMillis()).isBetween(6.0, 13.0);

        cluster.simulation.network().setConditions(NetworkConditions.HEALTHY);
        proposeEntries(30_000, MICROSECONDS.toNanos(50));
        assertThat(measureRoundMillis()).isBetween(2.9, 3.1);
    }

    @Test
    void lightlyLoadedNodeDoesNotWait() {
        LongSummaryStatistics latencies = proposeEntries(1000, MICROSECONDS.toNanos(500));

        assertThat(latencies.getAverage()).isBetween(1.0, (double) MILLISECONDS.toNanos(2));
    }

    /** Returns the mean time between the batches of entries from node 0 to node 1, over 500 ms of load. */
    private double measureRoundMillis() {
        AtomicInteger batchCount = new AtomicInteger();
        cluster.simulation.network().setInterceptor((sender, destination, message) -> {
            if (sender.nodeId() == 0
                    && destination.nodeId() == 1
                    && message.getClass().getSimpleName().equals("EntryBatch")) {
                batchCount.incrementAndGet();
            }
            return message;
        });
        proposeEntries(10_000, MICROSECONDS.toNanos(50));
        return 500.0 / batchCount.get();
    }

    /** Proposes to the groups in turn, and returns the commit latencies in nanoseconds. */
    private LongSummaryStatistics proposeEntries(int count, long gapNanos) {
        LongSummaryStatistics latencies = new LongSummaryStatistics();
        List<Proposal> pending = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            int groupId = i % GROUP_COUNT;
            cluster.findLeader(groupId)
                    .ifPresent(leader -> pending.add(new Proposal(
                            groupId, cluster.proposeRandomCommand(leader), cluster.simulation.nowNanos())));
            cluster.simulation.runFor(Duration.ofNanos(gapNanos));
            for (Iterator<Proposal> proposals = pending.iterator(); proposals.hasNext(); ) {
                Proposal proposal = proposals.next();
                if (cluster.histories.get(proposal.groupId()).contains(proposal.position())) {
                    latencies.accept(cluster.simulation.nowNanos() - proposal.proposedNanos());
                    proposals.remove();
                }
            }
        }
        return latencies;
    }
}
