package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.simulation.Simulation;
import io.lockstep.testing.simulator.SqlClient.Statement;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates, rebuilds and drops views and changes the cluster's layout, one statement at a time. */
final class AdminClient {
    private static final Logger LOG = LoggerFactory.getLogger(AdminClient.class);
    private static final long MAX_DELAY_NANOS = SECONDS.toNanos(3);
    private static final String TOO_FEW_LIVE_NODES = "55000";

    private final ShopWorkload workload;
    private final Simulation simulation;
    private final Queue<ShopRelation> createdViews = new ArrayDeque<>();
    private String token = "";
    private int operationCount;
    private boolean finished;

    AdminClient(ShopWorkload workload) {
        this.workload = workload;
        this.simulation = workload.cluster.simulation();
        scheduleNextOperation();
    }

    boolean isFinished() {
        return finished;
    }

    private void scheduleNextOperation() {
        finished = true;
        simulation.schedule(
                simulation.random().nextLong(workload.faults.getTimeScale() * MAX_DELAY_NANOS), this::startOperation);
    }

    private void startOperation() {
        if (workload.stopped) {
            return;
        }
        finished = false;
        operationCount++;
        switch (simulation.random().nextInt(10)) {
            case 0, 1 -> createView(simulation.drawElement(ShopRelation.VIEWS).withName("view_" + operationCount));
            case 2 ->
                executeLastStatement(simulation
                        .drawElement(ShopRelation.VIEWS)
                        .formatCreateView()
                        .replace("CREATE", "CREATE OR REPLACE"));
            case 3 ->
                executeLastStatement("REFRESH MATERIALIZED VIEW "
                        + simulation.drawElement(ShopRelation.VIEWS).name());
            case 4 -> dropOldestView();
            case 5 -> executeLastStatement("ALTER TABLE write_log ADD COLUMN column_" + operationCount + " bigint");
            default -> executeLastStatement("ALTER SYSTEM SET " + workload.cluster.drawLayoutChange());
        }
    }

    /** Readers try the view from now on, so they would see a partial build. */
    private void createView(ShopRelation view) {
        workload.views.add(view);
        executeStatement(view.formatCreateView(), () -> {
            workload.existingViewNames.add(view.name());
            createdViews.add(view);
            executeLastStatement(view.formatCreateIndex());
        });
    }

    private void dropOldestView() {
        ShopRelation view = createdViews.poll();
        if (view == null) {
            scheduleNextOperation();
            return;
        }
        workload.existingViewNames.remove(view.name());
        executeStatement("DROP MATERIALIZED VIEW " + view.name(), () -> {
            workload.views.remove(view);
            scheduleNextOperation();
        });
    }

    private void executeLastStatement(String sql) {
        executeStatement(sql, this::scheduleNextOperation);
    }

    private void executeStatement(String sql, Runnable onSuccess) {
        int nodeId = simulation.drawElement(workload.cluster.nodeIds());
        if (!workload.cluster.acceptsClients(nodeId)) {
            scheduleNextOperation();
            return;
        }
        LOG.info("At {} ms, node {}: {}", NANOSECONDS.toMillis(simulation.nowNanos()), nodeId, sql);
        workload.buildStarted |= sql.startsWith("CREATE") || sql.startsWith("REFRESH");
        SqlClient client = new SqlClient(workload.cluster, nodeId);
        Consumer<SqlClient.Response> onResponse = response -> {
            LOG.info("At {} ms: {}", NANOSECONDS.toMillis(simulation.nowNanos()), response);
            client.close();

            if (!(sql.contains("drain_node") && TOO_FEW_LIVE_NODES.equals(response.sqlState()))) {
                ShopWorkload.checkSuccessOrTransientError(response, sql);
            }
            if (response.isSuccess()) {
                token = client.token();
                onSuccess.run();
            } else {
                scheduleNextOperation();
            }
        };
        client.execute(
                List.of(new Statement("SET lockstep.session = '" + token + "'")),
                SqlClient.NO_TIMEOUT,
                _ -> client.execute(List.of(new Statement(sql)), SqlClient.NO_TIMEOUT, onResponse));
    }
}
