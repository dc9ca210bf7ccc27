package io.lockstep.view.durability;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.protocol.stream.StreamPosition;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.simulation.Simulation;
import io.lockstep.storage.block.BlockWrite;
import io.lockstep.view.table.PartitionKey;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Opens checkpoints in the format of release 0.3.0. */
class CheckpointUpgradeTest {
    private static final StreamPosition POSITION = new StreamPosition(9, 0);

    record InlineCheckpoint(int formatVersion, StreamPosition position, long nextDiskId, List<InlineManifest> tables) {}

    record InlineManifest(long entryCount, long[] diskIds, byte[] separators) {}

    private final ReplicaStore store =
            new ReplicaStore(new Simulation(1).node(0).disk(), new PartitionKey(1, 0));

    @Test
    void keepsLargeChunkOfNarrowRows() throws IOException {
        storeSpineChunk(8192, 8192);

        Checkpoint checkpoint = store.readCheckpoint().orElseThrow();

        assertThat(checkpoint.position()).isEqualTo(POSITION);
        assertThat(checkpoint.tables()).map(table -> table.diskIds().length).containsExactly(1, 0, 0, 0);
        assertThat(checkpoint.tables()).allMatch(table -> table.pendingChanges().length == 0);
    }

    @Test
    void refusesWideRowThatNoLaterDeletionWouldFind() throws IOException {
        storeSpineChunk(10, 8193);

        assertThatThrownBy(store::readCheckpoint).hasMessageContaining("has wide rows");
    }

    private void storeSpineChunk(int... rowLengths) throws IOException {
        ByteWriter chunk = new ByteWriter();
        chunk.writeLong(1);
        chunk.writeInt(0);
        for (int key = 0; key < rowLengths.length; key++) {
            IntStream.of(1, rowLengths[key], 0, 1).forEach(chunk::writeVarInt);
            chunk.writeByte(key);
            chunk.writeBytes(new byte[rowLengths[key]]);
        }
        var spine = new InlineManifest(rowLengths.length, new long[] {1}, new byte[1]);
        var errors = new InlineManifest(0, new long[0], new byte[0]);
        byte[] root = Codec.of(InlineCheckpoint.class)
                .encode(new InlineCheckpoint(3, POSITION, 3, List.of(spine, errors, errors)));
        store.recover();
        new BlockWrite(
                        store.getBlocks(),
                        new long[] {1, 2},
                        (id, output) -> output.writeBytes(id == 1 ? chunk.toByteArray() : root),
                        new long[] {2})
                .writeSlice();
    }
}
