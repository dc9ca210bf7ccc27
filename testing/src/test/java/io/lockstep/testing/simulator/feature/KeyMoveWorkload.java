package io.lockstep.testing.simulator.feature;

import io.lockstep.testing.simulator.SqlClient.Response;
import io.lockstep.testing.simulator.SqlClient.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Each session inserts a row and moves it from one shard key value to the next. Every reader must see the row once,
 * and a statement on all rows of a table whose rows move must change each of them once.
 */
final class KeyMoveWorkload extends Workload {
    private static final String SCAN_SQL = "SELECT item, owner FROM moved_items ORDER BY owner";

    private static final int COUNTER_COUNT = 4;
    private static final int COUNTER_OWNER_COUNT = 20;

    /** For each inserted item, the lists of owners that it may have in the end. */
    private final Map<Long, List<List<Long>>> possibleOwners = new TreeMap<>();

    private long nextId;

    KeyMoveWorkload(WorkloadContext context) {
        super(context);
    }

    @Override
    List<String> listSchemaStatements() {
        return List.of(
                "CREATE TABLE moved_items (owner bigint, item bigint, PRIMARY KEY (owner, item))",
                "CREATE TABLE moved_counters (owner bigint, counter bigint, total bigint, PRIMARY KEY (owner, counter))");
    }

    @Override
    void startClients() {
        if (simulation.drawBoolean(0.3)) {
            startColumnChanges("moved_items");
        }
        context.startClients(2, this::moveNewItem);
        context.startClients(1, this::scanItems);
        cluster.executeWithRetries(
                "INSERT INTO moved_counters SELECT g, g, 0 FROM generate_series(1, %d) g ON CONFLICT DO NOTHING"
                        .formatted(COUNTER_COUNT));
        context.startClients(1, this::moveCounter);
        context.startClients(1, this::incrementAllCounters);
    }

    @Override
    void checkFinalState() {
        List<String> rows = cluster.executeWithRetries(SCAN_SQL);
        possibleOwners.forEach((item, expected) -> {
            List<Long> owners = rows.stream()
                    .filter(row -> parseColumn(row, 0) == item)
                    .map(row -> parseColumn(row, 1))
                    .toList();
            checks.checkCondition(
                    FeatureCheck.KEY_MOVE,
                    expected.contains(owners),
                    "item %s has owners %s, expected one of %s",
                    item,
                    owners,
                    expected);
        });
    }

    private void moveNewItem(BlockingClient client) {
        long item = nextId++;
        long owner = item;

        client.queryRows("INSERT INTO moved_items VALUES ($1, $2)", owner, item);
        possibleOwners.put(item, List.of(List.of(owner)));
        if (simulation.drawBoolean(0.3)) {
            client.scheduleCancel(Duration.ofMillis(80));
        }
        if (simulation.drawBoolean(0.3)) {
            context.startSession(this::scanItems);
        }
        for (int i = 0; i < 3; i++) {
            long newOwner = nextId++;
            context.faults.recordTargetRequest();
            Response response = client.tryExecute(
                    List.of(new Statement("UPDATE moved_items SET owner = $2 WHERE owner = $1", owner, newOwner)));
            possibleOwners.put(
                    item,
                    Outcome.fromResponse(response).listPossibleStates(List.of(owner), List.of(), List.of(newOwner)));
            checks.checkEqual(
                    FeatureCheck.KEY_MOVE,
                    client,
                    BlockingClient.requireSuccess(response).tags(),
                    List.of("UPDATE 1"));
            owner = newOwner;
        }
    }

    private void moveCounter(BlockingClient client) {
        client.allowErrors("40P01");
        for (int i = 0; i < 3; i++) {
            List<String> rows = client.queryRows(
                    "UPDATE moved_counters SET owner = $2 WHERE counter = $1 RETURNING counter",
                    1 + random.nextInt(COUNTER_COUNT),
                    random.nextInt(COUNTER_OWNER_COUNT));
            checks.checkEqual(FeatureCheck.KEY_MOVE, client, rows.size(), 1);
        }
    }

    private void incrementAllCounters(BlockingClient client) {
        client.allowErrors("40P01");
        boolean hasBlock = random.nextBoolean();
        if (hasBlock) {
            client.executeSql("BEGIN");
        }
        List<String> totals = client.queryRows(
                simulation.drawBoolean(0.2)
                        ? "SELECT total FROM moved_counters FOR UPDATE"
                        : "UPDATE moved_counters SET total = total + 1 RETURNING total");
        checks.checkCondition(
                FeatureCheck.KEY_MOVE,
                totals.size() == COUNTER_COUNT && Set.copyOf(totals).size() == 1,
                "expected %s equal totals, but a statement on all counters returned %s",
                COUNTER_COUNT,
                totals);
        if (hasBlock) {
            client.executeSql("COMMIT");
        }
    }

    private void scanItems(BlockingClient client) {
        client.executeSql("SET lockstep.read_consistency = 'latest'");
        for (int i = 0; i < 3; i++) {
            Set<Long> missingItems = new TreeSet<>(possibleOwners.keySet());
            List<Long> items = client.queryRows(SCAN_SQL).stream()
                    .map(row -> parseColumn(row, 0))
                    .toList();
            items.forEach(missingItems::remove);
            checks.checkCondition(
                    FeatureCheck.KEY_MOVE,
                    Set.copyOf(items).size() == items.size(),
                    "a scan has an item twice: %s",
                    items);
            checks.checkCondition(FeatureCheck.KEY_MOVE, missingItems.isEmpty(), "a scan lacks items %s", missingItems);
        }
    }
}
