package io.lockstep.shard.scan;

import com.google.common.primitives.Ints;
import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.protocol.shard.ShardMessage.SizeEstimates;
import io.lockstep.protocol.shard.ShardMessage.SizeRequest;
import io.lockstep.protocol.shard.ShardMessage.StoredRelation;
import io.lockstep.runtime.work.BackgroundScheduler;
import io.lockstep.shard.change.ChangeView;
import io.lockstep.shard.change.MergedChanges;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.StateStore;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Estimates the sizes of one replica's tables and indexes without reading their stored rows. */
final class SizeEstimator {
    private static final byte[] EMPTY = {};

    private SizeEstimator() {}

    /** Blocks. */
    static SizeEstimates estimateSizes(StateStore store, List<ChangeView> unwrittenChanges, SizeRequest request) {
        Map<StoredRelation, Long> unwrittenBytes = sumChangeBytes(unwrittenChanges);
        return new SizeEstimates(request.relations().stream()
                .mapToLong(relation -> {
                    byte[] prefix = createKeyPrefix(request.shardId(), relation);
                    return store.estimateBytes(prefix, KeyCodec.prefixEnd(prefix))
                            + unwrittenBytes.getOrDefault(relation, 0L);
                })
                .toArray());
    }

    private static byte[] createKeyPrefix(int shardId, StoredRelation relation) {
        return relation.indexId() == 0
                ? StorageKeys.forRow(shardId, relation.storageId(), EMPTY)
                : StorageKeys.forIndexEntry(shardId, relation.storageId(), Ints.toByteArray(relation.indexId()));
    }

    private static Map<StoredRelation, Long> sumChangeBytes(List<ChangeView> views) {
        Map<StoredRelation, Long> byteCounts = new HashMap<>();
        MergedChanges changes = new MergedChanges(views, false);
        long changeCount = 0;
        for (RowChangeCursor change = changes.readNextChange(); change != null; change = changes.readNextChange()) {
            BackgroundScheduler.yieldIfDue(changeCount++);
            if (change.hasAfter()) {
                int indexId =
                        change.isIndexEntry() ? ByteBuffer.wrap(change.bytes()).getInt(change.keyOffset()) : 0;
                byteCounts.merge(
                        new StoredRelation((int) change.storageId(), indexId),
                        (long) change.keyLength() + change.afterLength(),
                        Long::sum);
            }
        }
        return byteCounts;
    }
}
