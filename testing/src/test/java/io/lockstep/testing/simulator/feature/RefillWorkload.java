package io.lockstep.testing.simulator.feature;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One client truncates and refills a table in transactions that commit, roll back or fail, while others read it and add rows.
 * They must see whole fillings that commit, and only a refill that commits may remove their rows.
 */
final class RefillWorkload extends Workload {
    private static final long FILLING_KEY = 0;
    private static final int FILLING_ROW_COUNT = 3;

    /** The index of an element is the number of its filling. */
    private final List<Outcome> refillOutcomes = Lists.newArrayList(Outcome.COMMITTED);

    private final Set<Integer> observedFillings = new TreeSet<>();
    /** For each acknowledged additional row, the last filling that was acknowledged before its insert began. */
    private final Map<Long, Integer> minFillingsByKey = new TreeMap<>();

    private long nextKey = FILLING_KEY + 1;

    RefillWorkload(WorkloadContext context) {
        super(context);
    }

    @Override
    List<String> listSchemaStatements() {
        return List.of(
                "CREATE TABLE prices (key bigint, id bigint, filling bigint CHECK (filling >= 0), PRIMARY KEY (key, id))",
                formatInsert(0),
                "CREATE MATERIALIZED VIEW prices_view AS SELECT * FROM prices");
    }

    @Override
    void startClients() {
        context.startClients(1, this::refillTable);
        context.startClients(2, this::useTable);
    }

    @Override
    void checkFinalState() {
        List<String> rows = sortRows(cluster.executeWithRetries("SELECT * FROM prices"));
        int filling = checkFilling(rows, refillOutcomes.lastIndexOf(Outcome.COMMITTED));
        minFillingsByKey.forEach((key, minFilling) -> {
            if (minFilling == filling) {
                checks.checkCondition(
                        FeatureCheck.REFILL,
                        rows.contains(key + ",0,0"),
                        "row %s was written after filling %s, and is lost",
                        key,
                        filling);
            }
        });
        observedFillings.forEach(observed -> checks.checkCondition(
                FeatureCheck.REFILL,
                refillOutcomes.get(observed) != Outcome.NOT_COMMITTED,
                "filling %s was read, but did not commit",
                observed));
        checks.checkEqual(
                FeatureCheck.REFILL,
                "prices_view",
                sortRows(cluster.executeWithRetries("SELECT * FROM prices_view")),
                rows);
    }

    private void refillTable(BlockingClient client) {
        client.sleepUpTo(Duration.ofSeconds(context.faults.getTimeScale()));
        int filling = refillOutcomes.size();
        refillOutcomes.add(Outcome.NOT_COMMITTED);
        client.allowErrors("40001", "55P03", "23514");
        context.startSession(this::useTable);
        // Later refills fail more often, because one that commits hides the loss of earlier rows.
        boolean commits = random.nextInt(filling + 2) < 3;
        String insertSql = formatInsert(commits || random.nextBoolean() ? filling : -1);
        context.faults.recordTargetRequest();
        if (commits && random.nextBoolean()) {
            refillOutcomes.set(filling, Outcome.fromResponse(client.tryExecuteSql("TRUNCATE prices", insertSql)));
            return;
        }
        client.executeSql("BEGIN", "TRUNCATE prices", insertSql);
        client.sleepUpTo(Duration.ofMillis(100));
        if (commits) {
            refillOutcomes.set(filling, Outcome.fromResponse(client.tryExecuteSql("COMMIT")));
        } else if (random.nextBoolean()) {
            client.executeSql("ROLLBACK");
        }
    }

    private void useTable(BlockingClient client) {
        client.allowErrors("40001", "55P03");
        client.executeSql("SET lockstep.read_consistency = 'latest'");
        for (int i = 0; i < 3; i++) {
            int minFilling = refillOutcomes.lastIndexOf(Outcome.COMMITTED);
            if (simulation.drawBoolean(0.3)) {
                long key = nextKey++;
                client.queryRows("INSERT INTO prices VALUES ($1, 0, 0)", key);
                minFillingsByKey.put(key, minFilling);
            } else {
                checkFilling(
                        client.queryRows("SELECT * FROM " + simulation.drawElement(List.of("prices", "prices_view"))
                                + (random.nextBoolean() ? "" : " WHERE key = " + FILLING_KEY)),
                        minFilling);
            }
        }
    }

    /** Returns the number of the filling in {@code rows}. */
    private int checkFilling(List<String> rows, int minFilling) {
        List<Integer> fillings = rows.stream()
                .filter(row -> parseColumn(row, 0) == FILLING_KEY)
                .map(row -> (int) parseColumn(row, 2))
                .toList();
        int filling = Iterables.getFirst(fillings, 0);
        // A refill whose client has disconnected can commit after a later one.
        boolean isCurrent = filling >= minFilling || refillOutcomes.get(filling) == Outcome.UNKNOWN;
        checks.checkCondition(
                FeatureCheck.REFILL,
                isCurrent && fillings.equals(Collections.nCopies(FILLING_ROW_COUNT, filling)),
                "expected a whole filling from %s on, got %s",
                minFilling,
                rows);
        observedFillings.add(filling);
        return filling;
    }

    private static String formatInsert(int filling) {
        return "INSERT INTO prices SELECT %d, id, %d FROM generate_series(1, %d) id"
                .formatted(FILLING_KEY, filling, FILLING_ROW_COUNT);
    }
}
