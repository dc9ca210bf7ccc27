package io.lockstep.shard.leader;

import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.ShardMessage.Request;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.work.TaskOwner;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request that a leader has accepted and not yet answered. */
final class ActiveRequest {
    /** Larger results are not kept for retries. */
    private static final int MAX_KEPT_RESULT_BYTES = 64 << 10;

    private static final int LARGE_REQUEST_BYTES = 8 << 10;
    private static final int OVERHEAD_BYTES = 1024;

    final Request message;
    final Address sender;
    final TaskOwner taskOwner;
    final long sizeBytes;

    /** Whether {@link #sizeBytes} counts against the admission limit. */
    boolean admitted;

    /** Receives the result of a read in place of the client, if it needs a check by {@link InDoubtReads}. */
    @Nullable
    Consumer<ShardResult> resultVerifier;

    private final ClientRequests client;
    private final ClientRequests.Slot slot;

    ActiveRequest(
            Request message, Address sender, TaskOwner taskOwner, ClientRequests client, ClientRequests.Slot slot) {
        this.message = message;
        this.sender = sender;
        this.taskOwner = taskOwner;
        this.client = client;
        this.slot = slot;
        this.sizeBytes = OVERHEAD_BYTES
                + (message.operation() instanceof Operation.Execute execute ? estimateBytes(execute) : 0);
    }

    private static long estimateBytes(Operation.Execute execute) {
        long byteCount = 0;
        for (Operation.Call call : execute.calls()) {
            byteCount += call.rows() == null ? 0 : call.rows().length;
            byteCount += call.parametersLength();
        }
        return byteCount;
    }

    static boolean isKeptForRetry(List<StatementResult> results) {
        long byteCount = 0;
        for (StatementResult result : results) {
            byteCount += 2 + result.packedRows().length;
        }
        return byteCount <= MAX_KEPT_RESULT_BYTES;
    }

    /** Returns the answer to a retry of a request whose results were too large to keep. */
    static ShardResult createLostResult(int shardId, long index, boolean committed) {
        SqlError error = committed
                ? new SqlError(
                        SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                        "the transaction committed, but its result was lost in transit")
                : new SqlError(SqlState.SERIALIZATION_FAILURE, "the statement's result was lost in transit");
        return new ShardResult(shardId, index, committed, List.of(), error);
    }

    boolean isLarge() {
        return sizeBytes > LARGE_REQUEST_BYTES;
    }

    boolean takesLocks() {
        return message.operation() instanceof Operation.Execute execute && execute.mode() != Operation.Mode.READ;
    }

    void allowDuplicate() {
        client.removeSlot(slot);
    }

    void rememberResult(ShardResult result) {
        if (!takesLocks()) {
            allowDuplicate();
        } else if (isKeptForRetry(result.statements())) {
            client.finishRequest(slot, result);
        } else {
            client.finishRequest(slot, createLostResult(result.shardId(), result.index(), result.committed()));
        }
    }
}
