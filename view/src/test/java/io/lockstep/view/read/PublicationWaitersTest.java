package io.lockstep.view.read;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.MutableClusterView;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.simulation.Simulation;
import io.lockstep.view.SimulatedViews;
import io.lockstep.view.ViewModel;
import io.lockstep.view.table.IndexTables;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PublicationWaitersTest {
    /** A replica publishes the cuts of a backlog from another thread, with no step of the view writer between them. */
    @Test
    void publicationAloneReleasesTheWaitersOfItsCut() {
        Simulation simulation = new Simulation(1);
        var cluster = new MutableClusterView(SimulatedViews.createMetadata(), SimulatedViews.createCut(9));
        var waiters = new PublicationWaiters(simulation.node(0).start().loop(0), cluster);
        IndexTables tables = new TestTables(ViewModel.LAYOUT).tables;
        LoopFuture<Boolean> laterWait = waiters.awaitCut(tables, 6, SECONDS.toNanos(60));
        LoopFuture<Boolean> wait = waiters.awaitCut(tables, 5, SECONDS.toNanos(60));

        tables.publish(5);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(wait.resultNow()).isTrue();
        assertThat(laterWait.isDone()).isFalse();

        tables.publish(7);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(laterWait.resultNow()).isTrue();
    }
}
