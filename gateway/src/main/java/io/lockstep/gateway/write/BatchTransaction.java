package io.lockstep.gateway.write;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.lock.LockContext;
import io.lockstep.gateway.lock.LockWaitReporter;
import io.lockstep.gateway.session.Session;
import io.lockstep.protocol.cluster.LockId;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.ShardStatement;
import io.lockstep.protocol.shard.ShardTransaction;
import io.lockstep.protocol.shard.StatementOptions;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One batch of a bulk write, which commits independently of the session's transaction. */
final class BatchTransaction implements LockWaitReporter.Wait {
    private final Session session;
    private final ShardTransaction transaction;
    private final List<LockId> sharedLocks;
    private final StatementOptions options;
    private final ShardPlan plan;
    private final byte[] parameters;
    private final BatchRows rows;
    private final List<StatementResult> partResults = new ArrayList<>();
    private @Nullable LockWaitReporter waitReporter;

    private BatchTransaction(Session session, ShardPlan plan, byte[] parameters, BatchRows rows, int[] parentTableIds) {
        List<byte[]> shardKeys = rows.listShardKeys();
        this.session = session;
        this.plan = plan;
        this.parameters = parameters;
        this.rows = rows;
        this.transaction = session.lane().shards().begin(shardKeys, this::onLockWait);
        this.sharedLocks = session.coordinator().rows().listLocks(shardKeys);
        this.options = session.transaction()
                .createStatementOptions()
                .withSharedLocks(sharedLocks)
                .withParentParts(session.coordinator().rows().listParentParts(parentTableIds));
    }

    /** Runs a write once per row, atomically, with one statement result per part. Several batches may be in flight. */
    static void commitBatch(
            Session session,
            ShardPlan plan,
            byte[] parameters,
            BatchRows rows,
            int[] parentTableIds,
            Consumer<ShardResult> callback) {
        new BatchTransaction(session, plan, parameters, rows, parentTableIds).commit(callback);
    }

    @Override
    public Stream<LockId> streamAwaitedLocks() {
        return transaction.listBlockers().stream();
    }

    @Override
    public Stream<LockId> streamHeldLocks(LockContext owner) {
        return Stream.concat(owner.streamHeldLocks(), Stream.of(transaction.getLockId()));
    }

    /** Batches lock their keys in ascending order, but the row locks of the session are outside that order. */
    @Override
    public boolean isAbortable() {
        return !session.coordinator().rows().getLockedKeys().isEmpty();
    }

    /** The abort of a bulk write would leave its earlier batches committed. */
    @Override
    public long estimateAbortCost(LockContext owner) {
        return Long.MAX_VALUE;
    }

    /** All batches of a session have one rank as victims. Otherwise two sessions could each lose a batch. */
    @Override
    public long getStartTimestamp(long waitStartTimestamp) {
        return session.coordinator().getTimestamp();
    }

    private void commit(Consumer<ShardResult> callback) {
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
        sendNextPart(onResult);
    }

    private void sendNextPart(Consumer<ShardResult> callback) {
        boolean isPartial = partResults.size() + 1 < rows.getPartCount();
        LoopFuture<Void> request = rows.readPart(partResults.size()).thenAccept(packedRows -> {
            List<ShardStatement> statements = List.of(new ShardStatement(plan, parameters, packedRows, isPartial));
            if (rows.getPartCount() == 1 && sharedLocks.isEmpty()) {
                transaction.commit(statements, options, callback);
            } else {
                transaction.execute(statements, options, result -> finishPart(result, callback));
            }
        });
        reportFailure(request, callback);
    }

    private void finishPart(ShardResult result, Consumer<ShardResult> callback) {
        partResults.addAll(result.statements());
        if (result.error() != null) {
            callback.accept(result);
        } else if (partResults.size() < rows.getPartCount()) {
            sendNextPart(callback);
        } else {
            commitExecutedParts(callback);
        }
    }

    /** The batch has its own locks by now. If the session's are still held, no other transaction has come between. */
    private void commitExecutedParts(Consumer<ShardResult> callback) {
        LoopFuture<Void> request = session.coordinator()
                .rows()
                .forEachShardTransaction(this::confirmIfShared)
                .thenRun(() -> transaction.commit(
                        List.of(),
                        options,
                        result -> callback.accept(new ShardResult(
                                result.shardId(), result.index(), result.committed(), partResults, result.error()))));
        reportFailure(request, callback);
    }

    /** Ends the batch if {@code request} could not be sent. */
    private void reportFailure(LoopFuture<Void> request, Consumer<ShardResult> callback) {
        Futures.addCallback(request, failure -> {
            if (failure != null) {
                // The caller of commitBatch does not expect a callback before it returns.
                session.lane()
                        .loop()
                        .execute(() -> callback.accept(
                                ShardResult.ofError(transaction.shardId(), Futures.toSqlError(failure))));
            }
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
