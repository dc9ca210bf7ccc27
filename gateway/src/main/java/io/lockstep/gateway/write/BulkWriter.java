package io.lockstep.gateway.write;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.BatchTransaction;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.gateway.transaction.PartialCommits;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.shard.ParameterBatch;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardResult;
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
 * Commits a stream of rows in batches per shard. Shards are written concurrently, but each gets its batches one at a
 * time, so the rows of one key are applied in order. They share a batch if they are {@link HeldRows} or consecutive.
 */
final class BulkWriter {

    private static final int MAX_QUEUED_BATCHES = 64;
    private static final long MIN_PENDING_LIMIT_BYTES = 12 << 20;
    private static final long MIN_FLUSH_BYTES = 512 << 10;
    private static final int MAX_ATTEMPT_COUNT = 100;
    private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

    private record Batch(int shardId, ParameterBatch rows) {}

    private final Session session;
    private final PreparedWrite write;
    private final byte[] parameters;
    private final @Nullable ParameterBatch[] openBatches;
    private final List<Batch> queue = new ArrayList<>();
    private final BitSet busyShards = new BitSet();
    private final BatchWindow window;
    private final long maxRunBytes;
    private final long maxPendingBytes;
    private @Nullable HeldRows heldRows;
    private ShardPlan plan;
    private long committedRowCount;
    private long pendingBytes;
    private @Nullable SqlError error;
    private LoopFuture<Void> nextReply = new LoopFuture<>();

    /**
     * Creates a writer that holds back up to {@code maxHeldBytes} of its first rows. Later, consecutive rows of one shard
     * key value stay in one batch until it has {@code maxRunBytes}.
     */
    BulkWriter(Session session, PreparedWrite write, byte[] parameters, long maxHeldBytes, long maxRunBytes) {
        this.maxRunBytes = maxRunBytes;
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
        this.heldRows = new HeldRows(openBatches.length, maxHeldBytes);
        this.plan = write.shardPlan();
    }

    long committedRowCount() {
        return committedRowCount;
    }

    LoopFuture<Void> addRow(byte[] shardKey, byte[] row, int offset, int length) {
        if (heldRows != null && heldRows.hasCapacity(length) && !isMemoryScarce(heldRows.sizeBytes())) {
            heldRows.addRow(shardKey, row, offset, length);
            return LoopFuture.DONE;
        }
        batchHeldRows();
        int shardId = KeyCodec.partitionOf(shardKey, openBatches.length);
        ParameterBatch batch = openBatches[shardId];
        if (batch != null
                && (batch.sizeBytes() < session.lane().resources().tuning().bulkBatchBytes()
                        || (batch.sizeBytes() < maxRunBytes && batch.endsWithKey(shardKey)))) {
            return addToBatch(batch, shardKey, row, offset, length);
        }
        sealBatch(shardId);
        ParameterBatch nextBatch = new ParameterBatch();
        openBatches[shardId] = nextBatch;
        return addToBatch(nextBatch, shardKey, row, offset, length)
                .thenCompose(_ -> awaitRepliesWhile(() -> queue.size() >= MAX_QUEUED_BATCHES));
    }

    /** Returns the size of the rows that have been added and not answered. */
    long pendingBytes() {
        return pendingBytes + (heldRows == null ? 0 : heldRows.sizeBytes());
    }

    private void batchHeldRows() {
        if (heldRows == null) {
            return;
        }
        List<List<ParameterBatch>> batchesByShardId =
                heldRows.createBatches(session.lane().resources().tuning().bulkBatchBytes());
        heldRows = null;
        for (int shardId = 0; shardId < openBatches.length; shardId++) {
            for (ParameterBatch batch : batchesByShardId.get(shardId)) {
                sealBatch(shardId);
                openBatches[shardId] = batch;
                pendingBytes += batch.sizeBytes();
            }
        }
    }

    private boolean isMemoryScarce(long bufferBytes) {
        return pendingBytes() > MIN_FLUSH_BYTES && session.connection().memory().isScarce(bufferBytes);
    }

    /** Waits for all pending rows if they are wide, or if the node is short of memory. */
    private LoopFuture<Void> addToBatch(ParameterBatch batch, byte[] shardKey, byte[] row, int offset, int length) {
        long previousBytes = batch.sizeBytes();
        batch.add(shardKey, row, offset, length);
        pendingBytes += batch.sizeBytes() - previousBytes;
        return pendingBytes > maxPendingBytes || isMemoryScarce(batch.sizeBytes()) ? finish() : LoopFuture.DONE;
    }

    LoopFuture<Void> finish() {
        batchHeldRows();
        IntStream.range(0, openBatches.length).forEach(this::sealBatch);
        return awaitRepliesWhile(() -> !busyShards.isEmpty());
    }

    <T> LoopFuture<T> abort(SqlError cause) {
        error = PartialCommits.chooseError(error, cause);
        return Futures.repeatWhile(() -> !busyShards.isEmpty(), () -> nextReply).thenApply(_ -> {
            SqlError finalError = requireNonNull(error);
            throw new SqlException(
                    committedRowCount == 0
                            ? finalError
                            : PartialCommits.describe(finalError, committedRowCount + " rows"));
        });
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
            queue.add(new Batch(shardId, batch));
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
        BatchTransaction.commitBatch(session, plan, parameters, batch.rows, result -> {
            window.recordLatency(session.lane().loop().nowNanos() - sentNanos);
            session.token().addResult(result);
            SqlError failure = result.error();
            if (failure == null) {
                committedRowCount += result.statements().getFirst().rowCount();
            }
            if (failure != null && requeueHalves(batch, failure)) {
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

    /** Divides a batch that was enlarged to keep a key whole, if it is too large for one transaction. */
    private boolean requeueHalves(Batch batch, SqlError failure) {
        if (!List.of(SqlState.PROGRAM_LIMIT_EXCEEDED, SqlState.OUT_OF_MEMORY).contains(failure.sqlState())
                || maxRunBytes == 0
                || batch.rows.rowCount() < 2
                || batch.rows.sizeBytes() <= session.lane().resources().tuning().bulkBatchBytes()) {
            return false;
        }
        queue.addAll(
                0,
                batch.rows.splitInHalves().stream()
                        .map(half -> new Batch(batch.shardId, half))
                        .toList());
        pendingBytes += batch.rows.sizeBytes();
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
        pendingBytes -= batch.rows.sizeBytes();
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
                        session.lane().bulkWritePacer().admit(IntSet.of(write.tableId()), batch.rows.sizeBytes()));
    }
}
