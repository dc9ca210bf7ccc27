package io.lockstep.controller;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.ReplicaFailures;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.plan.Plans;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When the controller rebuilds a view by itself. Each of the two view partitions has one replica, on nodes 3 and 4. */
class AutomaticRebuildTest {
    private final ControllerCluster cluster = new ControllerCluster(
            1,
            5,
            new ClusterSettings(2, 3, 2, 1, 1, 2, 3600),
            id -> id < 3 ? List.of(Role.CONTROLLER, Role.SHARD, Role.PROJECTOR) : List.of(Role.VIEW));
    private long originalId;

    @BeforeEach
    void createView() {
        cluster.createView("v", Plans.scanTable(cluster.createTable("t")));
        originalId = cluster.listDataflows(Dataflow.State.ACTIVE).getFirst().id();
    }

    @Test
    void replicaThatLoadsItsStateCausesNoRebuildUntilTheTimeout() {
        cluster.isScanning = dataflow -> dataflow.id() == originalId;
        cluster.crashNode(3);
        cluster.simulation.runFor(Duration.ofSeconds(10));
        cluster.startNode(3);

        cluster.simulation.runFor(Duration.ofMinutes(4));
        assertThat(cluster.getMetadata().dataflows()).containsOnlyKeys(originalId);

        cluster.runUntil(() -> !cluster.getMetadata().dataflows().containsKey(originalId));
    }

    @Test
    void rebuildIsCancelledWhenTheReplicaReturns() {
        cluster.isScanning = _ -> true;
        cluster.crashNode(3);
        cluster.runUntil(this::isBuilding);

        cluster.startNode(3);
        cluster.isScanning = dataflow -> dataflow.id() != originalId;

        cluster.runUntil(() -> !isBuilding());
        cluster.simulation.runFor(Duration.ofSeconds(30));
        assertThat(cluster.getMetadata().dataflows()).containsOnlyKeys(originalId);
    }

    @Test
    void failedRebuildsBackOffExponentially() {
        cluster.hasFailed = _ -> true;
        cluster.runUntil(this::isBuilding);

        for (int backoffSeconds : List.of(1, 2, 4)) {
            cluster.simulation.runUntil(() -> !isBuilding(), Duration.ofMinutes(5));
            long failureNanos = cluster.simulation.nowNanos();
            cluster.runUntil(this::isBuilding);
            assertThat(NANOSECONDS.toMillis(cluster.simulation.nowNanos() - failureNanos))
                    .isBetween(backoffSeconds * 1000L - 100, backoffSeconds * 1000L + 600);
        }
    }

    @Test
    void exceededLimitAbortsTheRebuildAndIsRetriedUntilItsCauseIsGone() {
        cluster.injectedFailure = new SqlError(SqlState.PROGRAM_LIMIT_EXCEEDED, "a key is too large");
        cluster.hasFailed = _ -> true;
        cluster.runUntil(this::isBuilding);
        long rebuildId =
                cluster.listDataflows(Dataflow.State.BUILDING).getFirst().id();
        cluster.runUntil(() -> !cluster.getMetadata().dataflows().containsKey(rebuildId));
        assertThat(isBuilding()).as("the build restarts without a backoff").isFalse();

        cluster.hasFailed = dataflow -> dataflow.id() == originalId;
        cluster.runUntil(() -> !cluster.getMetadata().dataflows().containsKey(originalId));
    }

    @Test
    void rebuildThatStartedBeforeAnExplodingJoinWasCorrectedIsReplaced() {
        cluster.injectedFailure = ReplicaFailures.createSlowStep(1, 20);
        cluster.hasFailed = dataflow -> dataflow.id() == originalId;
        cluster.isScanning = dataflow -> dataflow.id() == originalId + 1;

        cluster.simulation.runFor(Duration.ofMinutes(1));

        assertThat(cluster.getMetadata().dataflows()).containsOnlyKeys(originalId + 2);
    }

    @Test
    void limitThatTheRebuildExceedsIsReportedForTheFailedDataflow() {
        SqlError limit = new SqlError(SqlState.OUT_OF_MEMORY, "a value is too large");
        cluster.injectedBuildFailure = limit;
        cluster.hasFailed = _ -> true;
        cluster.runUntil(() -> getReportedFailures().values().stream()
                .anyMatch(failure -> failure.message().contains(limit.message())));

        cluster.hasFailed = dataflow -> dataflow.id() == originalId;
        cluster.runUntil(() -> !cluster.getMetadata().dataflows().containsKey(originalId));
        cluster.hasFailed = dataflow -> dataflow.state() == Dataflow.State.ACTIVE;
        cluster.runUntil(() -> !getReportedFailures().isEmpty());
        assertThat(getReportedFailures().values()).noneMatch(ReplicaFailures::isLimitExceeded);
    }

    private Map<Long, SqlError> getReportedFailures() {
        return cluster.members.lastEntry().getValue().view().viewBacklog().failures();
    }

    private boolean isBuilding() {
        return !cluster.listDataflows(Dataflow.State.BUILDING).isEmpty();
    }
}
