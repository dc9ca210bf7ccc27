package io.lockstep.protocol.shard;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.protocol.shard.Operation.Mode;
import java.util.List;
import java.util.function.Consumer;

/**
 * An interactive transaction under one shard key value. Send one request at a time. After an error the failed
 * statement is undone and the transaction stays open, so end it with {@link #rollback} or go on from a savepoint. If
 * the leader has lost it (failover, idle timeout), every further request fails with 40001.
 */
public final class ShardTransaction {
    private final ShardClient client;
    private final long transactionId;
    private final byte[] shardKey;
    private int statementCount;
    private boolean sent;
    private boolean lockAcquired;
    private boolean finished;

    ShardTransaction(ShardClient client, long transactionId, byte[] shardKey) {
        this.client = client;
        this.transactionId = transactionId;
        this.shardKey = shardKey;
    }

    /** Runs writes and queries under the lock, so every query is FOR UPDATE. An empty list only takes the lock. */
    public void execute(List<ShardStatement> statements, StatementOptions options, Consumer<ShardResult> callback) {
        submit(Mode.CONTINUE, statements, options, callback);
    }

    /** Runs the last {@code statements}, if any, and commits unless one fails. */
    public void commit(List<ShardStatement> statements, StatementOptions options, Consumer<ShardResult> callback) {
        submit(Mode.COMMIT, statements, options, callback);
    }

    /** See {@link Operation.AdoptSchema}. */
    public void adoptSchema(
            long catalogVersion, List<Operation.TableReplacement> replacements, Consumer<ShardResult> callback) {
        client.submit(
                client.shardOf(shardKey),
                new Operation.AdoptSchema(transactionId, catalogVersion, replacements),
                callback);
    }

    /** Returns the number of statements in effect, which serves as a savepoint. */
    public int statementCount() {
        return statementCount;
    }

    /** Returns whether a request has run under the lock, and the transaction has not ended since. */
    public boolean holdsLock() {
        return lockAcquired && !finished;
    }

    /** Undoes all but the first {@code keptStatementCount} statements, as part of the next request. */
    public void rollbackTo(int keptStatementCount) {
        statementCount = Math.min(statementCount, keptStatementCount);
    }

    /** Releases the lock, unless the transaction has committed. A request that waits for the lock fails. */
    public void rollback() {
        if (sent && !finished) {
            client.submit(client.shardOf(shardKey), new Operation.Rollback(transactionId), _ -> {});
        }
        finished = true;
    }

    private void submit(
            Mode mode, List<ShardStatement> statements, StatementOptions options, Consumer<ShardResult> callback) {
        checkState(!finished, "transaction %s has finished", transactionId);
        sent = true;
        client.submit(
                mode,
                transactionId,
                lockAcquired ? statementCount : -1,
                List.of(shardKey),
                statements,
                options,
                result -> {
                    statementCount += result.statements().size();
                    lockAcquired |=
                            result.error() == null || !result.statements().isEmpty();
                    finished |= mode == Mode.COMMIT && result.error() == null;
                    callback.accept(result);
                });
    }
}
