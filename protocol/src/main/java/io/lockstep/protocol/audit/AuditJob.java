package io.lockstep.protocol.audit;

import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.view.ReplicaId;
import io.lockstep.runtime.Address;
import io.lockstep.sql.plan.Plan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The work that an audit worker does for another endpoint. */
public sealed interface AuditJob {
    /** Audits a relation at full speed. The coordinator combines the jobs that arrive together into one pass. */
    record VerifyRelation(int relationId) implements AuditJob {}

    /** Digests the rows that a replica on the worker's node serves, and verifies its storage. The caller pins {@code cut}. */
    record CheckReplica(ReplicaId replica, int columnCount, long cut, int bucketCount, boolean isBackground)
            implements AuditJob {}

    /**
     * Runs fragments of the views' queries on one partition of their input. It waits for no other job, and can be repeated
     * on any worker. The caller pins {@code cut}.
     *
     * @param passId the lease under which the worker keeps the rows of exchanges
     * @param partitionByShard the partition of each shard's rows, and of the exchanged rows whose key belongs to that shard
     * @param sharedScan the table scan that all {@code fragments} read, or null if there is one fragment
     * @param inputs for each {@link Fragment#scanInput input}, the parts of an exchange that it reads
     * @param isExclusive whether the job runs alone on its node. Any other fails with 53200 when it meets a wide row.
     */
    record RunFragments(
            long passId,
            Cut cut,
            List<Integer> partitionByShard,
            int partition,
            @Nullable Plan sharedScan,
            List<Fragment> fragments,
            List<List<Segment>> inputs,
            boolean isBackground,
            boolean isExclusive)
            implements AuditJob {}

    /** Computes from the logs of some shards what each of {@code intervals} adds to the checksum of its view partition. */
    record SumChanges(List<Integer> shardIds, List<ChecksumInterval> intervals) implements AuditJob {}

    /** The cuts after {@code afterCut} up to {@code lastCut}. */
    record ChecksumInterval(long dataflowId, int partition, long afterCut, long lastCut) {}

    /** The rows that one finished job has stored for one partition. */
    record Segment(Address worker, long outputId, long byteCount, int checksum) {}
}
