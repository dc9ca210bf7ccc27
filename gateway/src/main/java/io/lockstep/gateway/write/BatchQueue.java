package io.lockstep.gateway.write;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.ContiguousSet;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.gateway.transaction.PartialCommits;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.shard.ParameterBatch;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.protocol.shard.TransactionLimits;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.storage.KeyCodec;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the rows of a bulk write in batches per shard, and commits them. Shards are written concurrently, but each gets
 * its batches one at a time, so the rows of one key are applied in order.
 */
final class BatchQueue {
    private static final int MAX_QUEUED_BATCHES = 64;
    private static final long MIN_PENDING_LIMIT_BYTES = 12 << 20;
    private static final long MIN_FLUSH_BYTES = 512 << 10;
    private static final int MAX_ATTEMPT_COUNT = 100;
    private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

    private record Batch(int shardId, BatchRows rows) {}

    private final Session session;
    private final BatchedWrite write;
    private final byte[] parameters;
    private final @Nullable ParameterBatch[] openBatches;
    private final List<Batch> queue = new ArrayList<>();
    private final BitSet busyShards = new BitSet();
    private final BatchWindow window;

    /** Whether a rollback discards the committed batches. */
    private final boolean isHidden;

    private final long maxPendingBytes;
    private ShardPlan plan;
    private long committedRowCount;
    private long pendingBytes;
    /** Whether the rows of the running {@link #commitSpilledRows} have exceeded a transaction. */
    private boolean mustDivideSpilledRows;

    private boolean hasDividedValue;
    private @Nullable SqlError error;
    private LoopFuture<Void> nextReply = new LoopFuture<>();

    BatchQueue(Session session, BatchedWrite write, byte[] parameters, boolean isHidden) {
        this.session = session;
        this.write = write;
        this.parameters = parameters;
        ClusterMetadata metadata = session.lane().cluster().metadata();
        this.openBatches = new ParameterBatch[metadata.shardCount()];
        this.window = new BatchWindow(
                metadata.listShardHostIds().size() / metadata.settings().replicationFactor());
        this.maxPendingBytes = Math.max(
                MIN_PENDING_LIMIT_BYTES,
                2L
                        * (MAX_QUEUED_BATCHES + openBatches.length)
                        * session.lane().resources().tuning().bulkBatchBytes());
        this.plan = write.shardPlan();
        this.isHidden = isHidden;
    }

    /** Returns whether a write that holds {@code heldBytes} should free them, instead of growing by {@code growthBytes}. */
    static boolean isMemoryScarce(Session session, long heldBytes, long growthBytes) {
        return heldBytes > MIN_FLUSH_BYTES && session.connection().memory().isScarce(growthBytes);
    }

    long getCommittedRowCount() {
        return committedRowCount;
    }

    /** Returns the size of the rows that have been added and not answered. */
    long getPendingBytes() {
        return pendingBytes;
    }

    LoopFuture<Void> addRow(byte[] shardKey, byte[] row, int offset, int length) {
        ParameterBatch batch = selectOpenBatch(shardKey);
        int previousBytes = batch.sizeBytes();
        batch.add(shardKey, row, offset, length);
        return finishAddition(batch, previousBytes);
    }

    /** Adds rows that commit together. */
    LoopFuture<Void> addPackedRows(byte[] shardKey, byte[] packedRows) {
        ParameterBatch batch = selectOpenBatch(shardKey);
        int previousBytes = batch.sizeBytes();
        batch.addPackedRows(shardKey, packedRows, 0, packedRows.length);
        return finishAddition(batch, previousBytes);
    }

    void addBatches(List<List<ParameterBatch>> batchesByShardId) {
        for (int shardId = 0; shardId < openBatches.length; shardId++) {
            for (ParameterBatch batch : batchesByShardId.get(shardId)) {
                sealBatch(shardId);
                openBatches[shardId] = batch;
                pendingBytes += batch.sizeBytes();
            }
        }
    }

    /** Commits {@code rows} in one transaction, or part by part if they exceed its limits. */
    LoopFuture<Void> commitSpilledRows(SpilledRows rows) {
        mustDivideSpilledRows = false;
        pendingBytes += rows.getSizeBytes();
        queue.add(new Batch(KeyCodec.partitionOf(rows.getShardKey(), openBatches.length), rows));
        sendQueuedBatches();
        return flush().thenCompose(_ -> mustDivideSpilledRows ? commitEachPart(rows) : LoopFuture.DONE);
    }

    private LoopFuture<Void> commitEachPart(SpilledRows rows) {
        return Futures.forEach(
                ContiguousSet.closedOpen(0, rows.getPartCount()),
                index -> rows.readPart(index)
                        .thenCompose(part -> addPackedRows(rows.getShardKey(), part))
                        .thenCompose(_ -> flush()));
    }

    private ParameterBatch selectOpenBatch(byte[] shardKey) {
        int shardId = KeyCodec.partitionOf(shardKey, openBatches.length);
        ParameterBatch batch = openBatches[shardId];
        if (batch == null
                || batch.sizeBytes() >= session.lane().resources().tuning().bulkBatchBytes()) {
            sealBatch(shardId);
            batch = new ParameterBatch();
            openBatches[shardId] = batch;
        }
        return batch;
    }

    /** Waits for room in the queue, or for all pending rows if they are wide or the node is short of memory. */
    private LoopFuture<Void> finishAddition(ParameterBatch batch, int previousBytes) {
        pendingBytes += batch.sizeBytes() - previousBytes;
        if (pendingBytes > maxPendingBytes || isMemoryScarce(session, pendingBytes, batch.sizeBytes())) {
            return flush();
        }
        return previousBytes == 0 ? awaitRepliesWhile(() -> queue.size() >= MAX_QUEUED_BATCHES) : LoopFuture.DONE;
    }

    /** Commits all rows that have been added. */
    LoopFuture<Void> flush() {
        IntStream.range(0, openBatches.length).forEach(this::sealBatch);
        return awaitRepliesWhile(() -> !busyShards.isEmpty());
    }

    <T> LoopFuture<T> abort(SqlError cause) {
        error = PartialCommits.chooseError(error, cause);
        return Futures.repeatWhile(() -> !busyShards.isEmpty(), () -> nextReply).thenApply(_ -> {
            throw new SqlException(
                    describeFailure(requireNonNull(error), isHidden, committedRowCount, hasDividedValue));
        });
    }

    /** Returns the form of {@code failure} that tells what the batches of a statement have left. */
    static SqlError describeFailure(
            SqlError failure, boolean isHidden, long committedRowCount, boolean hasDividedValue) {
        if (isHidden) {
            return failure.sqlState().equals(SqlState.TRANSACTION_RESOLUTION_UNKNOWN)
                    ? new SqlError(SqlState.SERIALIZATION_FAILURE, "a shard did not confirm a batch of the statement")
                    : failure;
        }
        return committedRowCount == 0
                ? failure
                : PartialCommits.describe(
                        failure,
                        committedRowCount + " rows"
                                + (hasDividedValue
                                        ? ", possibly with a part of a shard key value that exceeds one transaction"
                                        : ""));
    }

    private LoopFuture<Void> awaitRepliesWhile(BooleanSupplier condition) {
        return Futures.repeatWhile(
                () -> {
                    if (error != null) {
                        throw new SqlException(error);
                    }
                    session.cancellation().throwIfCancelled();
                    return condition.getAsBoolean();
                },
                () -> nextReply);
    }

    private void sealBatch(int shardId) {
        ParameterBatch batch = openBatches[shardId];
        if (batch != null) {
            openBatches[shardId] = null;
            queue.add(new Batch(shardId, new BatchRows.InMemory(batch)));
            sendQueuedBatches();
        }
    }

    private void sendQueuedBatches() {
        Iterator<Batch> batches = queue.iterator();
        while (error == null && batches.hasNext() && busyShards.cardinality() < window.getSize()) {
            Batch batch = batches.next();
            if (!busyShards.get(batch.shardId)) {
                batches.remove();
                busyShards.set(batch.shardId);
                Futures.addCallback(awaitViews(batch), _ -> sendBatch(batch, 1));
            }
        }
    }

    private void sendBatch(Batch batch, int attempt) {
        long sentVersion = plan.catalogVersion();
        long sentNanos = session.lane().loop().nowNanos();
        BatchTransaction.commitBatch(session, plan, parameters, batch.rows, write.getRemoteParentIds(), result -> {
            window.recordLatency(session.lane().loop().nowNanos() - sentNanos);
            session.token().addResult(result);
            SqlError failure = result.error();
            if (failure == null) {
                committedRowCount += result.statements().stream()
                        .mapToLong(StatementResult::rowCount)
                        .sum();
            }
            if (failure != null && TransactionLimits.isExceeded(failure) && divideBatch(batch)) {
                completeBatch(batch, null);
                return;
            }
            if (failure == null
                    || !isRetryable(batch, result, failure)
                    || attempt == MAX_ATTEMPT_COUNT
                    || error != null) {
                completeBatch(batch, failure);
                return;
            }
            Futures.addCallback(
                    Futures.call(() -> result.isStalePlan() ? replan(sentVersion) : session.sleep(RETRY_DELAY_NANOS)),
                    cause -> {
                        if (cause == null) {
                            sendBatch(batch, attempt + 1);
                        } else {
                            completeBatch(batch, Futures.toSqlError(cause));
                        }
                    });
        });
    }

    /** Replaces a batch that exceeds a transaction by smaller ones. Only a value that does so alone is divided. */
    private boolean divideBatch(Batch batch) {
        if (!(batch.rows instanceof BatchRows.InMemory(ParameterBatch rows))) {
            hasDividedValue = true;
            mustDivideSpilledRows = true;
            return true;
        }
        if (rows.listShardKeys().size() == 1) {
            if (rows.rowCount() < 2
                    || rows.sizeBytes() <= session.lane().resources().tuning().bulkBatchBytes()) {
                return false;
            }
            hasDividedValue = true;
        }
        queue.addAll(
                0,
                rows.splitInHalves().stream()
                        .map(half -> new Batch(batch.shardId, new BatchRows.InMemory(half)))
                        .toList());
        pendingBytes += rows.sizeBytes();
        return true;
    }

    private LoopFuture<Void> replan(long staleVersion) {
        return session.schema()
                .tableLocks()
                .awaitWritableCatalog(staleVersion, write)
                .thenCompose(catalog -> SessionWork.compute(session, () -> write.replanRemainingRows(catalog)))
                .thenAccept(newPlan -> {
                    // The computations of several batches can finish in any order.
                    if (newPlan.catalogVersion() > plan.catalogVersion()) {
                        plan = newPlan;
                    }
                });
    }

    private void completeBatch(Batch batch, @Nullable SqlError failure) {
        if (failure != null) {
            error = PartialCommits.chooseError(error, failure);
        }
        busyShards.clear(batch.shardId);
        pendingBytes -= batch.rows.getSizeBytes();
        sendQueuedBatches();
        LoopFuture<Void> reply = nextReply;
        nextReply = new LoopFuture<>();
        reply.complete(null);
    }

    /** A batch that shares a lock of the session's transaction cannot outlive that transaction. */
    private boolean isRetryable(Batch batch, ShardResult result, SqlError failure) {
        return result.isStalePlan()
                || failure.equals(ShardResult.SCHEMA_CHANGED)
                || (failure.sqlState().equals(SqlState.SERIALIZATION_FAILURE)
                        && session.coordinator()
                                .rows()
                                .listLocks(batch.rows.listShardKeys())
                                .isEmpty())
                || failure.sqlState().equals(SqlState.INSUFFICIENT_RESOURCES);
    }

    private LoopFuture<Void> awaitViews(Batch batch) {
        return session.cancellation()
                .awaitCompletion(
                        session.lane().bulkWritePacer().admit(IntSet.of(plan.tableId()), batch.rows.getSizeBytes()));
    }
}
