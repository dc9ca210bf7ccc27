package io.lockstep.testing.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Statements under one shard key value that need much of their leader's or their gateway's heap. */
class KeyedStatementMemoryIT {
    private static final int KEY_COUNT = 4;
    private static final int SESSION_COUNT = 36;

    private static SmallCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = SmallCluster.start();
        cluster.nodes().execute("CREATE TABLE documents (k int, id int, body text, PRIMARY KEY (k, id))");
        for (int k = 0; k < KEY_COUNT; k++) {
            cluster.nodes()
                    .execute("INSERT INTO documents SELECT " + k
                            + ", i, repeat('x', 50000) FROM generate_series(1, 600) i");
        }
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    void concurrentSortsSucceed() throws Exception {
        List<Callable<String>> queries = IntStream.range(0, SESSION_COUNT)
                .<Callable<String>>mapToObj(index -> () -> cluster.query(
                        index % 3,
                        "SELECT id FROM documents WHERE k = " + index % KEY_COUNT + " ORDER BY body, id OFFSET 599"))
                .toList();
        List<String> results = new ArrayList<>();
        try (ExecutorService clients = Executors.newFixedThreadPool(SESSION_COUNT)) {
            for (Future<String> result : clients.invokeAll(queries)) {
                results.add(result.get());
            }
        }

        assertThat(results).containsOnly("600");
        cluster.finishPhase("concurrent sorts");
    }

    @Test
    void scanOfMoreLockedRowsThanTheSessionCanHoldIsRefused() throws Exception {
        try (Connection connection = cluster.nodes().connect(0);
                Statement statement = connection.createStatement()) {
            statement.execute("SET lockstep.atomicity = 'per_key'");
            connection.setAutoCommit(false);
            for (int k = 0; k < KEY_COUNT; k++) {
                statement.execute("DELETE FROM documents WHERE id = 1 AND k = " + k);
            }

            assertThatThrownBy(() -> statement.execute("SELECT count(*) FROM documents"))
                    .isInstanceOfSatisfying(
                            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("53200"));
        }
        cluster.finishPhase("a scan of locked rows");
    }

    @Test
    void transactionOfAMillionSmallRowsCommits() throws Exception {
        cluster.nodes()
                .execute(
                        "CREATE TABLE numbers (k int, id int, PRIMARY KEY (k, id))",
                        "INSERT INTO numbers SELECT 1, i FROM generate_series(1, 1000000) i");

        assertThat(cluster.query(0, "SELECT count(*), max(id) FROM numbers")).isEqualTo("1000000,1000000");
        cluster.finishPhase("a transaction of a million rows");
    }
}
