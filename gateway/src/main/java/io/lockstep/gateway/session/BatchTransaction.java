package io.lockstep.gateway.session;

import io.lockstep.gateway.async.Futures;
import io.lockstep.protocol.cluster.LockId;
import io.lockstep.protocol.shard.ParameterBatch;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.ShardStatement;
import io.lockstep.protocol.shard.ShardTransaction;
import io.lockstep.protocol.shard.StatementOptions;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One batch of a bulk write, which commits independently of the session's transaction. */
public final class BatchTransaction implements LockWaitReporter.Wait {
    private final Session session;
    private final ShardTransaction transaction;
    private final List<LockId> sharedLocks;
    private final StatementOptions options;
    private @Nullable LockWaitReporter waitReporter;

    private BatchTransaction(Session session, List<byte[]> shardKeys) {
        this.session = session;
        this.transaction = session.lane().shards().begin(shardKeys, this::onLockWait);
        this.sharedLocks = session.coordinator().rows().listLocks(shardKeys);
        this.options = session.transaction().createStatementOptions().withSharedLocks(sharedLocks);
    }

    /** Runs a write once per row of {@code batch}, atomically. Several batches may be in flight. */
    public static void commitBatch(
            Session session, ShardPlan plan, byte[] parameters, ParameterBatch batch, Consumer<ShardResult> callback) {
        new BatchTransaction(session, batch.listShardKeys())
                .commit(new ShardStatement(plan, parameters, batch.toPackedRows(), false), callback);
    }

    @Override
    public Stream<LockId> streamAwaitedLocks() {
        return transaction.listBlockers().stream();
    }

    @Override
    public Stream<LockId> streamHeldLocks(Session owner) {
        return Stream.concat(owner.streamHeldLocks(), Stream.of(transaction.getLockId()));
    }

    /** Batches lock their keys in ascending order, but the row locks of the session are outside that order. */
    @Override
    public boolean isAbortable() {
        return !session.coordinator().rows().getLockedKeys().isEmpty();
    }

    /** All batches of a session have one rank as victims. Otherwise two sessions could each lose a batch. */
    @Override
    public long getStartTimestamp(long waitStartTimestamp) {
        return session.coordinator().getTimestamp();
    }

    private void commit(ShardStatement statement, Consumer<ShardResult> callback) {
        LoopFuture<Void> reply = new LoopFuture<>();
        var _ = session.cancellation().addListener(reply, transaction::cancelEvaluation);
        Consumer<ShardResult> onResult = result -> {
            reply.complete(null);
            if (waitReporter != null) {
                waitReporter.cancel();
            }
            transaction.rollback();
            SqlError reason = session.cancellation().reason();
            callback.accept(
                    result.blockers() != null && reason != null
                            ? ShardResult.ofError(result.shardId(), reason)
                            : result);
        };
        if (sharedLocks.isEmpty()) {
            transaction.commit(List.of(statement), options, onResult);
        } else {
            transaction.execute(List.of(statement), options, result -> commitUnderSharedLocks(result, onResult));
        }
    }

    /** The batch has its own locks by now. If the session's are still held, no other transaction has come between. */
    private void commitUnderSharedLocks(ShardResult executed, Consumer<ShardResult> callback) {
        if (executed.error() != null) {
            callback.accept(executed);
            return;
        }
        Futures.addCallback(session.coordinator().rows().forEachShardTransaction(this::confirmIfShared), failure -> {
            if (failure != null) {
                callback.accept(ShardResult.ofError(executed.shardId(), Futures.toSqlError(failure)));
                return;
            }
            transaction.commit(
                    List.of(),
                    options,
                    result -> callback.accept(new ShardResult(
                            result.shardId(),
                            result.index(),
                            result.committed(),
                            executed.statements(),
                            result.error())));
        });
    }

    private LoopFuture<Void> confirmIfShared(ShardTransaction holder) {
        if (!sharedLocks.contains(holder.getLockId())) {
            return LoopFuture.DONE;
        }
        LoopFuture<Void> confirmation = new LoopFuture<>();
        holder.execute(List.of(), options, result -> {
            SqlError error = result.error();
            if (error == null || error.equals(ShardResult.SCHEMA_CHANGED)) {
                confirmation.complete(null);
            } else {
                confirmation.completeExceptionally(new SqlException(error));
            }
        });
        return confirmation;
    }

    private boolean onLockWait(long elapsedNanos) {
        if (waitReporter == null) {
            waitReporter = new LockWaitReporter(session, elapsedNanos, this);
        }
        return session.cancellation().reason() == null;
    }
}
