package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.audit.AuditPlacement;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.simulator.SqlClient.Response;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code lockstep.verify} while the network delays or drops the messages of audit workers on live nodes. */
class AuditNetworkSimulationTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final Pattern JOB_START = Pattern.compile("job=RunFragments\\[passId=(-?\\d+)");
    private static final Pattern EXCHANGE_PAGE = Pattern.compile("(ExchangePage)\\[");
    private static final Pattern REPLICA_CHECK = Pattern.compile("job=(CheckReplica)");
    private static final String VERIFY_VIEW = "SELECT lockstep.verify('pairs')";

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulation, 3, new ClusterSettings(4, 3, 2, 3, 1, 1, 300));
    private @Nullable List<Integer> faultyLink;
    private int affectedMessageCount;

    @BeforeEach
    void createView() {
        cluster.nodeIds().forEach(cluster::startNode);
        simulation.runUntil(() -> cluster.nodeIds().stream().allMatch(cluster::isCaughtUp), TIMEOUT);
        executeSql("CREATE TABLE items (id bigint PRIMARY KEY, owner_id bigint)");
        executeSql(
                "SET lockstep.atomicity = 'per_key'",
                "INSERT INTO items SELECT n, n % 10 FROM generate_series(1, 20) n");
        executeSql("CREATE MATERIALIZED VIEW pairs AS"
                + " SELECT a.id, b.id AS other_id FROM items a JOIN items b ON b.owner_id = a.owner_id");
    }

    @ParameterizedTest
    @ValueSource(ints = {12, 45})
    void waitsForWorkerThatStartsLate(int outageSeconds) {
        dropOnOneLink(JOB_START, Duration.ofSeconds(outageSeconds));

        assertVerifiedAsEqual();
    }

    @ParameterizedTest
    @ValueSource(ints = {17, 45})
    void resendsLostPageOfFinishedWorker(int outageSeconds) {
        dropOnOneLink(EXCHANGE_PAGE, Duration.ofSeconds(outageSeconds));

        assertVerifiedAsEqual();
    }

    @Test
    void toleratesRoundTripsOfSeveralSeconds() {
        simulation.network().setInterceptor((sender, destination, message) -> {
            if (!isAuditWorker(destination)) {
                return message;
            }
            affectedMessageCount++;
            simulation.schedule(
                    Duration.ofSeconds(3).toNanos(), () -> simulation.network().deliver(sender, destination, message));
            return null;
        });

        assertVerifiedAsEqual();
    }

    /** A node that restarts within a second loses its exchanges without ever counting as down. */
    @Test
    void repeatsJobsWhoseRowsAFinishedWorkerHasLost() {
        simulation.network().setInterceptor((sender, destination, message) -> {
            if (affectedMessageCount > 0
                    || !(message instanceof RpcEndpoint.Request(long _, AuditMessage.FetchRows request))) {
                return message;
            }
            affectedMessageCount++;
            simulation.network().deliver(sender, destination, new AuditMessage.ReleasePass(request.passId()));
            return message;
        });

        assertVerifiedAsEqual();
    }

    @Test
    void repeatsJobWhoseStoredRowsAreCorrupt() {
        simulation.network().setInterceptor((_, _, message) -> {
            if (affectedMessageCount > 0
                    || !(message
                            instanceof RpcEndpoint.Response(long callId, AuditMessage.ExchangePage(byte[] rows)))) {
                return message;
            }
            affectedMessageCount++;
            byte[] corrupt = rows.clone();
            corrupt[corrupt.length - 1] ^= 1;
            return new RpcEndpoint.Response(callId, new AuditMessage.ExchangePage(corrupt));
        });

        assertVerifiedAsEqual();
    }

    @Test
    void movesJobsThatNeverStartToOtherNodes() {
        dropOnOneLink(JOB_START, TIMEOUT);

        assertVerifiedAsEqual();
    }

    @Test
    void computesPageThatNeverArrivesOnAnotherNode() {
        dropOnOneLink(EXCHANGE_PAGE, TIMEOUT);

        assertVerifiedAsEqual();
    }

    @Test
    void failsIfReplicaOnLiveNodeIsNeverChecked() {
        dropOnOneLink(REPLICA_CHECK, TIMEOUT);

        Response response = cluster.executeAndWait(0, TIMEOUT, VERIFY_VIEW);

        assertThat(response.isSuccess()).isFalse();
        assertThat(response.toString()).contains("not all replicas");
    }

    /**
     * Drops the messages that match {@code pattern} on the first link that carries one. The outage starts again for each
     * id that the pattern captures, so that another attempt of the audit cannot avoid it.
     */
    private void dropOnOneLink(Pattern pattern, Duration outage) {
        Map<String, Long> startNanosById = new HashMap<>();
        simulation.network().setInterceptor((sender, destination, message) -> {
            if (sender.nodeId() == destination.nodeId() || !(isAuditWorker(sender) || isAuditWorker(destination))) {
                return message;
            }
            List<Integer> link = List.of(sender.nodeId(), destination.nodeId());
            Matcher matcher = pattern.matcher(message.toString());
            if (!matcher.find() || (faultyLink != null && !faultyLink.equals(link))) {
                return message;
            }
            faultyLink = link;
            long startNanos = startNanosById.computeIfAbsent(matcher.group(1), _ -> simulation.nowNanos());
            if (simulation.nowNanos() - startNanos >= outage.toNanos()) {
                return message;
            }
            affectedMessageCount++;
            return null;
        });
    }

    private static boolean isAuditWorker(Address address) {
        return IntStream.range(0, AuditPlacement.WORKERS_PER_NODE)
                .anyMatch(i -> AuditPlacement.getWorker(address.nodeId(), i).equals(address));
    }

    private void assertVerifiedAsEqual() {
        assertThat(executeSql(VERIFY_VIEW).getFirst())
                .contains("\"mismatch_count\": 0", "\"row_count\": 40,", "\"detail\": \"\"");
        assertThat(simulation
                        .node(0)
                        .process()
                        .metrics()
                        .counter("lockstep.audits", "outcome", "failed")
                        .count())
                .as("attempts that started again")
                .isZero();
        assertThat(affectedMessageCount).isPositive();
    }

    private List<String> executeSql(String... statements) {
        Response response = cluster.executeAndWait(0, TIMEOUT, statements);
        assertThat(response.isSuccess()).as("%s", response).isTrue();
        return response.results().getLast();
    }
}
