package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.List;

/** Audits random views while faults are injected. No fault corrupts a row, so any difference is a defect. */
final class VerifyingClient {
    private static final long MAX_DELAY_NANOS = SECONDS.toNanos(1);
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(3);

    private final ShopWorkload workload;
    private final Simulation simulation;

    VerifyingClient(ShopWorkload workload) {
        this.workload = workload;
        this.simulation = workload.cluster.simulation();
    }

    void scheduleNextAudit() {
        if (!workload.stopped) {
            simulation.schedule(simulation.random().nextLong(MAX_DELAY_NANOS), this::startAudit);
        }
    }

    private void startAudit() {
        int nodeId = simulation.drawElement(workload.cluster.nodeIds());
        if (!workload.cluster.acceptsClients(nodeId)) {
            scheduleNextAudit();
            return;
        }
        String sql = "SELECT lockstep.verify('"
                + simulation.drawElement(ShopRelation.VIEWS).name() + "')";
        SqlClient client = new SqlClient(workload.cluster, nodeId);
        client.execute(List.of(new SqlClient.Statement(sql)), RESPONSE_TIMEOUT, response -> {
            client.close();
            if (response.isSuccess()) {
                workload.checks.checkCondition(
                        PromiseCheck.P7,
                        response.results().getFirst().getFirst().contains("\"mismatch_count\": 0"),
                        "the audit reports a difference: %s",
                        response);
            }
            scheduleNextAudit();
        });
    }
}
