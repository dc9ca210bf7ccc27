package io.lockstep.gateway.write;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.query.RowSources;
import io.lockstep.gateway.query.StatementContext;
import io.lockstep.gateway.session.LoopShare;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.Transaction;
import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.pgwire.SessionMemory;
import io.lockstep.protocol.shard.ShardStatement;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.PackedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs a write once for each row of a stream. The rows join the session's transaction, except that a large
 * {@code per_key} statement is handed to a {@link BulkWriter}, which commits as it goes.
 */
final class RowStreamWriter {

    private static final int UNITS_PER_ROW = 1000;

    private static final long BUFFER_BYTES = 4 << 20;

    /** With {@link #MAX_TRANSACTION_BYTES_PER_KEY}, the size of a bulk write that safely fits into one transaction. */
    private static final int MAX_TRANSACTION_KEY_COUNT = 8192;

    private static final long MAX_TRANSACTION_BYTES_PER_KEY = TuningConfig.DEFAULT.bulkBatchBytes();

    private record KeyedRow(ByteKey shardKey, Object[] values) {}

    private record RowKeys(ByteKey shardKey, OptionalLong conflictKeyHash) {}

    private final Session session;
    private final SessionMemory.Allocation memory;
    private final PreparedWrite write;
    private final Object[] parameters;
    private final boolean allowsBulk;
    private final int maxBufferedRows;
    private final List<KeyedRow> buffer = new ArrayList<>();
    private final List<ShardCall> calls = new ArrayList<>();
    /** The shard key values whose last call left the statement open. */
    private @Nullable Set<ByteKey> openKeys;

    private final @Nullable UpsertKeys upsertKeys;
    /** Whether the rows of one shard key value affect each other, so that a bulk write must not divide them. */
    private final boolean keepsKeysWhole;
    /** Whether an upsert has duplicates that only a shard can accept or refuse, so that it cannot be a bulk write. */
    private boolean hasUncheckedDuplicates;

    private long bufferedBytes;
    private @Nullable BulkWriter bulkWriter;

    RowStreamWriter(Session session, PreparedWrite write, Object[] parameters) {
        this.session = session;
        this.memory = session.connection().memory().createAllocation("the rows of a write");
        this.write = write;
        this.parameters = parameters;
        this.upsertKeys = session.settings().isPerKey() ? write.createUpsertKeys() : null;
        this.keepsKeysWhole = write.hasDependentRows() || (upsertKeys != null && !upsertKeys.isDuplicateAlwaysError());
        this.allowsBulk = session.settings().isPerKey() && !write.returnsRows();
        TuningConfig tuning = session.lane().resources().tuning();
        this.maxBufferedRows = allowsBulk && !session.coordinator().isInBlock()
                ? tuning.autocommitBufferRows()
                : tuning.blockBufferRows();
    }

    LoopFuture<WriteOutcome> writeAll(RowSource source) {
        LoopShare loopShare = new LoopShare(session);
        return RowSources.forEachPage(
                        session,
                        source,
                        rows -> Futures.forEach(
                                rows, row -> addRow(row).thenCompose(_ -> loopShare.finishStep(UNITS_PER_ROW))))
                .thenCompose(_ -> finish())
                .exceptionallyCompose(this::abort);
    }

    /** Adds a row. Wait for the result before adding the next. */
    LoopFuture<Void> addRow(Object[] sourceRow) {
        Object[] allParameters = write.extendParameters(parameters, sourceRow);
        LoopFuture<Void> computation = write.computeParameters(session, allParameters);
        return computation.hasSucceeded()
                ? routeRow(allParameters)
                : computation.thenCompose(_ -> routeRow(allParameters));
    }

    LoopFuture<WriteOutcome> finish() {
        memory.release();
        BulkWriter bulk = bulkWriter;
        if (bulk == null) {
            if (!canStartBulkWrite() || buffer.size() < maxBufferedRows) {
                return finishInTransaction();
            }
            return !write.canCheckKeyChanges() && fitsOneTransaction()
                    ? commitBufferInOneTransaction()
                    : startBulkWrite().thenCompose(_ -> finish());
        }
        return bulk.finish().thenCompose(_ -> session.token().awaitVisibility()).thenApply(_ -> {
            session.coordinator().recordEarlyRowCommit();
            return new WriteOutcome(List.of(), bulk.committedRowCount());
        });
    }

    /** Waits for the batches in flight, then fails with {@code failure} and the number of committed rows. */
    <T> LoopFuture<T> abort(Throwable failure) {
        memory.release();
        return bulkWriter == null ? LoopFuture.failedFuture(failure) : bulkWriter.abort(Futures.toSqlError(failure));
    }

    private LoopFuture<Void> routeRow(Object[] allParameters) {
        StatementContext context = new StatementContext(session, allParameters);
        return context.evaluate(() -> new RowKeys(
                        write.encodeShardKey(context),
                        upsertKeys == null ? OptionalLong.empty() : upsertKeys.computeKeyHash(context)))
                .thenCompose(keys -> routeRow(allParameters, keys.shardKey(), keys.conflictKeyHash()));
    }

    private LoopFuture<Void> routeRow(Object[] allParameters, ByteKey shardKey, OptionalLong conflictKeyHash) {
        memory.resize(bufferedBytes
                + (bulkWriter == null ? 0 : bulkWriter.pendingBytes())
                + (upsertKeys == null ? 0 : upsertKeys.estimateBytes()));
        if (upsertKeys != null && upsertKeys.addKey(conflictKeyHash)) {
            if (bulkWriter != null || upsertKeys.isDuplicateAlwaysError()) {
                throw new SqlException(WritePlan.OnConflict.DUPLICATE_ROW);
            }
            hasUncheckedDuplicates = true;
        }
        Object[] values = parameters.length == 0
                ? allParameters
                : Arrays.copyOfRange(allParameters, parameters.length, allParameters.length);
        if (bulkWriter != null) {
            return bulkWriter.addRow(shardKey.bytes(), values);
        }
        buffer.add(new KeyedRow(shardKey, values));
        bufferedBytes += ShardStatement.estimateBytes(values);
        boolean defersBulkWrite = canStartBulkWrite() && (keepsKeysWhole || !write.canCheckKeyChanges());
        if (bufferedBytes < BUFFER_BYTES && (buffer.size() < maxBufferedRows || defersBulkWrite)) {
            return LoopFuture.DONE;
        }
        if (canStartBulkWrite()) {
            return startBulkWrite();
        }
        enqueueBuffer(false);
        return session.coordinator().rows().flush();
    }

    private boolean canStartBulkWrite() {
        return allowsBulk && !hasUncheckedDuplicates;
    }

    private boolean fitsOneTransaction() {
        Map<ByteKey, Long> bytesByKey = new HashMap<>();
        int maxKeyCount = MAX_TRANSACTION_KEY_COUNT
                - session.coordinator().rows().getLockedKeys().size();
        return buffer.stream()
                .allMatch(row -> bytesByKey.merge(row.shardKey, ShardStatement.estimateBytes(row.values), Long::sum)
                                <= MAX_TRANSACTION_BYTES_PER_KEY
                        && bytesByKey.size() <= maxKeyCount);
    }

    /** Runs a bulk write whose key changes only the shards can find, so that their refusal precedes all its commits. */
    private LoopFuture<WriteOutcome> commitBufferInOneTransaction() {
        Transaction transaction = session.transaction();
        transaction.isolation().checkSecondKey();
        session.recordProgress();
        return session.coordinator()
                .commitWritesEarly()
                .thenCompose(_ -> finishInTransaction())
                .thenCompose(
                        outcome -> session.coordinator().commitWritesEarly().thenApply(_ -> outcome));
    }

    private LoopFuture<Void> startBulkWrite() {
        session.transaction().isolation().checkSecondKey();
        return write.checkKeyChanges(session, parameters).thenCompose(_ -> moveBufferToBulkWriter());
    }

    private LoopFuture<Void> moveBufferToBulkWriter() {
        session.recordProgress();
        if (keepsKeysWhole) {
            buffer.sort(Comparator.comparing(row -> row.shardKey.bytes(), Arrays::compareUnsigned));
        }
        BulkWriter bulk = new BulkWriter(session, write, parameters, keepsKeysWhole ? BUFFER_BYTES : 0);
        bulkWriter = bulk;
        // The batches would otherwise wait for the transaction's own locks.
        return session.coordinator()
                .commitWritesEarly()
                .thenCompose(_ -> session.token().awaitCoverage(false))
                .thenCompose(_ -> Futures.forEach(buffer, row -> bulk.addRow(row.shardKey.bytes(), row.values)))
                .thenRun(buffer::clear);
    }

    private LoopFuture<WriteOutcome> finishInTransaction() {
        enqueueBuffer(true);
        if (openKeys != null) {
            List.copyOf(openKeys).forEach(key -> enqueueCall(key, new byte[0], false));
        }
        WriteOutcome outcome = new WriteOutcome(calls, 0);
        // The keys commit separately, so a refusal by one shard must precede all commits.
        return session.settings().isPerKey() && (write.mayChangeImmutableKey() || keepsKeysWhole)
                ? session.coordinator().rows().flush().thenApply(_ -> outcome)
                : LoopFuture.completedFuture(outcome);
    }

    /** Makes one call of each run of equal keys, which keeps RETURNING rows in the order of the source. */
    private void enqueueBuffer(boolean hasLastRow) {
        session.recordProgress();
        ByteWriter packedRows = new ByteWriter();
        for (int i = 0; i < buffer.size(); i++) {
            KeyedRow row = buffer.get(i);
            PackedRows.append(packedRows, row.values);
            boolean endsBuffer = i + 1 == buffer.size();
            if (endsBuffer || !buffer.get(i + 1).shardKey.equals(row.shardKey)) {
                enqueueCall(row.shardKey, packedRows.toByteArray(), !endsBuffer || !hasLastRow);
                packedRows.reset();
            }
        }
        buffer.clear();
        bufferedBytes = 0;
    }

    private void enqueueCall(ByteKey shardKey, byte[] packedRows, boolean isPartial) {
        calls.add(write.createRowsCall(parameters, packedRows, isPartial));
        session.transaction().enqueue(shardKey, calls.getLast());
        if (isPartial) {
            openKeys = Objects.requireNonNullElseGet(openKeys, LinkedHashSet::new);
            openKeys.add(shardKey);
        } else if (openKeys != null) {
            openKeys.remove(shardKey);
        }
    }
}
