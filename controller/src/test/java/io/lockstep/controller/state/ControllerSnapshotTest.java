package io.lockstep.controller.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.CutCodec;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.SnapshotReader;
import io.lockstep.replication.SnapshotWriter;
import io.lockstep.runtime.DiskFile;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.catalog.Catalog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ControllerSnapshotTest {
    private static final int SHARD_COUNT = 64;
    private static final LogPosition POSITION = new LogPosition(3, 77);

    private final Simulation simulation = new Simulation(1);
    private final NodeRuntime runtime = simulation.node(0).start();
    private final List<Cut> cuts = new ArrayList<>(List.of(Cut.createEmpty(0, 0, 0, SHARD_COUNT)));
    private final ControllerSnapshot snapshot = createState().createSnapshot(POSITION);

    @Test
    void transferRunsItsCodecOffTheEventLoopAndKeepsEveryCut() {
        List<ControllerSnapshot> installed = new ArrayList<>();
        List<Boolean> lastFlags = new ArrayList<>();
        SnapshotReader reader = SnapshotTransfer.openReader(runtime.loop(0), POSITION, snapshot);
        SnapshotWriter writer =
                SnapshotTransfer.openWriter(runtime.loop(0), (copy, _) -> installed.add(requireNonNull(copy)));
        SnapshotReader.ChunkCallback copyChunk = (chunk, last) -> writer.writeChunk(chunk, () -> lastFlags.add(last));

        reader.readChunk(copyChunk);
        assertThat(lastFlags).isEmpty();
        simulation.runUntil(() -> !lastFlags.isEmpty(), Duration.ofSeconds(10));
        while (!lastFlags.getLast()) {
            reader.readChunk(copyChunk);
        }
        writer.finish(() -> {});
        assertThat(installed).isEmpty();
        simulation.runUntil(() -> !installed.isEmpty(), Duration.ofSeconds(10));

        assertThat(lastFlags).hasSizeGreaterThan(1);
        assertRestoresState(installed.getFirst());
    }

    @Test
    void checkpointSurvivesPowerLossAndCorruptionIsDetected() throws IOException {
        CheckpointStore store = new CheckpointStore(runtime.disk(), runtime.loop(0));
        store.save(snapshot, () -> {});
        simulation.runUntil(store::isIdle, Duration.ofSeconds(10));
        simulation.node(0).crash();
        NodeRuntime restarted = simulation.node(0).start();
        store = new CheckpointStore(restarted.disk(), restarted.loop(0));
        assertRestoresState(requireNonNull(store.load()));

        try (DiskFile file = restarted.disk().open("controller/cuts-1024")) {
            file.write(500, ByteBuffer.allocate(64));
        }
        assertThat(store.load()).isNull();
    }

    private void assertRestoresState(ControllerSnapshot copy) {
        ControllerState restored = new ControllerState(copy);
        assertThat(copy.position()).isEqualTo(POSITION);
        assertThat(restored.recordStore().listAll()).containsExactly(new ControllerRecord.Counter(7, 42));
        Codec<Cut> codec = Codec.of(Cut.class);
        for (Cut expected : cuts) {
            assertThat(codec.encode(requireNonNull(restored.cuts().findCut(expected.number()))))
                    .isEqualTo(codec.encode(expected));
        }
    }

    /** Applies random cuts with idle shards, term changes and a clock that also runs backward. */
    private ControllerState createState() {
        GroupPlacement controller = GroupPlacement.create(GroupPlacement.CONTROLLER_GROUP_ID, List.of(0));
        ControllerState state = new ControllerState(
                new ClusterMetadata(
                        1,
                        1,
                        ClusterSettings.DEFAULT,
                        Catalog.EMPTY,
                        Map.of(),
                        controller,
                        List.of(),
                        Map.of(),
                        cuts.getFirst()),
                List.of(new ControllerRecord.Counter(7, 42)));
        while (cuts.size() < 10_000) {
            Cut previous = cuts.getLast();
            Cut cut = new Cut(
                    cuts.size(),
                    cuts.size() / 100,
                    simulation.random().nextInt(),
                    previous.terms().clone(),
                    previous.indexes().clone());
            for (int shardId = simulation.random().nextInt(2);
                    shardId < SHARD_COUNT;
                    shardId += simulation.random().nextInt(1, 3)) {
                cut.indexes()[shardId] += simulation.random().nextInt(1, 100_000);
                cut.terms()[shardId] += simulation.drawBoolean(0.01) ? 1 : 0;
            }
            cuts.add(cut);
            state.apply(new ControllerEntry.Update(null, List.of(), CutCodec.encode(previous, List.of(cut))));
        }
        return state;
    }
}
