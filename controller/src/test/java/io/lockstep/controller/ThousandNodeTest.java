package io.lockstep.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.sql.plan.Plans;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The control plane at full size: 3 controllers, 192 shard nodes, 32 projector nodes and 773 view nodes. */
class ThousandNodeTest {
    private static final int CLUSTER_SIZE = 1000;
    private static final int SHARD_COUNT = 64;

    @Test
    void workPerNodeIsBoundedAndDeadRelaysAreBypassed() {
        ClusterSettings settings = new ClusterSettings(SHARD_COUNT, 3, 128, ClusterSettings.AUTOMATIC, 16, 2, 300);
        ControllerCluster cluster = new ControllerCluster(1, CLUSTER_SIZE, settings, ThousandNodeTest::listRoles);
        cluster.createView("v", Plans.scanTable(cluster.createTable("t")));
        cluster.simulation.runFor(Duration.ofSeconds(3));

        int[] messageCounts = new int[CLUSTER_SIZE];
        cluster.simulation.network().setInterceptor((sender, destination, message) -> {
            if (message instanceof FeedMessage) {
                messageCounts[sender.nodeId()]++;
                messageCounts[destination.nodeId()]++;
            }
            return message;
        });
        long firstCutNumber = cluster.getLatestCut().number();
        for (int step = 0; step < 200; step++) {
            IntStream.range(0, SHARD_COUNT).forEach(cluster::write);
            cluster.simulation.runFor(Duration.ofMillis(5));
        }
        int[] sorted = Arrays.stream(messageCounts).sorted().toArray();
        long cutCount = cluster.getLatestCut().number() - firstCutNumber;
        System.out.printf(
                "%d cuts/s; feed messages/s sent and received: controller %d, busiest relay %d, median node %d%n",
                cutCount, sorted[CLUSTER_SIZE - 1], sorted[CLUSTER_SIZE - 2], sorted[CLUSTER_SIZE / 2]);
        assertThat(cutCount).isGreaterThan(30);
        assertThat(sorted[CLUSTER_SIZE - 1])
                .isEqualTo(messageCounts[cluster.getLeaderId()])
                .isLessThan(10_000);
        assertThat(sorted[CLUSTER_SIZE - 2]).isLessThan(1200);
        assertThat(sorted[CLUSTER_SIZE / 2]).isLessThan(120);

        // These nodes are first-level relays. Losing one parent of each pair must not delay any node.
        IntStream.of(11, 17, 23).forEach(cluster::crashNode);
        long startNanos = cluster.simulation.nowNanos();
        cluster.awaitCovered(0, cluster.write(0));
        assertThat(cluster.simulation.nowNanos() - startNanos).isLessThan(MILLISECONDS.toNanos(60));

        IntStream.of(12, 18, 24).forEach(cluster::crashNode);
        startNanos = cluster.simulation.nowNanos();
        cluster.awaitCovered(0, cluster.write(0));
        assertThat(cluster.simulation.nowNanos() - startNanos).isLessThan(SECONDS.toNanos(1));

        cluster.crashNode(cluster.getLeaderId());
        cluster.awaitCovered(0, cluster.write(0));
        cluster.awaitStable();
    }

    private static List<Role> listRoles(int nodeId) {
        if (nodeId < 195) {
            return List.of(nodeId < 3 ? Role.CONTROLLER : Role.SHARD);
        }
        return List.of(nodeId < 227 ? Role.PROJECTOR : Role.VIEW);
    }
}
