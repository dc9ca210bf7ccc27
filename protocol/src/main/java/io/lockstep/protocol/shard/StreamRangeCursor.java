package io.lockstep.protocol.shard;

import io.lockstep.protocol.shard.ShardMessage.StreamRanges;
import io.lockstep.runtime.codec.ByteReader;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Iterates over what a {@link StreamRangeWriter} wrote. A range covers {@code (afterIndex, throughIndex]}. */
final class StreamRangeCursor {

    private final ByteReader headers;
    private final Iterator<byte[]> payloads;

    private long subscriptionId;
    private int epoch;
    private int leaderId;
    private long afterIndex;
    private byte kind;
    private byte @Nullable [] payload;
    private int blockedEntryBytes;

    StreamRangeCursor(StreamRanges message) {
        headers = new ByteReader(message.headers());
        payloads = message.payloads().iterator();
    }

    /** Advances to the next range, and returns false at the end. */
    boolean next() {
        if (!headers.hasRemaining()) {
            return false;
        }
        subscriptionId = headers.readVarLong();
        epoch = headers.readVarInt();
        leaderId = Math.toIntExact(headers.readSignedVarLong());
        afterIndex = headers.readVarLong();
        kind = headers.readByte();
        payload = kind == StreamRangeWriter.TRANSACTION ? payloads.next() : null;
        blockedEntryBytes = kind == StreamRangeWriter.BLOCKED ? headers.readVarInt() : 0;
        return true;
    }

    long subscriptionId() {
        return subscriptionId;
    }

    int epoch() {
        return epoch;
    }

    int leaderId() {
        return leaderId;
    }

    long afterIndex() {
        return afterIndex;
    }

    long throughIndex() {
        return kind == StreamRangeWriter.TRANSACTION || kind == StreamRangeWriter.OTHER_ENTRY
                ? afterIndex + 1
                : afterIndex;
    }

    /** Returns the transaction at {@link #throughIndex}, if there is one. */
    byte @Nullable [] payload() {
        return payload;
    }

    boolean isTruncated() {
        return kind == StreamRangeWriter.TRUNCATED;
    }

    /** Returns the size of the next entry if it needs more credit, or else 0. */
    int blockedEntryBytes() {
        return blockedEntryBytes;
    }
}
