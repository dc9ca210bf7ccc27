package io.lockstep.testing.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.testing.process.TestCluster;
import io.lockstep.testing.process.TestPostgres;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/**
 * Sends the same seeded conversations to Lockstep and PostgreSQL and compares every reply. They mix pipelining, errors,
 * savepoints and suspended portals, which is where deferring the writes of a transaction could become visible.
 */
class ProtocolDifferentialIT {
    private static final int SEED_COUNT = Integer.getInteger("lockstep.seeds", 150);
    private static final int REQUEST_COUNT = 12;
    private static final List<String> STATEMENTS = List.of(
            "BEGIN",
            "BEGIN",
            "COMMIT",
            "COMMIT",
            "ROLLBACK",
            "ROLLBACK",
            "SAVEPOINT a",
            "ROLLBACK TO a",
            "RELEASE a",
            "",
            "INSERT INTO items VALUES (KEY, ID, 1)",
            "INSERT INTO items VALUES (KEY, ID + 10, 2), (KEY, ID + 21, 3) RETURNING id, amount",
            "INSERT INTO items VALUES (KEY, ID, 1) ON CONFLICT (owner, id) DO UPDATE SET amount = items.amount + 1 RETURNING amount",
            "UPDATE items SET amount = amount + 1 WHERE owner = KEY",
            "UPDATE items SET amount = amount - 1 WHERE owner = KEY",
            "DELETE FROM items WHERE owner = KEY AND id >= ID * 3",
            "SELECT id, amount FROM items WHERE owner = KEY ORDER BY id",
            "SELECT amount FROM items WHERE owner = KEY AND id = ID FOR UPDATE",
            "SELECT count(*), sum(amount) FROM items",
            "SELECT a.id, b.id FROM items a JOIN items b ON a.amount = b.amount WHERE a.owner = KEY AND b.owner = KEY ORDER BY 1, 2",
            "SELECT * FROM missing",
            "SELECT 1 / (count(*) - count(*)) FROM items WHERE owner = KEY",
            "COPY (SELECT id FROM items WHERE owner = KEY ORDER BY id) TO STDOUT",
            "SET application_name = 'nID'",
            "SHOW application_name");

    @Test
    void conversationsMatchPostgres() throws Exception {
        try (TestCluster cluster = TestCluster.start("--shards", "8");
                TestPostgres postgres = TestPostgres.start()) {
            for (int seed = 0; seed < SEED_COUNT; seed++) {
                List<String> expected =
                        runConversation(postgres.getUrl(), seed).lines().toList();
                List<String> actual =
                        runConversation(cluster.getUrl(seed % 3), seed).lines().toList();
                for (int i = 0; i < expected.size(); i++) {
                    assertThat(actual.get(i))
                            .as("seed %s, after%n%s", seed, String.join("\n", expected.subList(0, i)))
                            .isEqualTo(expected.get(i));
                }
            }
        }
    }

    private static String runConversation(String url, int seed) throws Exception {
        RandomGenerator random = new SplittableRandom(seed);
        StringBuilder transcript = new StringBuilder();
        try (WireClient client = new WireClient(url)) {
            assertThat(
                            client.query(
                                    "CREATE TABLE IF NOT EXISTS items (owner int, id int, amount int CHECK (amount >= 0), PRIMARY KEY (owner, id))"))
                    .contains("CREATE TABLE");
            assertThat(client.query("SET lockstep.read_consistency = 'latest'")).contains("SET");
            for (int i = 0; i < REQUEST_COUNT; i++) {
                List<String> statements = random.ints(random.nextInt(1, 6), 0, STATEMENTS.size())
                        .mapToObj(index -> STATEMENTS
                                .get(index)
                                .replace("KEY", Integer.toString(seed))
                                .replace("ID", Integer.toString(random.nextInt(6))))
                        .toList();
                if (random.nextInt(3) == 0) {
                    client.addMessage('Q', String.join("; ", statements));
                    transcript.append("Query ").append(statements);
                } else {
                    statements.forEach(sql -> transcript.append(addExecution(client, sql, random)));
                    client.addMessage('S');
                }
                transcript.append("\n  -> ").append(client.readUntilReady()).append('\n');
            }
        }
        return transcript.toString();
    }

    private static String addExecution(WireClient client, String sql, RandomGenerator random) {
        String name = random.nextInt(6) == 0 ? "s" + random.nextInt(12) : "";
        int maxRowCount = random.nextInt(4) == 0 ? 1 : 0;
        boolean flushes = random.nextInt(8) == 0;
        client.addParse(name, sql);
        client.addBind("", name, random.nextBoolean());
        client.addMessage('D', "P");
        client.addMessage('E', "", maxRowCount);
        if (maxRowCount > 0 && sql.startsWith("SELECT")) {
            client.addMessage('E', "", 2);
        }
        if (flushes) {
            client.addMessage('H');
        }
        return "[%s: %s, %d rows%s] ".formatted(name, sql, maxRowCount, flushes ? ", flush" : "");
    }
}
