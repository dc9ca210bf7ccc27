package io.lockstep.shard.state;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Ints;
import io.lockstep.runtime.EventLoop;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.StateStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the rows of dropped and truncated tables and the entries of dropped indexes, after a delay in which scans of
 * earlier cuts can start. A table leaves a marker, so that a later scan is refused instead of finding it empty.
 */
public final class DroppedDataCleaner {
    private static final Logger LOG = LoggerFactory.getLogger(DroppedDataCleaner.class);
    private static final long DELAY_NANOS = SECONDS.toNanos(60);
    private static final byte[] EMPTY = {};

    private final EventLoop loop;
    private final ShardStore store;
    private final StateWriter writer;

    public DroppedDataCleaner(EventLoop loop, ShardStore store, StateWriter writer) {
        this.loop = loop;
        this.store = store;
        this.writer = writer;
    }

    /** Schedules the deletion of what {@code catalog} has dropped. The replica must have applied that version. */
    public void schedule(AppliedState state, Catalog catalog, Runnable onFinished) {
        long appliedIndex = state.appliedIndex();
        loop.schedule(DELAY_NANOS, () -> {
            writer.writeThrough(state, appliedIndex);
            writer.submitBatch(batch -> addDeletions(batch, state.shardId(), catalog), onFinished);
        });
    }

    private void addDeletions(StateStore.Batch batch, int shardId, Catalog catalog) {
        AppliedState stored = AppliedState.load(store.data(), shardId);
        if (stored == null || stored.catalogVersion() != catalog.version()) {
            // A later version may use ids that this catalog does not know.
            return;
        }
        Set<Integer> liveIds = new HashSet<>();
        for (Table table : catalog.listRetained(Catalog::tables)) {
            liveIds.add(table.storageId());
            table.localIndexes().forEach(index -> liveIds.add(index.id()));
        }
        for (int storageId : listIds(StorageKeys.forRows(shardId))) {
            for (int indexId : listIds(StorageKeys.forIndexEntry(shardId, storageId, EMPTY))) {
                if (!liveIds.contains(storageId) || !liveIds.contains(indexId)) {
                    deletePrefix(batch, StorageKeys.forIndexEntry(shardId, storageId, Ints.toByteArray(indexId)));
                }
            }
            if (liveIds.contains(storageId)) {
                continue;
            }
            if (catalog.isSkippedId(storageId)) {
                LOG.warn(
                        "Shard {} keeps rows of storage id {} that no table shows, because a forced recovery lost their CREATE TABLE or TRUNCATE",
                        shardId,
                        storageId);
            } else {
                deletePrefix(batch, StorageKeys.forRow(shardId, storageId, EMPTY));
                batch.put(StorageKeys.forDroppedTable(shardId, storageId), EMPTY);
            }
        }
    }

    /** Returns the distinct 4-byte ids that follow {@code prefix} in the stored keys. */
    private List<Integer> listIds(byte[] prefix) {
        List<Integer> ids = new ArrayList<>();
        byte[] end = KeyCodec.prefixEnd(prefix);
        byte[] key = StorageKeys.findFirst(store.data(), prefix, end);
        while (key != null) {
            ids.add(ByteBuffer.wrap(key).getInt(prefix.length));
            key = StorageKeys.findFirst(
                    store.data(), KeyCodec.prefixEnd(Arrays.copyOf(key, prefix.length + Integer.BYTES)), end);
        }
        return ids;
    }

    private static void deletePrefix(StateStore.Batch batch, byte[] prefix) {
        batch.deleteRange(prefix, KeyCodec.prefixEnd(prefix));
    }
}
