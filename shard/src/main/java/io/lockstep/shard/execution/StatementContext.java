package io.lockstep.shard.execution;

import com.google.common.primitives.Bytes;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.plan.ImmutableKey;
import io.lockstep.storage.PackedRows;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What one statement reads, writes and returns. A statement runs its plan once per row of parameters. */
final class StatementContext implements EvaluationContext {
    private static final byte[] NO_BYTES = {};

    /** One growing buffer would need up to four times the size of a large result. */
    private static final int RESULT_CHUNK_BYTES = 128 << 10;

    private final Execution execution;
    private final RowReader rows;
    private @Nullable Object[] parameters = {};
    private byte[] shardKey = NO_BYTES;
    private @Nullable ByteWriter resultRows;
    private @Nullable List<byte[]> resultChunks;
    private long rowCount;

    StatementContext(Execution execution, RowReader rows) {
        this.execution = execution;
        this.rows = rows;
    }

    Execution execution() {
        return execution;
    }

    int shardId() {
        return execution.shardId();
    }

    /** Returns the rows including the transaction's own writes. */
    RowReader rows() {
        return rows;
    }

    byte[] shardKey() {
        return shardKey;
    }

    void setParameters(@Nullable Object[] values) {
        parameters = values;
    }

    /** Confines the next run of the plan to {@code key}, which must be one of the request's shard keys. */
    void setShardKey(byte[] key) {
        if (!Arrays.equals(key, shardKey)
                && Collections.binarySearch(execution.shardKeys(), key, Arrays::compareUnsigned) < 0) {
            throw new SqlException(ImmutableKey.SHARD_KEY_CHANGE);
        }
        shardKey = key;
    }

    void checkShardKey(byte[] primaryKey) {
        if (!isUnderShardKey(primaryKey)) {
            throw new SqlException(ImmutableKey.SHARD_KEY_CHANGE);
        }
    }

    boolean isUnderShardKey(byte[] primaryKey) {
        return Arrays.equals(primaryKey, 0, Math.min(primaryKey.length, shardKey.length), shardKey, 0, shardKey.length);
    }

    void countRow() {
        rowCount++;
    }

    void addResultRow(Evaluator[] outputs, Object[] row) {
        if (resultRows == null) {
            resultRows = new ByteWriter();
        }
        int previousSize = resultRows.size();
        PackedRows.append(resultRows, Evaluator.evaluateAll(outputs, row, this));
        execution.addResultBytes(resultRows.size() - previousSize);
        if (resultRows.size() >= RESULT_CHUNK_BYTES) {
            if (resultChunks == null) {
                resultChunks = new ArrayList<>();
            }
            resultChunks.add(resultRows.takeBytes());
        }
    }

    StatementResult toResult() {
        byte[] lastChunk = resultRows == null ? NO_BYTES : resultRows.toByteArray();
        if (resultChunks == null) {
            return new StatementResult(rowCount, lastChunk);
        }
        resultChunks.add(lastChunk);
        return new StatementResult(rowCount, Bytes.concat(resultChunks.toArray(byte[][]::new)));
    }

    @Override
    public @Nullable Object getParameter(int index) {
        return parameters[index];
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
}
