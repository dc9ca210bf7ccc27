package io.lockstep.testing.simulator.feature;

import io.lockstep.testing.simulator.SqlClient.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Sessions compete for advisory locks. No two may hold one lock at the same time, and none stays locked in the end. */
final class AdvisoryLockWorkload extends Workload {
    private static final int LOCK_COUNT = 2;

    /** The periods in which a session certainly held each lock. */
    private final List<Holding> holdings = new ArrayList<>();

    private record Holding(int key, long startNanos, long endNanos) {}

    AdvisoryLockWorkload(WorkloadContext context) {
        super(context);
    }

    @Override
    void startClients() {
        context.startClients(4, this::holdLock);
    }

    @Override
    void checkFinalState() {
        for (int key = 0; key < LOCK_COUNT; key++) {
            Response response = cluster.executeAndWait(
                    simulation.drawElement(cluster.nodeIds()),
                    "SET lock_timeout = '60s'",
                    "SELECT pg_advisory_lock(" + key + ")");
            checks.checkCondition(
                    FeatureCheck.ADVISORY_LOCK_RELEASE,
                    response.isSuccess(),
                    "lock %s is unavailable after all sessions have ended: %s",
                    key,
                    response);
        }
    }

    private void holdLock(BlockingClient client) {
        int key = random.nextInt(LOCK_COUNT);
        boolean isTransactionScoped = random.nextBoolean();
        String lockSql = "SELECT pg_%sadvisory_%slock(%d)"
                .formatted(random.nextBoolean() ? "try_" : "", isTransactionScoped ? "xact_" : "", key);
        client.allowErrors("55P03");
        client.executeSql("SET lock_timeout = " + simulation.drawElement(List.of(0, 100, 2000)), "BEGIN");
        if (simulation.drawBoolean(0.15)) {
            client.scheduleCancel(Duration.ofMillis(5));
        }
        if (client.queryValue(lockSql).equals("f")) {
            return;
        }
        long startNanos = simulation.nowNanos();
        if (!isTransactionScoped) {
            // A session-level lock outlives its transaction, and counts its acquisitions.
            client.executeSql("ROLLBACK", lockSql, "SELECT pg_advisory_unlock(" + key + ")");
        }
        client.sleepUpTo(
                Duration.ofMillis((simulation.drawBoolean(0.1) ? 3000L : 200L) * context.faults.getTimeScale()));
        Holding holding = new Holding(key, startNanos, simulation.nowNanos());
        // Any answer shows that the session was not terminated. Closing it releases the lock too.
        client.executeSql(simulation.drawElement(
                isTransactionScoped
                        ? List.of("COMMIT", "ROLLBACK", "SELECT 1")
                        : List.of(
                                "SELECT pg_advisory_unlock(" + key + ")",
                                "SELECT pg_advisory_unlock_all()",
                                "SELECT 1")));
        List<Holding> overlapping = holdings.stream()
                .filter(other ->
                        other.key == key && other.startNanos < holding.endNanos && holding.startNanos < other.endNanos)
                .toList();
        checks.checkCondition(
                FeatureCheck.ADVISORY_LOCK, overlapping.isEmpty(), "%s overlaps %s", holding, overlapping);
        holdings.add(holding);
    }
}
