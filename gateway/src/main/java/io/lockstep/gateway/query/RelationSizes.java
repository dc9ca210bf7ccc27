package io.lockstep.gateway.query;

import io.lockstep.gateway.session.Session;
import io.lockstep.protocol.shard.ShardMessage.SizeRequest;
import io.lockstep.protocol.shard.ShardMessage.StoredRelation;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The estimated bytes that one replica of each shard stores for every table and local index of a catalog. */
final class RelationSizes {
    static final Set<String> FUNCTION_NAMES =
            Set.of("pg_relation_size", "pg_table_size", "pg_indexes_size", "pg_total_relation_size");

    private final Catalog catalog;
    private final Map<Integer, Long> byteCountsByRelationId = new HashMap<>();

    private RelationSizes(Catalog catalog) {
        this.catalog = catalog;
    }

    static LoopFuture<RelationSizes> fetchSizes(Session session) {
        RelationSizes sizes = new RelationSizes(session.transaction().getCatalog());
        List<Integer> relationIds = new ArrayList<>();
        List<StoredRelation> relations = new ArrayList<>();
        for (Table table : sizes.catalog.tables()) {
            relationIds.add(table.id());
            relations.add(new StoredRelation(table.storageId(), 0));
            for (Index index : table.localIndexes()) {
                relationIds.add(index.id());
                relations.add(new StoredRelation(table.storageId(), index.id()));
            }
        }
        List<LoopFuture<?>> responses = new ArrayList<>();
        for (int shardId = 0;
                shardId < session.lane().cluster().metadata().shards().size();
                shardId++) {
            responses.add(session.lane()
                    .scanner()
                    .fetchSizes(new SizeRequest(shardId, relations))
                    .thenApply(byteCounts -> sizes.addShard(relationIds, byteCounts)));
        }
        return LoopFuture.allOf(responses).thenApply(_ -> sizes);
    }

    private RelationSizes addShard(List<Integer> relationIds, long[] byteCounts) {
        for (int i = 0; i < byteCounts.length; i++) {
            byteCountsByRelationId.merge(relationIds.get(i), byteCounts[i], Long::sum);
        }
        return this;
    }

    /** Returns the result of one of {@link #FUNCTION_NAMES}, which is null for a relation that the shards do not store. */
    @Nullable
    Long computeSize(String functionName, long oid) {
        Long ownBytes = byteCountsByRelationId.get((int) oid);
        if (ownBytes == null) {
            return null;
        }
        Table table = catalog.findTable((int) oid);
        long indexBytes = table == null
                ? 0
                : table.localIndexes().stream()
                        .mapToLong(index -> byteCountsByRelationId.getOrDefault(index.id(), 0L))
                        .sum();
        return switch (functionName) {
            case "pg_indexes_size" -> indexBytes;
            case "pg_total_relation_size" -> ownBytes + indexBytes;
            default -> ownBytes;
        };
    }
}
