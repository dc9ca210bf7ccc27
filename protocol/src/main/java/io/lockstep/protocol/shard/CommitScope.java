package io.lockstep.protocol.shard;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a commit request decides beyond its own shard transaction.
 *
 * @param joinedTransactionIds other open transactions of the client on this shard, which become a part of the same entry
 * @param globalId null on one shard. On another shard than its home, the request only prepares.
 * @param prepares on the home shard, the entries that commit too. A cut must cover them.
 */
public record CommitScope(
        long[] joinedTransactionIds, @Nullable GlobalTransactionId globalId, List<PrepareId> prepares) {
    public boolean isPrepareOn(int shardId) {
        return globalId != null && globalId.homeShardId() != shardId;
    }

    void write(ByteWriter output) {
        output.writeVarInt(joinedTransactionIds.length);
        for (long transactionId : joinedTransactionIds) {
            output.writeVarLong(transactionId);
        }
        output.writeBoolean(globalId != null);
        if (globalId != null) {
            output.writeVarInt(globalId.homeShardId());
            output.writeLong(globalId.nonce());
        }
        output.writeVarInt(prepares.size());
        for (PrepareId prepare : prepares) {
            output.writeVarInt(prepare.shardId());
            output.writeVarLong(prepare.index());
        }
    }

    static CommitScope read(ByteReader input) {
        long[] joinedIds = new long[input.readVarInt()];
        Arrays.setAll(joinedIds, _ -> input.readVarLong());
        GlobalTransactionId globalId =
                input.readBoolean() ? new GlobalTransactionId(input.readVarInt(), input.readLong()) : null;
        PrepareId[] prepares = new PrepareId[input.readVarInt()];
        Arrays.setAll(prepares, _ -> new PrepareId(input.readVarInt(), input.readVarLong()));
        return new CommitScope(joinedIds, globalId, List.of(prepares));
    }
}
