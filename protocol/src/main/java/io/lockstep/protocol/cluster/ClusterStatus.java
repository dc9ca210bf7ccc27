package io.lockstep.protocol.cluster;

import io.lockstep.runtime.Message;
import java.util.List;

/**
 * What the system views show beyond {@link ClusterMetadata} and the latest cut.
 *
 * @param replicas the projector and view replicas on live nodes, as of their last heartbeat
 * @param audits the most recent audits, oldest first
 */
public record ClusterStatus(List<Replica> replicas, List<AuditRecord> audits) implements Message {
    /**
     * One replica's position.
     *
     * @param appliedIndexes the applied cut's log index by shard; empty if there is no such cut or it has expired
     * @param lagMillis the age of the first cut that the replica has not applied, at the time of its node's report
     */
    public record Replica(int nodeId, ReplicaProgress progress, long[] appliedIndexes, long lagMillis) {}
}
