package io.lockstep.protocol.shard;

import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.storage.KeyCodec;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to shard leaders, and retries them across leader changes without running any twice. Use it on the
 * loop of its lane. A result never arrives within the call. It includes any error, because that too has observed a log
 * position. Shard keys are {@link KeyCodec#encodeValue} bytes.
 *
 * <p>If a shard has no leader for too long, a commit that was sent fails with 08007 and any other request with 57P03.
 */
public final class ShardClient {
    private final ClusterView cluster;
    private final EventLoop loop;
    private final RequestDispatcher dispatcher;
    private final TransactionLeases leases;
    private long lastTransactionId;

    public ShardClient(NodeRuntime runtime, int lane, ClusterView cluster) {
        this(runtime, lane, cluster, _ -> 0);
    }

    /** {@code voterTerms} returns the term of this node's replica of a shard, or 0. It can save a ReadIndex round. */
    public ShardClient(NodeRuntime runtime, int lane, ClusterView cluster, IntToLongFunction voterTerms) {
        this.cluster = cluster;
        this.dispatcher = new RequestDispatcher(runtime, lane, cluster, voterTerms);
        this.loop = runtime.loop(lane);
        this.leases = new TransactionLeases(loop, dispatcher);
    }

    public int shardOf(byte[] shardKey) {
        return KeyCodec.partitionOf(shardKey, cluster.metadata().shardCount());
    }

    /**
     * Runs queries on the rows under {@code shardKey}, linearizably and without a lock. Cancelling stops costly
     * expressions.
     */
    public LoopFuture<ShardResult> read(
            byte[] shardKey, List<? extends ShardStatement> statements, StatementOptions options) {
        LoopFuture<ShardResult> result = new LoopFuture<>();
        PendingRequest.Execute request = new PendingRequest.Execute() {
            @Override
            void onResult(ShardResult value) {
                result.complete(value);
            }
        };
        result.setOperation(request::cancelEvaluation);
        request.shardKeys = List.of(shardKey);
        request.statements = List.copyOf(statements);
        request.setOptions(options);
        dispatcher.submit(shardOf(shardKey), request);
        return result;
    }

    /** Returns a transaction under {@code shardKeys}, which are distinct, ascending and on one shard. */
    public ShardTransaction begin(List<byte[]> shardKeys, ShardTransaction.LockWaitListener waitListener) {
        return new ShardTransaction(this, shardKeys, waitListener);
    }

    /** See {@link Operation.ReadPosition}. */
    public LoopFuture<ShardResult> readPosition(int shardId, @Nullable List<byte[]> shardKeys) {
        return call(shardId, new Operation.ReadPosition(shardKeys));
    }

    /** Sends an operation that names no plan. */
    public void submit(int shardId, Operation operation, Consumer<ShardResult> callback) {
        dispatcher.submit(shardId, operation, callback);
    }

    /** Like {@link #submit(int, Operation, Consumer)}. */
    public LoopFuture<ShardResult> call(int shardId, Operation operation) {
        LoopFuture<ShardResult> result = new LoopFuture<>();
        submit(shardId, operation, result::complete);
        return result;
    }

    Cut getLatestCut() {
        return cluster.latestCut();
    }

    EventLoop loop() {
        return loop;
    }

    TransactionLeases leases() {
        return leases;
    }

    long getClientId() {
        return dispatcher.clientId();
    }

    /** Returns a positive number that this client has not returned before. */
    public long allocateTransactionId() {
        return ++lastTransactionId;
    }

    void submit(int shardId, PendingRequest request) {
        dispatcher.submit(shardId, request);
    }
}
