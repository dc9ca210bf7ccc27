package io.lockstep.sql.packed;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.RowCodec;

/** Conversions between values and packed rows that charge the work meter. */
public final class MeteredRows {
    private MeteredRows() {}

    public static byte[] encodeRow(Object[] values) {
        ValueCosts.chargeRow(values);
        return RowCodec.encode(values);
    }

    public static void writeRow(ByteWriter output, Object[] values) {
        ValueCosts.chargeRow(values);
        RowCodec.write(output, values);
    }

    public static Object[] decodeRow(byte[] bytes, int offset, int length) {
        ValueCosts.chargeEncodedRow(length);
        return RowCodec.decode(bytes, offset, length);
    }
}
