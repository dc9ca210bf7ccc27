package io.lockstep.protocol.shard;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.shard.ShardMessage.StreamDemand;
import io.lockstep.protocol.shard.ShardMessage.StreamDemands;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The committed transactions of one shard, in order and exactly once. It reads from the leader, and from another
 * replica when the latest cut proves that the current one has failed to send an entry.
 */
public final class ChangeSubscription {
    private static final int MAX_BACKOFF_SHIFT = 4;
    /** Extends the stall timeout for a large entry: 16 MB per second. */
    private static final long TRANSFER_NANOS_PER_BYTE = 60;

    private static final long LEADER_RETRY_NANOS = SECONDS.toNanos(2);

    private final ChangeStreamClient client;
    private final ClusterView cluster;
    private final long subscriptionId;
    private final int shardId;
    private final int windowBytes;
    private final ArrayDeque<ChangeEntry> entries = new ArrayDeque<>();
    private final Set<Integer> truncatedNodeIds = new HashSet<>();
    private long receivedIndex;
    private long bufferedBytes;
    private int blockedEntryBytes;
    private boolean isBlockedEntryRequested;
    private int nodeId = -1;
    private int epoch;
    private long cutIndexAtConnect;
    private long epochReceivedBytes;
    private long grantedByteLimit;
    private int consecutiveStallCount;
    private long lastDemandNanos;
    private long lastProgressNanos;
    private int failedNodeId = -1;
    private long lastFailoverNanos;
    private boolean closed;

    ChangeSubscription(
            ChangeStreamClient client,
            ClusterView cluster,
            long subscriptionId,
            int shardId,
            long afterIndex,
            int windowBytes) {
        this.client = client;
        this.cluster = cluster;
        this.subscriptionId = subscriptionId;
        this.shardId = shardId;
        this.receivedIndex = afterIndex;
        this.windowBytes = windowBytes;
    }

    /** Returns the index up to which every transaction has been polled or is buffered. */
    public long receivedIndex() {
        return receivedIndex;
    }

    /**
     * Removes the next buffered transaction if its index is at most {@code throughIndex}. A cut may exceed the window,
     * so poll without waiting for {@link #receivedIndex} to reach it.
     */
    public @Nullable ChangeEntry poll(long throughIndex) {
        ChangeEntry entry = entries.peekFirst();
        if (entry == null || entry.index() > throughIndex) {
            return null;
        }
        entries.removeFirst();
        bufferedBytes -= entry.payload().length;
        if (computeByteLimit() - grantedByteLimit >= windowBytes / 2) {
            sendDemand(computeByteLimit());
        }
        return entry;
    }

    /** Returns the size of the next entry if it exceeds the window and needs {@link #requestBlockedEntry}, or else 0. */
    public int getBlockedEntryBytes() {
        return isBlockedEntryRequested ? 0 : blockedEntryBytes;
    }

    /** Extends the window for the next entry, once the consumer has the memory for it. */
    public void requestBlockedEntry() {
        if (getBlockedEntryBytes() > 0) {
            isBlockedEntryRequested = true;
            sendDemand(computeByteLimit());
        }
    }

    /** Returns whether every reachable replica has discarded the entry after {@link #receivedIndex}. */
    public boolean isTruncated() {
        return !truncatedNodeIds.isEmpty()
                && (consecutiveStallCount > 2 * MAX_BACKOFF_SHIFT
                        || truncatedNodeIds.containsAll(ReplicaLocator.listReplicas(cluster, shardId)));
    }

    public void close() {
        if (!closed) {
            closed = true;
            entries.clear();
            sendDemand(-1);
            client.remove(subscriptionId);
        }
    }

    void connect(int newNodeId, long now) {
        if (nodeId >= 0 && nodeId != newNodeId) {
            sendDemand(-1);
        }
        nodeId = newNodeId;
        epoch++;
        cutIndexAtConnect = cluster.latestCut().index(shardId);
        epochReceivedBytes = 0;
        lastProgressNanos = now;
        lastDemandNanos = now;
        sendDemand(computeByteLimit());
    }

    /** Returns whether the consumer has something new to look at. */
    boolean accept(StreamRangeCursor range, long now) {
        if (range.epoch() != epoch || range.afterIndex() < receivedIndex) {
            return false;
        }
        if (range.afterIndex() > receivedIndex) {
            connect(nodeId, now);
            return false;
        }
        if (range.isTruncated()) {
            truncatedNodeIds.add(nodeId);
            return isTruncated();
        }
        boolean advanced = range.throughIndex() > receivedIndex;
        if (advanced) {
            append(range, now);
        }
        if (range.blockedEntryBytes() > 0 && !isBlockedEntryRequested) {
            blockedEntryBytes = range.blockedEntryBytes();
        }
        if (shouldMoveTo(range.leaderId(), now)) {
            connect(range.leaderId(), now);
        }
        return advanced || getBlockedEntryBytes() > 0;
    }

    /** The leader has new entries first, but may have discarded old ones that the current replica still has. */
    private boolean shouldMoveTo(int leaderId, long now) {
        return leaderId >= 0
                && !isBlockedEntryRequested
                && leaderId != nodeId
                && receivedIndex >= cutIndexAtConnect
                && (leaderId != failedNodeId || now - lastFailoverNanos > LEADER_RETRY_NANOS);
    }

    private void append(StreamRangeCursor range, long now) {
        byte[] payload = range.payload();
        if (payload != null) {
            entries.addLast(new ChangeEntry(range.throughIndex(), payload));
            bufferedBytes += payload.length;
            epochReceivedBytes += payload.length;
        }
        receivedIndex = range.throughIndex();
        blockedEntryBytes = 0;
        isBlockedEntryRequested = false;
        lastProgressNanos = now;
        consecutiveStallCount = 0;
        truncatedNodeIds.clear();
    }

    void checkTimeouts(long now) {
        if (receivedIndex >= cluster.latestCut().indexes()[shardId]
                || epochReceivedBytes >= grantedByteLimit
                || getBlockedEntryBytes() > 0) {
            lastProgressNanos = now;
        }
        if (hasStalled(now)) {
            consecutiveStallCount++;
            failedNodeId = nodeId;
            lastFailoverNanos = now;
            connect(ReplicaLocator.chooseNextReplica(cluster, shardId, nodeId), now);
        } else if (now - lastDemandNanos > StreamDemands.LEASE_NANOS / 5) {
            lastDemandNanos = now;
            sendDemand(computeByteLimit());
        }
    }

    /** While no replica has the entry, each waits longer than the last. */
    private boolean hasStalled(long now) {
        long silenceNanos = (now - lastProgressNanos) >> Math.min(consecutiveStallCount, MAX_BACKOFF_SHIFT);
        return silenceNanos > 0
                && client.getPeerHealth()
                        .assessPeer(nodeId, silenceNanos - blockedEntryBytes * TRANSFER_NANOS_PER_BYTE)
                        .isLate();
    }

    private long computeByteLimit() {
        long creditBytes = windowBytes - bufferedBytes;
        return Math.max(
                0,
                epochReceivedBytes
                        + (isBlockedEntryRequested ? Math.max(creditBytes, blockedEntryBytes) : creditBytes));
    }

    private void sendDemand(long byteLimit) {
        grantedByteLimit = byteLimit;
        Cut cut = cluster.latestCut();
        client.send(
                nodeId,
                new StreamDemand(
                        subscriptionId,
                        shardId,
                        epoch,
                        receivedIndex,
                        epochReceivedBytes,
                        byteLimit,
                        cut.terms()[shardId],
                        cut.indexes()[shardId]));
    }
}
