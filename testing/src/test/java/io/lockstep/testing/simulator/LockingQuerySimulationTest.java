package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** FOR UPDATE locks the rows that it returns, under any condition, and returns them as they are under the lock. */
class LockingQuerySimulationTest extends ScriptedSimulationBase {
    private static final int JOB_COUNT = 200;
    private static final String NEXT_JOBS = "SELECT id FROM jobs WHERE attempts = 0 ORDER BY id LIMIT ";

    private ScriptedSession reader;
    private ScriptedSession other;

    @BeforeEach
    void createTables() {
        reader = startClusterWithGateway();
        other = openSession(0);
        reader.execute(
                "CREATE TABLE jobs (id int PRIMARY KEY, attempts int DEFAULT 0, owner_id int)",
                "CREATE TABLE owners (id int PRIMARY KEY, name text)",
                "CREATE TABLE steps (job_id int, rank int, is_done bool DEFAULT false, PRIMARY KEY (job_id, rank))",
                "INSERT INTO jobs SELECT g, 0, 1000 + g % 2 FROM generate_series(1, " + JOB_COUNT + ") g",
                "INSERT INTO owners VALUES (1000, 'even'), (1001, 'odd')",
                "INSERT INTO steps VALUES (1, 1), (2, 2), (1, 3), (2, 4)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT id FROM jobs WHERE id < 4 ORDER BY id FOR UPDATE | 1;2;3 | 1;2;3
            SELECT id FROM jobs ORDER BY id DESC LIMIT 2 FOR SHARE | 200;199 | 199;200
            SELECT id FROM jobs ORDER BY id LIMIT 1 OFFSET 1 FOR UPDATE | 2 | 1;2
            SELECT count(*) FROM (SELECT FROM jobs WHERE id IN (5, 7) FOR UPDATE) s | 2 | 5;7
            SELECT n FROM (SELECT id + 1 AS n, id FROM jobs) s WHERE n = 10 FOR UPDATE | 10 | 9
            SELECT name FROM owners o JOIN jobs j ON owner_id = o.id ORDER BY j.id LIMIT 1 FOR UPDATE OF j | odd | 1
            SELECT name FROM owners o JOIN jobs j ON owner_id = o.id WHERE j.id = 2 FOR UPDATE OF o | even | ''
            WITH unused AS (SELECT id FROM jobs FOR UPDATE) SELECT 1 | 1 | ''
            SELECT id FROM jobs LIMIT 0 FOR UPDATE | '' | ''
            SELECT id FROM jobs WHERE id = 3 FOR UPDATE NOWAIT | 3 | 3
            SELECT id FROM jobs WHERE id = NULL FOR UPDATE SKIP LOCKED | '' | ''
            """)
    void locksOnlyTheRowsThatItReads(String query, String expectedRows, String expectedLockedIds) {
        assertThat(reader.execute("BEGIN", query)).isEqualTo(expectedRows);
        assertThat(listLockedJobIds()).isEqualTo(expectedLockedIds);

        reader.execute("COMMIT");
        assertThat(listLockedJobIds()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void skipsALockedRowWhileTheSchemaChanges(int elapsedTrips) {
        other.execute("BEGIN", "SELECT FROM jobs WHERE id = 1 FOR UPDATE");
        delayMessagesFrom(GATEWAY_ID, Duration.ofMillis(200));
        reader.sendQuery("BEGIN; " + NEXT_JOBS + "3 FOR UPDATE SKIP LOCKED");
        simulation.runFor(Duration.ofMillis(200L * elapsedTrips));
        openSession(1).execute("ALTER TABLE jobs ADD COLUMN note text");

        // The change ends each transaction that already has a lock, which can be either one.
        assertThat(reader.awaitResult()).isIn("2;3;4", "1;2;3", "ERROR 40001");
    }

    @Test
    void joinLocksEveryTable() {
        reader.execute("BEGIN", "SELECT FROM jobs j JOIN owners o ON o.id = owner_id WHERE j.id IN (2, 4) FOR UPDATE");

        assertThat(listLockedJobIds()).isEqualTo("2;4");
        assertThat(other.execute("SELECT name FROM owners FOR UPDATE SKIP LOCKED"))
                .isEqualTo("odd");
    }

    @Test
    void waitsAndThenReturnsCurrentRows() {
        other.execute(
                "BEGIN", "UPDATE jobs SET attempts = 1 WHERE id = 1", "UPDATE jobs SET owner_id = 7 WHERE id = 2");
        reader.execute("BEGIN");
        reader.sendQuery("SELECT id, owner_id FROM jobs WHERE attempts = 0 ORDER BY id LIMIT 2 FOR UPDATE");
        runForSeconds(2);
        assertThat(reader.hasResponse()).isFalse();
        other.execute("COMMIT");

        assertThat(reader.awaitResult()).isEqualTo("2,7;3,1001");
        assertThat(listLockedJobIds()).isEqualTo("2;3");
    }

    @Test
    void changedRowGivesWayToTheNextInOrderAndNotToOneOfItsValue() {
        other.execute("BEGIN", "UPDATE steps SET is_done = true WHERE job_id = 1 AND rank = 1");
        reader.sendQuery("SELECT rank FROM steps WHERE NOT is_done ORDER BY rank LIMIT 1 FOR UPDATE");
        runForSeconds(1);
        other.execute("COMMIT");

        assertThat(reader.awaitResult()).isEqualTo("2");
    }

    @Test
    void skipsMoreLockedRowsThanItsFirstScanReads() {
        other.execute("BEGIN", NEXT_JOBS + "150 FOR UPDATE");

        assertThat(reader.execute(NEXT_JOBS + "2 FOR UPDATE SKIP LOCKED")).isEqualTo("151;152");
    }

    @Test
    void skipsExactlyTheLockedOnesOfManyValues() {
        reader.execute("INSERT INTO jobs SELECT generate_series(201, 3000)");
        other.execute("BEGIN", "SELECT FROM jobs WHERE id IN (7, 2900) FOR UPDATE");

        assertThat(reader.execute("SELECT count(*) FROM (SELECT id FROM jobs FOR UPDATE SKIP LOCKED) s"))
                .isEqualTo("2998");
    }

    @Test
    void skippedValueLeavesTheEarlierWritesOfTheTransaction() {
        other.execute("BEGIN", "SELECT FROM jobs WHERE id = 1 FOR UPDATE");
        reader.execute("BEGIN", "INSERT INTO owners VALUES (1, 'new')", "SAVEPOINT s");

        assertThat(reader.execute("SELECT id FROM jobs WHERE id = 1 FOR UPDATE SKIP LOCKED"))
                .isEmpty();
        assertThat(reader.execute("COMMIT", "SELECT name FROM owners WHERE id = 1"))
                .isEqualTo("new");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id = 2", "id < 4"})
    void nowaitFailsOnlyItsStatement(String condition) {
        other.execute("BEGIN", "UPDATE jobs SET attempts = 1 WHERE id = 2");
        reader.execute("BEGIN", "UPDATE jobs SET attempts = 5 WHERE id = 9", "SAVEPOINT s");

        assertThat(reader.query("SELECT id FROM jobs WHERE " + condition + " FOR UPDATE NOWAIT"))
                .isEqualTo("ERROR 55P03");
        assertThat(reader.getErrorMessage()).contains("relation \"jobs\"");
        reader.execute("ROLLBACK TO s");
        assertThat(listLockedJobIds()).isEqualTo("2;9");
        assertThat(reader.execute("COMMIT", "SELECT attempts FROM jobs WHERE id = 9"))
                .isEqualTo("5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"NOWAIT", "SKIP LOCKED"})
    void committedTransactionOfSeveralShardsHoldsNoLock(String waitPolicy) {
        List<Integer> ids =
                IntStream.range(0, 3).map(reader::findKeyOfShard).boxed().toList();
        // The gateway's next request then overtakes the cut that releases the locks.
        delayMessages(
                (senderId, receiverId) -> senderId != GATEWAY_ID && receiverId != GATEWAY_ID, Duration.ofMillis(20));
        for (int id : ids) {
            reader.execute("UPDATE jobs SET attempts = attempts + 1 WHERE id IN (%d, %d, %d)".formatted(ids.toArray()));

            assertThat(reader.queryInt("SELECT id FROM jobs WHERE id = " + id + " FOR UPDATE " + waitPolicy))
                    .isEqualTo(id);
        }
    }

    @Test
    void seesTheWritesOfItsTransaction() {
        reader.execute("BEGIN", "UPDATE jobs SET attempts = 1 WHERE id = 1", "INSERT INTO jobs VALUES (0)");

        assertThat(reader.execute(NEXT_JOBS + "2 FOR UPDATE SKIP LOCKED")).isEqualTo("0;2");
    }

    @Test
    void cursorKeepsItsRowsAcrossAnotherLockingQuery() {
        reader.execute("BEGIN", "DECLARE c CURSOR FOR " + NEXT_JOBS + "2 FOR UPDATE", NEXT_JOBS + "5 FOR UPDATE");

        assertThat(reader.execute("FETCH ALL c")).isEqualTo("1;2");
    }

    @Test
    void readOnlyTransactionRefusesALockInASubquery() {
        assertThat(reader.query("BEGIN READ ONLY; SELECT count(*) FROM (SELECT FROM jobs FOR UPDATE) s"))
                .isEqualTo("ERROR 25006");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE jobs SET attempts = attempts + 1 WHERE id = (%s) RETURNING id | 1 FOR UPDATE SKIP LOCKED
            UPDATE jobs SET attempts = attempts + 1 WHERE id = (%s) RETURNING id | 1 FOR UPDATE
            UPDATE jobs SET attempts = attempts + 1 WHERE id IN (%s) RETURNING id | 3 FOR UPDATE SKIP LOCKED
            UPDATE jobs SET attempts = attempts + 1 WHERE id IN (%s) RETURNING id | 3 FOR UPDATE
            WITH n AS (%s) UPDATE jobs j SET attempts = attempts + 1 FROM n WHERE j.id = n.id RETURNING j.id | 2 FOR UPDATE SKIP LOCKED
            """)
    void workersClaimEachJobOnceWhileANodeFails(String claim, String limit) {
        String statement = claim.formatted(NEXT_JOBS + limit);
        List<ScriptedSession> workers = new ArrayList<>(
                Stream.generate(() -> openSession(GATEWAY_ID)).limit(30).toList());
        workers.forEach(worker -> worker.sendQuery(statement));
        List<String> claimedIds = new ArrayList<>();
        boolean hasKilledNode = false;
        while (!workers.isEmpty()) {
            simulation.runUntil(() -> workers.stream().anyMatch(ScriptedSession::hasResponse), Duration.ofSeconds(60));
            ScriptedSession worker = workers.stream()
                    .filter(ScriptedSession::hasResponse)
                    .findFirst()
                    .orElseThrow();
            String result = worker.awaitResult();
            if (result.isEmpty()) {
                workers.remove(worker);
                continue;
            }
            if (result.startsWith("ERROR")) {
                assertThat(result).isEqualTo("ERROR 40001");
                assertThat(hasKilledNode).isTrue();
            } else {
                claimedIds.addAll(List.of(result.split(";")));
            }
            worker.sendQuery(statement);
            if (!hasKilledNode && claimedIds.size() > JOB_COUNT / 2) {
                simulation.node(1).kill();
                hasKilledNode = true;
            }
        }

        assertThat(claimedIds).doesNotHaveDuplicates().hasSize(JOB_COUNT);
        assertThat(reader.execute("SELECT min(attempts), max(attempts) FROM jobs"))
                .isEqualTo("1,1");
    }

    private String listLockedJobIds() {
        return openSession(2)
                .execute("SELECT id FROM jobs WHERE id NOT IN (SELECT id FROM jobs FOR UPDATE SKIP LOCKED) ORDER BY 1");
    }
}
