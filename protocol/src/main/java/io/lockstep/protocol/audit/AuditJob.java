package io.lockstep.protocol.audit;

import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.view.ReplicaId;
import io.lockstep.runtime.Address;
import java.util.List;

/** The work that an audit worker does for another endpoint. */
public sealed interface AuditJob {
    /** Coordinates a whole audit at full speed. */
    record VerifyRelation(int relationId) implements AuditJob {}

    /** Digests the rows that a replica on the worker's node serves. The caller pins {@code cut}. */
    record DigestReplica(ReplicaId replica, int columnCount, long cut, int bucketCount, boolean isBackground)
            implements AuditJob {}

    /**
     * Digests one worker's share of the expected rows of a dataflow. All {@code workers} get this job under one id. The
     * caller pins {@code cut}.
     *
     * @param workerIndexByShard which of {@code workers} scans each shard
     * @param bucketCount the buckets of each view partition; those of all partitions are numbered consecutively
     * @param sampledBuckets the buckets whose rows are returned
     * @param isExclusive whether the job runs alone on its nodes. Any other fails with 53200 when it meets a wide row.
     */
    record DigestReference(
            DataflowDefinition definition,
            Cut cut,
            List<Address> workers,
            List<Integer> workerIndexByShard,
            int bucketCount,
            List<Integer> sampledBuckets,
            boolean isBackground,
            boolean isExclusive)
            implements AuditJob {}
}
