package io.lockstep.protocol.cluster;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;

/**
 * What the controller needs to know about a shard's transactions of several shards, at one position of its log.
 *
 * @param openIndexes the ascending indexes of the shard's unresolved prepare entries
 * @param decisions those of the shard's commit entries, at least of all that no cut covers yet
 */
public record PrepareStatus(long[] openIndexes, List<Decision> decisions) {
    public static final PrepareStatus NONE = new PrepareStatus(new long[0], List.of());

    /** The entry {@code commitIndex} of the reporting shard commits the entry {@code prepareIndex} of {@code shardId}. */
    public record Decision(long commitIndex, int shardId, long prepareIndex) {}

    public void write(ByteWriter output) {
        output.writeVarInt(openIndexes.length);
        output.writeVarInt(decisions.size());
        for (long index : openIndexes) {
            output.writeVarLong(index);
        }
        for (Decision decision : decisions) {
            output.writeVarLong(decision.commitIndex());
            output.writeVarInt(decision.shardId());
            output.writeVarLong(decision.prepareIndex());
        }
    }

    public static PrepareStatus read(ByteReader input) {
        int openCount = input.readVarInt();
        int decisionCount = input.readVarInt();
        if (openCount == 0 && decisionCount == 0) {
            return NONE;
        }
        long[] openIndexes = new long[openCount];
        Arrays.setAll(openIndexes, _ -> input.readVarLong());
        Decision[] decisions = new Decision[decisionCount];
        Arrays.setAll(decisions, _ -> new Decision(input.readVarLong(), input.readVarInt(), input.readVarLong()));
        return new PrepareStatus(openIndexes, Arrays.asList(decisions));
    }
}
