package io.lockstep.shard.execution;

import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.PackedRows;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What one statement reads, writes and returns. A statement runs its plan once per row of parameters. */
final class StatementContext implements EvaluationContext {
    private static final byte[] NO_BYTES = {};

    private final Execution execution;
    private final RowReader rows;
    private @Nullable Object[] parameters = {};
    private byte[] shardKey = NO_BYTES;
    private @Nullable ByteWriter resultRows;
    private @Nullable Set<ByteKey> upsertedKeys;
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
            throw createSecondShardKeyError();
        }
        shardKey = key;
    }

    void checkShardKey(byte[] primaryKey) {
        if (!isUnderShardKey(primaryKey)) {
            throw createSecondShardKeyError();
        }
    }

    boolean isUnderShardKey(byte[] primaryKey) {
        return Arrays.equals(primaryKey, 0, Math.min(primaryKey.length, shardKey.length), shardKey, 0, shardKey.length);
    }

    private static SqlException createSecondShardKeyError() {
        return SqlException.createSecondShardKeyError()
                .withHint(
                        "To change a shard key, SET lockstep.atomicity = 'per_key' and use UPDATE ... WHERE key = value"
                                + " on a table that no foreign key references. Otherwise insert the new row, then delete"
                                + " the old one in a second transaction.");
    }

    /** Returns false if this statement has already inserted or updated the row. */
    boolean markUpserted(ByteKey key) {
        if (upsertedKeys == null) {
            upsertedKeys = new HashSet<>();
        }
        return upsertedKeys.add(key);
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
    }

    StatementResult toResult() {
        return new StatementResult(rowCount, resultRows == null ? NO_BYTES : resultRows.toByteArray());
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
