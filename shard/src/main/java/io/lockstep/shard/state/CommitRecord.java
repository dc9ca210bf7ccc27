package io.lockstep.shard.state;

import io.lockstep.protocol.shard.EntryFormat;
import io.lockstep.protocol.shard.EntryKind;
import io.lockstep.protocol.shard.Fence;
import io.lockstep.protocol.shard.GlobalTransactionId;
import io.lockstep.protocol.shard.PrepareId;
import io.lockstep.runtime.codec.Codec;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The details of a commit entry.
 *
 * @param nonce that of the transaction's {@link GlobalTransactionId}
 * @param historyNumber see {@link Cut#getHistoryNumber}
 * @param schemaOwnerId the owner of the provisional schema changes that commit too
 * @param fences those that end with the entry
 */
public record CommitRecord(
        long nonce,
        long historyNumber,
        List<PrepareId> prepares,
        @Nullable UUID schemaOwnerId,
        List<Fence> fences) {
    public CommitRecord {
        fences = Objects.requireNonNullElse(fences, List.of());
    }

    private static final Codec<CommitRecord> CODEC = Codec.of(CommitRecord.class);

    public EntryFormat.HeaderPrefix toHeaderPrefix() {
        return EntryFormat.HeaderPrefix.ofDetails(EntryKind.COMMIT, CODEC.encode(this));
    }

    public static CommitRecord fromPayload(byte[] array, int offset, int length) {
        return CODEC.decode(EntryFormat.copyDetails(array, offset, length));
    }

    public boolean commitsPrepare(GlobalTransactionId globalId, PrepareId prepare) {
        return nonce == globalId.nonce() && prepares.contains(prepare);
    }
}
