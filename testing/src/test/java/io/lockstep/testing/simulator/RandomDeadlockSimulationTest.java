package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.simulation.SeedRunner;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sessions without timeouts take every kind of lock in any order. Each cycle must be found, so one of them always proceeds. */
class RandomDeadlockSimulationTest {
    private static final int KEY_COUNT = 23;
    private static final int TRANSACTION_COUNT = 40;
    private static final Duration MAX_STALL = Duration.ofSeconds(40);
    private static final Pattern PLACEHOLDER = Pattern.compile("\\?");
    private static final String KEYS = "(SELECT (g * (? + 1) + ?) % 23 FROM generate_series(0, least(?, 21)) g)";
    private static final String[] SCHEMA = {
        "CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE, n int DEFAULT 0)",
        "CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents ON DELETE CASCADE ON UPDATE CASCADE)",
        "CREATE TABLE notes (id int REFERENCES parents ON DELETE CASCADE ON UPDATE CASCADE, i int, PRIMARY KEY (id, i))",
        "CREATE TABLE counters (id int PRIMARY KEY, n int)",
        "INSERT INTO parents SELECT g, g FROM generate_series(0, 22) g",
        "INSERT INTO counters SELECT g, 0 FROM generate_series(0, 22) g"
    };
    private static final List<String> STATEMENTS = List.of(
            "UPDATE counters SET n = n + 1 WHERE id = ?",
            "UPDATE counters SET n = n + 1 WHERE id IN (?, ?, ?)",
            "UPDATE counters SET n = n + 1 WHERE id > ?",
            "UPDATE counters SET n = (SELECT max(n) FROM parents) WHERE id IN " + KEYS,
            "INSERT INTO counters SELECT DISTINCT k, 0 FROM " + KEYS + " s (k) ON CONFLICT (id) DO UPDATE SET n = 1",
            "SELECT * FROM counters WHERE id < ? ORDER BY id DESC FOR UPDATE",
            "SELECT * FROM parents WHERE code > ? LIMIT 3 FOR UPDATE SKIP LOCKED",
            "INSERT INTO parents SELECT k, k FROM " + KEYS + " s (k) ON CONFLICT DO NOTHING",
            "INSERT INTO parents VALUES (?, ?) ON CONFLICT (code) DO UPDATE SET n = parents.n + 1",
            "UPDATE parents SET n = n + 1 WHERE code = ?",
            "UPDATE parents SET code = -1 - code WHERE id IN " + KEYS,
            "UPDATE parents SET id = ? WHERE id = ?",
            "DELETE FROM parents WHERE id IN (?, ?)",
            "INSERT INTO children SELECT (id + ?) % 23, id FROM parents WHERE id < ? ON CONFLICT DO NOTHING",
            "UPDATE children SET parent_id = ? WHERE id = ?",
            "DELETE FROM children WHERE parent_id > ?",
            "INSERT INTO notes SELECT id, ? FROM parents WHERE id > ? ON CONFLICT DO NOTHING",
            "SELECT pg_advisory_xact_lock(? % 2)",
            "SELECT pg_sleep(0.? / 10)",
            "ROLLBACK TO first");
    private static final List<String> SCHEMA_CHANGES = List.of(
            "TRUNCATE children",
            "TRUNCATE counters",
            "CREATE UNIQUE INDEX unique_sums ON counters ((id + 1)); DROP INDEX unique_sums");

    @Test
    void everyDeadlockEnds() {
        try (var _ = SimulationLogFilter.install()) {
            SeedRunner.runSeeds(30, seed -> new Scenario(seed).run());
        }
    }

    private static final class Scenario {
        private final Simulation simulation;
        private final SimulatedCluster cluster;
        private int transactionCount;

        Scenario(long seed) {
            simulation = new Simulation(seed);
            cluster = new SimulatedCluster(simulation);
        }

        void run() {
            cluster.startNodesAndWait();
            ScriptedSession checker = new ScriptedSession(cluster, 0);
            checker.execute(SCHEMA);
            List<Client> clients = new ArrayList<>(
                    IntStream.range(0, 4).mapToObj(_ -> new Client()).toList());
            clients.forEach(client -> client.session.execute("SET lockstep.wait_timeout = '1h'"));
            clients.forEach(Client::sendNextQuery);
            while (!clients.isEmpty()) {
                long deadlineNanos = simulation.nowNanos() + MAX_STALL.toNanos();
                simulation.runUntil(
                        () -> simulation.nowNanos() > deadlineNanos
                                || clients.stream().anyMatch(client -> client.session.hasResponse()),
                        MAX_STALL.multipliedBy(2));
                assertThat(clients).as("no session proceeds").anyMatch(client -> client.session.hasResponse());
                clients.removeIf(client -> client.session.hasResponse() && !client.handleResponse());
            }

            assertThat(checker.execute("SELECT count(*) - count(DISTINCT code) FROM parents"))
                    .as("duplicates")
                    .isEqualTo("0");
            assertThat(checker.execute("SELECT id FROM children WHERE parent_id NOT IN (SELECT id FROM parents)"))
                    .as("orphans")
                    .isEmpty();
        }

        private final class Client {
            private final ScriptedSession session =
                    new ScriptedSession(cluster, simulation.drawElement(cluster.nodeIds()));
            private final Deque<String> queries = new ArrayDeque<>();
            private final List<String> sentQueries = new ArrayList<>();

            /** Returns whether the client has sent another query. */
            boolean handleResponse() {
                String result = session.awaitResult();
                if (result.startsWith("ERROR")) {
                    // A bulk write under per_key reports 08007 if it fails after some of its rows have committed.
                    assertThat(result.substring("ERROR ".length()))
                            .as("%s: %s", session.getErrorMessage(), this)
                            .isIn("40P01", "40001", "23503", "23505", "08007");
                    queries.clear();
                    queries.add("ROLLBACK");
                }
                return sendNextQuery();
            }

            boolean sendNextQuery() {
                if (queries.isEmpty()) {
                    if (transactionCount++ >= TRANSACTION_COUNT) {
                        return false;
                    }
                    sentQueries.clear();
                    drawTransaction();
                }
                sentQueries.add(queries.getFirst());
                session.sendQuery(queries.removeFirst());
                return true;
            }

            private void drawTransaction() {
                queries.add(
                        "SET lockstep.atomicity = " + simulation.drawElement(List.of("'transaction'", "'per_key'")));
                if (simulation.drawBoolean(0.3)) {
                    queries.add(drawStatement(STATEMENTS.subList(0, STATEMENTS.size() - 1)));
                    return;
                }
                List<String> block = new ArrayList<>(List.of("BEGIN"));
                if (simulation.drawBoolean(0.05)) {
                    block.add(drawStatement(SCHEMA_CHANGES));
                }
                block.add("SAVEPOINT first");
                for (int count = simulation.random().nextInt(1, 5); count > 0; count--) {
                    block.add(drawStatement(STATEMENTS));
                }
                block.add("COMMIT");
                queries.addAll(simulation.drawBoolean(0.3) ? List.of(String.join("; ", block)) : block);
            }

            private String drawStatement(List<String> templates) {
                return PLACEHOLDER
                        .matcher(simulation.drawElement(templates))
                        .replaceAll(_ -> Integer.toString(simulation.random().nextInt(KEY_COUNT)));
            }

            @Override
            public String toString() {
                return "\n" + sentQueries;
            }
        }
    }
}
