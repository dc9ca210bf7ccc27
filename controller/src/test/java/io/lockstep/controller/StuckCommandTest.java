package io.lockstep.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ControllerCommand;
import io.lockstep.runtime.work.TaskOwner;
import io.lockstep.sql.catalog.ChangePreconditions;
import io.lockstep.sql.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class StuckCommandTest {
    @Test
    void leaderDoesNotRunACommandThatWasStuck() {
        var cluster = new ControllerCluster(1, 3);
        cluster.createTable("earlier");
        var requestId = new UUID(1, 2);
        var loop = cluster.simulation.node(cluster.getLeaderId()).process().loop(Service.CONTROLLER.lane());
        loop.taskTracker().setStuckOwners(List.of(new TaskOwner.ControllerRequest(requestId)));
        var change = ControllerCluster.defineView("v", new Plan.Values(List.of(), List.of()));
        List<Throwable> failures = new ArrayList<>();

        cluster.getMember(0)
                .client()
                .startBuild(requestId, new ControllerCommand.ChangeCatalog(change, null, ChangePreconditions.NONE))
                .effectiveCut()
                .addCallback((_, failure) -> failures.add(failure));
        cluster.runUntil(() -> !failures.isEmpty());

        assertThat(failures.getFirst()).hasMessageContaining("this command has not stopped before");
        assertThat(cluster.createTable("later").name()).isEqualTo("later");
    }
}
