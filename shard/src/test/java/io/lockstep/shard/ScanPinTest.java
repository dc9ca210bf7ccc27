package io.lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.shard.ParameterBatch;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.runtime.Cancellable;
import io.lockstep.storage.KeyCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ScanPinTest {
    private final ShardCluster cluster =
            new ShardCluster(4, "CREATE TABLE items (owner bigint, id bigint, PRIMARY KEY (owner, id))");
    private final int storageId = cluster.getStorageId("items");

    @Test
    void scansRecentCutAfterOldCutsExhaustUndoBudget() {
        List<Cut> oldCuts =
                LongStream.range(0, 12).mapToObj(this::insertAndAwaitCut).toList();
        insertRows(1000, 20_000);
        oldCuts.forEach(cluster.scanner::pin);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        Cut recentCut = insertAndAwaitCut(12);
        insertAndAwaitCut(13);
        assertThat(cluster.scan(recentCut, storageId)).hasSize(20_013);
    }

    @Test
    void keepsHeldPinWhileManyOthersComeAndGo() {
        Cut heldCut = insertAndAwaitCut(0);
        cluster.scanner.pin(heldCut);
        cluster.awaitCut();
        // The before images of these rows exceed the undo budget, so an evicted pin could not be reconstructed.
        LongStream.range(1, 15).forEach(batch -> insertRows(batch * 10_000, 10_000));
        for (long id = 1; id < 100; id++) {
            Cancellable pin = cluster.scanner.pin(insertAndAwaitCut(id));
            cluster.awaitCut();
            pin.cancel();
        }
        assertThat(cluster.scan(heldCut, storageId)).hasSize(1);
    }

    @Test
    void keepsPinsWhoseUnwrittenChangesTogetherExceedTheBudget() {
        cluster.applyDdl("CREATE TABLE documents (id bigint PRIMARY KEY, version bigint, body text)");
        cluster.commit(1, "INSERT INTO documents VALUES (1, 0, repeat('x', 100000))");
        List<Cut> cuts = new ArrayList<>();
        for (int version = 0; version < 40; version++) {
            cuts.add(cluster.awaitCut());
            cluster.scanner.pin(cuts.getLast());
            cluster.commit(1, "UPDATE documents SET version = version + 1 WHERE id = 1");
        }

        assertThat(cuts)
                .map(cut -> cluster.scan(cut, cluster.getStorageId("documents")).getFirst()[1])
                .isEqualTo(LongStream.range(0, 40).boxed().toList());
    }

    private Cut insertAndAwaitCut(long id) {
        cluster.commit(1, "INSERT INTO items VALUES (1, " + id + ")");
        return cluster.awaitCut();
    }

    private void insertRows(long firstId, int rowCount) {
        ParameterBatch batch = new ParameterBatch();
        LongStream.range(firstId, firstId + rowCount)
                .forEach(id -> ShardCluster.addRow(batch, KeyCodec.encodeValue(1L), new Object[] {id}));
        ShardPlan insert = cluster.prepare("INSERT INTO items VALUES (1, $1)").plan();
        ShardResult result = cluster.await(callback -> cluster.submitBatch(insert, batch, callback));
        assertThat(result.committed()).isTrue();
        cluster.simulation.runFor(Duration.ofMillis(300));
    }
}
