package io.lockstep.testing.follow;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/**
 * Follows, compares and cuts over a source that runs transfers, while the follower, nodes and the source are killed. Each transfer
 * takes the next number, so a reader can tell whether it sees whole transactions, in order and without a gap. The table of transfers
 * is partitioned, and that of fees has no primary key and equal rows.
 */
final class FollowFaultIT extends FollowTestBase {
    private static final int ACCOUNT_COUNT = 100_000;
    private static final int FEE_COUNT = 20_000;
    private static final String TABLE_CHECK = """
            SELECT count(*) = %d AND sum(balance) = 0 AND sum(transfer_count) = 2 * (SELECT last_number FROM counter)
              AND (SELECT count(*) = coalesce(max(number), 0) AND count(*) = (SELECT last_number FROM counter) FROM transfers)
              AND (SELECT count(*) = %d AND sum(amount) = (SELECT coalesce(sum(amount), 0) FROM transfers) FROM fees),
              (SELECT last_number FROM counter) FROM accounts""".formatted(ACCOUNT_COUNT, FEE_COUNT);
    private static final String VIEW_CHECK =
            "SELECT balance = 0 AND transfer_count = 2 * count AND count = coalesce(max, 0), count FROM account_totals, transfer_totals";

    private final AtomicBoolean isRunning = new AtomicBoolean(true);
    private final AtomicLong acknowledgedNumber = new AtomicLong();
    private final AtomicLong visibleNumber = new AtomicLong();
    private final List<Future<?>> clients = new ArrayList<>();

    @Test
    void readersSeeWholeTransactionsInOrderAcrossCrashes() throws Exception {
        executeInSource("""
                CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, transfer_count bigint, filler text);
                CREATE TABLE transfers (number bigint PRIMARY KEY, amount int) PARTITION BY HASH (number);
                CREATE TABLE even_transfers PARTITION OF transfers FOR VALUES WITH (MODULUS 2, REMAINDER 0);
                CREATE TABLE odd_transfers PARTITION OF transfers FOR VALUES WITH (MODULUS 2, REMAINDER 1);
                CREATE TABLE fees (bucket int, amount bigint);
                CREATE INDEX ON fees (bucket);
                INSERT INTO fees SELECT g / 2, 0 FROM generate_series(0, %d - 1) g;
                CREATE TABLE counter (id int PRIMARY KEY, last_number bigint);
                INSERT INTO counter VALUES (0, 0);
                INSERT INTO accounts SELECT g, 0, 0, repeat('x', 100) FROM generate_series(1, %d) g""".formatted(FEE_COUNT, ACCOUNT_COUNT));
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            try {
                clients.add(executor.submit(this::runTransfers));
                clients.add(executor.submit(() -> checkReads(TABLE_CHECK)));
                copyWithFaults();
                cluster.execute(
                        "CREATE MATERIALIZED VIEW account_totals AS SELECT sum(balance) AS balance, sum(transfer_count) AS transfer_count FROM accounts",
                        "CREATE MATERIALIZED VIEW transfer_totals AS SELECT count(*), max(number) FROM transfers");
                clients.add(executor.submit(() -> checkReads(VIEW_CHECK)));
                followWithFaults();
                recopyWithFaults();
                assertThat(runFollow("compare").requireSuccess()).contains("equal");
                runFollow("cutover").requireSuccess();
            } finally {
                isRunning.set(false);
            }
            for (Future<?> client : clients) {
                client.get();
            }
        }

        waitForExit(0);
        assertThat(queryCluster(TABLE_CHECK))
                .isEqualTo(querySource(TABLE_CHECK))
                .containsExactly("t|" + acknowledgedNumber);
        String changedRows = "SELECT id, balance, transfer_count FROM accounts WHERE transfer_count > 0 ORDER BY id";
        assertThat(queryCluster(changedRows)).isEqualTo(querySource(changedRows));
    }

    private void copyWithFaults() throws Exception {
        launchFollower("--jobs=1");
        waitForPartialCopy();
        follower.destroyForcibly().waitFor();
        launchFollower("--jobs=2");
        waitForOutput("copying");
        waitForPartialCopy();
        cluster.killNode(1);
        waitForOutput("following");
        cluster.startStoppedNodes();
    }

    private void waitForPartialCopy() throws Exception {
        waitUntil(() -> readFollowerLog().contains("following")
                || !queryCluster("SELECT 1 FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'COPY%'")
                        .isEmpty());
    }

    private void followWithFaults() throws Exception {
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            waitForNewTransfers();
            follower.destroyForcibly().waitFor();
            startFollower();
            waitForNewTransfers();
            if (nodeId == 1) {
                postgres.crashAndRestart();
            } else {
                cluster.killNode(nodeId);
                waitForNewTransfers();
                cluster.startStoppedNodes();
            }
        }
        waitForNewTransfers();
    }

    /** PostgreSQL does not replicate the rewrite, so the follower must copy the table again. */
    private void recopyWithFaults() throws Exception {
        executeInSource("ALTER TABLE counter ADD noise float8 DEFAULT random()");
        waitUntil(() -> readFollowerLog().contains("copying 1 tables"));
        follower.destroyForcibly().waitFor();
        startFollower();
        waitForNewTransfers();
        executeInSource("VACUUM FULL odd_transfers");
        waitUntil(() -> readFollowerLog().contains("odd_transfers"));
        cluster.killNode(0);
        waitForNewTransfers();
        cluster.startStoppedNodes();
    }

    private void waitForNewTransfers() throws Exception {
        long expectedNumber = acknowledgedNumber.get() + 100;
        waitUntil(() -> {
            for (Future<?> client : clients) {
                if (client.isDone()) {
                    client.get();
                }
            }
            return visibleNumber.get() >= expectedNumber;
        });
    }

    private Void runTransfers() throws InterruptedException {
        Random random = new Random(1);
        while (isRunning.get()) {
            try (Connection connection = postgres.connect()) {
                connection.setAutoCommit(false);
                while (isRunning.get()) {
                    long number = Long.parseLong(queryRows(
                                    connection,
                                    "UPDATE counter SET last_number = last_number + 1 RETURNING last_number")
                            .getFirst());
                    int amount = random.nextInt(100);
                    for (int change : new int[] {amount, -amount}) {
                        queryRows(
                                connection,
                                "UPDATE accounts SET balance = balance + %d, transfer_count = transfer_count + 1 WHERE id = %d RETURNING 1"
                                        .formatted(
                                                change, 1 + random.nextInt(random.nextBoolean() ? 10 : ACCOUNT_COUNT)));
                    }
                    queryRows(
                            connection, "INSERT INTO transfers VALUES (%d, %d) RETURNING 1".formatted(number, amount));
                    queryRows(
                            connection,
                            "UPDATE fees SET amount = amount + %d WHERE ctid = (SELECT min(ctid) FROM fees WHERE bucket = %d) RETURNING 1"
                                    .formatted(amount, random.nextInt(FEE_COUNT / 2)));
                    connection.commit();
                    acknowledgedNumber.set(number);
                    Thread.sleep(2);
                }
            } catch (SQLException e) {
                assertThat(e.getSQLState()).as(e.getMessage()).matches("08...|57P0.|25006");
                Thread.sleep(50);
            }
        }
        return null;
    }

    private Void checkReads(String sql) throws InterruptedException {
        while (isRunning.get()) {
            try (Connection connection = DriverManager.getConnection(cluster.getJdbcUrl(0, 1, 2))) {
                long previousNumber = 0;
                while (isRunning.get()) {
                    String row = queryRows(connection, sql).getFirst();
                    assertThat(row).as(sql).startsWith("t|");
                    long number = Long.parseLong(row.substring(2));
                    assertThat(number).isGreaterThanOrEqualTo(previousNumber);
                    previousNumber = number;
                    visibleNumber.accumulateAndGet(number, Math::max);
                    Thread.sleep(10);
                }
            } catch (SQLException e) {
                // The tables do not exist until they are complete.
                assertThat(e.getSQLState()).as(e.getMessage()).matches("08...|57P0.|55P03|40001|72000|42P01");
                Thread.sleep(50);
            }
        }
        return null;
    }
}
