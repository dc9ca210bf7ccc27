package io.lockstep.testing.simulator.feature;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Ordering;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.simulator.CheckCounts;
import io.lockstep.testing.simulator.SimulatedCluster;
import java.util.List;
import java.util.random.RandomGenerator;

/** Clients that use one feature, and a model of that feature which shares no code with the server. */
abstract class Workload {
    final WorkloadContext context;
    final SimulatedCluster cluster;
    final Simulation simulation;
    final RandomGenerator random;
    final CheckCounts checks;

    Workload(WorkloadContext context) {
        this.context = context;
        cluster = context.cluster;
        simulation = cluster.simulation();
        random = simulation.random();
        checks = context.checks;
    }

    /** Returns the statements that run before any client or fault. */
    List<String> listSchemaStatements() {
        return List.of();
    }

    abstract void startClients();

    /** Runs after all faults and clients have ended. */
    void checkFinalState() {}

    /** Starts a client that adds a column to {@code table} and drops it again, which invalidates the plans of others. */
    void startColumnChanges(String table) {
        String addSql = "ALTER TABLE " + table + " ADD COLUMN IF NOT EXISTS extra bigint";
        context.startClients(1, client -> {
            client.allowErrors("40001", "55P03");
            switch (random.nextInt(3)) {
                case 0 -> client.executeSql(addSql);
                case 1 -> client.executeSql("BEGIN", addSql, "SELECT count(*) FROM " + table, "ROLLBACK");
                default -> client.executeSql("ALTER TABLE " + table + " DROP COLUMN IF EXISTS extra");
            }
        });
        context.allowTransientErrors();
    }

    static List<String> splitRow(String row) {
        return Splitter.on(',').splitToList(row);
    }

    static long parseColumn(String row, int columnIndex) {
        return Long.parseLong(Iterables.get(Splitter.on(',').split(row), columnIndex));
    }

    static List<String> sortRows(Iterable<String> rows) {
        return Ordering.natural().sortedCopy(rows);
    }
}
