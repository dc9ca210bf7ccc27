package io.lockstep.pgwire;

import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.type.Values;
import io.lockstep.storage.RowCodec;
import org.jspecify.annotations.Nullable;

/**
 * The parameter values of one execution, as a {@link RowCodec} row and as objects. Each form is computed when it is first
 * needed. An instance that belongs to the unnamed portal is overwritten by the next Bind.
 */
public final class PackedParameters {
    /** Up to this size, a conversion between the two forms is too short to need the work meter. */
    static final int MAX_SMALL_BYTES = 16 << 10;

    /** What an idle session keeps. */
    public static final int MAX_RETAINED_BYTES = 1 << 10;

    private ByteWriter buffer = new ByteWriter(0);
    private Object @Nullable [] values;
    private long valueBytes;
    private boolean isPacked = true;

    public static PackedParameters of(Object[] values) {
        PackedParameters parameters = new PackedParameters();
        parameters.setValues(values);
        return parameters;
    }

    /** Returns the array that has the row at offset 0. */
    public byte[] bytes() {
        pack();
        return buffer.array();
    }

    /** Returns the row in an array that no Bind overwrites. */
    public byte[] toByteArray() {
        pack();
        return isLarge() && buffer.array().length == buffer.size() ? buffer.array() : buffer.toByteArray();
    }

    public int length() {
        pack();
        return buffer.size();
    }

    /** Returns the values, which stay valid after the next Bind. The caller must not change them. */
    @SuppressWarnings("NullAway") // Parameter arrays are declared without nullable elements throughout.
    public Object[] decode() {
        if (values == null) {
            values = RowCodec.decode(buffer.array(), 0, buffer.size());
        }
        return values;
    }

    /** Keeps only the packed form, in an array that {@link #toByteArray} need not copy. It may run off the loop. */
    public void discardValues() {
        if (!isPacked) {
            pack();
            values = null;
            valueBytes = 0;
            ByteWriter exactBuffer = new ByteWriter(buffer.size());
            exactBuffer.writeBytes(buffer.array(), 0, buffer.size());
            buffer = exactBuffer;
        }
    }

    private void pack() {
        if (!isPacked) {
            buffer.reset();
            RowCodec.write(buffer, requireNonNull(values));
            if (isLarge()) {
                buffer.trimToSize();
            }
            isPacked = true;
        }
    }

    /** The array of large parameters is never reused. They are already decoded, except after {@link #discardValues}. */
    public boolean isLarge() {
        return estimateBytes() > MAX_SMALL_BYTES;
    }

    public long estimateBytes() {
        return valueBytes + buffer.size();
    }

    public void clear() {
        buffer.resetAndTrim(isLarge() ? 0 : MAX_RETAINED_BYTES);
        values = null;
        valueBytes = 0;
        isPacked = true;
    }

    /** Returns the destination of the fields of a new row. */
    ByteWriter startRow() {
        clear();
        return buffer;
    }

    void setValues(Object[] newValues) {
        clear();
        values = newValues;
        valueBytes = Values.estimateRowBytes(newValues);
        isPacked = false;
    }
}
