package io.lockstep.controller.feed;

import io.lockstep.controller.state.MetadataDelta;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.protocol.cluster.PrepareStatus;
import io.lockstep.protocol.cluster.ViewBacklog;
import io.lockstep.runtime.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between the nodes' feeds and the controller. All are idempotent and repeated periodically. */
public sealed interface FeedMessage extends Message {
    /**
     * Registers a process. The leader answers with a {@link CompleteState}, other nodes with a {@link Redirect}.
     *
     * @param clusterId the cluster that the node's disk belongs to, or 0 for an empty disk
     * @param predecessor the incarnation from the latest {@link JoinChallenge}, or 0
     * @param historyNumber that of the node's {@link ClusterIdentity}, or 0
     */
    record Join(NodeDescriptor descriptor, long incarnation, long clusterId, long predecessor, long historyNumber)
            implements FeedMessage {}

    /**
     * Asks the process {@code incarnation} to name the process that it replaces. One that has exited cannot, so its
     * delayed {@link Join} never displaces its successor.
     */
    record JoinChallenge(long incarnation, long predecessor) implements FeedMessage {}

    record Redirect(NodeDescriptor leader) implements FeedMessage {}

    /** Stops the process {@code incarnation}, which must not join. */
    record JoinRefused(long incarnation, String reason) implements FeedMessage {}

    /**
     * Renews a subscription, requests an {@link Update} from the given position, and carries statuses upward.
     *
     * @param treeChild whether the relay tree assigns the sender to the receiver, which then must accept it
     */
    record Heartbeat(long metadataVersion, long cutNumber, boolean treeChild, List<NodeStatus> statuses)
            implements FeedMessage {}

    /**
     * Brings the receiver to {@code metadataVersion} by {@code deltas}, and then delivers cuts.
     *
     * @param baseCut the cut {@code baseCutNumber}, if the receiver lacks it
     * @param cuts the cuts after {@code baseCutNumber}, in {@link CutCodec} format
     * @param ageNanos the time since the sender's information left the controller, excluding network delays
     */
    record Update(
            long clusterId,
            long metadataVersion,

            List<MetadataDelta> deltas,
            long baseCutNumber,
            @Nullable Cut baseCut,
            byte[] cuts,
            long ageNanos,
            ViewBacklog viewBacklog)
            implements FeedMessage {}

    /**
     * An update for a receiver that deltas cannot bring up to date.
     *
     * @param metadata the encoded {@link ClusterMetadata}, which may take too long to decode on an event loop
     */
    record CompleteState(byte[] metadata, Update update) implements FeedMessage {}

    /** Asks for a {@link LeaseGrant}. {@code sentNanos} is a time of the process {@code incarnation}. */
    record LeaseRequest(long incarnation, long sentNanos) implements FeedMessage {}

    /** Measures a round trip. The {@link Pong} repeats its fields. */
    record Ping(long incarnation, long sentNanos) implements FeedMessage {}

    record Pong(long incarnation, long sentNanos) implements FeedMessage {}

    /**
     * Answers a {@link LeaseRequest}.
     *
     * @param cutNumber the sender's latest cut, which the receiver needs before it uses this grant
     * @param durationNanos a whole lease from the controller's leader, or the rest of the sender's own
     */
    record LeaseGrant(LeaseRequest request, long cutNumber, long durationNanos) implements FeedMessage {}

    /** Asks a node for one {@link Update}, which does not count as contact with the controller. */
    record FetchUpdate(long metadataVersion, long cutNumber) implements FeedMessage {}

    /** Sent straight to the controller by nodes that lead groups, of which there are at most one per shard. */
    record GroupReport(long clusterId, CommitList commits, List<Leadership> ledGroups) implements FeedMessage {}

    /** Asks for a {@link GroupReport} of the shards whose leadership a quorum confirms after this request. */
    record ConfirmCommits() implements FeedMessage {}

    /**
     * A committed position, at or before which the shard's log has reached {@code catalogVersion}.
     *
     * @param bulkEntryCount how many consecutive entries up to {@code index} have the size of a bulk write
     */
    record Commit(
            int shardId, long term, long index, long bulkEntryCount, long catalogVersion, PrepareStatus prepares) {}

    /**
     * A group that the sender leads.
     *
     * @param reachedTargetVersion the {@link GroupPlacement#targetVersion} whose voters are the group's committed and
     *     stable membership, or -1
     */
    record Leadership(int groupId, long term, int reachedTargetVersion) {}
}
