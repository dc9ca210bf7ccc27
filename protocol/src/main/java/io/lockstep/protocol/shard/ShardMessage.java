package io.lockstep.protocol.shard;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.BulkMessage;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.SharedLinkMessage;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.plan.ScanFragment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between a shard replica and its clients. */
public sealed interface ShardMessage extends Message {
    /**
     * Asks a replica who leads. Requests are sent only to a node that has answered this as the leader. A replica that
     * becomes the leader later answers again.
     */
    record LeaderQuery(int shardId) implements ShardMessage {}

    /** Answers a {@link LeaderQuery}, or a {@link Request} for a term that the sender does not lead. */
    record LeaderStatus(int shardId, int leaderId, long term) implements ShardMessage {}

    /**
     * An operation for the leader of {@code term}. It runs at most once, however often and in whatever terms it is sent.
     *
     * @param lowestPendingSequence the client has finished with all its lower sequences on this shard
     * @param knownIndex an index that was committed before the request was first sent
     * @param voterTerm the term of the sender's own replica of the shard when the request was sent, or 0
     */
    record Request(
            int shardId,
            long term,
            long clientId,
            long sequence,
            long lowestPendingSequence,
            long knownIndex,
            long voterTerm,
            Operation operation) {}

    /** The {@link Request}s of one client for one lane, in the format of {@link RequestBatchWriter}. */
    record RequestBatch(
            long clientId,
            byte[] requests,
            @Nullable List<byte[]> attachments,
            @Nullable List<Operation> operations) implements ShardMessage {}

    /** The responses of one lane for one client, in the format of {@link ResponseSender}. */
    record ResponseBatch(
            byte[] responses,
            @Nullable List<byte[]> attachments,
            @Nullable List<ShardResult> failures) implements ShardMessage {}

    /** Carries {@code body} between a client and a leader through another replica, which forwards it unchanged. */
    record Relayed(Address origin, Address destination, Message body) implements ShardMessage {}

    /** Has no effect but to open the connection between two shard lanes. */
    record Keepalive() implements ShardMessage {}

    /** Stops the costly expressions of a request, if it is evaluating any. The request is still answered. */
    record CancelRequest(int shardId, long clientId, long sequence) implements ShardMessage {}

    /** Asks the client to send the request again with its plans. */
    record UnknownPlan(int shardId, long sequence) implements ShardMessage {}

    /**
     * Asks any replica for the rows with primary keys in {@code [fromKey, toKey)} as of the committed entry
     * {@code (term, index)}.
     *
     * @param committedPrepares see {@link Cut#getCommittedPrepares}
     * @param storageId that of a table or, negated, of the table whose index entries to read with {@link Access#ONE_KEY}
     * @param maxBytes the page ends after about this many bytes of stored rows
     * @param fragment the encoded {@link ScanFragment} to compute from the rows, or null to return them as they are stored
     * @param maxRowBytes the page ends before a wider stored row, and fails with 53200 if that would be its first
     */
    record ScanRequest(
            int shardId,
            long term,
            long index,
            long[] committedPrepares,
            long storageId,
            byte[] fromKey,
            byte[] toKey,
            int maxBytes,
            Access access,
            byte @Nullable [] fragment,
            int maxRowBytes)
            implements ShardMessage {
        public static final int SMALL_PAGE_BYTES = 16 << 10;

        public ScanRequest(
                Cut cut,
                int shardId,
                long storageId,
                byte[] fromKey,
                byte[] toKey,
                int maxBytes,
                Access access,
                byte @Nullable [] fragment) {
            this(
                    shardId,
                    cut.term(shardId),
                    cut.index(shardId),
                    cut.getCommittedPrepares(shardId),
                    storageId,
                    fromKey,
                    toKey,
                    maxBytes,
                    access,
                    fragment,
                    Integer.MAX_VALUE);
        }

        public ScanRequest withMaxRowBytes(int byteCount) {
            return new ScanRequest(
                    shardId,
                    term,
                    index,
                    committedPrepares,
                    storageId,
                    fromKey,
                    toKey,
                    maxBytes,
                    access,
                    fragment,
                    byteCount);
        }

        /** Returns the same request for another shard. */
        public ScanRequest withShard(Cut cut, int otherShardId) {
            return new ScanRequest(cut, otherShardId, storageId, fromKey, toKey, maxBytes, access, fragment)
                    .withMaxRowBytes(maxRowBytes);
        }

        /** How to read the range. */
        public enum Access {
            FORWARD,
            BACKWARD,
            /** {@code fromKey} is a whole primary key, and the only one in the range. */
            ONE_KEY
        }

        /** Returns whether the page probably belongs to a short query, which deserves priority and the block cache. */
        public boolean isSmall() {
            return maxBytes <= SMALL_PAGE_BYTES;
        }
    }

    /**
     * Asks a shard lane for one result of the fragment of {@code template} over its range on all of {@code shardIds}, which have no
     * committed prepares at {@code cut}. A row limit applies to their rows together, in key order.
     */
    record GroupScanRequest(Cut cut, int[] shardIds, ScanRequest template) implements ShardMessage {}

    /**
     * Answers a {@link GroupScanRequest}, as far as that was cheap.
     *
     * @param unreadShardIds the shards that need requests of their own. {@link ScanPage#nextKey}, if present, belongs to the first
     */
    record GroupScanPage(ScanPage page, int[] unreadShardIds) implements ShardMessage {
        public static GroupScanPage ofUnreadShards(int[] shardIds) {
            return new GroupScanPage(new ScanPage(new byte[0], 0, 0, null), shardIds);
        }
    }

    /** Answers a {@link ScanRequest} whose fragment has failed, as it would on every replica. */
    record ScanFailure(SqlError error, int refusedRowBytes) implements ShardMessage {
        /** Creates a failure whose cause is not a row wider than {@link ScanRequest#maxRowBytes}. */
        public ScanFailure(SqlError error) {
            this(error, 0);
        }
    }

    /** Refuses a scan, for good if the replica has {@code expired} the position. */
    record ScanRefusal(boolean expired) implements ShardMessage {}

    /** Asks any replica for the bytes that it stores for each of {@code relations}. */
    record SizeRequest(int shardId, List<StoredRelation> relations) implements ShardMessage {}

    /** The rows of a table if {@code indexId} is 0, and otherwise the entries of one of its local indexes. */
    record StoredRelation(int storageId, int indexId) {}

    /** Answers a {@link SizeRequest}, in the order of its relations. */
    record SizeEstimates(long[] byteCounts) implements ShardMessage {}

    /** Keeps a cut scannable until released or for {@link #LEASE_NANOS}. */
    record PinPositions(long holderId, Cut cut, boolean released) implements ShardMessage {
        public static final long LEASE_NANOS = SECONDS.toNanos(30);
    }

    /** Starts, extends or ends subscriptions. Each expires unless it is repeated within {@link #LEASE_NANOS}. */
    record StreamDemands(List<StreamDemand> demands) implements ShardMessage {
        public static final long LEASE_NANOS = SECONDS.toNanos(5);
    }

    /**
     * The state of one subscription.
     *
     * @param epoch a higher value restarts the stream after {@code receivedIndex}
     * @param byteLimit the replica sends while it has sent fewer bytes in this epoch, and a large entry only if it
     *     fits; negative to unsubscribe
     * @param cutTerm with {@code cutIndex}, a position that is known to be committed
     */
    record StreamDemand(
            long subscriptionId,
            int shardId,
            int epoch,
            long receivedIndex,
            long receivedBytes,
            long byteLimit,
            long cutTerm,
            long cutIndex) {}

    /**
     * What one loop iteration wrote to the {@link StreamRangeWriter} of one subscriber. Each payload is an array of its
     * own, so that a buffered entry retains no memory beyond what its subscription counts.
     */
    record StreamRanges(byte[] headers, List<byte[]> payloads) implements ShardMessage, BulkMessage, SharedLinkMessage {
        @Override
        public int getLinkLane() {
            return Service.PROJECTOR.lane();
        }
    }
}
