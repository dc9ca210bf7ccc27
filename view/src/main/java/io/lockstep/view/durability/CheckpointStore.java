package io.lockstep.view.durability;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.runtime.codec.Codec;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.StateStore;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.table.BlockSource;
import io.lockstep.view.table.BlockTable;
import io.lockstep.view.table.DiskBlock;
import io.lockstep.view.table.LoadedBlock;
import io.lockstep.view.table.PartitionKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one replica in the node's state store. Thread-safe and blocking. Blocks are never overwritten, so a
 * checkpoint may span many batches and still commit atomically with its last one.
 *
 * <pre>
 * dataflow id, partition            {@link Checkpoint}
 * dataflow id, partition, disk id   block
 * </pre>
 */
public final class CheckpointStore implements BlockSource {
    private static final int PREFIX_BYTES = Long.BYTES + Integer.BYTES;
    private static final int BATCH_BYTES = 1 << 20;
    private static final Codec<Checkpoint> CODEC = Codec.of(Checkpoint.class);

    private final StateStore store;
    private final byte[] prefix;

    public CheckpointStore(StateStore store, PartitionKey key) {
        this.store = store;
        prefix = ByteBuffer.allocate(PREFIX_BYTES)
                .putLong(key.dataflowId())
                .putInt(key.partition())
                .array();
    }

    public static PartitionKey parsePrefix(byte[] key) {
        ByteBuffer buffer = ByteBuffer.wrap(key);
        return new PartitionKey(buffer.getLong(), buffer.getInt());
    }

    /** Returns the replicas that have any key in {@code store}. */
    public static List<PartitionKey> listPartitions(StateStore store) {
        List<PartitionKey> partitions = new ArrayList<>();
        byte[] from = {};
        for (int count = 0; count == partitions.size(); count++) {
            store.scan(from, KeyCodec.prefixEnd(new byte[0]), false, (key, _) -> {
                partitions.add(parsePrefix(key));
                return false;
            });
            if (!partitions.isEmpty()) {
                from = KeyCodec.prefixEnd(new CheckpointStore(store, partitions.getLast()).prefix);
            }
        }
        return partitions;
    }

    public byte[] getPrefix() {
        return prefix;
    }

    @Override
    public byte @Nullable [] readBlock(long diskId) {
        return store.get(createBlockKey(diskId));
    }

    /** Reads blocks, and omits those that are absent. */
    public List<LoadedBlock> loadBlocks(List<DiskBlock> blocks) {
        List<LoadedBlock> loaded = new ArrayList<>(blocks.size());
        List<byte @Nullable []> contents = store.getAll(
                blocks.stream().map(block -> createBlockKey(block.diskId())).toList());
        for (int i = 0; i < blocks.size(); i++) {
            byte[] bytes = contents.get(i);
            if (bytes != null) {
                loaded.add(new LoadedBlock(blocks.get(i), bytes));
            }
        }
        return loaded;
    }

    /** Returns the stored checkpoint or else {@code empty}, and deletes the blocks of an interrupted one. */
    public Checkpoint recover(Checkpoint empty) {
        byte[] encoded = store.get(prefix);
        Checkpoint checkpoint = encoded == null ? empty : CODEC.decode(encoded);
        checkState(
                checkpoint.formatVersion() == Checkpoint.FORMAT_VERSION,
                "view checkpoint has format version %s, expected %s",
                checkpoint.formatVersion(),
                Checkpoint.FORMAT_VERSION);
        deleteFrom(createBlockKey(checkpoint.nextDiskId()));
        return checkpoint;
    }

    /** Durably stores {@code checkpoint} with its new blocks, and deletes the blocks that it no longer names. */
    void write(Checkpoint checkpoint, List<BlockTable.Capture> captures, Arena arena) {
        StateStore.Batch batch = store.newBatch();
        for (BlockTable.Capture capture : captures) {
            for (int i = 0; i < capture.dirtyAddresses().length; i++) {
                batch.put(createBlockKey(capture.firstDiskId() + i), arena.copyBlock(capture.dirtyAddresses()[i]));
                if (batch.sizeBytes() >= BATCH_BYTES) {
                    batch.write();
                    batch = store.newBatch();
                }
            }
        }
        batch.put(prefix, CODEC.encode(checkpoint));
        // The store inserts sorted keys faster.
        for (long diskId : captures.stream()
                .flatMapToLong(capture -> Arrays.stream(capture.obsoleteDiskIds()))
                .sorted()
                .toArray()) {
            batch.delete(createBlockKey(diskId));
        }
        batch.write();
        store.flush();
    }

    /** Durably deletes the checkpoint and all blocks. */
    public void delete() {
        deleteFrom(prefix);
        store.flush();
    }

    private void deleteFrom(byte[] from) {
        StateStore.Batch batch = store.newBatch();
        batch.deleteRange(from, KeyCodec.prefixEnd(prefix));
        batch.write();
    }

    private byte[] createBlockKey(long diskId) {
        return ByteBuffer.allocate(PREFIX_BYTES + Long.BYTES)
                .put(prefix)
                .putLong(diskId)
                .array();
    }
}
