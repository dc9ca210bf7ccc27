package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.lockstep.simulation.FaultInjector;
import io.lockstep.simulation.SeedRunner;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.simulator.SqlClient.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Clients increment the same counter in two unrelated tables, in one request or by reading and then writing it, under one key or
 * two. Half of the seeds inject faults, and half take all locks in one order.
 */
class RandomLockSimulationTest {
    private static final int KEY_COUNT = 3;
    private static final int CLIENT_COUNT = 6;
    private static final int MIN_COMMIT_COUNT = 150;

    @Test
    void locksExcludeEachOtherAndOnlyRealDeadlocksHaveVictims() {
        try (var _ = SimulationLogFilter.install()) {
            SeedRunner.runSeeds(12, seed -> new Scenario(seed).run());
        }
    }

    /** An acknowledged increment to {@code total}, whose client had reason to rely on its lock between the two times. */
    private record Increment(int key, long total, long lockedNanos, long releasedNanos) {}

    private static final class Scenario {
        private final Simulation simulation;
        private final SimulatedCluster cluster;
        private final boolean hasFaults;
        private final boolean isOrdered;
        private final List<Increment> increments = new ArrayList<>();
        private final Multiset<Integer> uncertainKeys = HashMultiset.create();
        private final Set<String> sqlStates = new TreeSet<>();
        private int activeClientCount = CLIENT_COUNT;
        private boolean isStopping;

        Scenario(long seed) {
            simulation = new Simulation(seed);
            cluster = new SimulatedCluster(simulation);
            hasFaults = seed % 2 == 0;
            isOrdered = seed % 4 < 2;
        }

        void run() {
            cluster.startNodesAndWait();
            for (String table : List.of("a", "b")) {
                cluster.executeSql(0, "CREATE TABLE " + table + " (id int PRIMARY KEY, total bigint)");
                IntStream.range(0, KEY_COUNT)
                        .forEach(key -> cluster.executeSql(0, "INSERT INTO " + table + " VALUES (" + key + ", 0)"));
            }
            IntStream.range(0, CLIENT_COUNT).forEach(_ -> startTransaction());
            FaultInjector faults =
                    new FaultInjector(simulation, cluster.nodeIds(), 1, cluster::startNode, cluster::isCaughtUp);
            for (int round = 0; hasFaults && round < 6; round++) {
                faults.injectFault();
                simulation.runFor(Duration.ofMillis(simulation.random().nextInt(15_000)));
                faults.healAllFaults();
                simulation.runFor(Duration.ofSeconds(5));
            }
            cluster.startNodesAndWait();
            cluster.waitUntil(
                    Duration.ofMinutes(20),
                    () -> increments.size() < MIN_COMMIT_COUNT ? "only " + increments.size() + " increments" : "");
            isStopping = true;
            simulation.runUntil(() -> activeClientCount == 0, Duration.ofMinutes(5));

            IntStream.range(0, KEY_COUNT).forEach(this::checkIncrements);
            assertThat(sqlStates.contains("40P01")).as("a deadlock occurred").isEqualTo(!isOrdered);
            if (!hasFaults) {
                assertThat(sqlStates).isSubsetOf("40P01");
            }
        }

        private void checkIncrements(int key) {
            List<Increment> history = increments.stream()
                    .filter(increment -> increment.key == key)
                    .sorted(Comparator.comparingLong(Increment::total))
                    .toList();
            for (int index = 1; index < history.size(); index++) {
                assertThat(history.get(index).total).as("lost update").isGreaterThan(history.get(index - 1).total);
                assertThat(history.get(index).lockedNanos)
                        .as("two holders")
                        .isGreaterThanOrEqualTo(history.get(index - 1).releasedNanos);
            }
            // FOR UPDATE also shows that no lock has outlived its transaction.
            for (String table : List.of("a", "b")) {
                assertThat(Integer.parseInt(cluster.executeWithRetries(
                                        "SELECT total FROM " + table + " WHERE id = " + key + " FOR UPDATE")
                                .getFirst()))
                        .isBetween(history.size(), history.size() + uncertainKeys.count(key));
            }
        }

        private void startTransaction() {
            simulation.schedule(drawDelayNanos(), () -> {
                int nodeId = simulation.drawElement(cluster.nodeIds());
                if (isStopping) {
                    activeClientCount--;
                } else if (cluster.acceptsClients(nodeId)) {
                    new ClientTransaction(new SqlClient(cluster, nodeId)).start();
                } else {
                    startTransaction();
                }
            });
        }

        private long drawDelayNanos() {
            return MILLISECONDS.toNanos(simulation.random().nextInt(simulation.drawBoolean(0.005) ? 25_000 : 20));
        }

        private <T> List<T> drawOrder(List<T> elements) {
            return isOrdered || simulation.drawBoolean(0.7) ? elements : elements.reversed();
        }

        private final class ClientTransaction {
            private final SqlClient client;
            private final List<Integer> keys;
            private final List<String> tables = drawOrder(List.of("a", "b"));
            private final List<Increment> uncommitted = new ArrayList<>();

            ClientTransaction(SqlClient client) {
                this.client = client;
                this.keys = drawOrder(simulation
                        .random()
                        .ints(simulation.random().nextInt(1, 3), 0, KEY_COUNT)
                        .sorted()
                        .distinct()
                        .boxed()
                        .toList());
            }

            void start() {
                if (simulation.drawBoolean(0.3)) {
                    commitInOneRequest();
                } else {
                    send(List.of("SET lockstep.atomicity = 'per_key'", "BEGIN"), _ -> incrementNextKey());
                }
            }

            private void commitInOneRequest() {
                boolean isBlock = simulation.drawBoolean(0.5);
                List<String> statements =
                        new ArrayList<>(List.of("SET lockstep.atomicity = 'per_key'", isBlock ? "BEGIN" : "SELECT 1"));
                keys.forEach(key -> tables.forEach(table -> statements.add(
                        "UPDATE " + table + " SET total = total + 1 WHERE id = " + key + " RETURNING total")));
                statements.add("COMMIT");
                client.execute(
                        Lists.transform(statements, SqlClient.Statement::new), SqlClient.NO_TIMEOUT, response -> {
                            assertThat(response.sqlState()).isNotEqualTo("40P01");
                            for (int index = 0; response.isSuccess() && index < keys.size(); index++) {
                                long total = readTotal(response, 2 * index + 2);
                                assertThat(readTotal(response, 2 * index + 3)).isEqualTo(total);
                                increments.add(
                                        new Increment(keys.get(index), total, simulation.nowNanos(), Long.MIN_VALUE));
                            }
                            finish(response);
                        });
            }

            private void incrementNextKey() {
                if (uncommitted.size() == keys.size()) {
                    commit();
                    return;
                }
                int key = keys.get(uncommitted.size());
                String condition = " WHERE id = " + key;
                send(List.of("SELECT total FROM " + tables.getFirst() + condition + " FOR UPDATE"), locked -> {
                    long total = readTotal(locked, 0);
                    uncommitted.add(new Increment(key, total + 1, simulation.nowNanos(), 0));
                    send(List.of("SELECT total FROM " + tables.getLast() + condition), read -> {
                        assertThat(readTotal(read, 0))
                                .as("the second table's total")
                                .isEqualTo(total);
                        send(
                                Lists.transform(
                                        tables, table -> "UPDATE " + table + " SET total = " + (total + 1) + condition),
                                _ -> incrementNextKey());
                    });
                });
            }

            private void commit() {
                long releasedNanos = simulation.nowNanos();
                send(List.of("COMMIT"), response -> {
                    uncommitted.forEach(increment -> increments.add(
                            new Increment(increment.key, increment.total, increment.lockedNanos, releasedNanos)));
                    finish(response);
                });
            }

            private void send(List<String> statements, Consumer<Response> onSuccess) {
                simulation.schedule(
                        drawDelayNanos(),
                        () -> client.execute(
                                Lists.transform(statements, SqlClient.Statement::new),
                                SqlClient.NO_TIMEOUT,
                                response -> {
                                    if (response.isSuccess()) {
                                        onSuccess.accept(response);
                                    } else {
                                        finish(response);
                                    }
                                }));
            }

            private void finish(Response response) {
                if (!response.isSuccess()) {
                    sqlStates.add(response.sqlState());
                    if (response.sqlState().startsWith("08")) {
                        uncertainKeys.addAll(keys);
                    }
                }
                client.close();
                startTransaction();
            }

            private static long readTotal(Response response, int statementIndex) {
                return Long.parseLong(response.results().get(statementIndex).getFirst());
            }
        }
    }
}
