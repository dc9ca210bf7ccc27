package io.lockstep.protocol.shard;

import io.lockstep.protocol.shard.ShardMessage.StreamRanges;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Builds {@link StreamRanges} messages. Each range is a call of {@link #beginRange}, then of one {@code end} method. */
public final class StreamRangeWriter {
    // What follows the index after which a range starts.
    static final byte EMPTY = 0;
    static final byte TRANSACTION = 1;
    static final byte OTHER_ENTRY = 2;
    static final byte BLOCKED = 3;
    static final byte TRUNCATED = 4;

    private final ByteWriter headers = new ByteWriter();
    private final List<byte[]> payloads = new ArrayList<>();

    private long payloadBytes;

    public long getSizeBytes() {
        return headers.size() + payloadBytes;
    }

    public StreamRangeWriter beginRange(long subscriptionId, int epoch, int leaderId, long afterIndex) {
        headers.writeVarLong(subscriptionId);
        headers.writeVarInt(epoch);
        headers.writeSignedVarLong(leaderId);
        headers.writeVarLong(afterIndex);
        return this;
    }

    public void endEmpty() {
        headers.writeByte(EMPTY);
    }

    public void endWithTransaction(byte[] payload) {
        headers.writeByte(TRANSACTION);
        payloads.add(payload);
        payloadBytes += payload.length;
    }

    /** Covers one entry that is not a transaction. */
    public void endWithOtherEntry() {
        headers.writeByte(OTHER_ENTRY);
    }

    /** Reports that the next entry, of {@code entryBytes}, needs more credit. */
    public void endBlocked(int entryBytes) {
        headers.writeByte(BLOCKED);
        headers.writeVarInt(entryBytes);
    }

    /** Reports that the replica has discarded the next entry. */
    public void endTruncated() {
        headers.writeByte(TRUNCATED);
    }

    /** Returns the ranges since the last call. */
    public StreamRanges takeMessage() {
        StreamRanges message = new StreamRanges(headers.takeBytes(), new ArrayList<>(payloads));
        payloads.clear();
        payloadBytes = 0;
        return message;
    }
}
