package io.lockstep.gateway.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.MutableClusterView;
import io.lockstep.protocol.cluster.ViewBacklog;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.plan.Plans;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WritePacerTest {
    private static final int TABLE_ID = 1;
    private static final long DATAFLOW_ID = 1;
    private static final int LARGE_WRITE_BYTES = 2 << 20;
    private static final Cut CUT = new Cut(0, 0, 0, new long[1], new long[1]);

    private final Simulation simulation = new Simulation(1);
    private final MutableClusterView cluster = new MutableClusterView(createMetadata(), CUT);
    private final WritePacer pacer = new WritePacer(
            WritePacer.Kind.TRANSACTION, simulation.node(0).start().loop(0), cluster);

    @Test
    void largeWriteDoesNotDelayAWriteDuringALaterLag() {
        publishViewLag(true);
        assertThat(admitAfterOneSecond(LARGE_WRITE_BYTES).hasSucceeded()).isTrue();
        publishViewLag(false);
        for (int second = 0; second < 10; second++) {
            simulation.runFor(Duration.ofSeconds(1));
            pacer.admit(IntSet.of(TABLE_ID + 1), 0);
        }

        publishViewLag(true);

        assertThat(admitAfterOneSecond(0).hasSucceeded()).isTrue();
    }

    @Test
    void largeWriteDelaysTheNextOneOnlyWhileTheViewLags() {
        publishViewLag(true);
        admitAfterOneSecond(LARGE_WRITE_BYTES);
        LoopFuture<Void> admission = admitAfterOneSecond(0);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(admission.isDone()).isFalse();

        publishViewLag(false);
        simulation.runFor(Duration.ofSeconds(4));

        assertThat(admission.hasSucceeded()).isTrue();
    }

    private LoopFuture<Void> admitAfterOneSecond(long byteCount) {
        simulation.runFor(Duration.ofSeconds(1));
        return pacer.admit(IntSet.of(TABLE_ID), byteCount);
    }

    private void publishViewLag(boolean isLagging) {
        List<ViewBacklog.Entry> entries =
                isLagging ? List.of(new ViewBacklog.Entry(DATAFLOW_ID, -1, 2000, false, false)) : List.of();
        long timeMicros = cluster.viewBacklog().timeMicros() + 1;
        cluster.publishViewBacklog(new ViewBacklog(0, timeMicros, entries, Map.of(), Map.of(), Map.of(), List.of(), 0));
    }

    private static ClusterMetadata createMetadata() {
        var table = new Table(
                TABLE_ID,
                1,
                0,
                "t",
                List.of(),
                "t_pkey",
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                /* isFollowed= */ false);
        var definition =
                new DataflowDefinition(DATAFLOW_ID, 2, "v", 2, Plans.scanTable(table), List.of(), false, CUT, 1, 1);
        var dataflow = new Dataflow(definition, List.of(List.of(0)), List.of(List.of(0)), 0, Dataflow.NEVER);
        var controller =
                new GroupPlacement(GroupPlacement.CONTROLLER_GROUP_ID, List.of(), List.of(), List.of(), 0, -1, 0);
        return new ClusterMetadata(
                1,
                1,
                ClusterSettings.DEFAULT,
                Catalog.EMPTY,
                Map.of(),
                controller,
                List.of(),
                Map.of(DATAFLOW_ID, dataflow),
                CUT);
    }
}
