package io.lockstep.shard.state;

import io.lockstep.replication.LogPosition;
import io.lockstep.replication.SnapshotReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.work.BackgroundScheduler;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.ScannedEntry;
import io.lockstep.storage.StateSnapshot;
import org.jspecify.annotations.Nullable;

/** Streams all keys of one shard in chunks of {@link SnapshotBlock}s, at a priority that leaves the CPU to clients. */
public final class SnapshotExport implements SnapshotReader {
    private static final int CHUNK_BYTES = 512 << 10;
    private static final int MAX_BLOCKS_PER_CHUNK = 8;

    /** With the last value, a block stays within what the compressor takes. */
    private static final int BLOCK_BYTES = 384 << 10;

    private static final int MAX_UNDIVIDED_VALUE_BYTES = 64 << 10;

    private final ShardStore store;
    private final LogPosition position;
    private final byte[] endKey;
    private byte[] nextKey;
    private int nextValueOffset;
    private int blockEntryCount;
    private SnapshotBlock.End blockEnd = SnapshotBlock.End.BETWEEN_ENTRIES;
    private @Nullable StateSnapshot snapshot;
    private @Nullable ChunkCallback deferredRead;
    private boolean closed;

    public SnapshotExport(ShardStore store, StateWriter writer, AppliedState state) {

        this.store = store;
        this.position = state.appliedPosition();
        this.nextKey = StorageKeys.forShard(state.shardId());
        this.endKey = StorageKeys.forShard(state.shardId() + 1);
        writer.openSnapshot(state, this::onOpened);
    }

    private void onOpened(StateSnapshot opened) {
        snapshot = opened;
        if (closed) {
            opened.close();
        } else if (deferredRead != null) {
            readChunk(deferredRead);
        }
    }

    @Override
    public LogPosition position() {
        return position;
    }

    @Override
    public void readChunk(ChunkCallback callback) {
        StateSnapshot source = snapshot;
        if (source == null) {
            deferredRead = callback;
            return;
        }
        store.wideRowReads()
                .submitLong(
                        () -> encodeChunk(source),
                        chunk -> callback.onChunk(chunk, blockEnd == SnapshotBlock.End.OF_SNAPSHOT));
    }

    /** A chunk ends after a divided value, so that the receiver can store that. */
    private byte[] encodeChunk(StateSnapshot source) {
        ByteWriter chunk = new ByteWriter();
        for (int count = 0; count < MAX_BLOCKS_PER_CHUNK && chunk.size() < CHUNK_BYTES; count++) {
            boolean continuesValue = nextValueOffset > 0;
            chunk.writeLengthPrefixed(encodeBlock(source));
            if (blockEnd == SnapshotBlock.End.OF_SNAPSHOT || (continuesValue && nextValueOffset == 0)) {
                break;
            }
        }
        return chunk.toByteArray();
    }

    private byte[] encodeBlock(StateSnapshot source) {
        ByteWriter content = new ByteWriter();
        blockEntryCount = 0;
        blockEnd = SnapshotBlock.End.OF_SNAPSHOT;
        source.scanInPlace(nextKey, endKey, false, /* fillsCache= */ false, entry -> writeEntry(entry, content));
        return SnapshotBlock.encode(blockEntryCount, blockEnd, content);
    }

    /** Returns whether the block takes another entry. */
    private boolean writeEntry(ScannedEntry entry, ByteWriter content) {
        BackgroundScheduler.yieldIfDue(++blockEntryCount);
        ByteSlice key = entry.getKey();
        ByteSlice value = entry.getValue();
        int startOffset = nextValueOffset;
        int partLength = Math.min(
                value.length() - startOffset, Math.max(BLOCK_BYTES - content.size(), MAX_UNDIVIDED_VALUE_BYTES));
        content.writeLengthPrefixed(key.array(), key.offset(), key.length());
        content.writeVarInt(value.length());
        content.writeLengthPrefixed(value.array(), value.offset() + startOffset, partLength);
        boolean isComplete = startOffset + partLength == value.length();
        if (isComplete && startOffset == 0 && content.size() < BLOCK_BYTES) {
            return true;
        }
        nextValueOffset = isComplete ? 0 : startOffset + partLength;
        nextKey = isComplete ? KeyCodec.getSuccessor(key.toByteArray()) : key.toByteArray();
        blockEnd = isComplete ? SnapshotBlock.End.BETWEEN_ENTRIES : SnapshotBlock.End.WITHIN_VALUE;
        return false;
    }

    @Override
    public void close() {
        closed = true;
        if (snapshot != null) {
            snapshot.close();
        }
    }
}
