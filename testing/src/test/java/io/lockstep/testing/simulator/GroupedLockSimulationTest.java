package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A large transaction locks many shard key values with one request, which holds the lower values while it waits for a higher one. */
class GroupedLockSimulationTest extends ScriptedSimulationBase {
    private static final String UPSERT = "INSERT INTO counters AS c SELECT %s, 1 FROM generate_series(%d, %d) g"
            + " ON CONFLICT (k) DO UPDATE SET n = c.n + 1";
    /** A prime, so that each step gives a permutation of the keys. */
    private static final int KEY_COUNT = 599;

    private ScriptedSession session;

    @BeforeEach
    void createTable() {
        session = startCluster();
        session.execute("CREATE TABLE counters (k int PRIMARY KEY, n int)");
    }

    @Test
    void deadlockOverAValueOfAWaitingRequestHasOneVictim() {
        int lowKey = session.queryInt(
                "SELECT min(g) FROM generate_series(1, 99) g WHERE lockstep.shard_of(g) = lockstep.shard_of(100)");
        ScriptedSession other = openSession(1);
        other.execute("BEGIN", UPSERT.formatted("g", 100, 100));
        session.execute("BEGIN", UPSERT.formatted("g", 1001, 2000));
        session.sendQuery(UPSERT.formatted("g", 1, 100) + "; COMMIT");
        runForSeconds(1);

        String otherResult = other.query(UPSERT.formatted("g", lowKey, lowKey) + "; COMMIT");

        assertThat(List.of(otherResult, session.awaitResult())).containsExactly("ERROR 40P01", "");
        assertThat(session.execute("SELECT count(*), max(n) FROM counters")).isEqualTo("1100,1");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void transactionsOverAllValuesEndInAnyOrder(int seed) {
        Random random = new Random(seed);
        List<ScriptedSession> writers = new ArrayList<>(
                IntStream.range(0, 4).mapToObj(index -> openSession(index % 3)).toList());
        writers.forEach(writer -> writer.sendQuery(drawTransaction(random)));
        int commitCount = 0;
        while (!writers.isEmpty()) {
            simulation.runUntil(() -> writers.stream().anyMatch(ScriptedSession::hasResponse), Duration.ofSeconds(10));
            for (ScriptedSession writer :
                    writers.stream().filter(ScriptedSession::hasResponse).toList()) {
                String result = writer.awaitResult();
                assertThat(result).isIn("", "ERROR 40P01");
                commitCount += result.isEmpty() ? 1 : 0;
                writer.execute("ROLLBACK");
                if (random.nextInt(4) == 0) {
                    writers.remove(writer);
                } else {
                    writer.sendQuery(drawTransaction(random));
                }
            }
        }

        assertThat(commitCount).isPositive();
        assertThat(session.execute("SELECT count(*), min(n), max(n) FROM counters"))
                .isEqualTo(KEY_COUNT + "," + commitCount + "," + commitCount);
    }

    /** The query between the writes makes each of them take its locks before the next. */
    private static String drawTransaction(Random random) {
        String key = "g * " + random.nextInt(1, KEY_COUNT) + " % " + KEY_COUNT;
        int firstCount = random.nextInt(1, KEY_COUNT);
        return "BEGIN; " + UPSERT.formatted(key, 1, firstCount) + "; SELECT n FROM counters WHERE k = -1; "
                + UPSERT.formatted(key, firstCount + 1, KEY_COUNT) + "; COMMIT";
    }
}
