package io.lockstep.replication;

import io.lockstep.replication.raft.RaftMessage;
import io.lockstep.replication.raft.RaftMessage.Append;
import io.lockstep.replication.raft.RaftMessage.CopyResponse;
import io.lockstep.replication.raft.RaftMessage.SnapshotChunk;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** Collects the messages of all groups into one {@link RaftBatch} per peer. */
final class Outbox {
    private static final int MAX_BATCH_BYTES = 1 << 20;

    private final Endpoint endpoint;
    private final LongSupplier round;
    private final Int2ObjectMap<PendingBatch> batches = new Int2ObjectLinkedOpenHashMap<>();

    private static final class PendingBatch {
        final List<RaftMessage> messages = new ArrayList<>();
        long payloadBytes;
    }

    Outbox(Endpoint endpoint, LongSupplier round) {
        this.round = round;
        this.endpoint = endpoint;
    }

    void add(int nodeId, RaftMessage message) {
        PendingBatch batch = batches.computeIfAbsent(nodeId, _ -> new PendingBatch());
        batch.messages.add(message);

        batch.payloadBytes += switch (message) {
            case Append append -> sumPayloadBytes(append.entries());
            case CopyResponse response -> sumPayloadBytes(response.entries());
            case SnapshotChunk chunk -> chunk.bytes().length;
            default -> 0;
        };
        if (batch.payloadBytes >= MAX_BATCH_BYTES) {
            batches.remove(nodeId);
            sendBatch(nodeId, batch);
        }
    }

    void flush() {
        batches.forEach(this::sendBatch);
        batches.clear();
    }

    private void sendBatch(int nodeId, PendingBatch batch) {
        Address own = endpoint.address();
        endpoint.send(
                new Address(nodeId, own.lane(), own.endpointId()), new RaftBatch(batch.messages, round.getAsLong()));
    }

    private static long sumPayloadBytes(List<LogEntry> entries) {
        long byteCount = 0;
        for (LogEntry entry : entries) {
            byteCount += entry.payload().length;
        }
        return byteCount;
    }
}
