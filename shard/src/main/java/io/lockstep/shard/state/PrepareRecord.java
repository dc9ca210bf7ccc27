package io.lockstep.shard.state;

import io.lockstep.protocol.cluster.LockId;
import io.lockstep.protocol.shard.EntryFormat;
import io.lockstep.protocol.shard.EntryKind;
import io.lockstep.protocol.shard.Fence;
import io.lockstep.protocol.shard.GlobalTransactionId;
import io.lockstep.runtime.codec.Codec;
import java.util.List;
import java.util.Objects;

/**
 * The details of a prepare entry.
 *
 * @param historyNumber see {@link Cut#getHistoryNumber}
 * @param homeIndex an index of the home shard that precedes the commit entry
 * @param catalogVersion that of the log before the entry
 */
public record PrepareRecord(
        GlobalTransactionId globalId,
        long historyNumber,
        long homeIndex,
        long catalogVersion,
        List<HeldLocks> locks,
        List<Fence> fences) {
    public PrepareRecord {
        fences = Objects.requireNonNullElse(fences, List.of());
    }

    private static final Codec<PrepareRecord> CODEC = Codec.of(PrepareRecord.class);

    /** The locks of one shard transaction: each of the tables under each of the keys. */
    public record HeldLocks(LockId.Rows ownerId, List<byte[]> shardKeys, int[] tableIds) {}

    public EntryFormat.HeaderPrefix toHeaderPrefix() {
        return EntryFormat.HeaderPrefix.ofDetails(EntryKind.PREPARE, CODEC.encode(this));
    }

    static PrepareRecord fromPayload(byte[] payload) {
        return CODEC.decode(EntryFormat.copyDetails(payload, 0, payload.length));
    }
}
