package io.lockstep.controller.leader.dataflow;

import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.runtime.memory.LruCache;

/** Remembers {@link IndexLayout#hasFlatJoin}, which would otherwise plan each lagging dataflow several times a second. */
final class FlatJoinCache {
    private static final int MAX_DATAFLOW_COUNT = 16_384;

    private final LruCache<Long, Boolean> resultsByDataflowId = new LruCache<>(MAX_DATAFLOW_COUNT);

    boolean hasFlatJoin(Dataflow dataflow) {
        return resultsByDataflowId.computeIfAbsent(
                dataflow.id(), _ -> dataflow.definition().planLayout().hasFlatJoin());
    }
}
