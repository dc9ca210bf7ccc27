package io.lockstep.testing.simulator.feature;

import io.lockstep.testing.simulator.SimulatedCluster;
import io.lockstep.testing.simulator.SqlClient.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Adds a constraint while another session writes a row that violates it. At most one of the two may take effect. */
final class ConstraintRaceWorkload extends Workload {
    private static final Duration MAX_START_DELAY = Duration.ofMillis(25);

    private final List<Race> races = new ArrayList<>();
    private int nextNumber;

    private static final class Race {
        final String tableName;
        Outcome constraintOutcome = Outcome.NOT_COMMITTED;
        Outcome writeOutcome = Outcome.NOT_COMMITTED;

        Race(String tableName) {
            this.tableName = tableName;
        }
    }

    ConstraintRaceWorkload(WorkloadContext context) {
        super(context);
    }

    @Override
    void startClients() {
        context.startClients(1, this::runRace);
    }

    @Override
    void checkFinalState() {
        for (Race race : races) {
            // A constraint whose node failed during the check of the rows is removed in the background.
            cluster.waitUntil(SimulatedCluster.RECOVERY_TIMEOUT, () -> {
                TableModel table = TableModel.readTable(race.tableName, cluster::executeWithRetries);
                return table.listViolatedConstraints().isEmpty()
                        ? ""
                        : "%s: a row of %s violates its constraint: %s"
                                .formatted(FeatureCheck.WRITE_BEFORE_CONSTRAINT, race.tableName, table);
            });
            TableModel table = TableModel.readTable(race.tableName, cluster::executeWithRetries);
            boolean hasConstraint = !table.constraints().isEmpty();
            boolean hasRows = !table.rows().isEmpty();
            boolean isPossible = race.constraintOutcome
                            .listPossibleStates(false, List.of(), true)
                            .contains(hasConstraint)
                    && race.writeOutcome
                            .listPossibleStates(false, List.of(), true)
                            .contains(hasRows);
            if (hasConstraint || hasRows || !isPossible) {
                checks.checkCondition(
                        hasConstraint ? FeatureCheck.CONSTRAINT_BEFORE_WRITE : FeatureCheck.WRITE_BEFORE_CONSTRAINT,
                        isPossible,
                        "the constraint's outcome is %s and the write's %s, but %s is %s",
                        race.constraintOutcome,
                        race.writeOutcome,
                        race.tableName,
                        table);
            }
        }
    }

    private void runRace(BlockingClient client) {
        int key = nextNumber++;
        Race race = new Race("raced_" + key);
        TableModel.Constraint constraint = simulation.drawElement(List.of(TableModel.Constraint.values()));
        client.allowErrors("40001", constraint.sqlState);
        client.executeSql(TableModel.CREATE_SQL.replace("@", race.tableName));
        races.add(race);
        context.startSession(writer -> {
            writer.allowErrors("40001", constraint.sqlState);
            writer.sleepUpTo(MAX_START_DELAY);
            if (context.allowsTransientErrors()) {
                // DDL does not wait for a node that is cut off.
                writer.allowErrors("42P01");
            }
            // The rows violate each of the constraints.
            String sql = "INSERT INTO " + race.tableName + " VALUES ($1, 1, NULL), ($1, 2, $2), ($1, 3, $2)";
            race.writeOutcome = Outcome.fromResponse(
                    writer.tryExecute(List.of(new Statement(sql, key, TableModel.MAX_AMOUNT + 1))));
        });
        client.sleepUpTo(MAX_START_DELAY);
        String sql = constraint.addSql.replace("@", race.tableName);
        context.faults.recordTargetRequest();
        race.constraintOutcome = Outcome.fromResponse(
                random.nextBoolean() ? client.tryExecuteSql(sql) : client.tryExecuteSql("BEGIN", sql, "COMMIT"));
    }
}
