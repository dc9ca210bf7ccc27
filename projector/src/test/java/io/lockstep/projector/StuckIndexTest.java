package io.lockstep.projector;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.StuckTaskErrors;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.work.TaskOwner;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StuckIndexTest {
    @Test
    void nodeRunsNoDataflowOfAnIndexThatWasStuck() {
        var fixture = new ProjectorFixture(1, 1 << 20);
        NodeRuntime runtime = fixture.simulation.node(1).process();
        for (int lane = 0; lane < runtime.loopCount(); lane++) {
            runtime.loop(lane).taskTracker().setStuckOwners(List.of(new TaskOwner.Index(1)));
        }

        // Both dataflows have index id 1, as a dataflow and its rebuild do.
        fixture.createView("SELECT id FROM a", false, 1, 1);
        fixture.createView("SELECT id FROM a", false, 1, 1);
        fixture.simulation.runFor(Duration.ofSeconds(5));

        assertThat(fixture.getProgress(1))
                .extracting(ReplicaProgress::failure)
                .containsExactly(StuckTaskErrors.INDEX, StuckTaskErrors.INDEX);
        assertThat(fixture.getProgress(2)).hasSize(2).allMatch(progress -> progress.failure() == null);
    }
}
