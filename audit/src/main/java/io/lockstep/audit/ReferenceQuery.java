package io.lockstep.audit;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.lockstep.protocol.audit.AuditJob;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.audit.AuditPlacement;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Cancellable;
import io.lockstep.sql.SqlError;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Computes the expected rows of a dataflow from its tables at one cut, on workers next to the shards.
 *
 * @param isExclusive see {@link AuditJob.DigestReference}
 */
record ReferenceQuery(
        AuditContext context,
        DataflowDefinition definition,
        Cut cut,
        int bucketCount,
        AuditMode mode,
        boolean isExclusive) {
    /** A detailed audit uses several lanes of each node until it has this many workers. */
    private static final int TARGET_WORKER_COUNT = 6;

    ReferenceQuery toExclusive() {
        return new ReferenceQuery(context, definition, cut, bucketCount, mode, true);
    }

    /** Passes the result of each worker to {@code onResult}. The caller pins {@code cut}. */
    Cancellable start(
            List<Integer> sampledBuckets,
            Consumer<AuditMessage.Digested> onResult,
            Runnable onEnd,
            Consumer<SqlError> onError) {
        List<Address> workerByShard = assignShards();
        List<Address> workers = workerByShard.stream().distinct().toList();
        var job = new AuditJob.DigestReference(
                definition,
                cut,
                workers,
                workerByShard.stream().map(workers::indexOf).toList(),
                bucketCount,
                sampledBuckets,
                mode.isBackground(),
                isExclusive);
        return context.workers().runReferenceJob(job, onResult, onEnd, onError);
    }

    /** Gives each shard to the live replica that has the fewest so far. Without one, this node tries to scan it. */
    private List<Address> assignShards() {
        ClusterMetadata metadata = context.cluster().metadata();
        long nodeCount = metadata.shards().stream()
                .flatMap(shard -> shard.hostNodeIds().stream())
                .distinct()
                .count();
        int laneCount = mode.isBackground() || isExclusive
                ? 1
                : Math.clamp(TARGET_WORKER_COUNT / nodeCount, 1, AuditPlacement.WORKERS_PER_NODE);
        Multiset<Integer> assignedNodeIds = HashMultiset.create();
        List<Address> workerByShard = new ArrayList<>();
        for (GroupPlacement shard : metadata.shards()) {
            int nodeId = shard.hostNodeIds().stream()
                    .filter(metadata::isLive)
                    .min(Comparator.comparingInt(assignedNodeIds::count))
                    .orElse(context.runtime().nodeId());
            workerByShard.add(mode.getWorker(nodeId, definition.id() + assignedNodeIds.add(nodeId, 1) % laneCount));
        }
        return workerByShard;
    }
}
