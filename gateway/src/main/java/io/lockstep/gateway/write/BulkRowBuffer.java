package io.lockstep.gateway.write;

import io.lockstep.gateway.async.Futures;
import io.lockstep.protocol.shard.ParameterBatch;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The first rows of a bulk write, which wait so that those of one shard key value can share a batch in any order. */
final class BulkRowBuffer {
    /** Bounds the time that {@link #createBatches} takes on the loop. */
    private static final int MAX_ROW_COUNT = 1 << 16;

    private final ByteWriter keysAndRows = new ByteWriter();
    private final long[] bytesByShardId;
    private final long maxBytes;
    private int rowCount;

    BulkRowBuffer(int shardCount, long maxBytes) {
        this.bytesByShardId = new long[shardCount];
        this.maxBytes = maxBytes;
    }

    void addRow(byte[] shardKey, byte[] row, int offset, int length) {
        keysAndRows.writeLengthPrefixed(shardKey);
        keysAndRows.writeLengthPrefixed(row, offset, length);
        bytesByShardId[KeyCodec.partitionOf(shardKey, bytesByShardId.length)] += length;
        rowCount++;
    }

    /** Passes the rows to {@code sorter}, in their order. */
    LoopFuture<Void> moveRowsTo(RowSorter sorter) {
        ByteReader input = new ByteReader(keysAndRows.array(), 0, keysAndRows.size());
        return Futures.repeatWhile(input::hasRemaining, () -> {
            byte[] shardKey = input.readLengthPrefixed();
            int length = input.readVarInt();
            return sorter.addRow(shardKey, input.array(), input.skip(length), length);
        });
    }

    long sizeBytes() {
        return keysAndRows.size();
    }

    /** Returns whether a row of {@code length} bytes fits. */
    boolean hasCapacity(int length) {
        return rowCount < MAX_ROW_COUNT && sizeBytes() + length <= maxBytes;
    }

    /** Returns each shard's batches of about {@code batchBytes}. The last one ends with the shard's last row. */
    List<List<ParameterBatch>> createBatches(int batchBytes) {
        List<SequencedMap<Long, ParameterBatch>> batches = new ArrayList<>();
        for (int shardId = 0; shardId < bytesByShardId.length; shardId++) {
            batches.add(new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true));
        }
        ByteReader input = new ByteReader(keysAndRows.array(), 0, keysAndRows.size());
        while (input.hasRemaining()) {
            byte[] shardKey = input.readLengthPrefixed();
            int length = input.readVarInt();
            long hash = KeyCodec.hash(shardKey);
            int shardId = KeyCodec.partitionOfHash(hash, bytesByShardId.length);
            long batchIndex = Integer.toUnsignedLong((int) hash) % (1 + bytesByShardId[shardId] / batchBytes);
            batches.get(shardId)
                    .computeIfAbsent(batchIndex, _ -> new ParameterBatch())
                    .add(shardKey, input.array(), input.skip(length), length);
        }
        return batches.stream().map(byIndex -> List.copyOf(byIndex.values())).toList();
    }
}
