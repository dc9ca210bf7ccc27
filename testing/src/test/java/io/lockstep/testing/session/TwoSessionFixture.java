package io.lockstep.testing.session;

import io.lockstep.testing.process.TestCluster;
import java.io.IOException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** A cluster with a small schema, and for each test two sessions on different nodes and an unused account. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
abstract class TwoSessionFixture {
    TestCluster cluster;
    SqlSession first;
    SqlSession second;
    /** An account with balance 100. The next 99,999 ids are unused. */
    long account;

    @BeforeAll
    void startCluster() throws Exception {
        cluster = TestCluster.start(
                TestCluster.SESSION_READS, "--shards", "8", "--view-partitions", "2", "--view-replicas", "2");
        cluster.execute(
                "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0))",
                "CREATE TABLE entries (account bigint REFERENCES accounts, id int, note text, PRIMARY KEY (account, id))",
                "CREATE MATERIALIZED VIEW balances AS SELECT id, balance FROM accounts",
                "CREATE MATERIALIZED VIEW history AS SELECT e.account, e.id, e.note, a.balance FROM entries e JOIN accounts a ON a.id = e.account",
                "CREATE INDEX history_by_account ON history (account, id DESC)");
    }

    @AfterAll
    void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void openSessions() throws Exception {
        first = new SqlSession(cluster.connect(0));
        second = new SqlSession(cluster.connect(1));
        account += 100_000;
        first.execute(bind("INSERT INTO accounts VALUES (@, 100)"));
        second.mergeToken(first);
    }

    @AfterEach
    void closeSessions() throws Exception {
        first.close();
        second.close();
    }

    /** Replaces each {@code @} by {@link #account}. */
    String bind(String sql) {
        return sql.replace("@", Long.toString(account));
    }
}
