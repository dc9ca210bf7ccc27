package io.lockstep.projector.input;

import io.lockstep.protocol.shard.RowChangeCursor;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** The changes between two consecutive cuts on the shards of one partition, by table, in shard and log order. */
final class CutChanges {
    /** Decoded rows are several times larger than their entries, so an unusually large cut does not keep them all. */
    private static final long MAX_DECODED_BYTES = 8 << 20;

    private static final int DECODED_SIZE_FACTOR = 5;
    private static final int OVERHEAD_BYTES = 256;

    private final Long2ObjectMap<List<RowChange>> changesByStorageId = new Long2ObjectOpenHashMap<>(4);
    private long sizeBytes = OVERHEAD_BYTES;

    void addEntry(byte[] payload) {
        RowChangeCursor cursor = new RowChangeCursor(payload);
        while (cursor.next()) {
            changesByStorageId
                    .computeIfAbsent(cursor.storageId(), _ -> new ArrayList<>())
                    .add(new RowChange(cursor, sizeBytes < MAX_DECODED_BYTES));
        }
        sizeBytes += (long) payload.length * DECODED_SIZE_FACTOR;
    }

    List<RowChange> getChanges(long storageId) {
        return changesByStorageId.getOrDefault(storageId, List.of());
    }

    long sizeBytes() {
        return sizeBytes;
    }
}
