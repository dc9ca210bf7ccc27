package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.stream.StreamId;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.simulation.SimulatedNetwork;
import io.lockstep.testing.simulator.PageTraffic.Outcomes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two indexes get their frames from different projector replicas, one of which is slow. All times are virtual. */
class LaggingIndexSimulationTest extends ScriptedSimulationBase {
    private static final List<Integer> SERVER_IDS = List.of(0, 1, 2, 3);
    private static final int SLOW_PROJECTOR_ID = 4;
    private static final int FAST_PROJECTOR_ID = 5;

    @ParameterizedTest
    @CsvSource({"1, 300", "2, 300", "2, 1500"})
    void onlySessionsThatReadTheLaggingIndexFollowItAndNoneWaits(int partitionCount, int lagMillis) {
        startClusterWithWriter(partitionCount);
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

    @Test
    void pipelineFollowsAnIndexThatLagsByLessThanTheTimeout() {
        startClusterWithWriter(2);
        delayOneIndex(3000);
        List<Map<String, Outcomes>> readers = startOpenLoopReaders(PageTraffic.PIPELINED, "");

        runAndMeasure(readers, 8);

        for (Map<String, Outcomes> reader : readers) {
            reader.values().forEach(LaggingIndexSimulationTest::assertServedAtOnce);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, session, 8000", "1, latest, 8000", "1, session, 600000", "8, latest, 8000"})
    void indexThatLagsBeyondTheTimeoutDelaysNoReadOfAnother(int poolSize, String consistency, int lagMillis) {
        startClusterWithWriter(2);
        String currentViewName = delayOneIndex(lagMillis);
        List<Map<String, Outcomes>> readers =
                startOpenLoopReaders(poolSize, "-c lockstep.read_consistency=" + consistency);

        runAndMeasure(readers, 8);

        for (Map<String, Outcomes> reader : readers) {
            reader.forEach((viewName, outcomes) -> {
                if (viewName.equals(currentViewName)) {
                    assertServedAtOnce(outcomes);
                } else {
                    assertThat(outcomes.errors).containsOnly("55P03");
                }
            });
        }
    }

    @Test
    void refusalsEndWhenTheIndexCatchesUpAndSpareALoneReadAndALongerTimeout() {
        startClusterWithWriter(2);
        String laggingViewName = delayOneIndex(7000).equals("item_page") ? "item_detail" : "item_page";
        runForSeconds(6);
        var read = new SqlClient.Statement("SELECT version FROM " + laggingViewName + " WHERE id = 1");
        List<SqlClient.Response> responses = new ArrayList<>();
        new SqlClient(cluster, 0, "-c lockstep.read_consistency=latest").executePipelined(read, responses::add);
        var pipeline = new SqlClient(cluster, 0, "-c lockstep.read_consistency=latest -c lockstep.wait_timeout=20s");
        pipeline.executePipelined(read, responses::add);
        pipeline.executePipelined(read, responses::add);
        // A connection's first request is not known to be pipelined, and would compete with the lone read.
        runForSeconds(1);
        List<Map<String, Outcomes>> readers = startOpenLoopReaders(PageTraffic.PIPELINED, "");
        runForSeconds(1);
        assertThat(responses).isEmpty();

        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        runAndMeasure(readers, 8);

        assertThat(responses)
                .hasSize(3)
                .filteredOn(SqlClient.Response::isSuccess)
                .hasSizeGreaterThanOrEqualTo(2);
        for (Map<String, Outcomes> reader : readers) {
            reader.values().forEach(LaggingIndexSimulationTest::assertServedAtOnce);
        }
    }

    @Test
    void pipelinedReadUnderLatestWaitsForTheLagOnlyOnce() {
        startClusterWithWriter(1);
        openSession(0)
                .execute("ALTER SYSTEM SET read_consistency = 'latest'", "ALTER SYSTEM SET staleness_bound_ms = 12");
        delayOneIndex(300);
        PageTraffic traffic = new PageTraffic(cluster);
        traffic.startWriter(2);
        traffic.requireFreshReads();
        List<Map<String, Outcomes>> readers = List.of(traffic.startOpenLoopReader(0, PageTraffic.PIPELINED, ""));

        runAndMeasure(readers, 2);

        for (Outcomes outcomes : readers.getFirst().values()) {

            assertThat(outcomes.errors).isEmpty();
            assertThat(outcomes.latencies.getMean()).as("wait for the lag").isBetween(250.0, 330.0);
        }
    }

    private void startClusterWithWriter(int partitionCount) {
        startCluster(
                SERVER_IDS.size() + 2,
                new ClusterSettings(4, 3, partitionCount, 0, 1, 2, 300),
                id -> SERVER_IDS.contains(id)
                        ? List.of(Role.CONTROLLER, Role.SHARD, Role.VIEW, Role.GATEWAY)
                        : List.of(Role.PROJECTOR));
        PageTraffic.createSchema(cluster);
        new PageTraffic(cluster).startWriter(0);
    }

    /** Node 0 lacks another partition than node 1, so both local and forwarded reads occur. */
    private List<Map<String, Outcomes>> startOpenLoopReaders(int poolSize, String options) {
        PageTraffic traffic = new PageTraffic(cluster);
        return Stream.of(0, 1)
                .map(nodeId -> traffic.startOpenLoopReader(nodeId, poolSize, options))
                .toList();
    }

    /** Leaves in {@code readers} the outcomes of the two seconds that follow {@code warmUpSeconds}. */
    private void runAndMeasure(List<Map<String, Outcomes>> readers, int warmUpSeconds) {
        runForSeconds(warmUpSeconds);
        readers.forEach(reader -> reader.values().forEach(Outcomes::clear));
        runForSeconds(2);
    }

    private static void assertServedAtOnce(Outcomes outcomes) {
        assertThat(outcomes.latencies.getCount()).as("answered reads").isGreaterThan(400);
        assertThat(outcomes.errors).isEmpty();
        assertThat(outcomes.latencies.getPercentile(99))
                .as("wait behind the lagging index")
                .isLessThan(100);
    }

    /** Delays the frames of one index, and returns the view of the other. */
    private String delayOneIndex(int delayMillis) {
        long laggingId = openSession(0).queryInt("SELECT max(generation) FROM lockstep.view_builds");
        divideIndexes(laggingId, 0);
        for (int nodeId : List.of(SLOW_PROJECTOR_ID, FAST_PROJECTOR_ID)) {
            simulation.node(nodeId).kill();
            cluster.startNode(nodeId);
        }
        runForSeconds(3);
        divideIndexes(laggingId, delayMillis);
        runForSeconds(2);
        List<String> currentViewNames = cluster.executeSql(
                0, "SELECT view_name FROM lockstep.view_positions GROUP BY 1 HAVING max(lag_ms) < 100");
        assertThat(currentViewNames).hasSize(1);
        return currentViewNames.getFirst();
    }

    /** Lets only the slow projector answer for the dataflow {@code laggingId}, and only the fast one for all others. */
    private void divideIndexes(long laggingId, int delayMillis) {
        simulation.network().setInterceptor((sender, destination, message) -> {
            Predicate<StreamId> isServed =
                    streamId -> (streamId.dataflowId() == laggingId) == (destination.nodeId() == SLOW_PROJECTOR_ID);
            if (message instanceof StreamMessage.Subscribe subscribe && !isServed.test(subscribe.streamId())) {
                return null;
            }
            if (message instanceof StreamMessage.Probes(List<StreamMessage.Probe> probes)) {
                return new StreamMessage.Probes(probes.stream()
                        .filter(probe -> isServed.test(probe.streamId()))
                        .toList());
            }
            if (sender.nodeId() != SLOW_PROJECTOR_ID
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
