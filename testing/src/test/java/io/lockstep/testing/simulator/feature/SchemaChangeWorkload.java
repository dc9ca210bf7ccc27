package io.lockstep.testing.simulator.feature;

import com.google.common.collect.Lists;
import io.lockstep.testing.simulator.SimulatedCluster;
import io.lockstep.testing.simulator.SqlClient.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Each session creates a table and migrates it: single statements, and blocks of DDL and rows that commit, roll back or
 * violate a constraint. A session ends at its first other error, which leaves its table in one of several states.
 */
final class SchemaChangeWorkload extends Workload {
    private final Map<String, List<TableModel>> possibleStatesByTable = new TreeMap<>();
    private long nextNumber;

    SchemaChangeWorkload(WorkloadContext context) {
        super(context);
    }

    @Override
    void startClients() {
        context.startClients(2, client -> {
            long key = nextNumber++;
            TableModel state = TableModel.ABSENT;
            for (int i = 0; i < 6 && !context.isStopped(); i++) {
                state = new Migration(client, key, state).run();
                client.sleepUpTo(Duration.ofMillis(200L * context.faults.getTimeScale()));
            }
        });
    }

    @Override
    void checkFinalState() {
        // The changes of a session whose node has failed are reverted in the background.
        possibleStatesByTable.forEach((name, expected) -> cluster.waitUntil(SimulatedCluster.RECOVERY_TIMEOUT, () -> {
            TableModel actual = TableModel.readTable(name, cluster::executeWithRetries);
            return expected.contains(actual)
                    ? ""
                    : "%s: %s is %s, expected one of %s"
                            .formatted(FeatureCheck.INTERRUPTED_SCHEMA_CHANGE, name, actual, expected);
        }));
    }

    private final class Migration {
        private final BlockingClient client;
        private final long key;
        private final String name;
        private final TableModel before;
        private final List<String> statements = new ArrayList<>();
        /** The state after each statement. A node failure can end a block after any of them. */
        private final List<TableModel> intermediateStates = new ArrayList<>();

        private TableModel state;

        Migration(BlockingClient client, long key, TableModel before) {
            this.client = client;
            this.key = key;
            this.before = before;
            name = "migrated_" + key;
            state = before;
        }

        /** Returns the new state. */
        TableModel run() {
            drawStatements();
            List<String> expectedErrors =
                    Lists.transform(state.listViolatedConstraints(), constraint -> constraint.sqlState);
            boolean isBlock = statements.size() > 1 || random.nextBoolean();
            boolean rollsBack = isBlock && expectedErrors.isEmpty() && simulation.drawBoolean(0.25);
            if (isBlock) {
                statements.addFirst("BEGIN");
                statements.add(rollsBack ? "ROLLBACK" : "COMMIT");
            }
            client.allowErrors("40001", "23502", "23505", "23514");
            Response response = sendStatements();
            Outcome outcome =
                    rollsBack && response.isSuccess() ? Outcome.NOT_COMMITTED : Outcome.fromResponse(response);
            if (response.notices().stream().anyMatch(notice -> notice.contains("could not be"))) {
                outcome = Outcome.UNKNOWN;
            }
            List<TableModel> possibleStates = outcome.listPossibleStates(before, intermediateStates, state);
            possibleStatesByTable.put(name, possibleStates);
            if (response.isTransientError() || outcome == Outcome.UNKNOWN) {
                checks.checkCondition(
                        FeatureCheck.INTERRUPTED_SCHEMA_CHANGE,
                        outcome != Outcome.UNKNOWN || context.allowsTransientErrors(),
                        "without a fault, %s returned %s",
                        statements,
                        response);
                throw new BlockingClient.RequestFailedException(response);
            }
            FeatureCheck check =
                    outcome == Outcome.COMMITTED ? FeatureCheck.SCHEMA_CHANGE : FeatureCheck.FAILED_SCHEMA_CHANGE;
            checks.checkCondition(
                    check,
                    response.isSuccess() ? expectedErrors.isEmpty() : expectedErrors.contains(response.sqlState()),
                    "%s on %s returned %s, expected errors %s",
                    statements,
                    before,
                    response,
                    expectedErrors);
            if (!response.isSuccess()) {
                client.executeSql("ROLLBACK");
            }
            checkTable(check, possibleStates.getFirst());
            return possibleStates.getFirst();
        }

        private void checkTable(FeatureCheck check, TableModel expected) {
            checks.checkEqual(check, statements, TableModel.readTable(name, client::queryRows), expected);
            if (expected.hasView()) {
                checks.checkEqual(
                        check,
                        statements,
                        TableModel.parseRows(client.queryRows("SELECT * FROM " + name + "_view ORDER BY id")),
                        expected.computeViewRows());
            }
        }

        private Response sendStatements() {
            Response response = null;
            for (List<String> batch : Lists.partition(statements, random.nextBoolean() ? 1 : statements.size())) {
                if (response == null || response.isSuccess()) {
                    client.pauseWithProbability(0.1);
                    context.faults.recordTargetRequest();
                    response = client.tryExecuteSql(batch.toArray(String[]::new));
                }
            }
            return response;
        }

        private void drawStatements() {
            List<Runnable> steps = simulation.drawElement(List.of(
                    List.of(this::addDdl),
                    List.of(this::addInsert, this::addInsert),
                    List.of(this::addDdl, this::addDdl),
                    List.of(this::addDdl, this::addInsert),
                    List.of(this::addDdl, this::addDdl, this::addInsert),
                    List.of(this::addDdl, this::addUndoneDdl, this::addInsert),
                    List.of(this::addInsert, this::addDdlAfterInsert)));
            if (before.equals(TableModel.ABSENT)) {
                addStatement(TableModel.CREATE_SQL, TableModel.EMPTY);
                steps = Collections.nCopies(random.nextInt(3), this::addInsert);
            }
            for (Runnable step : steps) {
                // A block may not access rows after it has dropped a constraint.
                boolean isIrreversible = statements.stream()
                        .anyMatch(sql -> sql.contains("DROP CONSTRAINT") || sql.contains("DROP NOT NULL"));
                if (state.listViolatedConstraints().isEmpty() && !isIrreversible) {
                    step.run();
                }
            }
        }

        private void addInsert() {
            long id = nextNumber++;
            Long amount = simulation.drawBoolean(0.15)
                    ? null
                    : random.nextLong(TableModel.MAX_AMOUNT - 4, TableModel.MAX_AMOUNT + 2);
            addStatement(
                    "INSERT INTO @ VALUES (%d, %d, %d)".formatted(key, id, amount), state.insertRow(key, id, amount));
        }

        /** The commit may apply the DDL before the row. */
        private void addDdlAfterInsert() {
            addDdl();
            intermediateStates.add(state.withRows(
                    state.rows().stream().limit(before.rows().size()).toList()));
        }

        private void addUndoneDdl() {
            TableModel savedState = state;
            statements.add("SAVEPOINT s");
            int stateCount = intermediateStates.size();
            addDdl();
            intermediateStates.subList(stateCount, intermediateStates.size()).clear();
            addStatement("ROLLBACK TO s", savedState);
        }

        private void addDdl() {
            int kind = random.nextInt(9);
            if (kind == 0) {
                addStatement("TRUNCATE @", state.withRows(List.of()));
            } else if (kind == 1) {
                addStatement("DROP TABLE @ CASCADE", TableModel.ABSENT);
                addStatement(TableModel.CREATE_SQL, TableModel.EMPTY);
            } else if (kind == 2 && !state.hasView()) {
                addStatement(TableModel.CREATE_VIEW_SQL, state.withView());
            } else if (kind <= 5) {
                TableModel.Constraint constraint = simulation.drawElement(List.of(TableModel.Constraint.values()));
                addStatement(
                        state.constraints().contains(constraint) ? constraint.dropSql : constraint.addSql,
                        state.toggleConstraint(constraint));
            } else if (kind <= 7 && !state.columns().equals(TableModel.EMPTY.columns())) {
                addStatement("ALTER TABLE @ DROP COLUMN " + state.columns().getLast(), state.dropLastColumn());
            } else {
                long number = nextNumber++;
                addStatement(
                        "ALTER TABLE @ ADD COLUMN c%d bigint DEFAULT %d".formatted(number, number),
                        state.addColumn(number));
            }
        }

        private void addStatement(String sql, TableModel newState) {
            statements.add(sql.replace("@", name));
            intermediateStates.add(newState);
            state = newState;
        }
    }
}
