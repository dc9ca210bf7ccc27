package io.lockstep.testing.simulator.feature;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ObjectArrays;
import io.lockstep.testing.simulator.SimulatedCluster;
import io.lockstep.testing.simulator.SqlClient.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/** Races on few parent keys and unique values. No cut may have an orphan or a duplicate, and no entry or lock may outlive its row. */
final class ConstraintWorkload extends Workload {
    private static final int VALUE_COUNT = 12;
    private static final int PLAYER_COUNT = 16;
    private static final int RECENT_KEY_COUNT = 5;

    /** Each locked shard key value takes over 1 KiB of the pool open_transactions, which has 163 KiB on the smallest node. */
    private static final int BATCH_KEY_COUNT = 32;

    private static final ImmutableMap<String, String> CLAUSES_BY_CHILD = ImmutableMap.of(
            "restricted", "REFERENCES parents (id) ON DELETE RESTRICT",
            "cascaded", "REFERENCES parents (id) ON DELETE CASCADE ON UPDATE CASCADE",
            "nulled", "REFERENCES parents (id) ON DELETE SET NULL ON UPDATE SET NULL",
            "defaulted", "DEFAULT 0 REFERENCES parents (id) ON DELETE SET DEFAULT ON UPDATE SET DEFAULT",
            "deferred", "REFERENCES parents (id) DEFERRABLE INITIALLY DEFERRED");

    /** The referenced column is the primary key, the key of a global index, or that of a local one. */
    private static final ImmutableList<String> PARENT_DEFINITIONS = ImmutableList.of(
            "id bigint PRIMARY KEY",
            "id bigint PRIMARY KEY",
            "id bigint UNIQUE, serial_id bigserial PRIMARY KEY",
            "id bigint UNIQUE, part int DEFAULT 0, PRIMARY KEY (id, part)");

    /** Few tables in a seed leave more parents that can be removed. */
    private final List<String> childTables;

    private final boolean rebuildsIndex = simulation.drawBoolean(0.4);
    private long lastParentId;
    private long lastChildId;

    ConstraintWorkload(WorkloadContext context) {
        super(context);
        List<String> names = new ArrayList<>(CLAUSES_BY_CHILD.keySet());
        Collections.shuffle(names, random);
        childTables = names.subList(0, random.nextInt(1, 4));
    }

    @Override
    List<String> listSchemaStatements() {
        List<String> statements = new ArrayList<>(List.of(
                "CREATE TABLE parents (" + simulation.drawElement(PARENT_DEFINITIONS) + ")",
                "CREATE TABLE seats (id bigint PRIMARY KEY, position bigint UNIQUE DEFERRABLE INITIALLY DEFERRED)",
                "CREATE TABLE players (id bigint PRIMARY KEY, code bigint UNIQUE, name text, is_active boolean, badge bigint,"
                        + " parent bigint REFERENCES parents (id) ON DELETE CASCADE ON UPDATE CASCADE)",
                "CREATE UNIQUE INDEX ON players (lower(name)) WHERE is_active"));
        childTables.forEach(table -> statements.add("CREATE TABLE %s (id bigint PRIMARY KEY, parent bigint %s)"
                .formatted(table, CLAUSES_BY_CHILD.get(table))));
        if (random.nextBoolean()) {
            statements.add("CREATE INDEX ON " + childTables.getFirst() + " (parent)");
        }
        statements.add(
                "CREATE MATERIALIZED VIEW orphans AS SELECT c.id, c.parent FROM %s c LEFT JOIN parents p ON p.id = c.parent"
                                .formatted(childTables.getFirst())
                        + " WHERE c.parent IS NOT NULL AND p.id IS NULL");
        return statements;
    }

    @Override
    void startClients() {
        cluster.executeWithRetries("INSERT INTO parents VALUES (0) ON CONFLICT DO NOTHING");
        context.startClients(2, client -> runTransactions(client, this::drawParentWrite));
        context.startClients(3, client -> runTransactions(client, this::drawChildWrite));
        context.startClients(2, client -> runTransactions(client, this::drawPlayerWrite));
        context.startClients(1, client -> runTransactions(client, this::drawSeatWrite));
        context.startClients(1, this::checkOneCut);
        if (rebuildsIndex) {
            context.allowTransientErrors();
            context.startClients(1, this::rebuildIndex);
        }
    }

    @Override
    void checkFinalState() {
        // These need every row, entry and fence that a transaction could still hold.
        awaitUnlocked(
                "UPDATE players SET badge = badge",
                "UPDATE players SET code = code + 100",
                "UPDATE players SET code = code - 100");
        checkRows(cluster::executeWithRetries);
        boolean hasBadgeIndex = !cluster.executeWithRetries("SELECT 1 FROM pg_indexes WHERE indexname = 'badges'")
                .isEmpty();
        for (int value = 0; value < VALUE_COUNT; value++) {
            checkEntry("code", "%d".formatted(value), "code = " + value);
            checkEntry(
                    "name, is_active",
                    "'N%d', true".formatted(value),
                    "lower(name) = 'n%d' AND is_active".formatted(value));
            if (hasBadgeIndex) {
                checkEntry("badge", "%d".formatted(value), "badge = " + value);
            }
        }
        childTables.forEach(table -> deleteAllRows(table, lastChildId));
        deleteAllRows("parents", lastParentId);
        executeInBatches("INSERT INTO parents SELECT generate_series(%d, %d) ON CONFLICT DO NOTHING", lastParentId);
        executeInBatches(
                "INSERT INTO " + childTables.getFirst()
                        + " SELECT g, g FROM generate_series(%d, %d) g ON CONFLICT DO NOTHING",
                lastParentId);
        cluster.waitUntil(SimulatedCluster.RECOVERY_TIMEOUT, this::describeLeakedMemory);
    }

    private void deleteAllRows(String table, long lastId) {
        executeInBatches("DELETE FROM " + table + " WHERE id BETWEEN %d AND %d", lastId);
        executeUntilSuccess("DELETE FROM " + table);
    }

    /** Covers the ids from 0 to {@code lastId}. {@code sqlFormat} takes the first and the last id of a batch. */
    private void executeInBatches(String sqlFormat, long lastId) {
        for (long firstId = 0; firstId <= lastId; firstId += BATCH_KEY_COUNT) {
            executeUntilSuccess(sqlFormat.formatted(firstId, Math.min(firstId + BATCH_KEY_COUNT - 1, lastId)));
        }
        checks.counts().add(ConstraintCheck.CONSTRAINT_LOCKS);
    }

    private void awaitUnlocked(String... statements) {
        executeUntilSuccess(statements);
        checks.counts().add(ConstraintCheck.CONSTRAINT_LOCKS);
    }

    private void executeUntilSuccess(String... statements) {
        cluster.waitUntil(SimulatedCluster.RECOVERY_TIMEOUT, () -> {
            Response response = cluster.executeAndWait(
                    simulation.drawElement(cluster.nodeIds()),
                    ObjectArrays.concat("SET lock_timeout = '5s'", statements));
            return response.isSuccess() ? "" : ConstraintCheck.CONSTRAINT_LOCKS + ": " + response;
        });
    }

    /** Returns an empty string if the pool open_transactions is empty on every running node. */
    private String describeLeakedMemory() {
        long reservedBytes = cluster.nodeIds().stream()
                .filter(nodeId -> simulation.node(nodeId).isRunning())
                .flatMap(nodeId -> simulation
                        .node(nodeId)
                        .process()
                        .metrics()
                        .find("lockstep.memory.reserved.bytes")
                        .tag("pool", "open_transactions")
                        .gauges()
                        .stream())
                .mapToLong(gauge -> (long) gauge.value())
                .sum();
        return reservedBytes == 0
                ? ""
                : ConstraintCheck.CONSTRAINT_LOCKS + ": open_transactions still holds " + reservedBytes + " bytes";
    }

    /** A value must be refused exactly if one row has it. */
    private void checkEntry(String columns, String values, String condition) {
        int rowCount = cluster.executeWithRetries("SELECT id FROM players WHERE (" + condition + ") IS TRUE")
                .size();
        cluster.waitUntil(SimulatedCluster.RECOVERY_TIMEOUT, () -> {
            Response response = cluster.executeAndWait(
                    simulation.drawElement(cluster.nodeIds()),
                    "BEGIN",
                    "INSERT INTO players (id, %s) VALUES (-1, %s)".formatted(columns, values),
                    "ROLLBACK");
            if (!response.isSuccess() && !response.sqlState().equals("23505")) {
                return response.toString();
            }
            checks.checkEqual(
                    ConstraintCheck.EXACT_ENTRIES,
                    "the rows with " + condition,
                    rowCount,
                    response.isSuccess() ? 0 : 1);
            return "";
        });
    }

    private void runTransactions(BlockingClient client, Supplier<String> writes) {
        client.allowErrors("23503", "23505", "21000", "40P01", "55P03");
        client.executeSql("SET lock_timeout = " + simulation.drawElement(List.of(0, 20, 500, 500)));
        for (int i = 0; i < 4; i++) {
            List<String> statements = simulation.drawBoolean(0.4)
                    ? runOpenTransaction(client, writes)
                    : runStatement(client, writes.get());
            if (statements.stream().anyMatch(sql -> sql.matches("(DELETE FROM|UPDATE) parents.*"))) {
                checks.counts().add(ConstraintCheck.REMOVED_PARENT);
                context.startSession(this::checkOneCut);
            }
        }
    }

    /** Returns {@code sql} if it has committed. */
    private List<String> runStatement(BlockingClient client, String sql) {
        context.faults.recordTargetRequest();
        Response response = client.tryExecuteSql(sql);
        countRefusal(response);
        return response.isSuccess() ? List.of(sql) : List.of();
    }

    /** Returns the statements that have committed. */
    private List<String> runOpenTransaction(BlockingClient client, Supplier<String> writes) {
        List<String> statements = new ArrayList<>();
        client.executeSql("BEGIN");
        for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
            String sql = simulation.drawBoolean(0.7)
                    ? writes.get()
                    : simulation.drawElement(
                            List.of(drawParentWrite(), drawChildWrite(), drawPlayerWrite(), drawSeatWrite()));
            boolean hasSavepoint = simulation.drawBoolean(0.3);
            Response response = hasSavepoint ? client.tryExecuteSql("SAVEPOINT s", sql) : client.tryExecuteSql(sql);
            countRefusal(response);
            if (hasSavepoint
                    && (response.isSuccess()
                            ? random.nextBoolean()
                            : response.sqlState().startsWith("23"))) {
                client.executeSql("ROLLBACK TO s");
            } else {
                BlockingClient.requireSuccess(response);
                statements.add(sql);
            }
            client.sleepUpTo(Duration.ofMillis(20));
        }
        context.faults.recordTargetRequest();
        client.executeSql("COMMIT");
        return statements;
    }

    private void countRefusal(Response response) {
        if (!response.isSuccess() && response.sqlState().startsWith("23")) {
            checks.counts().add(ConstraintCheck.REFUSED_WRITE);
        }
    }

    /** Most keys are never used again, so an orphan stays until a check finds it. */
    private String drawParentWrite() {
        return switch (random.nextInt(8)) {
            case 0, 1 -> "DELETE FROM parents WHERE id = " + drawParentId();
            case 2 -> "DELETE FROM parents WHERE id BETWEEN %d AND %d".formatted(drawParentId(), drawParentId());
            case 3 ->
                "UPDATE parents SET id = %d WHERE id%s = %d"
                        .formatted(++lastParentId, random.nextBoolean() ? "" : " + 0", drawParentId());
            case 4 -> "INSERT INTO parents VALUES (%d) ON CONFLICT DO NOTHING".formatted(drawParentId());
            default -> "INSERT INTO parents VALUES (%d)".formatted(++lastParentId);
        };
    }

    private String drawChildWrite() {
        String table = simulation.drawElement(childTables);
        long childId = lastChildId - random.nextInt(2 * RECENT_KEY_COUNT);
        return switch (random.nextInt(8)) {
            case 0 -> "DELETE FROM %s WHERE parent = %d".formatted(table, drawParentId());
            case 1 -> "UPDATE %s SET parent = %d WHERE id = %d".formatted(table, drawParentId(), childId);
            case 2 -> "UPDATE %s SET id = %d WHERE id = %d".formatted(table, createChildId(), childId);
            case 3 ->
                "INSERT INTO %s VALUES (%d, %d), (%d, %d)"
                        .formatted(table, createChildId(), drawParentId(), createChildId(), drawParentId());
            default -> "INSERT INTO %s VALUES (%d, %d)".formatted(table, createChildId(), drawParentId());
        };
    }

    private String drawPlayerWrite() {
        int id = random.nextInt(PLAYER_COUNT);
        return switch (random.nextInt(10)) {
            case 0 -> "DELETE FROM players WHERE id = " + id;
            case 1 -> "DELETE FROM players WHERE code = " + drawValue();
            case 2 -> "UPDATE players SET code = %d WHERE id = %d".formatted(drawValue(), id);
            case 3 ->
                "UPDATE players SET is_active = NOT is_active, badge = %d WHERE id = %d".formatted(drawValue(), id);
            case 4 -> "UPDATE players SET id = %d WHERE id = %d".formatted(random.nextInt(PLAYER_COUNT), id);
            case 5 -> "INSERT INTO players VALUES %s, %s ON CONFLICT DO NOTHING".formatted(drawPlayer(), drawPlayer());
            case 6 ->
                "INSERT INTO players VALUES %s ON CONFLICT (code) DO UPDATE SET name = excluded.name"
                        .formatted(drawPlayer());
            case 7 ->
                "INSERT INTO players VALUES %s ON CONFLICT (id) DO UPDATE SET code = excluded.code"
                        .formatted(drawPlayer());
            default -> "INSERT INTO players VALUES " + drawPlayer();
        };
    }

    private String drawSeatWrite() {
        int id = random.nextInt(PLAYER_COUNT);
        return switch (random.nextInt(4)) {
            case 0 -> "DELETE FROM seats WHERE position = " + drawValue();
            case 1 -> "UPDATE seats SET position = %d WHERE id = %d".formatted(drawValue(), id);
            case 2 -> "UPDATE seats SET position = (position + 1) %% %d WHERE id < %d".formatted(VALUE_COUNT, id);
            default -> "INSERT INTO seats VALUES (%d, %d)".formatted(id, drawValue());
        };
    }

    private String drawPlayer() {
        return "(%d, %d, '%s%d', %s, %s, %s)"
                .formatted(
                        random.nextInt(PLAYER_COUNT),
                        drawValue(),
                        random.nextBoolean() ? "n" : "N",
                        drawValue(),
                        random.nextBoolean(),
                        random.nextBoolean() ? drawValue() : "NULL",
                        random.nextBoolean() ? drawParentId() : "NULL");
    }

    private long createChildId() {
        return ++lastChildId;
    }

    private long drawParentId() {
        return Math.max(1, lastParentId - random.nextInt(RECENT_KEY_COUNT));
    }

    private int drawValue() {
        return random.nextInt(VALUE_COUNT);
    }

    private void rebuildIndex(BlockingClient client) {
        client.allowErrors("23505", "40001", "40P01", "55P03", "42P07");
        client.executeSql("DROP INDEX IF EXISTS badges");
        client.pauseWithProbability(0.5);
        client.executeSql(
                "BEGIN",
                "UPDATE players SET badge = NULL WHERE badge % 2 = " + random.nextInt(2),
                "CREATE UNIQUE INDEX badges ON players (badge)",
                "COMMIT");
        checks.counts().add(ConstraintCheck.BUILT_INDEX);
        client.pauseWithProbability(1);
    }

    private void checkOneCut(BlockingClient client) {
        client.allowErrors("40001", "55P03");
        client.executeSql("BEGIN READ ONLY");
        checkRows(client::executeSql);
        client.executeSql("COMMIT");
        client.allowTransientError("72000");
        checks.checkEqual(
                ConstraintCheck.NO_ORPHAN_IN_VIEW,
                "the orphans",
                client.executeSql("SELECT * FROM orphans"),
                List.of());
    }

    private void checkRows(Function<String, List<String>> query) {
        List<String> parentIds = query.apply("SELECT id FROM parents");
        for (String table : Iterables.concat(childTables, List.of("players"))) {
            List<String> missingIds =
                    new ArrayList<>(query.apply("SELECT parent FROM " + table + " WHERE parent IS NOT NULL"));
            missingIds.removeAll(parentIds);
            checks.checkEqual(ConstraintCheck.NO_ORPHAN, "the missing parents of " + table, missingIds, List.of());
        }
        int code = drawValue();
        checks.checkEqual(
                ConstraintCheck.EXACT_ENTRIES,
                "the look-up of code " + code,
                query.apply("SELECT id FROM players WHERE code = " + code),
                query.apply("SELECT id FROM players WHERE code + 0 = " + code));
        checks.checkEqual(
                ConstraintCheck.EXACT_ENTRIES,
                "the look-up of position " + code,
                query.apply("SELECT id FROM seats WHERE position = " + code),
                query.apply("SELECT id FROM seats WHERE position + 0 = " + code));
        for (String sql : List.of(
                "SELECT position FROM seats",
                "SELECT code FROM players",
                "SELECT lower(name) FROM players WHERE is_active")) {
            List<String> values = query.apply(sql);
            checks.checkCondition(
                    ConstraintCheck.NO_DUPLICATE,
                    Set.copyOf(values).size() == values.size(),
                    "%s returns %s",
                    sql,
                    values);
        }
    }
}
