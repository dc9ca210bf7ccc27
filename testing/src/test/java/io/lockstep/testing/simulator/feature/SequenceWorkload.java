package io.lockstep.testing.simulator.feature;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Draws values of one sequence through all nodes. No value may be returned twice, and sessions keep their own last value. */
final class SequenceWorkload extends Workload {
    private static final long START = 10;
    private static final long INCREMENT = 3;

    private final Set<Long> values = new HashSet<>();
    private int nextSequenceNumber;

    SequenceWorkload(WorkloadContext context) {
        super(context);
    }

    @Override
    List<String> listSchemaStatements() {
        return List.of(
                "CREATE SEQUENCE ticket_ids START " + START + " INCREMENT " + INCREMENT,
                "CREATE TABLE tickets (id bigint PRIMARY KEY DEFAULT nextval('ticket_ids'), code uuid DEFAULT gen_random_uuid())");
    }

    @Override
    void startClients() {
        context.startClients(3, this::drawValues);
        if (random.nextBoolean()) {
            context.startClients(1, this::setNewSequence);
        }
    }

    private void drawValues(BlockingClient client) {
        List<String> rows = client.queryRows(simulation.drawElement(List.of(
                "SELECT nextval('ticket_ids')",
                "SELECT nextval('ticket_ids') FROM generate_series(1, 50)",
                "INSERT INTO tickets DEFAULT VALUES RETURNING id")));
        for (String row : rows) {
            long value = Long.parseLong(row);
            checks.checkCondition(
                    FeatureCheck.SEQUENCE,
                    values.add(value) && value >= START && (value - START) % INCREMENT == 0,
                    "value %s is a duplicate or not in the sequence",
                    value);
        }
        checks.checkEqual(
                FeatureCheck.SEQUENCE,
                "currval and lastval",
                client.queryValue("SELECT currval('ticket_ids'), lastval()"),
                rows.getLast() + "," + rows.getLast());
    }

    private void setNewSequence(BlockingClient client) {
        String name = "sequence_" + nextSequenceNumber++;
        long value = random.nextInt(1, 1000);
        client.allowErrors("40001");
        client.executeSql("BEGIN", "CREATE SEQUENCE " + name, "SELECT nextval('" + name + "')", "COMMIT");
        client.queryRows("SELECT setval('" + name + "', $1)", value);
        checks.checkEqual(
                FeatureCheck.SEQUENCE,
                "nextval after setval",
                Long.parseLong(client.queryValue("SELECT nextval('" + name + "')")),
                value + 1);
    }
}
