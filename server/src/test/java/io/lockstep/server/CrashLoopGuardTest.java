package io.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.MutableClusterView;
import io.lockstep.protocol.cluster.ReplicaAdmission;
import io.lockstep.protocol.cluster.ReplicaFailures;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.cluster.ViewBacklog;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.plan.Plan;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A node with five indexes, of which one may end the process half a second after it has been loaded. */
class CrashLoopGuardTest {
    private static final int FATAL_INDEX_ID = 3;
    private static final Duration STEP = Duration.ofMillis(100);
    private static final int STEPS_UNTIL_CRASH = 5;

    private final Simulation simulation = new Simulation(1);
    private final Cut cut = Cut.createEmpty(10, 0, 0, 1);
    private final MutableClusterView cluster = new MutableClusterView(createMetadata(), cut);
    private CrashLoopGuard guard;
    private boolean isIndexFatal;
    private int crashCount;

    @Test
    void fatalIndexIsQuarantinedWithBackoffUntilItsCauseIsGone() {
        isIndexFatal = true;
        restartNode();

        runFor(Duration.ofMinutes(5));
        assertThat(crashCount).isEqualTo(8);
        assertThat(listRunningIndexIds()).containsExactly(1, 2, 4, 5);

        isIndexFatal = false;
        runFor(Duration.ofMinutes(5));
        assertThat(listRunningIndexIds()).hasSize(5);
        restartNode();
        assertThat(listRunningIndexIds()).hasSize(5);
    }

    @Test
    void killsAfterCatchingUpAndQuickShutdownsDelayNothing() {
        for (int start = 0; start < 20; start++) {
            restartNode();
            assertThat(listRunningIndexIds()).hasSize(5);
            if (start < 10) {
                runFor(Duration.ofSeconds(4));
            } else {
                guard.recordShutdown();
                runFor(STEP);
            }
        }
    }

    @Test
    void dataflowThatHasFailedEverywhereIsNotReplayedAfterItsQuarantine() {
        isIndexFatal = true;
        restartNode();
        runFor(Duration.ofSeconds(20));
        int previousCrashCount = crashCount;

        cluster.publishViewBacklog(new ViewBacklog(
                cut.number(),
                1,
                List.of(),
                Map.of((long) FATAL_INDEX_ID, ReplicaFailures.create("quarantined")),
                Map.of(),
                Map.of(),
                List.of(),
                0));
        runFor(Duration.ofMinutes(5));

        assertThat(crashCount).isEqualTo(previousCrashCount);
    }

    private void restartNode() {
        simulation.node(0).crash();
        guard = new CrashLoopGuard(simulation.node(0).start(), cluster, this::listProgress);
    }

    private void runFor(Duration duration) {
        int fatalStepCount = 0;
        for (long step = 0; step < duration.dividedBy(STEP); step++) {
            simulation.runFor(STEP);
            if (isIndexFatal
                    && listRunningIndexIds().contains(FATAL_INDEX_ID)
                    && ++fatalStepCount == STEPS_UNTIL_CRASH) {
                fatalStepCount = 0;
                crashCount++;
                restartNode();
            }
        }
    }

    private List<Integer> listRunningIndexIds() {
        return cluster.metadata().dataflows().values().stream()
                .filter(dataflow -> guard.getDecision(dataflow.definition()) instanceof ReplicaAdmission.Run)
                .map(Dataflow::indexId)
                .toList();
    }

    private List<ReplicaProgress> listProgress() {
        return listRunningIndexIds().stream()
                .map(id -> new ReplicaProgress(
                        id,
                        Role.PROJECTOR,
                        0,
                        isIndexFatal && id == FATAL_INDEX_ID ? 0 : cut.number(),
                        0,
                        0,
                        0,
                        null,
                        0,
                        /* hasRowErrors= */ false,
                        ReplicaProgress.NO_PIN))
                .toList();
    }

    private ClusterMetadata createMetadata() {
        Map<Long, Dataflow> dataflows = new TreeMap<>();
        for (int id = 1; id <= 5; id++) {
            var definition = new DataflowDefinition(
                    id, id, "v" + id, id, new Plan.Values(List.of(), List.of()), List.of(), false, cut, 1, 1);
            dataflows.put(definition.id(), new Dataflow(definition, List.of(List.of(0)), List.of(), 0, Dataflow.NEVER));
        }
        GroupPlacement group = GroupPlacement.create(0, List.of(0));
        return new ClusterMetadata(
                1, 1, ClusterSettings.DEFAULT, Catalog.EMPTY, Map.of(), group, List.of(group), dataflows, cut);
    }
}
