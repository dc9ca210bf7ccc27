package io.lockstep.shard.state;

import io.lockstep.replication.LogPosition;
import io.lockstep.replication.SnapshotReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.StateSnapshot;
import org.jspecify.annotations.Nullable;

/** Streams all keys of one shard. A chunk is a sequence of a key, the length of its value, and a part of that value. A value that exceeds the chunk continues in the next, so a transfer holds no wide row. */
public final class SnapshotExport implements SnapshotReader {
    private static final int CHUNK_BYTES = 1 << 20;

    private final ShardStore store;
    private final LogPosition position;
    private final byte[] endKey;
    private byte[] nextKey;
    private int nextValueOffset;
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
                .submit(() -> encodeChunk(source), chunk -> callback.onChunk(chunk, chunk.length < CHUNK_BYTES));
    }

    private byte[] encodeChunk(StateSnapshot source) {
        ByteWriter chunk = new ByteWriter();
        source.scan(nextKey, endKey, false, (key, value) -> {
            chunk.writeLengthPrefixed(key);
            chunk.writeVarInt(value.length);
            int partLength = Math.clamp(CHUNK_BYTES - chunk.size(), 0, value.length - nextValueOffset);
            chunk.writeLengthPrefixed(value, nextValueOffset, partLength);
            boolean isComplete = nextValueOffset + partLength == value.length;
            nextValueOffset = isComplete ? 0 : nextValueOffset + partLength;
            if (chunk.size() < CHUNK_BYTES) {
                return true;
            }
            nextKey = isComplete ? KeyCodec.getSuccessor(key) : key;
            return false;
        });
        return chunk.toByteArray();
    }

    @Override
    public void close() {
        closed = true;
        if (snapshot != null) {
            snapshot.close();
        }
    }
}
