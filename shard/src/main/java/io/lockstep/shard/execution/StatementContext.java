package io.lockstep.shard.execution;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Bytes;
import io.lockstep.protocol.shard.ReportedChange;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.shard.change.RowKey;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.packed.PackedContext;
import io.lockstep.sql.packed.PackedExpression;
import io.lockstep.sql.plan.ShardKeyChange;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRow;
import io.lockstep.storage.PackedRows;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What one statement reads and returns, and the rows that it works on. A statement runs its plan once per row of
 * parameters. An {@link Execution} reuses one context for all its statements.
 */
final class StatementContext extends PackedContext {
    /** The input of expressions without columns. */
    static final PackedRow NO_ROW = new PackedRow();

    private static final byte[] NO_BYTES = {};

    /** One growing buffer would need up to four times the size of a large result. */
    private static final int RESULT_CHUNK_BYTES = 128 << 10;

    private static final int MIN_METERED_FIELD_BYTES = 256;

    /** The stored row that the statement is updating or deleting. */
    final TableRow existingRow = new TableRow();

    final TableRow insertedRow = new TableRow();
    final TableRow updatedRow = new TableRow();

    /** The current row of a scan. Between scans it serves as a temporary. */
    final TableRow scannedRow = new TableRow();

    /** The row whose foreign key is being enforced. */
    final TableRow relatedRow = new TableRow();

    /** A key that no nested call needs. */
    final RowKey scratchKey = new RowKey();

    /** The indexes that are known to have an entry for each row under the selected shard key value. */
    final List<Index> builtIndexes = new ArrayList<>();

    /** Whether the current write has {@link io.lockstep.sql.plan.WritePlan.Insert#isRestore}. */
    boolean isRestore;

    private final Execution execution;
    private final ByteWriter shardKeyBuffer = new ByteWriter();
    private final ByteWriter resultRows = new ByteWriter();
    private final ByteWriter reportedRows = new ByteWriter(0);
    private final List<byte[]> resultChunks = new ArrayList<>();
    private byte[] shardKey = NO_BYTES;
    private long rowCount;

    StatementContext(Execution execution) {
        this.execution = execution;
    }

    Execution execution() {
        return execution;
    }

    int shardId() {
        return execution.shardId();
    }

    /** Returns the rows including the transaction's own writes. */
    RowReader rows() {
        return execution.writeSet();
    }

    byte[] shardKey() {
        return shardKey;
    }

    /** {@code key} is one of the request's shard keys, or null for the first. */
    void selectQueryShardKey(byte @Nullable [] key) {
        if (key == null) {
            selectFirstShardKey();
        } else {
            setShardKey(key);
        }
    }

    private void selectFirstShardKey() {
        setShardKey(execution.shardKeys().getFirst());
    }

    private void setShardKey(byte[] key) {
        if (!builtIndexes.isEmpty() && !Arrays.equals(key, shardKey)) {
            builtIndexes.clear();
        }
        shardKey = key;
    }

    /** Confines the next run of the plan to {@code value}, which must be one of the request's shard keys or null. */
    void selectShardKey(PackedExpression value) {
        shardKeyBuffer.reset();
        value.writeKey(NO_ROW, this, shardKeyBuffer);
        if (trySelectBufferedShardKey()) {
            return;
        }
        if (value.evaluate(NO_ROW, this) != null) {
            throw new SqlException(ShardKeyChange.ERROR);
        }
        // A null matches no row and violates NOT NULL, under any shard key.
        selectFirstShardKey();
    }

    /** Selects the shard key value of {@code row}, which the transaction has written. */
    void selectShardKey(PackedRow row, int column) {
        shardKeyBuffer.reset();
        KeyCodec.writeField(shardKeyBuffer, row, column);
        checkState(trySelectBufferedShardKey(), "a written row is outside the shard keys of the request");
    }

    int computeParentShardId(CompiledTable.Reference reference, PackedRow child) {
        shardKeyBuffer.reset();
        reference.writeParentField(shardKeyBuffer, child, 0);
        return KeyCodec.partitionOfHash(
                KeyCodec.hash(shardKeyBuffer.array(), 0, shardKeyBuffer.size()), execution.shardCount());
    }

    private boolean trySelectBufferedShardKey() {
        List<byte[]> keys = execution.shardKeys();
        int index = keys.size() == 1
                ? 0
                : Collections.binarySearch(keys, shardKeyBuffer.toByteArray(), Arrays::compareUnsigned);
        setShardKey(index < 0 ? NO_BYTES : keys.get(index));
        return Arrays.equals(shardKey, 0, shardKey.length, shardKeyBuffer.array(), 0, shardKeyBuffer.size());
    }

    boolean isUnderShardKey(RowKey rowKey) {
        int end = Math.min(rowKey.length(), RowKey.SUFFIX_OFFSET + shardKey.length);
        return Arrays.equals(rowKey.array(), RowKey.SUFFIX_OFFSET, end, shardKey, 0, shardKey.length);
    }

    /** Appends {@code value} to {@code output}, charges the work of a long copy, and returns the length. */
    int writeField(PackedExpression value, PackedRow input, ByteWriter output) {
        int start = output.size();
        value.writeField(input, this, output);
        int length = output.size() - start;
        if (length >= MIN_METERED_FIELD_BYTES) {
            WorkMeter.chargeWork(length);
        }
        return length;
    }

    void countRow() {
        rowCount++;
    }

    void addResultRow(PackedExpression[] outputs, PackedRow row) {
        int rowOffset = PackedRows.startRow(resultRows);
        int countedBytes = 0;
        for (PackedExpression output : outputs) {
            int fieldBytes = writeField(output, row, resultRows);
            if (fieldBytes >= MIN_METERED_FIELD_BYTES) {
                execution.addResultBytes(fieldBytes);
                countedBytes += fieldBytes;
            }
        }
        PackedRows.finishRow(resultRows, rowOffset);
        execution.addResultBytes(resultRows.size() - rowOffset - countedBytes);
        if (resultRows.size() >= RESULT_CHUNK_BYTES) {
            resultChunks.add(resultRows.takeBytes());
        }
    }

    void addResultRow(@Nullable Object... values) {
        int rowOffset = resultRows.size();
        PackedRows.append(resultRows, values);
        execution.addResultBytes(resultRows.size() - rowOffset);
    }

    /** Adds the change of a row to the result, if it affects a constraint that the gateway enforces. See {@link ReportedChange}. */
    void reportChange(CompiledTable table, @Nullable TableRow before, @Nullable TableRow after) {
        int[] columns = table.reportedColumns();
        if (columns.length == 0
                || (before != null
                        && after != null
                        && Arrays.stream(columns)
                                .allMatch(
                                        column -> after.fields().isFieldIdentical(column, before.fields(), column)))) {
            return;
        }
        checkState(
                !execution.commits(),
                "a request commits a change of table %s before its constraints are enforced",
                table.definition().name());
        int rowOffset = reportedRows.size();
        ReportedChange.write(
                reportedRows,
                table.definition().id(),
                columns,
                before == null ? null : before.fields(),
                after == null ? null : after.fields());
        execution.addResultBytes(reportedRows.size() - rowOffset);
    }

    /** Returns the result of the statement, and starts an empty one. */
    StatementResult takeResult() {
        if (reportedRows.size() > 0) {
            resultRows.writeBytes(reportedRows.array(), 0, reportedRows.size());
            reportedRows.resetAndTrim();
        }
        byte[] packedRows = resultRows.size() == 0 ? NO_BYTES : resultRows.takeBytes();
        if (!resultChunks.isEmpty()) {
            resultChunks.add(packedRows);
            packedRows = Bytes.concat(resultChunks.toArray(byte[][]::new));
            resultChunks.clear();
        }
        StatementResult result = packedRows.length == 0
                ? StatementResult.ofRowCount(rowCount)
                : new StatementResult(rowCount, packedRows);
        rowCount = 0;
        return result;
    }

    /** Discards an unfinished result, and drops the references to rows and parameters, which may be wide. */
    void clear() {
        clearParameters();
        existingRow.clear();
        insertedRow.clear();
        updatedRow.clear();
        scannedRow.clear();
        relatedRow.clear();
        scratchKey.clear();
        shardKeyBuffer.resetAndTrim();
        resultRows.resetAndTrim();
        reportedRows.resetAndTrim();
        resultChunks.clear();
        setShardKey(NO_BYTES);
        rowCount = 0;
    }

    @Override
    public long getTransactionTimestamp() {
        return execution.options().transactionTimestamp();
    }

    @Override
    public RandomGenerator getRandom() {
        return execution.random();
    }

    @Override
    public RandomGenerator getSecretRandom() {
        return execution.secretRandom();
    }

    @Override
    public ZoneId getTimeZone() {
        String timeZone = execution.options().timeZone();
        return timeZone == null ? ZoneOffset.UTC : ZoneId.of(timeZone);
    }

    /** Checks the size of a row or key that the current write produces. */
    void checkWrittenSize(SizeLimit limit, long byteCount) {
        if (!isRestore) {
            limit.check(byteCount);
        }
    }
}
