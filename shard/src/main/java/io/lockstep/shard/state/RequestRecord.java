package io.lockstep.shard.state;

import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Names the request that a transaction's log entry answers.
 *
 * @param results the statements' results, or null if they were too large to keep
 */
public record RequestRecord(
        long clientId,
        long sequence,
        long lowestPendingSequence,
        @Nullable List<StatementResult> results) {
    /** Encodes the three identifying numbers first, which is all that {@link RequestHistory} decodes per entry. */
    public byte[] encode() {
        ByteWriter output = new ByteWriter(40);
        output.writeLong(clientId);
        output.writeVarLong(sequence);
        output.writeVarLong(sequence - lowestPendingSequence);
        if (results != null) {
            output.writeVarInt(results.size());
            for (StatementResult result : results) {
                output.writeVarLong(result.rowCount());
                output.writeLengthPrefixed(result.packedRows());
            }
        }
        return output.toByteArray();
    }

    static RequestRecord readWithoutResults(ByteReader input) {
        long clientId = input.readLong();
        long sequence = input.readVarLong();
        return new RequestRecord(clientId, sequence, sequence - input.readVarLong(), null);
    }

    static @Nullable List<StatementResult> decodeResults(byte[] encoded) {
        ByteReader input = new ByteReader(encoded);
        readWithoutResults(input);
        if (!input.hasRemaining()) {
            return null;
        }
        List<StatementResult> results = new ArrayList<>();
        for (int remaining = input.readVarInt(); remaining > 0; remaining--) {
            results.add(new StatementResult(input.readVarLong(), input.readLengthPrefixed()));
        }
        return results;
    }
}
