package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.stream.StreamMessage;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two indexes have projectors on different nodes, one of which is slow. All times are virtual. */
class LaggingIndexSimulationTest extends ScriptedSimulationBase {
    private static final List<Integer> SERVER_IDS = List.of(0, 1, 2, 3);
    private static final int NODE_COUNT = 12;

    @ParameterizedTest
    @CsvSource({"1, 300", "2, 300", "2, 1500"})
    void onlySessionsThatReadTheLaggingIndexFollowItAndNoneWaits(int partitionCount, int lagMillis) {
        startCluster(
                NODE_COUNT,
                new ClusterSettings(4, 3, partitionCount, 0, ClusterSettings.AUTOMATIC, 1, 300),
                id -> SERVER_IDS.contains(id)
                        ? List.of(Role.CONTROLLER, Role.SHARD, Role.VIEW, Role.GATEWAY)
                        : List.of(Role.PROJECTOR));
        PageTraffic.createSchema(cluster);
        new PageTraffic(cluster).startWriter(0);
        String currentViewName = delayOneIndex(lagMillis);
        PageTraffic bothIndexes = new PageTraffic(cluster);
        SERVER_IDS.forEach(nodeId -> bothIndexes.startReader(nodeId, /* forgetsToken= */ false));
        PageTraffic currentIndex = new PageTraffic(cluster);
        currentIndex.restrictToView(currentViewName);
        currentIndex.startProbes(SERVER_IDS);

        runForSeconds(6);

        assertThat(bothIndexes.reads.getPercentile(99))
                .as("wait for the lagging index")
                .isLessThan(5);
        assertThat(currentIndex.visibility.getPercentile(99)).as("visibility").isLessThan(100);
    }

    /** Finds a projector node of exactly one index, delays its frames, and returns the view of the other index. */
    private String delayOneIndex(int delayMillis) {
        for (int nodeId = SERVER_IDS.size(); nodeId < NODE_COUNT; nodeId++) {
            delayFrames(nodeId, delayMillis);
            runForSeconds(2);
            List<String> currentViewNames = cluster.executeSql(
                    0, "SELECT view_name FROM lockstep.view_positions GROUP BY 1 HAVING max(lag_ms) < 100");
            if (currentViewNames.size() == 1) {
                return currentViewNames.getFirst();
            }
        }
        throw new AssertionError("the two indexes have the same projector nodes");
    }

    private void delayFrames(int senderId, int delayMillis) {
        simulation.network().setInterceptor((sender, destination, message) -> {
            if (sender.nodeId() != senderId
                    || !(message instanceof StreamMessage)
                    || destination.lane() != Service.VIEW.lane()) {
                return message;
            }
            simulation.schedule(
                    MILLISECONDS.toNanos(delayMillis),
                    () -> simulation.network().deliver(sender, destination, message));
            return null;
        });
    }
}
