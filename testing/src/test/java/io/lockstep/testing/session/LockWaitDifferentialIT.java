package io.lockstep.testing.session;

import static io.lockstep.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.testing.process.TestCluster;
import io.lockstep.testing.process.TestPostgres;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A statement that waits for another transaction's row acts, after that commit, on the same rows as in PostgreSQL. */
class LockWaitDifferentialIT {
    private static TestCluster cluster;
    private static TestPostgres postgres;

    @BeforeAll
    static void startServers() throws Exception {
        cluster = TestCluster.start("--shards", "8");
        postgres = TestPostgres.start();
        for (String url : List.of(cluster.getUrl(0), postgres.getUrl())) {
            try (WireClient client = new WireClient(url)) {
                client.query("CREATE TABLE jobs (id int PRIMARY KEY, state int, owner_id int)");
                client.query("CREATE TABLE owners (id int PRIMARY KEY, name text)");
            }
        }
    }

    @AfterAll
    static void stopServers() throws Exception {
        try (var _ = cluster;
                var _ = postgres) {}
    }

    /** The other transaction finishes job 1, reassigns job 2, deletes job 3 and renames owner 1. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT * FROM jobs WHERE state = 0 ORDER BY id FOR UPDATE
            SELECT * FROM jobs WHERE state = 0 ORDER BY id LIMIT 2 FOR UPDATE
            SELECT * FROM jobs WHERE state = 0 ORDER BY id LIMIT 1 OFFSET 1 FOR UPDATE
            SELECT j.id, name FROM jobs j JOIN owners o ON o.id = owner_id WHERE j.id < 5 AND j.id <> 2 ORDER BY 1 FOR UPDATE
            UPDATE jobs SET state = 2 WHERE id = (SELECT id FROM jobs WHERE state = 0 ORDER BY id LIMIT 1 FOR UPDATE)
            UPDATE jobs SET state = 2 WHERE id IN (SELECT id FROM jobs WHERE state = 0 ORDER BY id LIMIT 2 FOR UPDATE)
            DELETE FROM jobs WHERE id IN (SELECT id FROM owners WHERE name = 'Ann' FOR UPDATE)
            DELETE FROM jobs WHERE id IN (SELECT id FROM owners WHERE name = 'Ann')
            UPDATE jobs SET state = state + 10 WHERE state = 0
            UPDATE jobs SET state = (SELECT count(*) FROM jobs WHERE state = 0) WHERE id IN (SELECT id FROM owners WHERE random() < 2)
            UPDATE jobs j SET owner_id = (SELECT length(name) FROM owners WHERE id = j.id) WHERE id <> 3
            """)
    void statementMatchesPostgres(String statement) throws Exception {
        assertThat(runAfterLockWait(cluster.getUrl(0), statement))
                .isEqualTo(runAfterLockWait(postgres.getUrl(), statement));
    }

    /** Without FOR UPDATE, PostgreSQL keeps the subquery's result and claims the finished job again. Lockstep reads again under the lock. */
    @Test
    void subqueryWithoutALockIsOutdatedOnlyInPostgres() throws Exception {
        String claim = "UPDATE jobs SET state = 2 WHERE id = %s";
        String statement = claim.formatted("(SELECT min(id) FROM jobs WHERE state = 0)");
        String lockingStatement =
                claim.formatted("(SELECT id FROM jobs WHERE state = 0 ORDER BY id LIMIT 1 FOR UPDATE)");

        assertThat(runAfterLockWait(postgres.getUrl(), statement))
                .isEqualTo(runAfterLockWait(postgres.getUrl(), claim.formatted("1")));
        assertThat(runAfterLockWait(cluster.getUrl(0), statement))
                .isEqualTo(runAfterLockWait(postgres.getUrl(), lockingStatement));
    }

    private static List<String> runAfterLockWait(String url, String statement) throws Exception {
        try (WireClient holder = new WireClient(url);
                WireClient waiter = new WireClient(url);
                WireClient observer = new WireClient(url)) {
            holder.query("""
                    DELETE FROM jobs; DELETE FROM owners; INSERT INTO owners VALUES (1, 'Ann');
                    INSERT INTO jobs SELECT g, 0, 1 FROM generate_series(1, 100) g""");
            assertThat(holder.query("""
                    BEGIN; UPDATE jobs SET state = 1 WHERE id = 1; UPDATE jobs SET owner_id = 2 WHERE id = 2;
                    DELETE FROM jobs WHERE id = 3; UPDATE owners SET name = 'Bo'""")).contains("DELETE 1");
            waiter.addMessage('Q', statement);
            waiter.flush();
            waitUntil(
                    "the statement waits for a lock",
                    () -> observer.query("SELECT FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0")
                            .contains("SELECT 1"));
            assertThat(holder.query("COMMIT")).contains("COMMIT");
            List<String> replies = new ArrayList<>(waiter.readUntilReady());
            replies.addAll(waiter.query("SELECT * FROM jobs ORDER BY id"));
            return replies;
        }
    }
}
