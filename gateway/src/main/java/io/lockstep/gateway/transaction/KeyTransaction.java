package io.lockstep.gateway.transaction;

import io.lockstep.protocol.shard.ShardClient;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.ShardTransaction;
import io.lockstep.protocol.shard.StatementOptions;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.sql.SqlError;
import io.lockstep.storage.ByteKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The part of a transaction under one shard key value: its transaction on the shard, and its unanswered statements. */
final class KeyTransaction implements Consumer<ShardResult> {
    enum Phase {
        /** No request has succeeded yet. */
        UNLOCKED,
        LOCKED,
        COMMITTED
    }

    /** The part that the key has in an UPDATE of the shard key. */
    enum MoveRole {
        NONE,
        SOURCE,
        DESTINATION
    }

    private static final int NO_WRITE = Integer.MAX_VALUE;

    final ShardTransaction shardTransaction;
    final List<ShardCall> queuedCalls = new ArrayList<>(2);
    ByteKey shardKey;
    Phase phase = Phase.UNLOCKED;
    MoveRole moveRole = MoveRole.NONE;
    boolean hasWrites;

    /** The failure of the last request. */
    @Nullable
    SqlError error;

    /** Present while it has all calls of this key, and they may run again. */
    @Nullable
    ReplayLog replayLog;

    private final RequestRound round;

    /** The index of the first write among the statements in effect. */
    private int firstWriteIndex = NO_WRITE;

    KeyTransaction(ByteKey shardKey, ShardClient shards, RequestRound round) {
        this.shardKey = shardKey;
        this.shardTransaction = shards.begin(List.of(shardKey.bytes()), round);
        this.round = round;
    }

    @Override
    public void accept(ShardResult result) {
        round.onResult(this, result);
    }

    /** Reuses this object for a later transaction. */
    void restart(ByteKey newShardKey) {
        shardKey = newShardKey;
        shardTransaction.restart(List.of(shardKey.bytes()));
        phase = Phase.UNLOCKED;
        moveRole = MoveRole.NONE;
        rollBackTo(0);
    }

    void sendRequest(boolean commits, StatementOptions options) {
        if (commits) {
            shardTransaction.commit(queuedCalls, options, this);
        } else {
            shardTransaction.execute(queuedCalls, options, this);
        }
    }

    /** Passes {@code result} to the calls that have succeeded. The others stay queued. */
    void recordResult(ShardResult result, boolean commits) {
        List<StatementResult> statements = result.statements();
        int firstIndex = shardTransaction.statementCount() - statements.size();
        for (int index = 0; index < statements.size(); index++) {
            ShardCall call = queuedCalls.get(index);
            if (call.isWrite()) {
                firstWriteIndex = Math.min(firstWriteIndex, firstIndex + index);
            }
            call.setResult(statements.get(index));
        }
        error = result.error();
        if (error == null) {
            queuedCalls.clear();
            phase = commits ? Phase.COMMITTED : Phase.LOCKED;
        } else {
            queuedCalls.subList(0, statements.size()).clear();
        }
    }

    void rollBackTo(int keptStatementCount) {
        shardTransaction.rollbackTo(keptStatementCount);
        if (firstWriteIndex >= keptStatementCount) {
            firstWriteIndex = NO_WRITE;
            hasWrites = false;
        }
        queuedCalls.clear();
        replayLog = null;
        error = null;
    }

    /** Returns whether both keys are still to be locked, and for the same table. */
    boolean canSwapLockOrder(KeyTransaction other) {
        return phase == Phase.UNLOCKED
                && other.phase == Phase.UNLOCKED
                && !queuedCalls.isEmpty()
                && !other.queuedCalls.isEmpty()
                && queuedCalls.getFirst().plan().tableId()
                        == other.queuedCalls.getFirst().plan().tableId();
    }

    long getFirstQueuePosition() {
        return queuedCalls.isEmpty() ? Long.MAX_VALUE : queuedCalls.getFirst().queuePosition();
    }
}
