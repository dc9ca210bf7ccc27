package io.lockstep.shard.scan;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.lockstep.protocol.shard.ShardMessage.ScanRequest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The {@link TableEdge}s of one lane's shards. A query without a shard key opens a range on every shard, and the store's
 * seeks cost more than all else. Thread-safe. See journal/design/small-table-scans.md.
 */
public final class TableEdgeCache {
    /** {@code storeVersion} is an object that its shard replaces whenever its stored rows may change. */
    private record Key(Object storeVersion, long storageId, ScanRequest.Access access) {}

    private final Cache<Key, TableEdge> edges;

    public TableEdgeCache(long maxBytes) {
        // With one segment, the order of eviction does not depend on identity hashes.
        edges = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(maxBytes)
                .<Key, TableEdge>weigher((_, edge) -> edge.estimateBytes())
                .build();
    }

    /** Returns whether {@code request} probably spans many shard key values. The bounds of a range under one start alike. */
    static boolean isWorthCaching(ScanRequest request) {
        return request.access() != ScanRequest.Access.ONE_KEY
                && Arrays.mismatch(request.fromKey(), request.toKey()) == 0;
    }

    @Nullable
    TableEdge findEdge(Object storeVersion, ScanRequest request) {
        return edges.getIfPresent(new Key(storeVersion, request.storageId(), request.access()));
    }

    void putEdge(Object storeVersion, ScanRequest request, TableEdge edge) {
        edges.put(new Key(storeVersion, request.storageId(), request.access()), edge);
    }
}
