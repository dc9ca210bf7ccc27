package io.lockstep.gateway.write;

import com.google.common.collect.ContiguousSet;
import com.google.common.primitives.Ints;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.query.RowSources;
import io.lockstep.gateway.session.LoopShare;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.gateway.transaction.RowParticipant;
import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.gateway.transaction.WriteOutcome;
import io.lockstep.pgwire.SessionMemory;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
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
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a write once for each row of a stream. The rows join the session's transaction, unless they are many and may commit in batches, through
 * a {@link BulkWriter}. They may if the statement is its whole transaction under {@code per_key}, or if it loads a table whose rows a rollback discards.
 */
final class RowStreamWriter {

    private static final int UNITS_PER_ROW = 1000;

    private static final long BUFFER_BYTES = 4 << 20;

    /** Keeps most rows from touching the memory pool, which all loops share. */
    static final long MEMORY_STEP_BYTES = 8 << 10;

    /** After the first request, larger ones keep the number of the transaction's parts low. */
    private static final int LATER_BUFFER_FACTOR = 4;

    /** The size of a transaction of {@link #commitsInParts}, in first buffers. */
    private static final int BUFFERS_PER_PART = 8;

    /** A narrow value counts as this much of a buffer. */
    private static final int MIN_BYTES_PER_VALUE = 16;

    /** Each call has a copy of the parameters. Larger ones go to each shard once, instead of with each shard key value. */
    private static final int MAX_REPEATED_PARAMETER_BYTES = 4 << 10;

    private record BufferedRow(ByteKey shardKey, byte[] fields, long sizeBytes) {}

    private final Session session;
    private final SessionMemory.Allocation memory;
    private final PreparedWrite write;

    private final byte[] parameters;
    private final @Nullable LockingWrite locking;
    private final SourceRow row;
    private final boolean isHiddenLoad;
    private final boolean allowsBulk;

    /** Whether a large statement with global constraints, which a {@link BulkWriter} cannot enforce, commits as several transactions. */
    private final boolean commitsInParts;

    private final int maxBufferedRows;
    private final List<BufferedRow> buffer = new ArrayList<>();
    private final List<ShardCall> calls = new ArrayList<>();
    /** A key of each part whose last call left the statement open. */
    private final Set<ByteKey> openKeys = new LinkedHashSet<>();

    /** A key of each part that has a call. */
    private final Set<ByteKey> writtenKeys = new LinkedHashSet<>();

    private Consumer<Set<ByteKey>> queueListener = _ -> {};

    private final @Nullable UpsertKeys upsertKeys;
    private final GlobalUpsert.@Nullable Execution globalUpsert;
    /** Whether the rows of one shard key value affect each other, so that a bulk write must not divide them. */
    private final boolean keepsKeysWhole;
    /** Whether an upsert has duplicates that only a shard can accept or refuse, so that it cannot be a bulk write. */
    private boolean hasUncheckedDuplicates;

    private long bufferedBytes;
    private long partRowCount;
    private long partBytes;
    private long committedRowCount;
    private boolean hasEndedPart;
    private @Nullable BulkWriter bulkWriter;

    /** {@code parameters} has those of the {@code statementParameters} that the write plan reads. */
    RowStreamWriter(
            Session session,
            PreparedWrite write,
            Object[] statementParameters,
            byte[] parameters,
            @Nullable LockingWrite locking,
            boolean isSingleStatement) {
        this.locking = locking;
        this.session = session;
        this.memory = session.connection().memory().createAllocation("the rows of a write");
        this.write = write;

        this.parameters = parameters;
        boolean isPerKey = session.settings().isPerKey();
        // A batch cannot reference a row of a later one.
        this.isHiddenLoad = write.isInsert()
                && session.coordinator().hidesRowsOf(write.tableId())
                && (isPerKey || !write.referencesOwnTable());
        GlobalUpsert upsert = write.globalUpsert();
        this.globalUpsert = upsert == null ? null : upsert.start(session);
        boolean defersKeys = !isSingleStatement && write.deferKeys(session);
        boolean isDivisible = (isHiddenLoad || (isPerKey && isSingleStatement))
                && !defersKeys
                && !write.returnsRows()
                && session.transaction().isolation().allowsSeveralKeys();
        this.allowsBulk = isDivisible && !write.needsResults();
        // Without a sort, only distinct shard key values keep the rows of each in one transaction.
        this.commitsInParts = isDivisible
                && write.needsResults()
                && !write.isPart()
                && locking == null
                && !write.mayAffectRowTwice()
                && (isHiddenLoad || !write.canRepeatShardKey());
        this.upsertKeys = allowsBulk ? write.createUpsertKeys() : null;
        this.row = new SourceRow(session, write, statementParameters, parameters, upsertKeys);
        this.keepsKeysWhole = write.hasDependentRows() || (upsertKeys != null && !upsertKeys.isDuplicateAlwaysError());

        TuningConfig tuning = session.lane().resources().tuning();
        this.maxBufferedRows = allowsBulk && !isHiddenLoad ? tuning.autocommitBufferRows() : tuning.blockBufferRows();
    }

    /** Unless rows commit in batches, {@code onQueued} gets a key of each written part after the last write, and may add calls. */
    LoopFuture<WriteOutcome> writeAll(RowSource source, Consumer<Set<ByteKey>> onQueued) {
        queueListener = onQueued;
        LoopShare loopShare = new LoopShare(session);
        return RowSources.forEachPage(session, source, rows -> addPage(new RowPage(rows, false), loopShare))
                .thenCompose(_ -> finish())
                .exceptionallyCompose(this::abort);
    }

    LoopFuture<WriteOutcome> writePackedRows(Iterable<byte[]> rows) {
        LoopShare loopShare = new LoopShare(session);
        return Futures.forEach(rows, packed -> {
                    startRow().writeBytes(packed);
                    return finishRow().thenCompose(_ -> loopShare.finishStep(UNITS_PER_ROW));
                })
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
        if (globalUpsert != null) {
            return globalUpsert.finish();
        }
        if (hasEndedPart) {
            return commitPart().thenApply(_ -> recordCommit(List.of(), committedRowCount));
        }
        BulkWriter bulk = bulkWriter;
        if (bulk == null) {
            // If only the shards can find a refused change of a key, one transaction makes that refusal precede every
            // commit.
            return canStartBulkWrite() && buffer.size() >= maxBufferedRows && !write.mayChangeShardKey()
                    ? startBulkWrite().thenCompose(_ -> finish())
                    : finishInTransaction();
        }
        return finishInTransaction()
                .thenCompose(_ -> getRows().flush())
                .thenCompose(_ -> bulk.finish())
                .thenCompose(_ -> session.token().awaitVisibility())
                .thenApply(_ -> recordCommit(calls, bulk.committedRowCount()));
    }

    private WriteOutcome recordCommit(List<ShardCall> openCalls, long rowCount) {
        if (rowCount > 0 && !isHiddenLoad) {
            session.coordinator().recordCommittedRows();
        }
        return new CombinedOutcome(openCalls, rowCount);
    }

    /** A hidden load stays in its transaction if that has written a visible table. */
    private LoopFuture<Void> commitPart() {
        hasEndedPart = true;
        partRowCount = 0;
        partBytes = 0;
        return finishInTransaction()
                .thenCompose(outcome -> (isHiddenLoad
                                ? session.coordinator().prepareBulkWrite()
                                : session.coordinator().commitStatementPart())
                        .thenRun(() -> {
                            committedRowCount += outcome.countRows();
                            calls.clear();
                        }));
    }

    /** Waits for the batches in flight, then fails with {@code failure} and the number of committed rows. */
    <T> LoopFuture<T> abort(Throwable failure) {
        memory.release();
        if (hasEndedPart) {
            return LoopFuture.failedFuture(new SqlException(BatchQueue.describeFailure(
                    Futures.toSqlError(failure), isHiddenLoad, committedRowCount, /* hasDividedValue= */ false)));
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
        if (globalUpsert != null) {
            return globalUpsert.addRow(Arrays.copyOf(row.array(), row.offset() + row.length()));
        }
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
        if (bulkWriter != null
                && (!getRows().isActive() || !getRows().hasWritesUnder(new ByteKey(row.getShardKey())))) {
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
        partBytes += sizeBytes;
        if (commitsInParts
                && (++partRowCount == (long) BUFFERS_PER_PART * maxBufferedRows || partBytes >= BUFFER_BYTES)) {
            return commitPart();
        }
        boolean defersBulkWrite = canStartBulkWrite() && (keepsKeysWhole || write.mayChangeShardKey());
        if (bufferedBytes < BUFFER_BYTES
                && (buffer.size() < maxBufferedRows * (calls.isEmpty() ? 1 : LATER_BUFFER_FACTOR) || defersBulkWrite)) {
            return LoopFuture.DONE;
        }
        if (canStartBulkWrite()) {
            return startBulkWrite();
        }
        enqueueBuffer(false);
        session.coordinator().recordScriptStatement();
        return getRows().flush();
    }

    private boolean canStartBulkWrite() {
        return allowsBulk && !hasUncheckedDuplicates && bulkWriter == null;
    }

    private LoopFuture<Void> startBulkWrite() {
        if (locking != null) {
            locking.releaseSearchedKeys();
        }

        session.recordProgress();
        BulkWriter bulk = new BulkWriter(session, write, parameters);
        bulkWriter = bulk;
        return session.coordinator()
                .prepareBulkWrite()
                .thenCompose(_ -> session.token().awaitCoverage())
                .thenCompose(_ -> Futures.forEach(
                        buffer,
                        buffered -> getRows().hasWritesUnder(buffered.shardKey)
                                ? LoopFuture.DONE
                                : bulk.addRow(buffered.shardKey.bytes(), buffered.fields, 0, buffered.fields.length)))
                .thenRun(() -> {
                    buffer.removeIf(buffered -> !getRows().hasWritesUnder(buffered.shardKey));
                    bufferedBytes =
                            buffer.stream().mapToLong(BufferedRow::sizeBytes).sum();
                });
    }

    private LoopFuture<WriteOutcome> finishInTransaction() {
        return enqueueLastCalls().thenCompose(_ -> {
            if (bulkWriter == null && !hasEndedPart) {
                queueListener.accept(writtenKeys);
            }
            writtenKeys.clear();
            return write.finishCalls(session, calls);
        });
    }

    private LoopFuture<Void> enqueueLastCalls() {
        if (!mayHaveParentInOtherPart()) {
            enqueueBuffer(true);
            closeStatement();
            return LoopFuture.DONE;
        }
        // The references are checked at the end of the statement, when every part has its rows.
        enqueueBuffer(false);
        return getRows().flush().thenCompose(_ -> {
            closeStatement();
            return getRows().flushChildren(write.getRemoteParentIds());
        });
    }

    private boolean mayHaveParentInOtherPart() {
        int[] parentIds = write.getRemoteParentIds();
        boolean hasChangedParents = getRows().mayHaveChangedParents(parentIds)
                || (write.isInsert() && Ints.contains(parentIds, write.tableId()));
        return hasChangedParents
                && Stream.concat(
                                        getRows().getLockedKeys().stream(),
                                        buffer.stream().map(BufferedRow::shardKey))
                                .distinct()
                                .limit(2)
                                .count()
                        > 1;
    }

    private void closeStatement() {
        openKeys.forEach(key -> enqueueCall(key, new byte[0], false));
        openKeys.clear();
    }

    /** Makes one call for each part or, to keep RETURNING rows in the order of the source, for each run of rows of one part. */
    private void enqueueBuffer(boolean endsStatement) {
        checkBufferedKeys();
        session.recordProgress();
        boolean needsFewCalls = !write.isInsert()
                && parameters.length > MAX_REPEATED_PARAMETER_BYTES
                && buffer.size() > WriteLocks.MAX_KEY_COUNT;
        if (needsFewCalls) {
            getRows().groupNextKeys();
        }
        List<Map.Entry<ByteKey, ByteWriter>> runs = new ArrayList<>();
        Map<ByteKey, ByteWriter> openRuns = new HashMap<>();
        for (BufferedRow buffered : buffer) {
            ByteKey partKey = session.transaction().addKey(buffered.shardKey);
            if (write.returnsRows() && !needsFewCalls && !openRuns.containsKey(partKey)) {
                openRuns.clear();
            }
            openRuns.computeIfAbsent(partKey, _ -> {
                        runs.add(Map.entry(partKey, new ByteWriter()));
                        return runs.getLast().getValue();
                    })
                    .writeLengthPrefixed(buffered.fields);
        }
        Map<ByteKey, ByteWriter> lastRuns = new HashMap<>();
        runs.forEach(run -> lastRuns.put(run.getKey(), run.getValue()));
        for (Map.Entry<ByteKey, ByteWriter> run : runs) {
            boolean isPartial = !endsStatement || !run.getValue().equals(lastRuns.get(run.getKey()));
            enqueueCall(run.getKey(), run.getValue().toByteArray(), isPartial);
            if (isPartial) {
                openKeys.add(run.getKey());
            } else {
                openKeys.remove(run.getKey());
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
        writtenKeys.add(shardKey);
        calls.add(write.createRowsCall(parameters, packedRows, isPartial));
        session.transaction().enqueue(shardKey, calls.getLast());
    }

    private RowParticipant getRows() {
        return session.coordinator().rows();
    }
}
