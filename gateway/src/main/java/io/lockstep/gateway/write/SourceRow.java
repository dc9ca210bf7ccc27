package io.lockstep.gateway.write;

import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.packed.MeteredRows;
import io.lockstep.storage.RowCodec;
import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The row that a {@link RowStreamWriter} is adding: its packed fields, followed by its computed parameters, and its keys.
 * The buffer is reused, and starts with the statement's parameters, so that it is the parameter row of the write plan.
 */
final class SourceRow {
    private static final int MAX_IDLE_FIELD_BYTES = 256 << 10;

    private final Session session;
    private final PreparedWrite write;
    private final @Nullable UpsertKeys upsertKeys;
    private final KeyContext context;
    private final Runnable keyComputation = this::computeKeys;
    private final byte[] packedParameters;
    private final int packedParameterCount;
    private final int statementParameterCount;
    private final ByteWriter buffer = new ByteWriter();

    /** All parameters of the statement, and then the fields of the last row that computed parameters have read. */
    private Object[] decodedParameters;

    private byte[] shardKey = {};
    private OptionalLong conflictKeyHash = OptionalLong.empty();

    SourceRow(
            Session session,
            PreparedWrite write,
            Object[] statementParameters,
            byte[] packedParameters,
            @Nullable UpsertKeys upsertKeys) {
        this.session = session;
        this.write = write;
        this.upsertKeys = upsertKeys;
        this.context = new KeyContext(session);
        this.packedParameters = packedParameters;
        this.packedParameterCount = RowCodec.countFields(packedParameters, 0, packedParameters.length);
        this.statementParameterCount = statementParameters.length;
        this.decodedParameters = statementParameters;
        buffer.writeBytes(packedParameters);
    }

    /** Discards the previous row, and returns the destination of the next one's fields. */
    ByteWriter startFields() {
        buffer.setSize(offset());
        return buffer;
    }

    /** Completes the row after its fields have been written. */
    LoopFuture<Void> computeParametersAndKeys() {
        ComputedParameters computedParameters = write.computedParameters();
        if (computedParameters == null) {
            return SessionWork.run(session, keyComputation);
        }
        return computedParameters.computeValues(session, this::decodeParameters).thenCompose(values -> {
            buffer.writeBytes(values);
            return SessionWork.run(session, keyComputation);
        });
    }

    /** Frees the memory of a wide row. */
    void releaseFields() {
        if (length() > Math.max(MAX_IDLE_FIELD_BYTES, packedParameters.length)) {
            context.clearParameters();
            buffer.resetAndTrim(0);
            buffer.writeBytes(packedParameters);
        }
    }

    byte[] array() {
        return buffer.array();
    }

    int offset() {
        return packedParameters.length;
    }

    int length() {
        return buffer.size() - offset();
    }

    int countFields() {
        return context.parameters().fieldCount() - packedParameterCount;
    }

    byte[] getShardKey() {
        return shardKey;
    }

    OptionalLong getConflictKeyHash() {
        return conflictKeyHash;
    }

    private Object[] decodeParameters() {
        Object[] fields = MeteredRows.decodeRow(array(), offset(), length());
        if (decodedParameters.length < statementParameterCount + fields.length) {
            decodedParameters = Arrays.copyOf(decodedParameters, statementParameterCount + fields.length);
        }
        System.arraycopy(fields, 0, decodedParameters, statementParameterCount, fields.length);
        return decodedParameters;
    }

    private void computeKeys() {
        WorkMeter.chargeWork(length());
        context.replaceParameters(buffer.array(), 0, buffer.size(), packedParameterCount);
        shardKey = context.encodeKey(write.shardKey());
        if (upsertKeys != null) {
            conflictKeyHash = upsertKeys.computeKeyHash(context);
        }
    }
}
