package io.lockstep.view.read;

import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.RowCodec;
import java.time.ZoneId;
import java.util.List;

/** Appends a fixed number of consecutive {@link RowCodec} fields in the format of a result. */
interface FieldEncoder {
    void write(byte[] bytes, int offset, ByteWriter output);

    /** Returns the encoder for the result columns from {@code firstColumn}, which have {@code types}. */
    static FieldEncoder create(RowEncoding encoding, int firstColumn, List<SqlType> types) {
        int fieldCount = types.size();
        if (encoding instanceof RowEncoding.DataRows(List<Boolean> isBinary, String timeZoneId)) {
            return new WireEncoder(
                    types, isBinary.subList(firstColumn, firstColumn + fieldCount), ZoneId.of(timeZoneId));
        }
        return (bytes, offset, output) ->
                output.writeBytes(bytes, offset, RowCodec.skipFields(bytes, offset, fieldCount) - offset);
    }
}
