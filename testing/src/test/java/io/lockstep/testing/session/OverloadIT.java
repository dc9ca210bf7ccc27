package io.lockstep.testing.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import io.lockstep.testing.process.TestCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OverloadIT {
    private static final int CLIENT_COUNT = 300;
    private static final int READS_PER_CLIENT = 200;
    private static final String SLOW_PAGE = "SELECT id FROM item_list ORDER BY id OFFSET 999 LIMIT 1";
    private static final String REFUSAL = "Error 53000";

    @Test
    void excessStatementsAreRefusedAndWriteNothing() throws Exception {
        try (TestCluster cluster = TestCluster.startFullSpeed("--nodes", "1", "--shards", "4", "--pin-cpus", "0");
                SqlSession session = new SqlSession(cluster.connect(0));
                Closer closer = Closer.create()) {
            session.execute(
                    "CREATE TABLE items (owner bigint, id bigint, PRIMARY KEY (owner, id))",
                    "CREATE TABLE visits (id bigint PRIMARY KEY)",
                    "INSERT INTO items SELECT 1, n FROM generate_series(1, 1000) n",
                    "CREATE MATERIALIZED VIEW item_list AS SELECT id FROM items",
                    "CREATE INDEX ON item_list (id)");
            List<WireClient> clients = new ArrayList<>();
            for (int i = 0; i < CLIENT_COUNT; i++) {
                clients.add(closer.register(new WireClient(cluster.getUrl(0))));
            }
            List<String> expectedPage = clients.getFirst().query(SLOW_PAGE);
            List<String> expectedPreparedPage = List.of();
            for (WireClient client : clients) {
                client.addParse("page", SLOW_PAGE);
                client.addMessage('S');
                client.readUntilReady();
                addPreparedRead(client);
                expectedPreparedPage = client.readUntilReady();
            }

            // The pause makes all requests arrive at once, however fast the machine is.
            cluster.sendSignal(0, "STOP");
            for (int i = 0; i < CLIENT_COUNT; i++) {
                sendRequests(clients.get(i), i, /* isPrepared= */ i % 2 == 0);
            }
            cluster.sendSignal(0, "CONT");

            int refusedReadCount = 0;
            int refusedAtBindCount = 0;
            int committedCount = 0;
            for (WireClient client : clients) {
                for (int i = 0; i < READS_PER_CLIENT; i++) {
                    List<String> replies = client.readUntilReady();
                    if (replies.contains(REFUSAL)) {
                        refusedReadCount++;
                        refusedAtBindCount +=
                                clients.indexOf(client) % 2 == 0 && replies.equals(List.of(REFUSAL, "ReadyForQuery I"))
                                        ? 1
                                        : 0;
                    } else {
                        assertThat(replies)
                                .isEqualTo(clients.indexOf(client) % 2 == 0 ? expectedPreparedPage : expectedPage);
                    }
                }
                assertThat(client.readUntilReady()).containsExactly("BEGIN", "ReadyForQuery T");
                boolean isRefused = client.readUntilReady().contains(REFUSAL);
                assertThat(client.readUntilReady())
                        .containsExactly(isRefused ? "ROLLBACK" : "COMMIT", "ReadyForQuery I");
                committedCount += isRefused ? 0 : 1;
            }
            assertThat(refusedReadCount).isStrictlyBetween(0, CLIENT_COUNT * READS_PER_CLIENT);
            assertThat(refusedAtBindCount).isPositive();
            assertThat(committedCount).isStrictlyBetween(0, CLIENT_COUNT);
            session.execute("SET lockstep.read_consistency = 'latest'");
            assertThat(session.query("SELECT count(*) FROM visits")).isEqualTo(Integer.toString(committedCount));
            assertThat(clients.getLast().query(SLOW_PAGE)).isEqualTo(expectedPage);
        }
    }

    private static void addPreparedRead(WireClient client) {
        client.addBind("", "page", false);
        client.addMessage('E', "", 0);
        client.addMessage('S');
    }

    private static void sendRequests(WireClient client, int visitId, boolean isPrepared) throws IOException {
        for (int i = 0; i < READS_PER_CLIENT; i++) {
            if (isPrepared) {
                addPreparedRead(client);
            } else {
                client.addMessage('Q', SLOW_PAGE);
            }
        }
        for (String sql : List.of("BEGIN", "INSERT INTO visits VALUES (" + visitId + ")", "COMMIT")) {
            client.addMessage('Q', sql);
        }
        client.flush();
    }
}
