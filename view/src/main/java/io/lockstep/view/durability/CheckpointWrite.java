package io.lockstep.view.durability;

import io.lockstep.protocol.stream.StreamPosition;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.block.BlockCompaction;
import io.lockstep.storage.block.BlockStore;
import io.lockstep.storage.block.BlockWrite;
import io.lockstep.view.table.BlockTable;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.TableManifest;
import io.lockstep.view.table.VersionedTable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** One checkpoint: it captures the tables on their event loop, and then stores them and compacts the files on other threads. */
final class CheckpointWrite {
    /** The {@link Checkpoint} is stored in blocks of one slice each, which follow the tables' blocks. */
    private static final int MAX_ROOT_BLOCK_COUNT = Math.ceilDiv(Integer.MAX_VALUE, BlockWrite.SLICE_BYTES);

    /** How far the write has come. */
    enum Phase {
        WRITING,
        /** The checkpoint is durable. The captured blocks and the heap of {@link #estimateHeapBytes} are no longer needed. */
        COMPACTING,
        FINISHED
    }

    private final BlockStore store;
    private final List<VersionedTable> capturedTables;
    private final StreamPosition position;
    private final List<BlockTable.Capture> captures = new ArrayList<>();
    private final List<Supplier<TableManifest>> manifests = new ArrayList<>();
    private final long firstRootId;
    private final ArrayDeque<BlockWrite> writes = new ArrayDeque<>();
    private long[] usedIds = {};
    private Phase phase = Phase.WRITING;

    /** Captures {@code tables}, which reflect exactly the frames before {@code position}. */
    CheckpointWrite(BlockStore store, IndexTables tables, StreamPosition position, long firstDiskId) {
        this.store = store;
        capturedTables = tables.listTables();
        this.position = position;
        long diskId = firstDiskId;
        for (VersionedTable table : tables.listTables()) {
            BlockTable.Capture capture = table.getBlocks().captureCheckpoint(diskId);
            Function<long[], TableManifest> buildManifest = table.captureManifest();
            diskId += capture.dirtyHandles().length;
            captures.add(capture);
            manifests.add(() -> buildManifest.apply(capture.diskIds()));
        }
        firstRootId = diskId;
    }

    /** Returns the heap for a slice, and for the copies of the disk ids and separators that make up the root record. */
    static long estimateHeapBytes(IndexTables tables) {
        return 2L * BlockWrite.SLICE_BYTES + tables.getUnevictableBytes() * 3 / 2;
    }

    StreamPosition getPosition() {
        return position;
    }

    long getNextDiskId() {
        return firstRootId + MAX_ROOT_BLOCK_COUNT;
    }

    /** Blocks. After an {@link IOException} it may be called again. */
    Phase writeSlice() throws IOException {
        if (phase == Phase.WRITING && writes.isEmpty()) {
            writes.add(prepareWrite());
        }
        if (!writes.isEmpty() && writes.getFirst().writeSlice()) {
            writes.removeFirst();
            if (phase == Phase.WRITING) {
                writes.addAll(BlockCompaction.planWrites(store, usedIds));
                usedIds = new long[0];
                captures.clear();
                manifests.clear();
            }
            phase = writes.isEmpty() ? Phase.FINISHED : Phase.COMPACTING;
        }
        return phase;
    }

    private BlockWrite prepareWrite() {
        var checkpoint = new Checkpoint(
                Checkpoint.FORMAT_VERSION,
                position,
                getNextDiskId(),
                manifests.stream().map(Supplier::get).toList());
        ByteWriter encoded = checkpoint.encode();
        long endId = firstRootId + Math.ceilDiv(encoded.size(), BlockWrite.SLICE_BYTES);
        long[] rootIds = LongStream.range(firstRootId, endId).toArray();
        usedIds = checkpoint.listUsedIds(rootIds);
        return new BlockWrite(
                store,
                LongStream.range(captures.getFirst().firstDiskId(), endId).toArray(),
                (id, output) -> {
                    if (id < firstRootId) {
                        appendCapturedBlock(id, output);
                    } else {
                        appendRootBlock(encoded, id, output);
                    }
                },
                rootIds);
    }

    private int findCaptureIndex(long diskId) {
        int index = captures.size() - 1;
        while (captures.get(index).firstDiskId() > diskId) {
            index--;
        }
        return index;
    }

    private void appendCapturedBlock(long diskId, ByteWriter output) {
        int index = findCaptureIndex(diskId);
        BlockTable.Capture capture = captures.get(index);

        capturedTables
                .get(index)
                .getBlocks()
                .writeStoredBlock(capture.dirtyHandles()[(int) (diskId - capture.firstDiskId())], output);
    }

    private void appendRootBlock(ByteWriter encoded, long diskId, ByteWriter output) {
        int offset = (int) (diskId - firstRootId) * BlockWrite.SLICE_BYTES;
        output.writeBytes(encoded.array(), offset, Math.min(encoded.size() - offset, BlockWrite.SLICE_BYTES));
    }
}
