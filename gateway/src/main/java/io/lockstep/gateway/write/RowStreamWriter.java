package io.lockstep.gateway.write;

import com.google.common.collect.ContiguousSet;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.query.RowSources;
import io.lockstep.gateway.session.LoopShare;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.gateway.transaction.WriteOutcome;
import io.lockstep.pgwire.SessionMemory;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.executor.RowPage;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.packed.MeteredRows;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.storage.ByteKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs a write once for each row of a stream. The rows join the session's transaction, except that a large
 * {@code per_key} statement hands those under values that the transaction has not written to a {@link BulkWriter}, which
 * commits them in batches.
 */
final class RowStreamWriter {

    private static final int UNITS_PER_ROW = 1000;

    private static final long BUFFER_BYTES = 4 << 20;

    /** Keeps most rows from touching the memory pool, which all loops share. */
    static final long MEMORY_STEP_BYTES = 8 << 10;

    /** With {@link #MAX_TRANSACTION_BYTES_PER_KEY}, the size of a bulk write that safely fits into one transaction. */
    private static final int MAX_TRANSACTION_KEY_COUNT = 8192;

    private static final long MAX_TRANSACTION_BYTES_PER_KEY = TuningConfig.DEFAULT.bulkBatchBytes();

    /** A narrow value counts as this much of a buffer. */
    private static final int MIN_BYTES_PER_VALUE = 16;

    private record BufferedRow(ByteKey shardKey, byte[] fields, long sizeBytes) {}

    private final Session session;
    private final SessionMemory.Allocation memory;
    private final PreparedWrite write;
    private final Object[] statementParameters;
    private final byte[] parameters;
    private final @Nullable LockingWrite locking;
    private final SourceRow row;
    private final boolean isUncommittableMove;
    private final boolean allowsBulk;
    private final int maxBufferedRows;
    private final List<BufferedRow> buffer = new ArrayList<>();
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

    /** The values that the transaction had written when the bulk write began. Their rows must commit with those writes. */
    private Set<ByteKey> writtenKeys = Set.of();

    /** {@code parameters} has those of the {@code statementParameters} that the write plan reads. */
    RowStreamWriter(
            Session session,
            PreparedWrite write,
            Object[] statementParameters,
            byte[] parameters,
            @Nullable LockingWrite locking) {
        this.locking = locking;
        this.session = session;
        this.memory = session.connection().memory().createAllocation("the rows of a write");
        this.write = write;
        this.statementParameters = statementParameters;
        this.parameters = parameters;
        this.upsertKeys = session.settings().isPerKey() ? write.createUpsertKeys() : null;
        this.row = new SourceRow(session, write, statementParameters, parameters, upsertKeys);
        this.keepsKeysWhole = write.hasDependentRows() || (upsertKeys != null && !upsertKeys.isDuplicateAlwaysError());
        this.isUncommittableMove =
                session.settings().isPerKey() && session.coordinator().isLastWriteUncommittable();
        this.allowsBulk = session.settings().isPerKey() && !write.returnsRows() && !isUncommittableMove;
        TuningConfig tuning = session.lane().resources().tuning();
        this.maxBufferedRows = allowsBulk && !session.coordinator().isInBlock()
                ? tuning.autocommitBufferRows()
                : tuning.blockBufferRows();
    }

    LoopFuture<WriteOutcome> writeAll(RowSource source) {
        LoopShare loopShare = new LoopShare(session);
        return RowSources.forEachPage(session, source, rows -> addPage(new RowPage(rows, false), loopShare))
                .thenCompose(_ -> finish())
                .exceptionallyCompose(this::abort);
    }

    /** Returns the destination of the next row's fields. It may be called off the loop, and again to start over. */
    ByteWriter startRow() {
        return row.startFields();
    }

    /** Adds the row that was written since {@link #startRow}. Wait for the result before starting the next. */
    LoopFuture<Void> finishRow() {
        LoopFuture<Void> completion = row.computeParametersAndKeys();
        return completion.hasSucceeded() ? routeRow() : completion.thenCompose(_ -> routeRow());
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
        return finishInTransaction()
                .thenCompose(_ -> session.coordinator().rows().flush())
                .thenCompose(_ -> bulk.finish())
                .thenCompose(_ -> session.token().awaitVisibility())
                .thenApply(_ -> {
                    if (bulk.committedRowCount() > 0) {
                        session.coordinator().recordEarlyRowCommit();
                    }
                    return new CombinedOutcome(calls, bulk.committedRowCount());
                });
    }

    /** Waits for the batches in flight, then fails with {@code failure} and the number of committed rows. */
    <T> LoopFuture<T> abort(Throwable failure) {
        memory.release();
        if (isUncommittableMove && Futures.hasSqlState(failure, SqlState.PROGRAM_LIMIT_EXCEEDED)) {
            return LoopFuture.failedFuture(
                    new SqlException(
                            Futures.toSqlError(failure)
                                    .withHint(
                                            "Run COMMIT before this statement. It cannot commit in batches while a rollback could discard a copy of its rows.")));
        }
        return bulkWriter == null ? LoopFuture.failedFuture(failure) : bulkWriter.abort(Futures.toSqlError(failure));
    }

    private LoopFuture<Void> addPage(RowPage page, LoopShare loopShare) {
        return Futures.forEach(
                ContiguousSet.closedOpen(0, page.rows().size()),
                index -> SessionWork.run(session, () -> MeteredRows.writeRow(startRow(), page.decodeRow(index)))
                        .thenCompose(_ -> finishRow())
                        .thenCompose(_ -> loopShare.finishStep(UNITS_PER_ROW)));
    }

    private LoopFuture<Void> routeRow() {
        long heldBytes = bufferedBytes
                + (bulkWriter == null ? 0 : bulkWriter.pendingBytes())
                + (upsertKeys == null ? 0 : upsertKeys.estimateBytes());
        memory.resize(heldBytes - heldBytes % MEMORY_STEP_BYTES);
        if (upsertKeys != null && upsertKeys.addKey(row.getConflictKeyHash())) {
            if (bulkWriter != null || upsertKeys.isDuplicateAlwaysError()) {
                throw new SqlException(WritePlan.OnConflict.DUPLICATE_ROW);
            }
            hasUncheckedDuplicates = true;
        }
        if (bulkWriter != null && (writtenKeys.isEmpty() || !writtenKeys.contains(new ByteKey(row.getShardKey())))) {
            LoopFuture<Void> capacity = bulkWriter.addRow(row.getShardKey(), row.array(), row.offset(), row.length());
            row.releaseFields();
            return capacity;
        }
        long sizeBytes = Math.max(row.length(), (long) MIN_BYTES_PER_VALUE * row.countFields());
        buffer.add(new BufferedRow(
                new ByteKey(row.getShardKey()),
                Arrays.copyOfRange(row.array(), row.offset(), row.offset() + row.length()),
                sizeBytes));
        bufferedBytes += sizeBytes;
        row.releaseFields();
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
        return allowsBulk && !hasUncheckedDuplicates && bulkWriter == null;
    }

    private boolean fitsOneTransaction() {
        Map<ByteKey, Long> bytesByKey = new HashMap<>();
        int maxKeyCount = MAX_TRANSACTION_KEY_COUNT
                - session.coordinator().rows().getLockedKeys().size();
        return buffer.stream()
                .allMatch(buffered -> bytesByKey.merge(buffered.shardKey, buffered.sizeBytes, Long::sum)
                                <= MAX_TRANSACTION_BYTES_PER_KEY
                        && bytesByKey.size() <= maxKeyCount);
    }

    /** Runs a bulk write whose key changes only the shards can find, so that their refusal precedes all its commits. */
    private LoopFuture<WriteOutcome> commitBufferInOneTransaction() {
        checkBufferedKeys();
        session.transaction().isolation().checkSecondKey();
        // Committing frees the transaction's limit of values for later statements, but must not include earlier writes.
        boolean hasEarlierWrites = session.coordinator().rows().hasWrites();
        return finishInTransaction()
                .thenCompose(outcome -> hasEarlierWrites
                        ? LoopFuture.completedFuture(outcome)
                        : session.coordinator().commitWritesEarly().thenApply(_ -> outcome));
    }

    private LoopFuture<Void> startBulkWrite() {
        session.transaction().isolation().checkSecondKey();
        if (locking != null) {
            locking.releaseSearchedKeys();
        }
        return write.checkKeyChanges(session, statementParameters).thenCompose(_ -> moveBufferToBulkWriter());
    }

    private LoopFuture<Void> moveBufferToBulkWriter() {
        session.recordProgress();
        BulkWriter bulk = new BulkWriter(session, write, parameters);
        bulkWriter = bulk;
        return session.coordinator()
                .prepareBulkWrite(
                        write.listRemoteParentIds(), session.transaction().mayLastWriteRemoveOriginals())
                .thenRun(() -> writtenKeys = session.coordinator().rows().findWrittenKeys())
                .thenCompose(_ -> session.token().awaitCoverage(false))
                .thenCompose(_ -> Futures.forEach(
                        buffer,
                        buffered -> writtenKeys.contains(buffered.shardKey)
                                ? LoopFuture.DONE
                                : bulk.addRow(buffered.shardKey.bytes(), buffered.fields, 0, buffered.fields.length)))
                .thenRun(() -> {
                    buffer.removeIf(buffered -> !writtenKeys.contains(buffered.shardKey));
                    bufferedBytes =
                            buffer.stream().mapToLong(BufferedRow::sizeBytes).sum();
                });
    }

    private LoopFuture<WriteOutcome> finishInTransaction() {
        enqueueBuffer(true);
        if (openKeys != null) {
            List.copyOf(openKeys).forEach(key -> enqueueCall(key, new byte[0], false));
        }
        WriteOutcome outcome = new CombinedOutcome(calls, 0);
        // The keys commit separately, so a refusal by one shard must precede all commits.
        return session.settings().isPerKey() && (write.mayChangeImmutableKey() || keepsKeysWhole)
                ? session.coordinator().rows().flush().thenApply(_ -> outcome)
                : LoopFuture.completedFuture(outcome);
    }

    /** Makes one call of each run of equal keys, which keeps RETURNING rows in the order of the source. */
    private void enqueueBuffer(boolean hasLastRow) {
        checkBufferedKeys();
        session.recordProgress();
        ByteWriter packedRows = new ByteWriter();
        for (int i = 0; i < buffer.size(); i++) {
            BufferedRow buffered = buffer.get(i);
            packedRows.writeLengthPrefixed(buffered.fields);
            boolean endsBuffer = i + 1 == buffer.size();
            if (endsBuffer || !buffer.get(i + 1).shardKey.equals(buffered.shardKey)) {
                enqueueCall(buffered.shardKey, packedRows.toByteArray(), !endsBuffer || !hasLastRow);
                packedRows.reset();
            }
        }
        buffer.clear();
        bufferedBytes = 0;
    }

    private void checkBufferedKeys() {
        if (locking != null && calls.isEmpty() && bulkWriter == null) {
            locking.checkKeys(buffer.stream().map(BufferedRow::shardKey));
        }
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
