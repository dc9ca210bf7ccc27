package io.lockstep.replication.host;

import io.lockstep.replication.EntryView;
import io.lockstep.runtime.BulkMessage;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;

/**
 * The commands that the leaders of one host send to one peer in a round.
 *
 * @param sequence the position in the sender's {@link EntryBatcher}, which all these entries share
 * @param round the sender's {@link GroupCommitScheduler#round}
 * @param entries for each: group id, term, index and payload length as varints, then the payload
 */
public record EntryBatch(long sequence, long round, byte[] entries) implements BulkMessage {
    /**
     * Reports that the entries of a batch are durable.
     *
     * @param refusedOrdinals the ascending ordinals, within the batch, of the entries that were ignored instead
     * @param processId that of the sender's {@link io.lockstep.replication.raft.FencingToken}s
     */
    public record Acknowledgement(long sequence, int[] refusedOrdinals, long processId) implements Message {}

    public static void writeEntry(ByteWriter output, int groupId, EntryView entry) {
        output.writeSignedVarLong(groupId);
        output.writeVarLong(entry.term());
        output.writeVarLong(entry.index());
        output.writeLengthPrefixed(entry.array(), entry.offset(), entry.length());
    }

    /** Points {@code target} at the next entry of {@code input}, and returns its group id. */
    public static int readEntry(ByteReader input, EntryView target) {
        int groupId = Math.toIntExact(input.readSignedVarLong());
        target.setHeader(input.readVarLong(), input.readVarLong(), null);
        int length = input.readVarInt();
        target.setPayload(input.array(), input.skip(length), length);
        return groupId;
    }
}
