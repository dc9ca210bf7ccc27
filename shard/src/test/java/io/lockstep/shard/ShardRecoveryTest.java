package io.lockstep.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.shard.ChangeStreamClient;
import io.lockstep.protocol.shard.ChangeSubscription;
import io.lockstep.runtime.Cancellable;
import io.lockstep.simulation.SimulatedNode.StorageImage;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.TableLock;
import io.lockstep.storage.StateStore;
import io.lockstep.storage.StateStoreFactory;
import io.lockstep.storage.StorageException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardRecoveryTest {
    private static final String INCREMENT = "UPDATE counters SET total = total + 1 WHERE id = 1 RETURNING total";

    private final ShardCluster cluster = new ShardCluster(
            3,
            "CREATE TABLE counters (id bigint PRIMARY KEY, total bigint, padding text)",
            "CREATE TABLE lines (id bigint, position int, body text, PRIMARY KEY (id, position))");
    private final Simulation simulation = cluster.simulation;

    @BeforeEach
    void insertCounter() {
        cluster.commit(1, "INSERT INTO counters VALUES (1, 0)");
    }

    @Test
    void returnsOriginalResultWhenNextLeaderReceivesRetry() {
        int leaderId = cluster.getLeaderId(1);
        simulation.network().blockLink(leaderId, ShardCluster.CLIENT_NODE_ID);
        simulation.schedule(MILLISECONDS.toNanos(300), simulation.node(leaderId)::crash);
        assertThat(ShardCluster.formatRows(cluster.commit(1, INCREMENT))).containsExactly("[1]");
        assertThat(ShardCluster.formatRows(cluster.commit(1, INCREMENT))).containsExactly("[2]");
    }

    @Test
    void returningLeaderIgnoresTheRowsAndKeysThatItCachedEarlier() {
        cluster.applyDdl("CREATE TABLE items (owner bigint, id bigint, PRIMARY KEY (owner, id))");
        String insertion = "INSERT INTO items VALUES (1, %d)";
        for (int round = 1; round <= 6; round++) {
            assertThat(ShardCluster.formatRows(cluster.commit(1, INCREMENT))).containsExactly("[" + round + "]");
            cluster.commit(
                    1,
                    IntStream.range(300 * round, 300 * (round + 1))
                            .mapToObj(insertion::formatted)
                            .toArray(String[]::new));
            int leaderId = cluster.getLeaderId(1);
            simulation
                    .network()
                    .partition(
                            List.of(leaderId),
                            ShardCluster.NODE_IDS.stream()
                                    .filter(nodeId -> nodeId != leaderId)
                                    .toList());
            simulation.runUntil(() -> cluster.getLeaderId(1) != leaderId, Duration.ofSeconds(30));
            simulation.network().heal();
            simulation.runFor(Duration.ofSeconds(3));
            assertThat(cluster.fail(1, insertion.formatted(300 * round)).sqlState())
                    .isEqualTo(SqlState.UNIQUE_VIOLATION);
        }
    }

    @Test
    void distinguishesUnknownOutcomeFromUnavailability() {
        simulation.network().partition(ShardCluster.NODE_IDS, List.of(ShardCluster.CLIENT_NODE_ID));
        assertThat(cluster.fail(1, INCREMENT).sqlState()).isEqualTo("08007");
        assertThat(cluster.fail(1, INCREMENT).sqlState()).isEqualTo("57P03");
    }

    @Test
    void refillsEmptyReplicaFromSnapshotAfterLogIsDiscarded() {
        for (int round = 0; round < 200; round++) {
            cluster.commit(1, "UPDATE counters SET total = total + 1, padding = repeat('x', 100000) WHERE id = 1");
        }
        cluster.commit(1, "UPDATE counters SET padding = repeat('xyz', 900000) WHERE id = 1");
        Cut cut = refillOnlyReplicaFromSnapshot();
        assertThat(cluster.scan(cut, cluster.getStorageId("counters")).getFirst())
                .contains(200L, "xyz".repeat(900_000));
    }

    @Test
    void snapshotOfManyChunksKeepsNarrowAndWideRows() {
        for (int round = 0; round < 200; round++) {
            int firstPosition = 100 * round;
            cluster.commit(
                    1,
                    IntStream.range(firstPosition, firstPosition + 100)
                            .mapToObj(position -> "INSERT INTO lines VALUES (1, %d, repeat('%d', %d))"
                                    .formatted(position, position, position % 4001 == 0 ? 300_000 : 200))
                            .toArray(String[]::new));
        }
        List<Object[]> expected = cluster.scan(cluster.awaitCut(), cluster.getStorageId("lines"));

        Cut cut = refillOnlyReplicaFromSnapshot();

        assertThat(cluster.scan(cut, cluster.getStorageId("lines")))
                .hasSize(20_000)
                .containsExactlyElementsOf(expected);
    }

    /** Discards the log, lets node 0 return with an empty disk, and stops the others. Returns a cut that node 0 has. */
    private Cut refillOnlyReplicaFromSnapshot() {
        simulation.runFor(Duration.ofSeconds(70));
        ChangeSubscription subscription = new ChangeStreamClient(cluster.clientRuntime, 0, cluster.view, () -> {})
                .subscribe(ShardCluster.getShardId(1), 0, 1000);
        simulation.runUntil(subscription::isTruncated, Duration.ofSeconds(10));
        simulation.node(0).crash();
        simulation.node(0).restoreStorage(StorageImage.EMPTY);
        cluster.startNode(0);
        cluster.awaitCaughtUp();
        Cut cut = cluster.awaitCut();
        simulation.node(1).crash();
        simulation.node(2).crash();
        return cut;
    }

    @Test
    void replacesCorruptStore() {
        simulation.runFor(Duration.ofSeconds(70));
        simulation.node(0).crash();
        cluster.startNode(0, CorruptFirstGeneration::new);
        cluster.awaitCaughtUp();
        simulation.node(1).crash();
        simulation.node(2).crash();
        assertThat(cluster.scan(cluster.awaitCut(), cluster.getStorageId("counters")))
                .hasSize(1);
        assertThat(simulation.node(0).stateStores().listNames()).contains("shards-2");
    }

    private record CorruptFirstGeneration(StateStoreFactory delegate) implements StateStoreFactory {
        @Override
        public StateStore open(String name) {
            if (name.equals("shards-1")) {
                throw new StorageException("checksum mismatch", true, new IOException());
            }
            return delegate.open(name);
        }

        @Override
        public List<String> listNames() {
            return delegate.listNames();
        }

        @Override
        public void delete(String name) {
            delegate.delete(name);
        }
    }

    @Test
    void keepsProvisionallyDroppedTableUntilConfirmed() {
        int tableId = cluster.getStorageId("counters");
        TableLock lock = TableLock.createPin(new UUID(0, 1), 0, 0, List.of());
        cluster.applyChange(new CatalogChange.Provisional(lock, true, new CatalogChange.Drop(tableId)));
        simulation.runFor(Duration.ofSeconds(140));
        assertThat(cluster.scan(cluster.awaitCut(), tableId)).hasSize(1);

        cluster.applyChange(new CatalogChange.ConfirmProvisional(lock.ownerId()));
        simulation.runFor(Duration.ofSeconds(140));
        assertThatThrownBy(() -> cluster.scan(cluster.awaitCut(), tableId)).hasMessageContaining("snapshot too old");
    }

    @Test
    void scansDroppedTableOnlyWhilePinned() {
        int storageId = cluster.getStorageId("counters");
        Cut cut = cluster.awaitCut();
        Cancellable pin = cluster.scanner.pin(cut);
        cluster.applyDdl("DROP TABLE counters");
        simulation.runFor(Duration.ofSeconds(70));
        assertThat(cluster.scan(cut, storageId)).hasSize(1);
        pin.cancel();
        simulation.runFor(Duration.ofSeconds(40));
        assertThatThrownBy(() -> cluster.scan(cut, storageId)).hasMessageContaining("snapshot too old");
    }
}
