package io.lockstep.testing.simulator;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Key ranges over all shards, while changes reach the stores whose first and last rows the shards cache. */
class TableRangeSimulationTest extends ScriptedSimulationBase {
    /** Each shard caches the whole table, 64 of its rows, a few, or none. */
    @ParameterizedTest
    @CsvSource({"200, 10", "900, 100", "60, 3000", "12, 20000"})
    void rangesMatchTheModelInBothDirections(int rowCount, int paddingLength) {
        ScriptedSession session = startCluster();
        RandomGenerator random = simulation.random();
        session.execute(
                "SET lockstep.atomicity = 'per_key'",
                "CREATE TABLE items (id int PRIMARY KEY, version int, padding text)",
                "INSERT INTO items SELECT g, 0, repeat('x', %d) FROM generate_series(0, %d) g"
                        .formatted(paddingLength, rowCount - 1));
        NavigableMap<Integer, Integer> versionsById = new TreeMap<>();
        for (int id = 0; id < rowCount; id++) {
            versionsById.put(id, 0);
        }

        for (int version = 1; version <= 150; version++) {
            int id = random.nextInt(rowCount);
            session.execute("DELETE FROM items WHERE id = " + id);
            versionsById.remove(id);
            if (random.nextBoolean()) {
                session.execute(
                        "INSERT INTO items VALUES (%d, %d, repeat('x', %d))".formatted(id, version, paddingLength));
                versionsById.put(id, version);
            }
            if (version % 30 == 0) {
                simulation.runFor(Duration.ofSeconds(61));
            }
            checkRandomRange(session, versionsById, rowCount);
        }
    }

    private void checkRandomRange(ScriptedSession session, NavigableMap<Integer, Integer> versionsById, int rowCount) {
        RandomGenerator random = simulation.random();
        boolean isDescending = random.nextBoolean();
        boolean isLowerBound = random.nextBoolean();
        int bound = random.nextInt(rowCount);
        int limit = simulation.drawElement(List.of(1, 20, rowCount));
        var range = isLowerBound ? versionsById.tailMap(bound, false) : versionsById.headMap(bound, false);
        String sql = "SELECT id, version FROM items WHERE id %s %d ORDER BY id %s LIMIT %d"
                .formatted(isLowerBound ? ">" : "<", bound, isDescending ? "DESC" : "ASC", limit);

        assertThat(session.execute(sql))
                .as(sql)
                .isEqualTo((isDescending ? range.descendingMap() : range)
                        .entrySet().stream()
                                .limit(limit)
                                .map(row -> row.getKey() + "," + row.getValue())
                                .collect(joining(";")));

        String filtered = "SELECT id FROM items WHERE version % 2 = 0 ORDER BY id " + (isDescending ? "DESC" : "ASC")
                + " LIMIT " + limit + " OFFSET 2";
        assertThat(session.execute(filtered))
                .as(filtered)
                .isEqualTo((isDescending ? versionsById.descendingMap() : versionsById)
                        .entrySet().stream()
                                .filter(row -> row.getValue() % 2 == 0)
                                .skip(2)
                                .limit(limit)
                                .map(row -> row.getKey().toString())
                                .collect(joining(";")));
        assertThat(session.execute("SELECT count(*), sum(version) FROM items"))
                .isEqualTo(versionsById.size() + ","
                        + versionsById.values().stream()
                                .mapToInt(Integer::intValue)
                                .sum());
    }
}
