package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sessions that read three partitions on six nodes. All times are virtual. */
class StableCutSimulationTest extends ScriptedSimulationBase {
    private static final int VISIBILITY_LIMIT_MILLIS = 100;

    /** Above two forwarding hops, and below the delay of the slow nodes. */
    private static final int UNDELAYED_READ_MILLIS = 2;

    private PageTraffic traffic;

    @BeforeEach
    void createViews() {
        startCluster(6, new ClusterSettings(4, 3, 3, 2, 1, 2, 300), _ -> List.of(Role.values()));
        PageTraffic.createSchema(cluster);
        traffic = new PageTraffic(cluster);
    }

    @Test
    void sessionDoesNotWaitForSlowerPartitions() {
        cluster.nodeIds().forEach(nodeId -> traffic.startReader(nodeId, /* forgetsToken= */ false));

        runWritesWithUnevenLag();

        assertThat(traffic.reads.getPercentile(99)).as("wait for a cut").isLessThan(UNDELAYED_READ_MILLIS);
        assertThat(traffic.visibility.getPercentile(99)).as("visibility").isLessThan(VISIBILITY_LIMIT_MILLIS);
    }

    @Test
    void sharedTokenDoesNotWaitForSlowerPartitions() {
        traffic.startRoutedReaders(4);

        runWritesWithUnevenLag();

        assertThat(traffic.reads.getPercentile(99)).as("wait for a cut").isLessThan(UNDELAYED_READ_MILLIS);
    }

    /** A loop learns the stable cut from its forwarded reads, so one without any for 20 ms waits once. */
    @Test
    void readOnlyTransactionRarelyWaitsForOtherSessionsWrites() {
        for (int connection = 0; connection < 16; connection++) {
            traffic.startTransactionalReader(0);
        }

        runWritesWithUnevenLag();

        assertThat(traffic.reads.getPercentile(95)).as("wait for a cut").isLessThan(UNDELAYED_READ_MILLIS);
    }

    @Test
    void readOnlyTransactionNeverReadsAReplacedGeneration() {
        cluster.nodeIds().forEach(traffic::startWriter);
        for (int connection = 0; connection < 16; connection++) {
            traffic.startReader(1, /* forgetsToken= */ false);
        }
        ScriptedSession writer = openSession(0);
        ScriptedSession reader = openSession(1);
        writer.execute(
                "CREATE TABLE flags (id bigint PRIMARY KEY, version bigint)",
                "INSERT INTO flags VALUES (1, 0)",
                "CREATE MATERIALIZED VIEW flag_page AS TABLE flags");

        for (int version = 1; version <= 10; version++) {
            writer.execute(
                    "UPDATE flags SET version = " + version + " WHERE id = 1", "REFRESH MATERIALIZED VIEW flag_page");

            assertThat(reader.execute("SET lockstep.session = ''", "BEGIN READ ONLY", "SELECT version FROM flag_page"))
                    .as("P5")
                    .isEqualTo(Integer.toString(version));
            reader.execute("COMMIT");
        }
    }

    @Test
    void tokenReadIsNotHeldBack() {
        startWrites();

        runForSeconds(2);

        assertThat(traffic.tokenReads.getPercentile(99)).isLessThan(25);
    }

    @Test
    void laggingNodeDoesNotDelayVisibilityOnTheOthers() {
        NoisyMachines.delayViews(simulation, nodeId -> nodeId == 5 ? MILLISECONDS.toNanos(2000) : 0);
        traffic.startWriter(0);
        runForSeconds(3);
        traffic.startProbes(List.of(0, 1, 2, 3, 4));

        runForSeconds(3);

        assertThat(traffic.visibility.getPercentile(99)).as("visibility").isLessThan(VISIBILITY_LIMIT_MILLIS);
    }

    /** The node's replica is behind the stable cut of the others, but not so far that it declines reads. */
    @Test
    void sessionDoesNotWaitForTheSlowReplicaOfItsOwnNode() {
        NoisyMachines.delayViews(simulation, nodeId -> nodeId == 5 ? MILLISECONDS.toNanos(90) : 0);
        traffic.startWriter(0);
        runForSeconds(1);
        traffic.startReader(5, /* forgetsToken= */ false);

        runForSeconds(3);

        assertThat(traffic.reads.getPercentile(99))
                .as("wait for the local replica")
                .isLessThan(10);
    }

    @Test
    void lastWriteOfAnIdleClusterBecomesVisible() {
        cluster.executeSql(0, "CREATE TABLE unchanged (id bigint PRIMARY KEY)");
        cluster.executeSql(0, "CREATE MATERIALIZED VIEW idle_view AS TABLE unchanged");
        for (int write = 0; write < 30; write++) {
            simulation.runFor(Duration.ofMillis(simulation.random().nextInt(500, 700)));
            AtomicBoolean isVisible = new AtomicBoolean();
            traffic.probeVisibility(connectToRandomNode(), connectToRandomNode(), () -> isVisible.set(true));
            assertThat(simulation.tryRunUntil(isVisible::get, Duration.ofSeconds(1)))
                    .as("visibility")
                    .isTrue();
        }

        assertThat(traffic.visibility.getPercentile(100)).as("visibility").isLessThan(VISIBILITY_LIMIT_MILLIS);
    }

    private SqlClient connectToRandomNode() {
        return new SqlClient(cluster, simulation.drawElement(cluster.nodeIds()));
    }

    private void startWrites() {
        cluster.nodeIds().forEach(traffic::startWriter);
        traffic.startProbes(cluster.nodeIds());
    }

    private void runWritesWithUnevenLag() {
        NoisyMachines.delayViews(simulation, nodeId -> MILLISECONDS.toNanos(5L * nodeId));
        startWrites();
        runForSeconds(3);
    }
}
