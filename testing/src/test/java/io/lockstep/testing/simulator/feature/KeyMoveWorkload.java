package io.lockstep.testing.simulator.feature;

import io.lockstep.testing.simulator.SqlClient.Response;
import io.lockstep.testing.simulator.SqlClient.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Each session inserts a row and moves it from one shard key value to the next. Every reader must see the row once. */
final class KeyMoveWorkload extends Workload {
    private static final String SCAN_SQL = "SELECT item, owner FROM moved_items ORDER BY owner";

    /** For each inserted item, the lists of owners that it may have in the end. */
    private final Map<Long, List<List<Long>>> possibleOwners = new TreeMap<>();

    private long nextId;

    KeyMoveWorkload(WorkloadContext context) {
        super(context);
    }

    @Override
    List<String> listSchemaStatements() {
        return List.of("CREATE TABLE moved_items (owner bigint, item bigint, PRIMARY KEY (owner, item))");
    }

    @Override
    void startClients() {
        if (simulation.drawBoolean(0.3)) {
            startColumnChanges("moved_items");
        }
        context.startClients(2, this::moveNewItem);
        context.startClients(1, this::scanItems);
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
