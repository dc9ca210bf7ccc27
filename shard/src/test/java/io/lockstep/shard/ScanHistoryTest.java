package io.lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.shard.ShardMessage.ScanRequest;
import io.lockstep.protocol.shard.ShardMessage.ScanRequest.Access;
import io.lockstep.sql.SqlError;
import io.lockstep.storage.KeyCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Scans earlier cuts while their entries, and later ones, are in every stage of reaching the store. */
class ScanHistoryTest {
    private final ShardCluster cluster = new ShardCluster(
            5, "CREATE TABLE items (owner bigint, id bigint, version bigint, PRIMARY KEY (owner, id))");

    private record Version(Cut cut, List<String> rows) {}

    @ParameterizedTest
    @EnumSource(names = {"FORWARD", "BACKWARD"})
    void returnsTheRowsOfEachCutInOrder(Access access) {
        Random random = new Random(1);
        Map<Integer, String> rowsById = new TreeMap<>();
        List<Version> history = new ArrayList<>();
        for (int version = 0; version < 150; version++) {
            int id = random.nextInt(60);
            cluster.commit(1, "DELETE FROM items WHERE owner = 1 AND id = " + id);
            rowsById.remove(id);
            if (random.nextInt(4) > 0) {
                cluster.commit(1, "INSERT INTO items VALUES (1, %d, %d)".formatted(id, version));
                rowsById.put(id, List.of(1, id, version).toString());
            }
            history.add(new Version(cluster.awaitCut(), List.copyOf(rowsById.values())));

            Version expected = history.get(Math.max(0, version - random.nextInt(12)));
            assertThat(cluster.scan(expected.cut(), cluster.getStorageId("items"), access))
                    .map(row -> Arrays.toString(row))
                    .isEqualTo(
                            access == Access.FORWARD
                                    ? expected.rows()
                                    : expected.rows().reversed());
        }
    }

    /** With unwritten changes, these reads need no pinned state. */
    @ParameterizedTest
    @EnumSource(names = {"FORWARD", "ONE_KEY"})
    void refusesADeletedTableInsteadOfFindingItEmpty(Access access) {
        cluster.applyDdl("CREATE TABLE dropped (id bigint PRIMARY KEY)");
        cluster.commit(1, "INSERT INTO dropped VALUES (1)");
        int storageId = cluster.getStorageId("dropped");
        cluster.applyDdl("DROP TABLE dropped");
        cluster.simulation.runFor(Duration.ofSeconds(70));
        cluster.commit(1, "INSERT INTO items VALUES (1, 1, 1)");
        byte[] key = KeyCodec.encodeValue(1L);
        int shardId = KeyCodec.partitionOf(key, ShardCluster.SHARD_COUNT);
        var request =
                new ScanRequest(cluster.awaitCut(), shardId, storageId, key, KeyCodec.prefixEnd(key), 64, access, null);

        Object outcome = cluster.await(callback -> cluster.scanner.scan(request, callback::accept, callback::accept));

        assertThat(outcome)
                .isInstanceOfSatisfying(
                        SqlError.class, error -> assertThat(error.sqlState()).isEqualTo("72000"));
    }
}
