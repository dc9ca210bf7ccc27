package io.lockstep.gateway.transaction;

import io.lockstep.protocol.shard.ConstraintKeys;
import io.lockstep.protocol.shard.ShardClient;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.ShardTransaction;
import io.lockstep.protocol.shard.StatementOptions;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.sql.SqlError;
import io.lockstep.storage.ByteKey;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One transaction on a shard, with its unanswered statements. It has one shard key value or, in a large transaction, all
 * those of its shard that were added between two requests.
 */
final class TransactionPart implements Consumer<ShardResult> {
    private static final int NO_WRITE = Integer.MAX_VALUE;

    final List<ShardCall> queuedCalls = new ArrayList<>(2);
    final List<ByteKey> shardKeys = new ArrayList<>(1);
    final IntSet insertedTableIds = new IntArraySet(2);

    /** The tables that it has written while a foreign key was deferred. */
    final IntSet uncheckedTableIds = new IntArraySet(0);

    ShardTransaction shardTransaction;

    /** Whether a request has succeeded. */
    boolean isLocked;

    /** Whether it may have several shard key values. */
    boolean isGroup;

    boolean hasWrites;

    /** Whether it has had a write that can remove a primary key. */
    boolean mayHaveRemovedKeys;

    /** Whether such a write has removed a referenced row, or has preceded DDL that may have added a foreign key to its rows. */
    boolean mayHaveRemovedParents;

    /** See {@link ShardResult#changeBytes}. */
    long changeBytes;

    /** The rows that its writes have reported, including some that a rollback to a savepoint has undone. */
    long changedRowCount;

    /** The failure of the last request. */
    @Nullable
    SqlError error;

    private final RequestRound round;

    /** The index of the first write among the statements in effect. */
    private int firstWriteIndex = NO_WRITE;

    TransactionPart(ByteKey shardKey, ShardClient shards, RequestRound round) {
        this.shardKeys.add(shardKey);
        this.shardTransaction = shards.begin(List.of(shardKey.bytes()), round);
        this.round = round;
    }

    @Override
    public void accept(ShardResult result) {
        round.onResult(this, result);
    }

    /** Reuses this object, whose {@link #shardKeys} have been cleared, for a later transaction. */
    void restart(ByteKey shardKey) {
        shardKeys.add(shardKey);
        shardTransaction.restart(List.of(shardKey.bytes()));
        insertedTableIds.clear();
        uncheckedTableIds.clear();
        isLocked = false;
        isGroup = false;
        mayHaveRemovedKeys = false;
        mayHaveRemovedParents = false;
        rollBackTo(0);
    }

    /** Must precede the first request of a group. */
    void sealGroup() {
        shardKeys.sort(null);
        shardTransaction.restart(listKeyBytes());
    }

    /** Rolls back the shard's transaction, and queues {@code calls} for a new one. */
    void requeueCalls(ShardClient shards, List<ShardCall> calls) {
        shardTransaction.rollback();
        shardTransaction = shards.begin(listKeyBytes(), round);
        isLocked = false;
        rollBackTo(0);
        calls.forEach(ShardCall::clearResult);
        calls.forEach(this::addCall);
    }

    void addCall(ShardCall call) {
        queuedCalls.add(call);
        hasWrites |= call.isWrite();
    }

    void sendRequest(boolean commits, StatementOptions options) {
        if (commits) {
            shardTransaction.commit(queuedCalls, options, this);
        } else {
            shardTransaction.execute(queuedCalls, options, this);
        }
    }

    /** Passes {@code result} to the calls that have succeeded. The others stay queued. */
    void recordResult(ShardResult result) {
        List<StatementResult> statements = result.statements();
        int firstIndex = shardTransaction.statementCount() - statements.size();
        for (int index = 0; index < statements.size(); index++) {
            ShardCall call = queuedCalls.get(index);
            if (call.isWrite()) {
                firstWriteIndex = Math.min(firstWriteIndex, firstIndex + index);
                changedRowCount += statements.get(index).rowCount();
            }
            call.setResult(statements.get(index));
        }
        error = result.error();
        if (error == null) {
            queuedCalls.clear();
            isLocked = true;
            changeBytes = result.changeBytes();
        } else {
            queuedCalls.subList(0, statements.size()).clear();
        }
    }

    void rollBackTo(int keptStatementCount) {
        shardTransaction.rollbackTo(keptStatementCount);
        if (firstWriteIndex >= keptStatementCount) {
            firstWriteIndex = NO_WRITE;
            hasWrites = false;
            changeBytes = 0;
            changedRowCount = 0;
        }
        queuedCalls.clear();
        error = null;
    }

    /** While its first request waits, a part already holds its fences, and the shard key values below the awaited one. */
    boolean mayBlockOthers() {
        return shardTransaction.isOpen()
                || (!shardTransaction.listBlockers().isEmpty()
                        && (shardKeys.size() > 1 || ConstraintKeys.isConstraintKey(shardKeys.getFirst())));
    }

    boolean needsRequest() {
        return !isLocked || !queuedCalls.isEmpty() || shardTransaction.hasPendingRollback();
    }

    long getFirstQueuePosition() {
        return queuedCalls.isEmpty() ? Long.MAX_VALUE : queuedCalls.getFirst().queuePosition();
    }

    private List<byte[]> listKeyBytes() {
        return shardKeys.stream().map(ByteKey::bytes).toList();
    }
}
