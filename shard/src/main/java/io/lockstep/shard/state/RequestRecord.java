package io.lockstep.shard.state;

import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Names the request that a transaction's log entry answers. In the entry, the statements' results follow it. */
public record RequestRecord(long clientId, long sequence, long lowestPendingSequence) {
    /** Appends this record and {@code results}, which is null if they were too large to keep. */
    public void write(ByteWriter output, @Nullable List<StatementResult> results) {
        output.writeLong(clientId);
        output.writeVarLong(sequence);
        output.writeVarLong(sequence - lowestPendingSequence);
        if (results != null) {
            output.writeVarInt(results.size());
            for (int index = 0; index < results.size(); index++) {
                output.writeVarLong(results.get(index).rowCount());
                output.writeLengthPrefixed(results.get(index).packedRows());
            }
        }
    }

    static RequestRecord read(ByteReader input) {
        long clientId = input.readLong();
        long sequence = input.readVarLong();
        return new RequestRecord(clientId, sequence, sequence - input.readVarLong());
    }

    static @Nullable List<StatementResult> decodeResults(byte[] encoded) {
        ByteReader input = new ByteReader(encoded);
        read(input);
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
