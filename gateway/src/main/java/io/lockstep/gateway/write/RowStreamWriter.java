package io.lockstep.gateway.write;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.query.RowSources;
import io.lockstep.gateway.query.StatementContext;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.ShardCall;
import io.lockstep.protocol.shard.ShardStatement;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.PackedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs a write once for each row of a stream. The rows join the session's transaction, except that a large
 * {@code per_key} statement is handed to a {@link BulkWriter}, which commits as it goes.
 */
final class RowStreamWriter {

    private static final long BUFFER_BYTES = 4 << 20;

    private record KeyedRow(ByteKey shardKey, Object[] values) {}

    private final Session session;
    private final PreparedWrite write;
    private final Object[] parameters;
    private final boolean allowsBulk;
    private final int maxBufferedRows;
    private final List<KeyedRow> buffer = new ArrayList<>();
    private final List<ShardCall> calls = new ArrayList<>();
    private final @Nullable UpsertKeys upsertKeys;
    private long bufferedBytes;
    private @Nullable BulkWriter bulkWriter;

    RowStreamWriter(Session session, PreparedWrite write, Object[] parameters) {
        this.session = session;
        this.write = write;
        this.parameters = parameters;
        this.upsertKeys = write.createUpsertKeys();
        this.allowsBulk = session.settings().isPerKey() && !write.returnsRows();
        TuningConfig tuning = session.lane().resources().tuning();
        this.maxBufferedRows = allowsBulk && !session.transaction().isInBlock()
                ? tuning.autocommitBufferRows()
                : tuning.blockBufferRows();
    }

    CompletableFuture<WriteOutcome> writeAll(RowSource source) {
        return RowSources.forEachPage(session, source, rows -> Futures.forEach(rows, this::addRow))
                .thenCompose(_ -> finish())
                .exceptionallyCompose(this::abort);
    }

    /** Adds a row. Wait for the result before adding the next. */
    CompletableFuture<Void> addRow(Object[] sourceRow) {
        Object[] allParameters = write.extendParameters(parameters, sourceRow);
        CompletableFuture<Void> computation = write.computeParameters(session, allParameters);
        return Futures.hasSucceeded(computation)
                ? routeRow(allParameters)
                : computation.thenCompose(_ -> routeRow(allParameters));
    }

    CompletableFuture<WriteOutcome> finish() {
        BulkWriter bulk = bulkWriter;
        if (bulk == null) {
            enqueueBuffer();
            return CompletableFuture.completedFuture(new WriteOutcome(calls, 0));
        }
        return bulk.finish().thenCompose(_ -> session.token().awaitVisibility()).thenApply(_ -> {
            session.transaction().recordEarlyCommit();
            return new WriteOutcome(List.of(), bulk.committedRowCount());
        });
    }

    /** Waits for the batches in flight, then fails with {@code failure} and the number of committed rows. */
    <T> CompletableFuture<T> abort(Throwable failure) {
        return bulkWriter == null
                ? CompletableFuture.failedFuture(failure)
                : bulkWriter.abort(Futures.toSqlError(failure));
    }

    private CompletableFuture<Void> routeRow(Object[] allParameters) {
        if (upsertKeys != null) {
            upsertKeys.addKey(new StatementContext(session, allParameters));
        }
        ByteKey shardKey = write.evaluateShardKey(session, allParameters);
        Object[] values = parameters.length == 0
                ? allParameters
                : Arrays.copyOfRange(allParameters, parameters.length, allParameters.length);
        if (bulkWriter != null) {
            return bulkWriter.addRow(shardKey.bytes(), values);
        }
        buffer.add(new KeyedRow(shardKey, values));
        bufferedBytes += ShardStatement.estimateBytes(values);
        if (buffer.size() < maxBufferedRows && bufferedBytes < BUFFER_BYTES) {
            return Futures.DONE;
        }
        if (allowsBulk) {
            return startBulkWrite();
        }
        enqueueBuffer();
        return session.transaction().flush();
    }

    private CompletableFuture<Void> startBulkWrite() {
        session.transaction().isolation().checkSecondKey();
        session.recordProgress();
        BulkWriter bulk = new BulkWriter(session, write, parameters);
        bulkWriter = bulk;
        // The batches would otherwise wait for the transaction's own locks.
        return session.transaction()
                .commitWritesEarly()
                .thenCompose(_ -> session.token().awaitCoverage(false))
                .thenCompose(_ -> Futures.forEach(buffer, row -> bulk.addRow(row.shardKey.bytes(), row.values)))
                .thenRun(buffer::clear);
    }

    /** Makes one call of each run of equal keys, which keeps RETURNING rows in the order of the source. */
    private void enqueueBuffer() {
        session.recordProgress();
        ByteWriter packedRows = new ByteWriter();
        for (int i = 0; i < buffer.size(); i++) {
            KeyedRow row = buffer.get(i);
            PackedRows.append(packedRows, row.values);
            if (i + 1 == buffer.size() || !buffer.get(i + 1).shardKey.equals(row.shardKey)) {
                calls.add(write.createCall(parameters, packedRows.toByteArray()));
                session.transaction().enqueue(row.shardKey, calls.getLast());
                packedRows.reset();
            }
        }
        buffer.clear();
        bufferedBytes = 0;
    }
}
