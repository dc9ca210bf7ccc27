package io.lockstep.protocol.shard;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries {@code (afterIndex, throughIndex]} of one subscription, of which only the last can be a transaction.
 *
 * @param payload the transaction at {@code throughIndex}, if there is one
 * @param truncated whether the replica has discarded the entry after {@code throughIndex}
 * @param blockedEntryBytes the size of the entry after {@code throughIndex} if it needs more credit, or else 0
 */
public record StreamRange(
        long subscriptionId,
        int epoch,
        long afterIndex,
        long throughIndex,
        byte @Nullable [] payload,
        int leaderId,
        boolean truncated,
        int blockedEntryBytes) {
    /** Appends this range to the components of a {@link ShardMessage.StreamRanges}. */
    public void writeTo(ByteWriter headers, List<byte[]> payloads) {
        headers.writeVarLong(subscriptionId);
        headers.writeVarInt(epoch);
        headers.writeVarLong(afterIndex);
        headers.writeVarLong(throughIndex - afterIndex);
        headers.writeBoolean(payload != null);
        headers.writeSignedVarLong(leaderId);
        headers.writeBoolean(truncated);
        headers.writeVarInt(blockedEntryBytes);
        if (payload != null) {
            payloads.add(payload);
        }
    }

    static StreamRange readFrom(ByteReader headers, Iterator<byte[]> payloads) {
        long subscriptionId = headers.readVarLong();
        int epoch = headers.readVarInt();
        long afterIndex = headers.readVarLong();
        return new StreamRange(
                subscriptionId,
                epoch,
                afterIndex,
                afterIndex + headers.readVarLong(),
                headers.readBoolean() ? payloads.next() : null,
                Math.toIntExact(headers.readSignedVarLong()),
                headers.readBoolean(),
                headers.readVarInt());
    }
}
