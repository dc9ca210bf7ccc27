package io.lockstep.shard;

import static io.lockstep.shard.ShardCluster.OPTIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.shard.ShardClient;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.ShardStatement;
import io.lockstep.protocol.shard.ShardTransaction;
import io.lockstep.protocol.shard.StatementOptions;
import io.lockstep.storage.KeyCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class InteractiveTransactionTest {
    private static final byte[] KEY = KeyCodec.encodeValue(1L);
    private static final String INCREMENT = "UPDATE counters SET total = total + 1 WHERE id = 1 RETURNING total";
    private static final StatementOptions LOCK_TIMEOUT_OPTIONS = new StatementOptions(0, null, 5000, 1000);
    private static final String SELECT = "SELECT total FROM counters WHERE id = 1";

    private final ShardCluster cluster = new ShardCluster(
            2,
            "CREATE TABLE counters (id bigint PRIMARY KEY, total bigint)",
            "CREATE TABLE history (id bigint PRIMARY KEY)");
    private final ShardTransaction transaction = cluster.client.begin(List.of(KEY), _ -> true);

    @BeforeEach
    void beginTransaction() {
        cluster.commit(1, "INSERT INTO counters VALUES (1, 0)");
        assertThat(ShardCluster.formatRows(execute(INCREMENT))).containsExactly("[1]");
    }

    @Test
    void blocksWritersButNotReadersUntilCommit() {
        List<ShardResult> blocked = new ArrayList<>();
        cluster.submitTransaction(KEY, cluster.prepareAll(INCREMENT), OPTIONS, blocked::add);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(blocked).isEmpty();
        assertThat(cluster.query(1, SELECT)).containsExactly("[0]");
        assertThat(commit().committed()).isTrue();
        assertThat(cluster.query(1, SELECT)).containsExactly("[2]");
    }

    @Test
    void continuesFromSavepointAfterError() {
        int savepoint = transaction.statementCount();
        ShardResult failed = execute(INCREMENT, "INSERT INTO counters VALUES (1, 0)");
        assertThat(failed.statements()).hasSize(1);
        transaction.rollbackTo(savepoint);
        assertThat(commit().committed()).isTrue();
        assertThat(cluster.query(1, SELECT)).containsExactly("[1]");
    }

    @Test
    void manySmallTransactionsCannotExceedTheirPool() {
        cluster.applyDdl("CREATE TABLE documents (id bigint PRIMARY KEY, body text)");
        long acceptedCount = LongStream.iterate(2, id -> id + 1)
                .filter(id -> ShardCluster.getShardId(id) == 0)
                .limit(4000)
                .mapToObj(id -> cluster.<ShardResult>await(callback -> cluster.client
                        .begin(List.of(KeyCodec.encodeValue(id)), _ -> true)
                        .execute(
                                List.of(cluster.prepare("INSERT INTO documents VALUES ($1, repeat('x', 7000))", id)),
                                OPTIONS,
                                callback)))
                .takeWhile(result ->
                        result.error() == null || !result.error().sqlState().equals("53000"))
                .count();
        assertThat(acceptedCount * 7000).isBetween(18L << 20, 24L << 20);
    }

    @Test
    void releasesLockOnRollback() {
        assertThat(commitWithLockTimeout(INCREMENT).error().sqlState()).isEqualTo("55P03");
        transaction.rollback();
        assertThat(ShardCluster.formatRows(commitWithLockTimeout(INCREMENT))).containsExactly("[1]");
    }

    @Test
    void lockOfAKilledGatewayEndsWithinASecond() {
        cluster.simulation.node(ShardCluster.CLIENT_NODE_ID).kill();
        ShardClient other = new ShardClient(cluster.simulation.node(4).start(), 0, cluster.view);
        List<ShardResult> results = new ArrayList<>();

        other.begin(List.of(KEY), _ -> true).commit(cluster.prepareAll(INCREMENT), OPTIONS, results::add);
        cluster.simulation.runFor(Duration.ofSeconds(1));

        assertThat(results).map(ShardCluster::formatRows).containsExactly(List.of("[1]"));
    }

    @Test
    void idleTransactionKeepsItsLockAndWaitersKeepTheirOrder() {
        List<String> totals = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            String prefix = "waiter " + index;
            cluster.submitTransaction(
                    KEY,
                    cluster.prepareAll(INCREMENT),
                    OPTIONS,
                    result -> totals.add(prefix + ShardCluster.formatRows(result)));
            cluster.simulation.runFor(Duration.ofMillis(250));
        }
        cluster.simulation.runFor(Duration.ofMinutes(11));

        assertThat(totals).isEmpty();
        assertThat(commit().committed()).isTrue();
        cluster.simulation.runFor(Duration.ofSeconds(1));
        assertThat(totals).containsExactly("waiter 0[[2]]", "waiter 1[[3]]", "waiter 2[[4]]");
    }

    @Test
    void unrelatedTableIsLockedOnlyOnceTheTransactionReadsIt() {
        assertThat(commitWithLockTimeout("INSERT INTO history VALUES (1)").error())
                .isNull();

        assertThat(ShardCluster.formatRows(execute("SELECT id FROM history WHERE id = 1")))
                .containsExactly("[1]");

        assertThat(commitWithLockTimeout("DELETE FROM history WHERE id = 1")
                        .error()
                        .sqlState())
                .isEqualTo("55P03");
    }

    @Test
    void lockCoversTablesThatForeignKeysOnTheShardKeyConnect() {
        cluster.applyDdl("ALTER TABLE history ADD FOREIGN KEY (id) REFERENCES counters");
        cluster.applyDdl("CREATE TABLE notes (id bigint PRIMARY KEY REFERENCES history)");
        cluster.applyDdl("CREATE TABLE links (id bigint PRIMARY KEY, counter_id bigint REFERENCES counters)");

        assertThat(commitWithLockTimeout("DELETE FROM notes WHERE id = 1")
                        .error()
                        .sqlState())
                .isEqualTo("55P03");
        assertThat(commitWithLockTimeout("INSERT INTO links VALUES (1, NULL)").error())
                .isNull();
    }

    @Test
    void lockTimeoutOnAFurtherTableKeepsTheEarlierLock() {
        ShardTransaction other = cluster.client.begin(List.of(KEY), _ -> true);
        List<ShardStatement> insertion = cluster.prepareAll("INSERT INTO history VALUES (1)");
        cluster.<ShardResult>await(callback -> other.execute(insertion, OPTIONS, callback));

        ShardResult result = cluster.await(callback -> transaction.execute(insertion, LOCK_TIMEOUT_OPTIONS, callback));

        assertThat(result.error().sqlState()).isEqualTo("55P03");
        assertThat(commitWithLockTimeout(INCREMENT).error().sqlState()).isEqualTo("55P03");
        assertThat(commit().committed()).isTrue();
    }

    @Test
    void schemaConflictKeepsTheLockUntilTheRollback() {
        cluster.applyDdl("ALTER TABLE counters ADD note text");

        assertThat(execute(INCREMENT).error()).isEqualTo(ShardResult.SCHEMA_CHANGED);
        assertThat(commitWithLockTimeout(INCREMENT).error().sqlState()).isEqualTo("55P03");
    }

    @Test
    void refusesExcessRequestsAndRunsTheRest() {
        List<ShardResult> results = new ArrayList<>();
        List<ShardStatement> statements = cluster.prepareAll(INCREMENT);
        IntStream.range(0, 5000).forEach(_ -> cluster.submitTransaction(KEY, statements, OPTIONS, results::add));
        cluster.simulation.runFor(Duration.ofMillis(100));
        int refusedCount = results.size();
        assertThat(results)
                .isNotEmpty()
                .allMatch(result -> result.error().sqlState().equals("53000"));
        transaction.rollback();
        cluster.simulation.runUntil(() -> results.size() == 5000, Duration.ofSeconds(5));
        assertThat(cluster.query(1, SELECT)).containsExactly("[" + (5000 - refusedCount) + "]");
    }

    @Test
    void failsAfterLeaderChange() {
        cluster.simulation.node(cluster.getLeaderId(1)).crash();
        assertThat(commit().error().sqlState()).isEqualTo("40001");
        assertThat(cluster.query(1, SELECT)).containsExactly("[0]");
    }

    @Test
    void survivesUnrelatedSchemaChangeOnly() {
        cluster.applyDdl("CREATE TABLE other (id bigint PRIMARY KEY)");
        assertThat(execute(INCREMENT).error()).isNull();
        List<ShardStatement> stale = cluster.prepareAll(INCREMENT);
        cluster.applyDdl("ALTER TABLE counters ADD CHECK (total < 1)");
        assertThat(commit().error().sqlState()).isEqualTo("40001");
        transaction.rollback();
        assertThat(cluster.<ShardResult>await(callback -> cluster.submitTransaction(KEY, stale, OPTIONS, callback))
                        .isStalePlan())
                .isTrue();
    }

    @Test
    void commitWaitsForASchemaVersionThatReachedTheLogBeforeTheNode() {
        cluster.applyUnpublishedDdl("ALTER TABLE history ADD note text");
        cluster.commit(1, "INSERT INTO history VALUES (1)");
        cluster.simulation.schedule(Duration.ofSeconds(1).toNanos(), () -> cluster.applyDdl("DROP TABLE history"));

        assertThat(commit().error()).isNull();
    }

    @Test
    void continuesAfterAStalePlanIsReplaced() {
        List<ShardStatement> stale = cluster.prepareAll("INSERT INTO history VALUES (1)");
        cluster.applyDdl("ALTER TABLE history ADD note text");
        assertThat(cluster.<ShardResult>await(callback -> transaction.execute(stale, OPTIONS, callback))
                        .isStalePlan())
                .isTrue();

        assertThat(execute("INSERT INTO history VALUES (1)").error()).isNull();
        assertThat(commit().committed()).isTrue();
    }

    private ShardResult commitWithLockTimeout(String sql) {
        return cluster.await(
                callback -> cluster.submitTransaction(KEY, cluster.prepareAll(sql), LOCK_TIMEOUT_OPTIONS, callback));
    }

    private ShardResult execute(String... statements) {
        return cluster.await(callback -> transaction.execute(cluster.prepareAll(statements), OPTIONS, callback));
    }

    private ShardResult commit() {
        return cluster.await(callback -> transaction.commit(List.of(), OPTIONS, callback));
    }
}
