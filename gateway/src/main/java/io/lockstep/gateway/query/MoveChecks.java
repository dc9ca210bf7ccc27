package io.lockstep.gateway.query;

import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.RowCodec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Validates a scan whose shard key values are locked afterwards. Each row that it has found is still under its value, or has been deleted,
 * unless a {@link io.lockstep.protocol.shard.ConstraintPlan.CheckMoves} under that lock reports a move since the scan's cut.
 */
public final class MoveChecks {
    private MoveChecks() {}

    /** Queues a check for each part that has one of {@code shardKeys}, after its locks. {@code callFactory} gets the packed parameters. */
    public static List<ShardCall> enqueueChecks(
            Session session, Cut scanCut, Collection<ByteKey> shardKeys, Function<byte[], ShardCall> callFactory) {
        Set<ByteKey> partKeys = new LinkedHashSet<>();
        shardKeys.forEach(key -> partKeys.add(session.transaction().addKey(key)));
        List<ShardCall> calls = new ArrayList<>();
        for (ByteKey key : partKeys) {
            long scanIndex = scanCut.index(session.lane().shards().shardOf(key.bytes()));
            calls.add(callFactory.apply(RowCodec.encode(new Object[] {scanIndex})));
            session.transaction().enqueue(key, calls.getLast());
        }
        return calls;
    }
}
