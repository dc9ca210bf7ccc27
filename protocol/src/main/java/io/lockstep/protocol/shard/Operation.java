package io.lockstep.protocol.shard;

import io.lockstep.runtime.codec.CodecException;
import io.lockstep.sql.catalog.Table;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What a request asks of a shard's leader. */
public sealed interface Operation {
    /**
     * Runs statements, each of which sees and writes only the rows under {@code shardKeys}.
     *
     * @param transactionId 0 for {@link Mode#READ}
     * @param keptStatementCount -1 in a transaction's first request; otherwise its later statements are undone first
     * @param shardKeys distinct and ascending, which is the order of locking
     * @param plans the encoded plans of {@code calls}, or none if the node is believed to have them
     * @param scope present only if a commit has other parts
     */
    record Execute(
            Mode mode,
            long transactionId,
            int keptStatementCount,
            List<byte[]> shardKeys,
            List<Call> calls,
            List<byte[]> plans,
            StatementOptions options,
            @Nullable CommitScope scope)
            implements Operation {}

    record Rollback(long transactionId) implements Operation {}

    /** States that the sessions of these open transactions still exist. */
    record RenewLeases(long[] transactionIds) implements Operation {}

    /** Lets an open transaction continue after the schema change that its own session has published. */
    record AdoptSchema(long transactionId, long catalogVersion, List<TableReplacement> replacements)
            implements Operation {}

    /** Makes the log entry of an open transaction also commit the provisional schema changes of {@code ownerId}. */
    record AttachSchemaChanges(long transactionId, UUID ownerId) implements Operation {}

    /**
     * Sent by the controller. Aborts the transaction to which the changes of {@code ownerId} are attached, unless it has
     * committed. The result is {@link ShardResult#committed} if it has, and its index then covers the commit.
     */
    record ResolveSchemaChanges(UUID ownerId) implements Operation {}

    /** The results of {@link ShardPlan#listRelatedTables} for one table. {@code after} is empty if it was dropped. */
    record TableReplacement(List<Table> before, List<Table> after) {}

    /**
     * Makes a transaction the home of a {@link GlobalTransactionId}, whose nonce is the only value of the result.
     *
     * @param isOpen whether the transaction has run statements. Otherwise this starts it, without any lock.
     */
    record AssignGlobalId(long transactionId, List<byte[]> shardKeys, boolean isOpen) implements Operation {}

    /** Sent by a coordinator that knows that the transaction will never commit. */
    record AbortPrepare(GlobalTransactionId globalId) implements Operation {}

    /**
     * Sent by the shard of {@code prepare} to its home. The result is {@link ShardResult#committed} if that entry has
     * committed. Otherwise its index is 0 if it still may.
     *
     * @param searchAfterIndex after a forced recovery, an index that precedes the commit entry; otherwise null
     */
    record QueryOutcome(
            GlobalTransactionId globalId,
            PrepareId prepare,
            boolean abortsIfUndecided,
            @Nullable Long searchAfterIndex) implements Operation {}

    /** Returns a position that covers every write acknowledged before the request, under {@code shardKeys} if they are present. */
    record ReadPosition(@Nullable List<byte[]> shardKeys) implements Operation {}

    /** Sent by other shards. Returns one row per key: an index at or after the row's insertion, or null if there is no such row. */
    record FindRows(long catalogVersion, List<byte[]> storageKeys) implements Operation {}

    /**
     * Like {@link FindRows}, for a page of the keys of one table, from {@code fromStorageKey} on. The result is one value
     * with their primary keys, and its index is at or after their insertion.
     */
    record ListKeys(long catalogVersion, byte[] fromStorageKey) implements Operation {}

    /** Sent by other shards. Returns one row per key: whether the open transactions {@code parts} have left a row under it, or null if they have not changed it. */
    record FindUncommittedRows(long clientId, List<StatementOptions.OpenPart> parts, List<byte[]> storageKeys)
            implements Operation {}

    /** A {@link ShardStatement} with its plan named by id, and its packed parameters as a range of an immutable array. */
    record Call(
            UUID planId,
            byte[] parameters,
            int parametersOffset,
            int parametersLength,
            byte @Nullable [] rows,
            boolean isPartial,
            byte @Nullable [] shardKey) {}

    enum Mode {
        /** Reads without a lock. */
        READ(0),
        /** Locks the shard keys and leaves the transaction open. */
        CONTINUE(1),
        /** Locks the shard keys and commits if every statement succeeds. */
        COMMIT(2);

        private final int code;

        Mode(int code) {
            this.code = code;
        }

        static Mode fromCode(int code) {
            return switch (code) {
                case 0 -> READ;
                case 1 -> CONTINUE;
                case 2 -> COMMIT;
                default -> throw new CodecException("unknown request mode " + code);
            };
        }

        /** Returns the number that stands for this mode in a request batch. */
        int code() {
            return code;
        }
    }
}
