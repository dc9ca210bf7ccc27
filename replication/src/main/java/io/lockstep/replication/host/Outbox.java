package io.lockstep.replication.host;

import io.lockstep.replication.LogEntry;
import io.lockstep.replication.raft.FencingToken;
import io.lockstep.replication.raft.RaftMessage;
import io.lockstep.replication.raft.RaftMessage.Append;
import io.lockstep.replication.raft.RaftMessage.CopyResponse;
import io.lockstep.replication.raft.RaftMessage.SnapshotChunk;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** Collects the output of all groups into one {@link EntryBatch} and one {@link RaftBatch} per peer host. */
final class Outbox {
    private static final int MAX_BATCH_BYTES = 1 << 20;

    private final Endpoint endpoint;
    private final PeerLanes peerLanes;
    private final LongSupplier round;
    private final Map<Address, PendingBatch> batches = new LinkedHashMap<>();
    private final Map<Address, EntryBatcher> batchers = new LinkedHashMap<>();
    private final List<EntryBatcher> unflushedBatchers = new ArrayList<>();

    private byte[] lastEntries = {};

    private static final class PendingBatch {
        final List<RaftMessage> messages = new ArrayList<>();
        final Map<Integer, List<FencingToken>> tokensByGroupId = new LinkedHashMap<>();
        long payloadBytes;
    }

    Outbox(Endpoint endpoint, PeerLanes peerLanes, LongSupplier round) {
        this.endpoint = endpoint;
        this.peerLanes = peerLanes;
        this.round = round;
    }

    EntryBatcher getBatcher(int nodeId, int groupId) {
        return batchers.computeIfAbsent(
                getPeer(nodeId, groupId),
                peer -> new EntryBatcher(this, peer, endpoint.loop().random().nextLong()));
    }

    void scheduleFlush(EntryBatcher batcher) {
        unflushedBatchers.add(batcher);
    }

    /** Peers that follow the same groups get the same entries, and then share one array. */
    void sendEntries(Address peer, long sequence, ByteWriter entries) {
        if (!Arrays.equals(lastEntries, 0, lastEntries.length, entries.array(), 0, entries.size())) {
            lastEntries = entries.toByteArray();
        }
        endpoint.send(peer, new EntryBatch(sequence, round.getAsLong(), lastEntries));
    }

    void onAcknowledgement(Address peer, EntryBatch.Acknowledgement acknowledgement) {
        EntryBatcher batcher = batchers.get(peer);
        if (batcher != null) {
            batcher.onAcknowledgement(acknowledgement);
        }
    }

    void tick() {
        batchers.values().forEach(EntryBatcher::tick);
    }

    void add(int nodeId, List<FencingToken> tokens, RaftMessage message) {
        Address peer = getPeer(nodeId, message.groupId());
        long payloadBytes = switch (message) {
            case Append append -> sumPayloadBytes(append.entries());
            case CopyResponse response -> sumPayloadBytes(response.entries());
            case SnapshotChunk chunk -> chunk.bytes().length;
            default -> 0;
        };
        PendingBatch earlier = batches.get(peer);
        // A peer that lacks the memory for a large message must not drop the heartbeats of other groups with it.
        if (earlier != null
                && (payloadBytes >= MAX_BATCH_BYTES
                        || !earlier.tokensByGroupId
                                .getOrDefault(message.groupId(), tokens)
                                .equals(tokens))) {
            batches.remove(peer);
            sendBatch(peer, earlier);
        }
        PendingBatch batch = batches.computeIfAbsent(peer, _ -> new PendingBatch());
        batch.messages.add(message);
        batch.tokensByGroupId.put(message.groupId(), tokens);
        batch.payloadBytes += payloadBytes;
        if (batch.payloadBytes >= MAX_BATCH_BYTES) {
            batches.remove(peer);
            sendBatch(peer, batch);
        }
    }

    void flush() {
        flushEntries();
        batches.forEach(this::sendBatch);
        batches.clear();
    }

    private void flushEntries() {
        unflushedBatchers.forEach(EntryBatcher::flush);
        unflushedBatchers.clear();
    }

    private Address getPeer(int nodeId, int groupId) {
        return new Address(
                nodeId, peerLanes.getLane(nodeId, groupId), endpoint.address().endpointId());
    }

    private void sendBatch(Address peer, PendingBatch batch) {
        // A heartbeat names the last entry that was sent, so it must not overtake it.
        flushEntries();
        endpoint.send(peer, new RaftBatch(batch.messages, round.getAsLong(), batch.tokensByGroupId));
    }

    private static long sumPayloadBytes(List<LogEntry> entries) {
        long byteCount = 0;
        for (LogEntry entry : entries) {
            byteCount += entry.payload().length;
        }
        return byteCount;
    }
}
