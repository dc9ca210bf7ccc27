package io.lockstep.sql.packed;

import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.function.InvariantValues;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.Decimals;
import io.lockstep.storage.FieldType;
import io.lockstep.storage.PackedRow;
import io.lockstep.storage.RowCodec;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The parameters and scratch state of {@link PackedExpression}s. It is reusable, by one thread at a time. Subclasses add
 * the clock and the other parts of a statement's context.
 */
public class PackedContext implements EvaluationContext {
    private static final int MAX_UNMETERED_DECIMAL_BYTES = 256;
    private static final int MIN_CACHED_PARAMETER_BYTES = 256;

    private final PackedRow parameters = new PackedRow();
    /** Large parameters are decoded once instead of once per row. */
    private @Nullable Object @Nullable [] decodedParameters;

    private @Nullable InvariantValues invariantValues;

    /** The input of the current evaluation. */
    PackedRow row = parameters;
    /** Whether the last {@link IntegerOperand} that was evaluated is null. */
    boolean isNull;

    public final void setParameters(byte[] bytes, int offset, int length) {
        parameters.wrap(bytes, offset, length);
        decodedParameters = null;
        invariantValues = null;
    }

    /** Like {@link #setParameters}, if the first {@code unchangedCount} have their previous values and the count is the same. */
    public final void replaceParameters(byte[] bytes, int offset, int length, int unchangedCount) {
        parameters.wrap(bytes, offset, length);
        if (decodedParameters != null) {
            Arrays.fill(decodedParameters, unchangedCount, decodedParameters.length, null);
        }
        if (invariantValues != null) {
            invariantValues.retainValues(unchangedCount);
        }
    }

    /** Releases the parameters, which may be large. */
    public final void clearParameters() {
        parameters.clear();
        decodedParameters = null;
        invariantValues = null;
    }

    public final PackedRow parameters() {
        return parameters;
    }

    @Override
    public final @Nullable Object getParameter(int index) {
        if (parameters.getFieldLength(index) < MIN_CACHED_PARAMETER_BYTES) {
            return parameters.decodeField(index);
        }
        if (decodedParameters == null) {
            decodedParameters = new Object[parameters.fieldCount()];
        }
        if (decodedParameters[index] == null) {
            decodedParameters[index] = decodeMetered(parameters, index);
        }
        return decodedParameters[index];
    }

    @Override
    public final InvariantValues getInvariantValues() {
        invariantValues = Objects.requireNonNullElseGet(invariantValues, InvariantValues::new);
        return invariantValues;
    }

    static @Nullable Object decodeMetered(PackedRow source, int index) {
        int length = source.getFieldLength(index);
        ValueCosts.chargeEncodedRow(length);
        if (length > MAX_UNMETERED_DECIMAL_BYTES
                && RowCodec.typeAt(source.array(), source.getFieldOffset(index)) == FieldType.DECIMAL) {
            WorkMeter.chargeWork(Decimals.estimateWorkUnits(length));
        }
        return source.decodeField(index);
    }
}
